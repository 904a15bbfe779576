# A busy sweeper took its own delay for the stores'

**State:** fixed

**Found by** a model reviewing the code, after runs in which questions were refused as overload on machines that were mostly idle.

**How it showed.** On virtual time, with a sweeper whose thread gets to its datagrams only every 350 ms, the median store's learned round trip was 700 ms, against 145 ms when it is idle. Such times also mark hosts as slow for ten minutes.

**Cause.** A reply was dated when the protocol's thread read it, a receipt of a wide sweep again when it had been decrypted, and a witness when it had been verified. A round trip began when its order was due, and not when that left.

**Fix.** The sockets' thread dates each datagram, and reads again after every 128 that it sends. A reply carries both times, as a `Dated`. Round trips, lateness and marks go by when it came. Patience and repeats still go by when it was taken in, since no follow-up could leave sooner.
A part's clocks start when its first order is handed to the sockets' thread.

**Not covered.** The time that an order waits for that thread, the time for which that thread itself gets no core, and a round trip whose first order was lost and whose repeat a busy sweeper sent late. A successor replays its copies with the times at which they were read.

**Tests.** `a_busy_querier_does_not_take_its_own_delay_for_the_stores_round_trips` in `crates/protocol/tests/fleet/own_time.rs`, and `datagrams_are_dated_as_they_come_even_while_many_wait_to_leave` in `crates/net/src/porter.rs`.

The first fails as above if the querier is not told those times.

**Cost.** 16 bytes for each datagram that waits.
