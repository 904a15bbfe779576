# 52. A reader fills a querier's memory, or makes questions late

**State:** fixed

**How it showed.** 1,000 unread lists of hosts took a querier from 38 MB to 1,743 MB. 4,000 connections that checked a costly pattern made another token's questions take 6.5 s.

**Cause.** Only questions had admission control, and only agents' and relays' downloads were bounded.

**Fix.** One layer runs every request, and holds its caller to a share: requests in progress, processor time by the thread's own clock, threads, unread bytes and changes. A caller waits behind its own requests, and then gets a 429. Its questions have a share of their own. Only a large reply to a `GET` is ever dropped. A connection that takes nothing for a minute is closed.
At first every request of a caller passed one lock in turn. On a starved machine that alone took a burst of questions over a second, and a querier that was cut off then said 429. Now only a request that is held back queues, and such a querier says 503.

**Test.** `a_caller_that_leaves_its_replies_unread_gets_no_more_large_ones_and_others_still_do` in `crates/querier/src/http/shares.rs`, and those in `crates/serving/src/callers.rs`.

**Cost.** One token's reads use at most one core of each querier.

**Checked.** A caller was checked only as its headers came. So an analyst could send 4,000 questions' headers while it owed nothing, and then all their bodies: another token's questions took 8 to 10 s, and now take under one. A request now waits for its turn again once its body has come (`a_body_that_comes_after_its_caller_has_kept_a_core_busy_waits` in `crates/querier/src/http/routes/extract.rs`). A reader that stalled for 80 s was cut off, and one that read 4 KB a second was not. On three busy cores, `lab enrol` with 500 hosts at once costs the ledger its leader as often before these fixes as after them.
