# Waves, and how many paths a witness climbs

A question first asked a narrow sample, and then only as many agents as would fill the sketch, so about 1,100 signed where 90,000 would have.
Receipts bound the signing too, and account for every host, so waves are gone.

*This describes the first design (commit `511407e`), which [receipts](receipts.md) replaced. Its commands run at that commit.*

## The problem

In the [baseline](baseline.md) every agent signs, and a question costs about 100 CPU-seconds. With the sealed sketch
only matches and a few hundred called agents sign, but if nine hosts in ten match, that is still nine in ten. The
querier keeps 592 witnesses, so all the other work is thrown away.

## Waves or one round

A wave asks only the agents that rank under a width. The first covers about 2,400 of 400,000. From the matches in it
the querier works out the width that will fill the sketch, and asks that. The answer is the same either way.

Simulated, 100,000 agents and 750 relays, 20% loss. Waits are the network's alone: the simulator has unlimited CPU.

    tallyproof-lab simulate --seed 1 --agents 100000 --matches 40,0.01,0.1,0.9 --questions 3

| Matches | Waves: wait | Agents that sign | Checks at the querier, busiest relay | One round: wait | Agents that sign | Checks at the querier, busiest relay |
|--:|--:|--:|--:|--:|--:|--:|
| 40 | 444 ms | about 400 | 398, 381 | 358 ms | about 450 | 465, 443 |
| 1,000 | 430 ms | about 800 | 802, 256 | 266 ms | over 1,000 | 1,173, 1,137 |
| 10,000 | 413 ms | about 700 | 702, 249 | 264 ms | over 10,000 | 2,663, 2,663 |
| 90,000 | 233 ms | about 1,100 | 1,035, 394 | 256 ms | over 90,000 | 4,466, 4,503 |

One round (one question a row) saves up to a round trip. But it sends every question to every agent, and its cost grows
with the matches until it is the baseline's again. The lowest relays cannot prune, because each holds fewer agents than a
sketch. **Waves cost a rare question 90 to 200 ms, and bound the cost of every question.** They also tell relays roughly
how common a question is, by how far it widens.

**Corrected.** Waves bounded the signatures, and not the cost. A question that asked only 2,400 agents still took 3.1 CPU-seconds, and woke every relay nine times. The only repair was to send the wave again,
so with a fifth of the fleet hidden, 44% of questions were refused at 300 a minute. Asking everybody, for [many questions at once](one-sweep.md), costs 2.1 CPU-seconds each at 600 a minute. Waves also needed public ranks, which let relays aim at the sample.

We did not let a repeated question start at its last width, which would save that round trip. Facts change, most of all
in an outbreak, and one wrong guess would make 400,000 agents sign.

**How wide.** A wave that falls short costs another round trip, and one that overshoots costs signatures, or a sweep of the
whole fleet. We began by assuming two standard errors fewer matches than the first wave saw, from 1,200 agents. Questions with
600 to 3,000 matches then often went to every agent. We now assume 1.4 fewer, from 2,400 agents. In one run of 45
questions, one needed a third wave. These were changed together with other things, so we have no figure for either alone.

## Every parent, or one

In the mesh a witness goes to 3 relays, then 9, then about 16, and each verifies it. We expected that to be a small cost beside
a sweep. It was not: on a quiet 32-core EPYC, a question that asked only 1% of 400,000 agents took 6 CPU-seconds, about
two fifths of it on signatures, and much of the rest on waking relays.

So for a sample, a relay reports to one parent, chosen by the query's ID from those that brought the wave. A witness then
climbs three chains, and is verified 10 times instead of 29.

| 100,000 agents, 10,000 matches, simulated | Datagrams into the querier | Into the busiest relay | Its checks |
|---|--:|--:|--:|
| Every parent | 2,314 | 767 | 661 |
| One parent | 746 | 213 | 249 |

On the running fleet that question now takes 3.4 CPU-seconds above idle, though part of that gain is the [rig's](rig.md).

**What it costs in catching liars.** It still takes three relays to hide a witness, but they may be any three that sit on
its chains. With a tenth of the relays dropping, about 2% of witnesses are lost instead of 0.1%. The roll call sees that, and the
wave is repeated on every path, at the price of a round trip. A sample can spare a witness and an exact count cannot, so a
wave that may end in one takes every path from the start.

One parent turned out to help with blame. The querier knows each witness's chains, so it can point at the highest relay
on a chain that was not heard. With every parent, we first meant to have each witness carry the route by which it first
arrived, which would have blamed every relay that is merely slow.
