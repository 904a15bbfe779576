# A library in makeself's installer, or in a rarer form of lz4 or zstd, is denied

**State:** fixed

**Found by** a model testing the new kinds of archive.

**How it showed.** A jar was denied in a script that is followed by a tar in gzip, in `compress -b12`, and in a `.deb` or `.txz` within an encrypted ZIP archive. In `lz4 -l`, which some boot images use, and in zstd behind most skippable frames, it was not found either.

**Cause.** The scanner knew one mark for each packing, looked only for ZIP after a script, and did not know the new archives by their endings.

**Fix.** It knows those marks and endings, and looks for a packed file at the start of each line in a script's first 128 KiB.

**Test.** New samples for `a_library_is_found_in_each_kind_of_archive_whatever_that_is_called_and_within_another` and `an_archive_that_cannot_be_opened_is_a_gap`.

**Cost.** One more read of each new or changed script.
