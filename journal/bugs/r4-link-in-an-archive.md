# A link in an rpm, or a table of numbers, keeps a clean host from saying no

**State:** fixed

**Found by** a model testing the new kinds of archive.

**How it showed.** A host had an rpm with `ok.jar`, a link to `ok-2.14.1.jar`, as Java's rpms often do. It failed every question about Maven, over a damaged archive. So did one with such a link in cpio, 7z or ZIP. A file of 32-bit numbers that starts with 93, 200, 5 and 0 was a gap in every ecosystem.

**Cause.** Those archives keep a link's target as its contents, and the scanner took that for the file. lzma has no mark, so the numbers passed for a header with a vast window.

**Fix.** A short member whose mode says that it is a link is passed over, as on a disk and in tar. A vast window of lzma is a gap only if the file's name says that it is packed or an archive.

**Test.** `a_link_within_an_archive_and_a_table_that_starts_as_lzma_does_are_no_gap`.

**Cost.** An archive in lzma with a window of over 85 MiB, under a name that says nothing, is passed over.
