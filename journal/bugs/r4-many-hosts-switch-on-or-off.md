# Answers miss while many hosts switch off or on

**State:** open for hosts with no direct path, and [for large stores on thin lines](r4-farewells-overflow-a-thin-line.md)

**Found by** [runs in which 30% of the hosts switched off and on](../farewells.md#measured). Up to 36% of the questions were refused while they switched on, and the guess was that notices of switching on need a datagram too.

**Measured again,** with the programs of `80727ef4`. Each row is one run, on a shared machine.

| Hosts | Cores | A minute | Verified with no event | Switching off | Switching on |
|--:|--:|--:|--:|--:|--:|
| 15,000, in one instant | 3 | 300 | 52 of 60 | 29 of 60 | 24 of 71 |
| 10,000, in one instant | 3 | 150 | 120 of 120 | 40 of 40 | 40 of 40 |
| 400,000, off 3,000 at a time | 32 | 300 | | 890 of 894 | 1,223 of 1,227 |

The first row's cores were full before anything happened. A notice of switching on costs the queriers about 1 ms, and the lab as much again, so on such a machine it tips the fleet over. In the simulator, 6,000 of 20,000 hosts started as new runs in one instant and were expected at once, and 75 of 75 answers in the next 5 s were verified. That scene, with fewer hosts, is now `store/three-in-ten`.

**So no datagram was built.** It would have to carry a run's secrets and network cards, and be judged as a notice is. It would save the queriers about two cores while stores open.

**The misses.** Six of the eight misses at full size were `suspect` because hosts that probably match had gone silent together. That run did not record their questions. A later one did, with [all hosts stopping in one instant](r4-farewells-overflow-a-thin-line.md). Most such answers were counts of 0 while some stores were silent. Two were about a store of which 13 hosts in 91 were away, which chance gives about once in a thousand stores.

**Why the rest cannot be fixed.** A host with no direct path gives notice over HTTPS. Until that comes, the querier has the same bytes as from relays that hide it, and a hidden fifth must be `suspect`. `answers_are_verified_while_the_notices_of_hosts_that_stopped_together_come_in` is still expected to fail.
