# Changes made while a restore waits for a list are lost in the next

**State:** fixed.

**Found by.** A model testing the fix that names lost lists.

**How it showed.** The admin revoked a token and a host meanwhile, and then restored a newer backup. That finished as whole, with both back.

**Cause.** No keepsake was made under a mark, and a mark could now last for days with every token working.

**Fix.** Once most keepsakes are back and merged, new ones are handed out. They list what is still lost, so a later restore names it again unless its backup has it.

**Test.** `a_revocation_while_a_restore_waits_for_a_list_outlasts_the_next_restores` in `crates/tallyproof/tests/fleet/restored_access.rs`.

**Cost.** None.

**Still open.** While too few keepsakes are back, what the first admin does reaches none.
