# A host that was cut off when a rotation began is slow to be heard again

**State:** partly fixed, and [further since](r4-slow-hellos-after-an-outage.md)

**How it showed.** In the audit (seed 8802, promise D67) a host had no UDP for 100 s, and a rotation of the keys began 3 s before that ended. The host got the new keys 14.6 s after UDP was back, and was unheard until then. Answers listed it as unheard, and every verified interval held the truth.

**Cause.** There were three waits.

1. Only a welcome told a host that it lacked keys, and after a long outage its hellos are up to 12.5 s apart.
2. It had been checking in because it had no link, with a growing pause, and the welcome only cut that to 10 s, or to 200 s at 400,000 hosts.
3. New keys give a segment a new ID. Relays still had the host under the old one, so its neighbours were not told to poll it, whether or not it had fetched the keys during the outage. That too lasted until its next hello.

**Fix.** One rule for each, and a limit for each rule.

1. A sweep from a relay that the host cannot open now tells it too. It must be newer than the host's store config and its last sweep, so recordings from under old keys do nothing.
2. Such news ends the pause, once. The check-in is spread over 1 s for each 2,000 hosts that may be returning, and at least 1.5 s. A check-in that brings nothing has the host ignore such news for 10 s or more, as before, and one that fails is not hurried again.
3. A host with no link says hello when it overhears a poll, if it has new keys or the poll's sweep is that new. It does so at most every 3 s.

The first two alone did not help in a run of real processes, which is how the third was found. In that run ten hosts on working LANs had no UDP for 100 s, and a rotation began 3 s before the end. Before the fix, the first question to hear the last of them was asked 8.8 s after their return, and D67 was broken. After it, that was 2.7 s, and D67 was kept. With 35 s more of outage the figures were 9.2 s and 1.7 s, but a store that had been wholly cut off took 6.9 s after the fix, and broke D67. It came back just after a round of its hellos.

**Test.** In `crates/protocol/tests/fleet/rotation.rs`, `the_first_sweep_after_an_outage_tells_a_host_that_it_has_missed_a_rotation` shows the first wait, the two tests that end in `greets_its_relays_when_it_overhears_a_poll` show the third, and the two after those show the limits. The tests in `crates/agent/src/key_fetch.rs` show the second wait and its limits. `hosts_that_were_cut_off_during_a_rotation_are_heard_within_seconds_of_their_return` is still expected to fail: no sweep reaches its hosts before the question that must hear them.

**Cost.** No format changes. Whoever is on the LAN of a host that has no link can make it say hello every 3 s, and not every 10 s.

**Checked.** Somebody else found three faults, and mended each with a test that failed before. A made-up poll caused a check-in in vain, after which the host ignored true news of keys for up to 200 s. Such a poll now causes only a hello. Hosts that saw the same unreadable sweep drew two times and took the earlier, so about 4,000 a second came at first, and not 2,000. And in a run of real processes a host that returned between the staging and the switch was unheard for 8.6 s, since it could still read its neighbours' polls. In one run after that was mended, all ten were heard after 1.3 s, and D67 was kept. Each limit's test was seen to fail without its limit. Nobody has run this with 400,000 hosts. A second checker had a stranger send 20 polls a second to each of a store's ten hosts, in virtual time. Hosts with links sent nothing more. With no link in the store they sent 637 datagrams in a minute against 237, all linked within a second of the outage's end, and none went for keys.

**Still open.** A host that missed a key rotation is unheard for up to about 3 s after the first sweep reaches it, so that question can miss it. If it lost HTTPS too, or was cut off only briefly, or thousands were, that can be 1 s for each 2,000 hosts in the fleet, since it cannot tell how many are returning with it. After an outage of over two keepalives, with or without a rotation, a host with no working neighbour on its LAN first waits up to 12.5 s for its next hello. Answers list it as unheard meanwhile.
