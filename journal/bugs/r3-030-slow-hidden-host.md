# Relays alone hide a host that is half a second slow

**State:** fixed

**Found by** a model testing counts.

**How it showed.** The only match was hidden by its relays, and answered 0.5 s late on the path with no relay. Answer after answer was a `verified` 0 with no warning.

**Cause.** Only receipts that relays brought taught the querier who is running and who is slow.

**Fix.** A direct receipt teaches both too, and the host's witness gets as long again. As through relays, the first large count that meets a slow host can still lack it.

**Test.** `a_hidden_host_that_has_been_slow_is_waited_for_and_testifies`, for 0.5, 1 and 2 s, in `crates/protocol/tests/fleet/direct_faults.rs`.

**Cost.** While such a host is in scope, answers wait for it: 1.8 s, 2.3 s and up to 3.9 s in that test.
