# A keepsake of `9816bd34` finishes a restore as whole

**State:** fixed

**Found by** a model testing restores.

**How it showed.** That release's ledger was lost, and was restored with this one. An old list then gave a `verified` 0, with no word.

**Cause.** Those keepsakes say nothing of lists, so nothing seemed lost.

**Fix.** The restore names what they cannot speak for, and waits for `restore confirm`.

**Test.** `a_keepsake_of_9816bd34_gives_back_what_an_earlier_backup_lacks` in `crates/tallyproof/tests/fleet/releases.rs`.

**Cost.** Such a restore needs an admin, and verifies no answer until then.
