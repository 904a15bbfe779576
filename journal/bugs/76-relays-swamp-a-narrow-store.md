# 76. Relays swamp a large store on DSL

**State:** fixed

**How it showed.** At 50 questions a minute, 76 of 80 answers were verified on an honest fleet with a store of 2,400 hosts on DSL. In a fleet that is only one such store of 3,000, 1 to 5 of 12 were, and the rest `suspect`.

**Cause.** There were three. Relays asked for each witness again every 40 to 160 ms, while the replies queued for half a second. Up to three sweeps overlapped on a link that carries about one question a second.
And the store's own hellos filled the link: 3,000 hosts greeted a relay at one instant, in three copies, and retried from 0.3 s on. That offered up to 30 times what the link carries, for many seconds.

**Fix.** A new request is sent alone, a relay's pauses grow with the store's queue, and a third request goes in one copy. A store that has not kept up is asked for no witnesses merely to check its routes.
Beyond a store's first 256 seats hosts say hello 16 at a time, and in a store of over 512 their first tries go in one copy and further apart. What the link still cannot carry is refused, by the window of [bug 1](01-collapse.md).
Slower retries alone left the link full for 20 s. Making receipts wait a whole round trip lost hosts in a store whose link had merely grown longer.

**Test.** `a_store_of_thousands_on_dsl_is_asked_no_more_than_its_link_carries` in `crates/lab/src/simulator/load.rs`. `a_store_of_thousands_does_not_say_hello_all_at_once` and `relays_do_not_swamp_a_large_store_...` in `crates/protocol/tests/fleet/overload.rs`.

**Cost.** In a store of over 512 hosts a lost hello is retried later: within 5 s at 3,000 hosts. An agent there that restarts just after another run gave notice keeps silent for three times that much longer. A fleet that is mostly one such store refuses some questions even at 50 a minute, when they come close together.
The window does not shrink for a store that is under half the fleet's parts, so there only its relays hold back.

**Checked.** The leader still took 2 s of silence to show that a host's other agent was dead, though in such a store that one may need longer to reach a relay. A clone could then have been let in. The leader now allows for three slow retries.
`hosts_of_a_crowded_store_reach_a_relay_within_the_time_that_is_allowed_for_it` shows that 2 s is too little and that the new time is enough, but no test has a real clone in such a store. The first reproduction, at 50 questions a minute, now has 80 of 80 verified, with 0.57 in 10,000 hosts on DSL unheard where it had 74.
