# Hosts that were copied from one disk

An agent that starts keeps silent until a sweep shows that nobody else is answering with its key, and one that finds a twin stays silent and reports itself.
While a host has such a clone, only its matches are believed, and otherwise it counts as unheard and as a likely match.

[runs.md](runs.md) has since given each run of an agent its own keys, which closes the gaps that this entry leaves.

## The problem

Two agents with one key take each other's place at the relays with every hello, so each question hears one or the other. Enrolling the copy was read as a rename.

We copied one agent's directory in a fleet of ten shipped agents, three relays and three queriers, with a keepalive of 2 s, and made only the copy match. Each row is 40 questions, the first of them 1 s after the start.

| | `bcc8b30` | Now |
|---|---|---|
| The copy starts beside the original | 25 `verified` 0, 9 `verified` 1, 6 `suspect` | 40 `suspect`, with the interval [0, 1] and a warning that names the host |
| Both start together | 26, 5 and 9 | 40 `suspect`. In another run the copy won, and 40 were `verified` 1 |
| `enrol agent --host till` on the copy | Succeeds, and the original shows as revoked | Refused, with the two flags to choose from |
| Afterwards (now with `--new-identity`) | 12, 13 and 15 | 40 `verified` 1, naming `till` |

A fleet that `bcc8b30` had enrolled, with one host off and one crashed, was restarted on the new program. Every host answered, followed a rotation, and was not taken for a clone.

## Telling a clone from a restart

Chosen by reasoning. We built the last three.

| Sign | Why not, or why not alone |
|---|---|
| A token on disk, which changes at each start | A copy of a running host has the current one. A restored disk has an old one, and is no clone. |
| Two addresses, as relays see them | Relays could invent that, and NAT changes addresses. |
| Doubting every host that crashed, for a check-in period | At one crash a day and a period of 15 minutes, that is 1% of the fleet all the time. |
| **The key was first used on other hardware** | It works even while the original is off. An exact image cannot tell. |
| **A check-in shows a later notice from another run** | It needs no write, but comes up to a period late. So it only sends the agent back to listen. |
| **A receipt comes while the newcomer is silent** | No relay can forge it, and it needs nothing from the disk or in a datagram. |

Listening is skipped if the host's last notice was "off", or if the latest sweep did not hear it. So a reboot costs nothing: an agent that had been dead for 25 s answered after 0.3 s.
One that was killed and restarted at once took 2.3 s while questions were being asked, and 10 to 18 s in an idle fleet (six runs). An agent that cannot reach the queriers answers after 10 s without their word.

The sweep that finds a clone is also somebody's question. So the leader knows which newcomers are silent, and distrusts a host in the very answer that heard it.

## What an answer says

Making the host fail every question, or leaving it unheard, would still give a `verified` 0 in a large fleet. Making every answer `suspect` would let one till spoil a count of thousands.
So the host is added to the likely matches that are hidden, which already make an answer `suspect` once they are over a tenth. Evidence needed no new field. The price is that `reason` speaks of silent hosts, and only the warning of clones.

A report is a lease that the clone renews, so it ends by itself when the clone is enrolled, stopped or unplugged.

## What failed

- A copy that was enrolled while it was still listening kept its old key, since it began to watch its directory only once it knew that it was a clone. The trial above found that, and it has a test.
- **A copy that starts while the original is frozen is right to answer, and the two then share the key until the original checks in.** In one run that took 7 s, and 3 of 14 answers were a `verified` 0.
  Now an agent checks in at once if its clocks show a stall, or if a relay says that the key has used another address. The second is for a paused virtual machine, which may not see a stall.
  Relays can lie about it, so it causes only a check-in, and is rate-limited. The leader doubts the host from that call on, even in questions that are in progress. What is left is the time that the call takes, in which the original cannot be told from a dead host.
