# Advisories' own numbering is not known outside `packages`

**State:** open

**Found by** a model reading the journal.

**How it shows.** In osquery's rows ImageMagick's `7.1.1.29` is not `< "7.1.1-36"`. `5.6.1+really5.4.5` did not start with `5.4.`.

**Cause.** Numbering goes by a package's name, and a row's columns are plain text that the query's author named.

**Fix.** `startsWith` now takes what follows `really`. Rows stay as they were: failing wherever a hyphen could be read both ways would fail most distributions' revisions.

**Cost.** Nothing.

**Test.** `a_version_in_an_osquery_row_is_numbered_as_its_products_advisories_are`, which is expected to fail, and `a_respin_of_java_is_newer_than_its_release_and_a_downgrade_starts_as_it_really_is`, in `crates/question/tests/false_answers.rs`.
