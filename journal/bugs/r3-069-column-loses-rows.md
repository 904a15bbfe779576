# `--column` lost rows

**State:** fixed

**Found by** a model testing published advisories.

**How it showed.** An unclosed quote swallowed every later row, and cells after a comma and a space kept their quotes.

**Cause.** `--column` had a second reader, which counted nothing that it skipped.

**Fix.** All tables go through `feed/table.rs`, on `csv-core`. A quote that is never closed is an ordinary character. Rows that do not fit the heading are named, and so are the indicators in other columns.

**Test.** `a_column_loses_no_row` in `crates/indicators/tests/feed_accounts.rs`.

**Cost.** None.
