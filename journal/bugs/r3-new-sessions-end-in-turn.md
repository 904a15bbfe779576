# Overlapping commands for different people refuse each other

**State:** fixed

**Found by** a model that tried to break [an earlier fix](r3-new-command-held-up-before-its-id.md), which brought this.

**How it showed.** With a querier frozen, several `session end` commands overlapped, and all but one were refused.

**Cause.** All sessions were one subject, and a command that is held up yields to any change of its subject. So were all quarantines.

**Fix.** Each person is a subject, in any spelling, and so is each quarantined relay.

**Test.** `a_change_that_is_held_up_yields_to_none_for_another_person_or_relay` in `crates/tallyproof/tests/fleet/changes.rs`.

**Cost.** None.

**Second fix.** `host readmit` and `store confirm-outage` name their hosts and stores in the body, so each was still one subject. Now [each name is one](r3-new-two-feeds-refuse-each-other.md), for one more sync with the leader. Subjects share 65,536 rows, so commands with over 100 names still share one subject, which `--all-expired` has too.
