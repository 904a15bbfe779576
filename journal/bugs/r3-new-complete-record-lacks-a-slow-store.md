# A complete late record lacks most of a slow store

**State:** fixed

**Found by** a model testing counts.

**How it showed.** All 100 hosts of a store were 5 s late. Records were `complete` with 13 to 24 of them.

**Cause.** A relay asks only a few hosts of a store that is far behind, so as not to lengthen its queue. The rest never get the question.

**Fix.** A record is not complete if some hosts of a part came late, and most of that part never came. Asking them all would undo what keeps an overloaded fleet from collapsing.

**Test.** `a_record_that_lacks_most_of_a_slow_store_is_not_complete` in `crates/protocol/tests/fleet/late_records.rs`.

**Cost.** None.

**Still open.** Those hosts are still not in the record. A record that lacks only a minority of them is [no longer complete](r4-complete-record-lacks-a-few-of-a-slow-store.md) either.

**Expected failure.** `every_host_of_a_slow_store_is_in_the_late_record`.
