# Growth from 4,000 to 4,000,000 agents

Does a thousand times the fleet cost a thousand times as much, anywhere? **These figures are simulated:** the shipped state
machines and real signatures, on links with 20% loss and 20 to 30 ms of delay. Computing takes no virtual time, so a wait is what
the protocol and the links alone impose, and leaves out saving the answer.

    tallyproof-lab simulate --agents 4000,40000,400000 --matches 40,0.1 --questions 9 --threads 8
    tallyproof-lab simulate --agents 4000000 --matches 40,0.1 --questions 5 --threads 8    # half an hour of CPU, 15 GB

Costs are medians for one question. The busiest relay is taken for each column apart. "Checks" are of signatures. All 64 answers
were verified and within 15%, and all 32 counts of 40 were exact. The commit is `87cfeca`, and each size was run once.

A question that 40 hosts match, which must reach every agent:

| Agents | Relays | Layers | Most witnesses | Wait: median, most (ms) | Querier: datagrams in | checks | Busiest relay: datagrams in | out | checks |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 4,000 | 30 | 2 | 282 | 313, 320 | 382 | 270 | 574 | 1,220 | 272 |
| 40,000 | 300 | 2 | 385 | 340, 347 | 975 | 354 | 993 | 2,594 | 269 |
| 400,000 | 3,000 | 2 | 457 | 691, 700 | 3,971 | 530 | 570 | 4,540 | 160 |
| 4,000,000 | 30,000 | 3 | 578 | 1,115, 1,123 | 13,237 | 1,880 | 6,334 | 5,053 | 1,342 |

A question that a tenth of the hosts match:

| Agents | Relays | Layers | Most witnesses | Wait: median, most (ms) | Querier: datagrams in | checks | Busiest relay: datagrams in | out | checks |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 4,000 | 30 | 2 | 592 | 323, 558 | 356 | 611 | 339 | 1,176 | 466 |
| 40,000 | 300 | 2 | 592 | 319, 323 | 637 | 697 | 970 | 1,274 | 254 |
| 400,000 | 3,000 | 2 | 592 | 308, 313 | 859 | 686 | 1,840 | 3,032 | 109 |
| 4,000,000 | 30,000 | 3 | 684 | 399, 404 | 1,030 | 812 | 3,779 | 4,733 | 123 |

A thousand times the agents means about twice the witnesses at most, 3.6 times the median wait, and seven times the checks at the querier
or the busiest relay. A common question hardly grows: its one step in wait is the [third layer](layers.md).

## What does grow

- **The time that a sweep is spread over.** A new querier allows a microsecond for each agent, up to 400 ms, and shortens that by half a
  percent with each sweep that does not queue. These runs are too short for it to learn that simulated relays are never busy.
- **The querier's passes over the fleet.** Working out the roll call hashes every agent's ID, so that part is linear. The simulator
  also prints the real time spent in each node. For the rare question the querier's was 14, 28, 93 and 1,040 ms. The machine was
  busy, so those overstate the CPU, but at 4,000,000 agents this would be the first thing to fix.
- **Datagrams into the querier,** 35-fold for the rare question. Store checks ride on questions that reach everyone, with one witness for
  each store whose turn it is, so they grow with the number of stores. That is probably part of it. We have not taken the figure apart.
- **Fan-out.** The layout never has more than three layers or 24 top relays, so at 30,000 relays a top relay has 345 children.
- **The fleet as a whole** still sends a rare question to every agent.

## Earlier, at `47c8f73`

That commit had three layers from 40,000 agents up, and spread a first sweep over at most 250 ms.

| Agents | 40 match: median wait (ms) | Querier: datagrams in | checks | A tenth match: median wait (ms) |
|--:|--:|--:|--:|--:|
| 4,000 | 313 | 375 | 266 | 317 |
| 40,000 | 408 | 1,271 | 376 | 413 |
| 400,000 | 555 | 2,634 | 523 | 408 |
| 4,000,000 | 907 | 9,142 | 1,182 | 398 |

Dropping a layer saved the common question 100 ms. **The rare question has become slower at the two largest sizes,** by 136 and 208 ms, and
brings the querier half as many datagrams again. The longer sweep is the likely cause of the wait. It suits relays that share their cores,
and is pure loss in a simulator.
