# A second restore stops naming lost questions

**State:** fixed

**Found by** a model testing restores.

**How it showed.** Over 1 MiB of named questions were newer than the backup. The first restore named them, and a second finished as whole.

**Cause.** The first restore's keepsake only named them, and names were heeded for just the retention.

**Fix.** They are heeded for both tables that a keepsake may lack.

**Test.** `named_questions_that_were_too_large_to_keep_are_named_by_a_second_restore_too` in `crates/tallyproof/tests/fleet/restored_choices.rs`.

**Cost.** The second restore waits for an admin too, unless those questions are named again.
