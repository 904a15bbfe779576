# A range shrank to its two ends

**State:** fixed

**Found by** a model testing published advisories.

**How it showed.** `A - B`, and a first and a last address in two columns, gave two addresses. `B/26]` gave one.

**Cause.** The line was split into words first, and a prefix with a bracket after it was read as a link.

**Fix.** `feed/ranges.rs` joins ends, masks and lengths in words, cells and keys. The account takes a range as a whole, so a pair with a dash that is not joined is reported. So are two nearby addresses alone in a row.

**Test.** `a_range_is_never_its_two_ends` in `crates/indicators/tests/feed_accounts.rs`.

**Cost.** None.
