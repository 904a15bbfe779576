# A querier that was cut off signs a late record as complete

**State:** fixed

**Found by** a model testing counts, and another that checked recorded histories.

**How it showed.** The querier that swept was cut off for 7 s just after an answer. Its record was `complete`, and lacked a match that had been 6 s late.

**Cause.** Only a freeze that spanned the closing moment counted as not listening.

**Fix.** A record is complete only if each host that it lacks had a route whose top relay lost no five pings in a row, and the querier was never frozen. Pongs that are merely late do not count, so a busy relay spoils no record.

**Test.** `a_querier_that_was_cut_off_or_frozen_meanwhile_calls_no_record_complete` in `crates/protocol/tests/fleet/late_records.rs`.

**Cost.** None.
