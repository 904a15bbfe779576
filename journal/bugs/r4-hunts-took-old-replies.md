# A hunt took an old reply for a new one

**State:** fixed

**Found by** a model testing clients and hunts.

**How it showed.** A paused leader cleared up to 117 of 200 matching hosts, from the no's that lay in its socket. Anybody could clear a host by sending one overheard datagram again. And one querier with a slow clock made restarted hosts count as settled at once.

**Cause.** A reply was bound to no request, and was dated by when it was read. A host's start was dated by the clock of whichever querier took its notice.

**Fix.** A piece is taken only if it echoes the time of a request that is still open, and each collector's times begin at a random point. Over HTTPS, each call's asks begin with a stamp. An answer is dated by when it was asked for, and notices by the queriers' clocks together. [The journal](../hunts-believe-a-no.md) has the options.

**Test.** `a_recorded_reply_passes_for_no_later_request_of_any_collector` and `a_reply_is_dated_by_its_request_however_late_it_is_read` in `crates/hunts/tests/fleet/main.rs`, and `a_slow_clock_does_not_make_a_host_that_has_just_started_look_settled` in `crates/tallyproof/tests/fleet/hunts.rs`.

**Cost.** Up to four more bytes in each datagram, and about 50 in each call's asks. Agents are unchanged.
