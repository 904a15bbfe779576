# One damaged archive kept a host from denying any library

**State:** fixed

**Found by** a model that built the scan.

**How it shows.** A host with Go's toolchain, whose tests have damaged archives, failed every question that it did not match.

**Cause.** A gap was for the whole list.

**Fix.** A gap is in the ecosystems that the archive may hold. A loop ignores it if its condition rules those out.

**Cost.** A damaged archive is read once more, for the names in it.

**Test.** `a_damaged_archive_spoils_only_the_questions_that_it_can_bear_on`, in `crates/tallyproof/tests/scanner/libraries.rs`, and `a_gap_in_one_ecosystem_spoils_only_the_lists_that_may_name_one_of_its_libraries`, in `crates/question/tests/libraries.rs`.
