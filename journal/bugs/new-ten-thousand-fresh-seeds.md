# A host that has just come back, or its witness, gets a single chance

**State:** partly fixed

**How it showed.** Four of 10,000 fresh simulator seeds broke a promise, as did two that earlier runs had found. In each, hosts with an honest path were listed as unheard or withheld.

**Cause.** Traces show four.
1. Only a sweep's first order names all the hosts of a store that was dark. If that was lost, the rest were asked only once five of eight probes had replied, which was too late on a satellite link (uneven 9410027).
2. An agent that still held a stale cookie did not meet the relay's next challenge at once, but up to 10 s later. Its relay took it for gone meanwhile (7310175, uneven 9504668, uniform 9604281).
3. A store with one relay left lost a second of requests for witnesses. The wait of 0.9 s assumed other routes (uneven 9504365).
4. A silent host is waited for by its share of the tolerance, and by its store's round trip. That is a guess of 0.2 s until the querier has heard the store, and this one was on a satellite link (uneven 9504423).

**Fix.** One reply to a probe of a wholly dark store makes the sweep ask and wait for all of it. An agent that has a new reason to say hello drops its cookie. A store that may have few routes, and has brought no witness, gets the 1.3 s of one that has a single route.
The first seed now hears every host, but still fails. Bursts on its one path cost over a second, and its broken LAN another round trip, so the last receipts leave no time to sign, as in [bug 79](79-failing-seeds.md).
The fourth is a trade-off, and was not attempted: to wait a satellite's round trip for every dead store that a leader has never heard would slow all its answers by over half a second.
The third also showed in a store with several sound routes, since they all share its uplink (uneven 10100337). Such a store [now gets 1.3 s too](new-five-seeds-that-left-a-host-or-a-witness-out.md), if it owes several witnesses and the answer needs them. One that owes a single witness still gets 0.9 s, or every host that claims a match and never signs would hold its answer for as long.

**Test.** `a_store_that_is_partly_back_is_asked_in_full_although_its_first_order_is_lost` in `crates/protocol/tests/fleet/returning.rs`, and `so_do_seeds_in_which_a_host_or_its_witness_had_a_single_chance` and `a_witness_outlasts_an_outage_of_its_stores_uplink` in `crates/lab/src/simulator/seeds/mod.rs`. `a_small_far_store_that_this_querier_has_never_heard_is_counted_as_soon_as_it_is_back` in `returning.rs` shows what is left, as does `a_far_store_that_is_counted_at_the_last_moment_also_signs` in `late_hosts.rs` there.

**Cost.** The first answer after a dark store has partly come back waits up to 1.3 s for the rest of it. Withheld witnesses can hold an answer for 0.4 s longer.

After these fixes 5,000 more uniform seeds passed. Among over 4,600 uneven ones, only 9704651 failed, for [another reason](new-the-last-hosts-of-large-and-far-stores.md).

**Checked.** A second checker read the first two fixes, found no fault, and made no new runs against them. The first only adds to the hosts that are awaited. A cookie is dropped only by the agent's own idle timer or a change of subnet, so a relay gets at most one more hello each time. The third was not checked.

**Still open.** A small store on a satellite link that has been dark for as long as the leader has led can be left out of the first answer after it comes back. It is listed as unheard, and the interval holds it. One whose receipts are held up for 3 s is counted, but has no time to sign, so the answer can be `suspect`. So it can if any store loses every request for a witness for over 1.1 s, or for about a second if it owes only one.
