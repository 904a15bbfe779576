# A hunt ended on a no from a host that was starting or shutting down

**State:** fixed

**Found by** a model testing clients and hunts.

**How it showed.** A host that was asked between the end of its skimmer and the end of its agent was cleared for good. A hunt closed on the no of a host that had just booted, and forgot that it was unsure if the boot came before its start.

**Cause.** One no from a settled host was final. An unsure no kept no hunt open, and a closed hunt's `unsure` was worked out from the present notices.

**Fix.** A match ends only on a no that has lasted for the settling time in one run. No hunt closes by itself while a no is unsure, and `unsure` counts all that were saved as such.

**Test.** `a_match_ends_only_on_a_no_that_has_lasted_in_one_run` in `crates/hunts/tests/fleet/following.rs`, and `a_skimmer_that_starts_after_its_till_has_said_no_is_found` in `crates/tallyproof/tests/fleet/hunts.rs`.

**Cost.** Hunts end later. [The journal](../hunts-believe-a-no.md) says by how much.
