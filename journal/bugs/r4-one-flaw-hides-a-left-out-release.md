# One flaw's entry hides that another's record left a release out

**State:** fixed

**Found by** a model that was mending how advisories are read.

**How it showed.** A host of Debian 11 fails a record that names its package only for Debian 12, as it should. With a second record, about an older flaw that the host has mended, it says no to both.

**Cause.** A list's entries do not say which flaw they are for, so any entry for the host's release and package counts as that release's verdict.

**Fix.** The reader knows each entry's flaw, by its record's CVEs or else its ID, across all the files of a check. Where one flaw's records leave out a release for which another's name the package, it adds an entry that ends in `=unknown`, and that fails a host which no other entry matches. Naming flaws in entries would have changed the format of lists, and made each host do this work.

**Test.** `an_entry_for_one_flaw_does_not_hide_that_another_left_the_release_out` and `records_are_about_one_flaw_if_they_share_a_cve_or_nothing_tells_them_apart`.

**Cost.** A mended host fails a list if it would fail one of its records alone, such as an old one for earlier releases. Two records that share one CVE count as one flaw, whatever others they have. A list must be published again to gain the entries.
