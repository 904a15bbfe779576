# Many machines

**Result: the target is missed.** On 25 machines, 100,000 agents hold 50 questions a minute, also with a tenth of the relays and
the leading querier killed. Larkspur's 400,000 hold 15 a minute, and not that with a tenth of the relays gone. The limit was how
many datagrams each machine's network interface carries. We wanted 30 machines and then 1,000, and 25 were all that could be had.

**These runs are of older code,** commits `963f53a` and `a2097a4`. Since then Larkspur has gone from three relay layers [to two](layers.md), large stores are
[swept in parts](sweeps.md), and queriers [repeat less when the fleet is congested](when-to-stop.md#queued-or-lost). We meant to measure again,
and could get no machines for it. So we do not know what the present code holds on many machines, or whether overload still feeds itself there.

## The setting

Virtual machines on AMD EPYC hosts with other tenants. Five of 2 cores ran a querier each. Twenty (six of 8 cores, fourteen of 4)
ran the relays and agents. The network made the loss and delay: 20% each way, a round trip of 40 to 60 ms, an MTU of 1,500. It left
alone the links between queriers, and the 5% of links that stayed inside one machine. Sharing and offload were off.

    tallyproof-lab up --dir /tmp/lab --agents 400000 --seed 5 --machines ... --machine $I \
        --loss 0 --delay-ms 0 --jitter-ms 0 --no-sharing --no-offload [--asks-per-s 140000]
    tallyproof-lab bench --attach --dir /tmp/lab --rate 50 --questions 50

Larkspur was ready in 7 to 13 s, and took 13 to 16 GB in all. Each machine's traffic went through a tunnel with one thread and a queue
of 2,000 packets. It carried roughly 200,000 datagrams a second, in and out together, and its CPU is counted below.

## Every run on 25 machines

Each row is one short run, so its worst wait is also its p99. No answer listed a host that does not match, convicted an honest relay,
or had evidence that failed. Datagrams are per question, with upkeep and five warm-up questions included. Cores are the busiest
machine's average, with its tunnel's in brackets.

| Agents | A minute | Paced | Verified and saved | p50 | Worst | Datagrams | Dropped | Cores |
|---|---|---|---|---|---|---|---|---|
| 100,000 | 50 | no | 75 of 75 | 1.17 s | 1.98 s | 0.8 M | 26% | 0.9 (0.25) |
| 100,000, failures | 50 | no | 60 of 60 | 1.22 s | 3.47 s | 0.8 M | 26% | 1.0 (0.30) |
| 200,000 | 50 | no | 52 of 60 | 1.85 s | miss | 2.0 M | 33% | 1.8 (0.49) |
| 200,000 | 50 | yes | 33 of 60 | 4.02 s | miss | 2.4 M | 24% | 2.9 (0.76) |
| 400,000 \* | 15 | yes | 20 of 20 | 2.36 s | 4.02 s | 3.1 M | 20% | 1.7 (0.41) |
| 400,000 \* | 15 | no | 18 of 20 | 1.80 s | miss | 4.9 M | 38% | 1.4 (0.36) |
| 400,000 \* | 50 | yes | 10 of 50 | miss | miss | 2.7 M | 26% | 3.4 (0.80) |
| 400,000, before failures | 15 | yes | 24 of 24 | 2.8 s | 4.01 s | 2.8 M | 20% | 1.8 (0.45) |
| the same run, after them | 15 | yes | 2 of 16 | miss | miss | 11.7 M | 27% | 3.8 (0.87) |

\* At commit `a2097a4`. The others are at `963f53a`, in which scouts can retract.

"Failures" killed one querier and every relay on 2 of the 20 machines, in mid-run. At 100,000 that querier was the leader. We then cut those two
machines off altogether, agents too. All 20 answers were `suspect`, as they should be with a tenth of the hosts gone, and took 2.4 to 4.0 s.
The slowest reply of any kind in these runs took 4.04 s. A querier's machine averaged at most 0.33 cores, and the busiest relay used 47 ms
a question at 100,000 agents and 82 to 94 ms at 400,000, or 370 ms after the failures.

## What limits it

A question that few hosts match takes 2.4 million datagrams to reach 400,000 agents. Twenty interfaces need about a second for
that, and two thirds of the mix is nearly that wide, so 50 a minute leaves no room for repeats. Real agents and relays have an interface
each. A second limit is the agents: with sharing off, 20,000 of them check every signature on 4 cores, and at 50 a minute those
machines' sockets overflowed while the 8-core ones did not.

**Bursts.** In a rehearsal on 11 machines, a lone rare question took 2.9 s and 61% of a run's datagrams vanished. The interface's
counters showed why: 120 relays sweep at once, and overrun the queue that they share. `--asks-per-s` gives each relay its share of a
rate. That brought loss back to 21%, and a lone question to 1.1 s. It exists only in the lab.

We first took pacing for the cure, and it is not. Its first version queued scouts behind sweeps, which can make a live path look
dead. On 21 machines, 400,000 agents then took 6.2 M datagrams a question at 12 a minute, with 14 of 20 verified, so scouts now
go first. Even so, under overload a queue is worse than a drop, because it spends the interface on waves whose time has passed: see
the rows for 200,000.

## What this said about the protocol

- **Overload feeds itself.** Once the network is full, repeats keep it full. After the failures at 400,000, traffic rose fourfold and
  had not come down when the run ended 70 s later. Too few questions were refused: at 50 a minute, 9 of 50, while 31 more were not verified.
- **A full queue drops all copies together.** Without pacing, 4 of 88 verified small counts were short by one or two (29 of 30,
  1 of 2, 69 of 71, 26 of 27). Each was marked `exact`, which promises only the hosts that were heard, and the loss was within the
  share that may be offline.
