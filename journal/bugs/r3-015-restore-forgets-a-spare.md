# A restore forgets a spare that took a name

**State:** fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** A spare had taken the name of a till that was moved away. After the restore it was in its old store, and outside the interval for its real one.

**Cause.** All moves were queued for one version, in which the name was still taken. Nothing checked the outcome.

**Fix.** The recovery queues what still differs, for up to twelve versions, and names whatever is left. A host whose name is wanted, and whose new one is taken, goes by its key for one version, so a ring of renames takes two.

**Test.** `hosts_that_swapped_names_and_stores_since_the_backup_have_their_new_ones` in `crates/tallyproof/tests/fleet/regaining.rs`.

**Cost.** One more version, if names were reused.
