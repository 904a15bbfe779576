# A dated log was taken for the first piece of an archive

**State:** fixed

**Found by** a model testing the fix for [split archives](r4-library-in-a-disk-image.md), with `tallyproof-agent facts --test`. No release had the fault.

**How it showed.** A host with `access.log.2027-01-01.gz` or `app-00.gz` could deny no library. And a jar was still denied in the later pieces of `b.tar.gz00`, `b.chunk00`, `b.00000` and `b.aa.part`.

**Cause.** Packed contents that are no archive were noted as damage, which had cost nothing unless the name was a library's. Then damage under the name of a first piece became a gap in all ecosystems. Those names came from a short list.

**Fix.** Contents that are no archive are no piece of one, and nor is a table of numbers that only starts as lzma does. A name is a first piece's if it ends in `aa`, or in two or more digits that make 0 or 1, before any `.part`.

**Not chosen.** A count of one character, as in `b.0` or `b.part1`, is also how versions and rotated files end. Such pieces are still denied, as docs/libraries.md says.

**Tests.** `a_file_that_is_no_archive_is_no_gap_though_it_is_named_like_a_first_piece` and `a_first_piece_is_known_by_any_prefix_and_any_longer_count`.
