# The fixed costs: the idle fleet, and one sweep

At 50 questions a minute nearly every question has a sweep to itself, so it costs one sweep and 1.2 s of the idle fleet. The target was 9 CPU-seconds, and **it was missed: a question costs about 16.**
Part of what was gained is the lab's own waste, and is shown apart.

## Where it went

400,000 uneven agents on 32 quiet cores. Each row is one run of `scripts/load-table idle 50`, and also has the other changes of its day.

| Commit | New in it | Idle cores | CPU-seconds a question | Queriers | Relays | Agents |
|---|---|--:|--:|--:|--:|--:|
| `fd6e1ac4` | | 4.3 | 19.1 | 3.0 | 7.9 | 8.2 |
| `60dcc58c` | | 5.3 | 19.7 | 2.7 | 7.9 | 9.2 |
| `d3ae9b1a` | The lab's delays, and fewer knocks after a host's first two minutes | 4.0 | 17.2 | 2.5 | 6.5 | 8.3 |
| `0bdb17c7` | The relay's first rest, and fewer knocks from the start | | 16.1 | 2.5 | 5.9 | 7.8 |

The profile is flat. Over half of it is the kernel, led by wake-ups, which on a virtual machine cost the waker too. A store's relay is cold at each one, and takes about 60 µs for work of a few.
So we counted messages and wake-ups, on 8,000 to 24,000 agents. Those runs shared three cores of a busy machine, so trust their counts before their CPU. Where a pair is given, both fleets ran at once.

## The product

| Change | By itself |
|---|---|
| Queriers that are not sweeping get a knock every 50 s, and not 25 | Knocks fell from 0.19 to 0.12 a second for each host. |
| A relay rests until its report, while one job awaits many replies (replaced) | Wake-ups −15%, relays' CPU −5%. With stores of 20 hosts it seldom applied. |
| **A relay rests for 20 ms, while all its jobs together await many** | Against the first rest, on cores that were overloaded: the same with usual stores, and with stores of 20 hosts wake-ups −55% and relays' CPU −26%. |

**Knocks.** The manual asks for a NAT that remembers a flow for a minute, so any querier can still reach a host straight after a takeover. One that forgets in 30 s keeps the path to the sweeper, and may lack that to a successor for up to 25 s. It breaks the relays' links too, unless `--keepalive-s` is lowered.
A host knocks at all queriers at the full rate while it gets no sweeps, and for 100 s after they change hands, since that is when queriers may have lost its address. Knocking only at the sweeper and its successor would save more, but two queriers may be lost together.

**The rest** delays a relay's reading and timers by 10 ms on average, and only during a store's bulk. With usual stores, the median waits of the pairs were 0 to 0.1 s apart, which is their noise. A relay that has read 256 datagrams at once does not rest for 5 s, or a flood could fill its buffer meanwhile. The simulator and the tests on virtual time do not rest.

## The lab

The receiver used to apply each link's delay. So a relay woke when a datagram arrived, and again when it was due, and a process of agents woke every millisecond for its stores' uplinks.
Now the busier end of a link applies its delay, and a datagram is held once. Every datagram is still a system call of its own, with the same loss and the same distribution of delays.

| 24,000 agents, wake-ups a second | Before | After |
|---|--:|--:|
| Store relays, idle | 1,240 | 740 |
| Three processes of agents, idle | 2,750 | 1,280 |
| Store relays, for each sweep | about 7,700 | about 4,800 |

A relay or a process of agents that is killed now takes with it what it sent in its last 30 ms or so, which is a little harsher than before.

## What did not help

In the simulator, with 16,000 uneven agents, a sweep took 17,100 messages off the LANs and 4,080 wake-ups of store relays. That is 48 for each part.

| Tried | Messages | Wake-ups |
|---|--:|--:|
| At least 100 or 160 ms between a relay's passes | 17,000, 16,900 | 4,060, 3,970 |
| 160 ms for a helping relay only | 17,000 | 4,040 |
| Holding news for 80 ms, and not 40 | 17,300 | 4,160 |
| Stopping 300 ms after the last order, and not 700 | 17,000 | 4,000 |
| Sending held news with the next pass | 17,100 | 4,060 |
| One collector for each segment at most | 17,000 | 4,080 |

We had expected the repeats to be the waste. But they are already spaced by a round trip and its slack, and most wake-ups are for orders, and for the replies of slow hosts, which each come alone.

| Tried | Finding |
|---|---|
| Two copies of the first reply to a poll | 13% fewer messages on LANs, and no fewer that arrive. The LANs already carry about one reply for each host. |
| The lab's code on huge pages | About 5% of the relays' CPU, and only if the page cache happens to hold the program in huge pages. |
| [Starting the stores of one relay together](../experiments/patches/start-a-relays-stores-together.patch) | With stores of 20 hosts, 42% fewer first orders and 10 to 14% of the relays' CPU for each sweep. Nothing with usual stores. It would undo the interleaving of stores that may share a machine, and was not tried at full size. |

### Loss in bursts of 200 ms

12,000 agents in the simulator, in thousands of messages for each sweep. Every answer was verified.

| | Off LANs | Replies on LANs | Wake-ups | Median, s |
|---|--:|--:|--:|--:|
| As it is | 26.8 | 24.1 | 5.9 | 1.44 |
| 1. Polls end once one brings nothing | 27.0 | 18.6 | 5.9 | 1.33 |
| 2. A host counts as isolated after four misses, and not two | 23.9 | 26.3 | 5.9 | 1.42 |
| 3. Up to four collectors, while a tenth of a segment is missing | 24.4 | 26.4 | 5.7 | 1.30 |
| 1, 2, and 3 with three collectors | 21.8 | 21.9 | 5.8 | 1.31 |
| One collector at most | 32.1 | 19.7 | 6.1 | 1.50 |

None was kept, since the wake-ups hardly move. The first would also give up on a real segment after 12 ms, where a host may take 25 ms to sync its disk, which the lab does not imitate. The others cost a LAN that is really broken more round trips.

## The limit

Every running host must send one datagram in each sweep. At about 7 µs for that, its receipt and its reading, 380,000 hosts take 2.7 CPU-seconds. The lone hosts and the relays need about 2 more, and the upkeep that NATs and check-ins require about 2.5 (all calculated). So 9 is close to the floor of a lab that gives every relay a process and every datagram a system call.
In a real fleet only the queriers' 2.5 CPU-seconds fall on shared machines.
