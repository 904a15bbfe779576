# Publishing unchanged feeds uses up a token's changes

**State:** fixed

**Found by** a model testing the clients. Change IDs brought it.

**How it showed.** An analyst's token published twelve feeds again and again, with the same entries. After about 5,000 times a real update got 429, so a host with the new entry was a `verified` 0. At one round a minute that takes 14 hours.

**Cause.** The result of a request with an ID is saved even if it changes nothing, and that counted as a change.

**Fix.** Such results have an allowance of their own, which refills 100 times as fast. Replying without saving was the other idea, but a command that is run again to settle an earlier one would then settle nothing.

**Test.** `a_request_that_changes_nothing_uses_up_none_of_its_callers_changes` in `crates/tables/src/once/mod.rs`.

**Cost.** One token can keep about 77,000 results in the ledger through each querier, for two hours each. Beyond 10 a second, requests that change nothing still get 429.
