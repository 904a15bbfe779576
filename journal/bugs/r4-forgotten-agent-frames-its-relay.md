# A stolen agent that a restore forgot gets its relay named

**State:** partly fixed

**Found by** a model attacking [the naming of forgers](71-unnamed-forgers.md).

**How it showed.** A restore lost a host, and gave its seat to another. A relay that still had the lost registry took the first host's witness for that seat, and signed for it. Nobody else had that host's key, so the report's signature seemed false, and the relay was named as an unproven forger.

**Cause.** An order named a seat, and a seat means one host only within one history of the registry.

**Fix.** An order for witnesses says who is in each seat, with two bytes from the host's ID and key. A relay leaves out the seats for which it has another host.

**Not built.** Having a relay that is behind sign nothing would cost the witnesses of every relay that cannot reach a querier by HTTPS. Excusing reports of new hosts would let any forger use those.

**Test.** `a_stolen_agent_that_the_queriers_forgot_cannot_get_its_relay_named` and `witnesses_of_hosts_that_joined_later_fit_beside_the_longest_question`, in `crates/protocol/tests/fleet/forgers.rs`.

**A slip.** The first commit took the first version for 0, and so named every host. That changed the tests' random losses, and `a_successor_keeps_what_the_path_with_no_relay_had_brought_and_the_tries_that_hosts_have_had` failed. It also fails on other draws without this change, as with `RESEED=6`, and why is not known.

**Cost.** Four bytes in each order for witnesses, and two for each host, between queriers and relays. Hosts of the registry's first version need none. Earlier relays ignore them.

**Still open.** One pair of hosts in 65,536 has the same two bytes. And by reading, a hostile relay that has such an agent can still get a top relay named, unproven, while that and the relay between them both have the lost registry. Relays fetch a new one as soon as they hear of it, so that takes two which cannot reach a querier by HTTPS.
