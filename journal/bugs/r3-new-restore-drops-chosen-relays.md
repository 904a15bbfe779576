# A restore moves a store to other relays than the chosen ones

**State:** fixed, for relays that are running.

**Found by** a model testing the operator's tools.

**How it showed.** A store was moved with `--to`, onto three relays that had enrolled since the backup. After the restore it was on three others, and nothing named that.

**Cause.** Such relays come back with no place, and get one when they call. The move was made before that, with stand-ins, and was then taken to be done.

**Fix.** The recovery brings the relays back first, and waits until they have a place before it makes people's choices again.

**Test.** `a_store_that_was_moved_to_relays_that_enrolled_since_the_backup_is_on_those` in `crates/tallyproof/tests/fleet/restored_choices.rs`.

**Cost.** Such a restore finishes a few seconds later. If one of those relays is down, it waits until 45 s after its start, and another then stands in as before. Naming that as lost would keep every answer unverified until an admin came.
