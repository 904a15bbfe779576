# One flaw's entry hides that another's record left a release out

**State:** open

**Found by** a model that was mending how advisories are read.

**How it showed.** A host of Debian 11 fails a record that names its package only for Debian 12, as it should. With a second record, about an older flaw that the host has mended, it says no to both.

**Cause.** A list's entries do not say which flaw they are for, so any entry for the host's release and package counts as that release's verdict.

**Fix.** Not made. Entries would have to name their flaws, which changes the format of lists.

**Test.** `an_entry_for_one_flaw_does_not_hide_that_another_left_the_release_out`, which is expected to fail.
