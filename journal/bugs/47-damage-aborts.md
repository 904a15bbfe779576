# 47. Some damage to a file aborts the querier at every start

**State:** fixed

**How it showed.** One bit in a table's list of evidence files, or one byte in its count of sections, aborted the querier at each of three starts.

**Cause.** The storage library checks neither before it uses them, and panics or allocates without limit.

**Fix.** Before opening, each table is checked against the whole-file checksum that the library records but never reads. So is the table of contents of each evidence file, which had the same flaw. Damage under a running querier can still abort it once, and is then found at the restart.

**Test.** `damage_that_would_abort_a_compaction_is_found_on_opening` and `a_damaged_count_of_sections_is_found_before_it_is_allocated` in `crates/ledger/src/store/tests.rs`.

**Cost.** Each start reads all the tables, though not the evidence.

**Checked.** The power cuts of bug 58 never made a good table fail its checksum. Bits that were flipped at random in tables and in lists of files were all found at the start.
