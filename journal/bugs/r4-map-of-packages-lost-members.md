# A map of packages lost members, and a flaw from version 0 left out Go's pseudo-versions

**State:** fixed

**Found by** a model testing the new readers of advisories.

**How it showed.** `{"a": "1.0.0", "b": "All versions"}` listed only `a`, and so did the same with `"latest"`. A list under the key `packages` vanished within a row, or within `sources`. A table's `Introduced` of 0 became `>=0`, which Go's `v0.0.0-20210921…` is not. Each gave a verified no and exit code 0 on an affected host. 0.3.0 had read or refused all but `sources`.

**Cause.** An object was a map only if most of its members looked like versions, and otherwise its other texts were passed over. A row's cells and all that was under a key for notes were passed over too. A table's 0 was a bound, though a record's is none.

**Fix.** A map knows every word for all versions that a cell does. Any other text in a flat object that has versions is named as not checked. `packages` is read wherever it stands, and a start of zero is no bound.

**Test.** `every_row_of_a_file_is_taken_or_makes_the_check_incomplete` and `a_flaw_that_was_introduced_at_zero_has_no_lower_bound`.

**Cost.** A flat object of notes that has a version in it, under a key that is not known to hold notes, makes the check exit with 4.
