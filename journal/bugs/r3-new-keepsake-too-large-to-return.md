# Named questions make a keepsake too large to return

**State:** fixed.

**Found by.** A model testing the fixes to restores.

**How it showed.** An analyst named 720 questions with long descriptions. No relay could then return its keepsake.

**Cause.** Their table is kept, and its size had no useful bound.

**Fix.** Beyond 1 MiB, a keepsake has only their names, and a restore names those that changed.

**Test.** `named_questions_that_are_too_large_to_keep_are_named_as_lost` in `crates/tallyproof/tests/fleet/regaining.rs`.

**Cost.** None below that size.
