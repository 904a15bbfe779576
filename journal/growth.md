# Growth from 4,000 to 4,000,000 agents

Does a thousand times the fleet cost a thousand times as much, anywhere? **These figures are simulated:** the shipped state
machines and real signatures, on links with 20% loss and 20 to 30 ms of delay. Computing takes no virtual time, so a wait is what
the protocol and the links alone impose, and leaves out saving the answer.

    tallyproof-lab simulate --agents 4000,40000,400000 --matches 40,0.1 --questions 9
    tallyproof-lab simulate --agents 4000000 --matches 40,0.1 --questions 5    # 33 CPU-minutes

Costs are medians for one question. The busiest relay is taken for each column apart. "Checks" are of signatures. All 64 answers
were verified and within 15%. The commit is 47c8f73.

A question that 40 hosts match, which must reach every agent:

| Agents | Relays | Most witnesses | Wait: median, most (ms) | Querier: datagrams in | checks | Busiest relay: datagrams in | out | checks |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 4,000 | 30 | 278 | 313, 321 | 375 | 266 | 545 | 1,220 | 268 |
| 40,000 | 300 | 396 | 408, 429 | 1,271 | 376 | 473 | 2,566 | 377 |
| 400,000 | 3,000 | 484 | 555, 634 | 2,634 | 523 | 1,221 | 4,472 | 267 |
| 4,000,000 | 30,000 | 561 | 907, 983 | 9,142 | 1,182 | 4,088 | 4,744 | 866 |

A question that a tenth of the hosts match:

| Agents | Relays | Most witnesses | Wait: median, most (ms) | Querier: datagrams in | checks | Busiest relay: datagrams in | out | checks |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 4,000 | 30 | 592 | 317, 321 | 371 | 606 | 379 | 1,176 | 519 |
| 40,000 | 300 | 592 | 413, 416 | 648 | 690 | 1,106 | 1,439 | 365 |
| 400,000 | 3,000 | 592 | 408, 412 | 919 | 688 | 1,751 | 2,794 | 136 |
| 4,000,000 | 30,000 | 684 | 398, 405 | 1,065 | 821 | 2,830 | 3,482 | 121 |

A thousand times the agents means at most twice the witnesses, three times the wait, and four and a half times the checks at any one
node. The step in waits from 4,000 to 40,000 is a third layer of relays.

## What does grow

- **The querier's passes over the fleet.** Working out the roll call hashes every agent's ID, so that part is linear. The simulator
  also prints the real time spent in each node. For the rare question the querier's was 16, 34, 186 and 887 ms. The machine was very
  busy, so those overstate the CPU, but at 4,000,000 agents this would be the first thing to fix.
- **Store checks.** They ride on questions that reach everyone, with one witness for each store whose turn it is, so they grow with
  the number of stores. That is probably most of the querier's extra datagrams and checks in the first table.
- **Fan-out.** The layout never has more than three layers or 24 top relays, so at 30,000 relays a top relay has 345 children.
- **The fleet as a whole** still sends a rare question to every agent.
