# A moved host's older disk is not judged

**State:** fixed

**Found by** a model following up a review of the design.

**How it showed.** A matching host was switched off, and it or its older copy ran `enrol --move`. The copy then gave a certain 0.

**Cause.** A move gives a host a new ID, and both its last notice and its date were looked up by that.

**Fix.** Both are looked up under every ID that the key has had.

**Test.** `a_move_forgets_no_doubt` in `crates/tallyproof/tests/fleet/forgetting.rs`.

**Cost.** None.
