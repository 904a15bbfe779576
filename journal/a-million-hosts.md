# A million hosts

**A million uneven hosts miss the target by far: at 120 questions a minute, 118 of 500 were verified (24%).** Nearly all the rest were refused. At 20 a minute all 12 were verified, with a median of 3.0 s and a worst wait of 4.1 s. No answer that was checked was wrong.

The sweeper's one protocol thread is nearly full during a sweep. But the machines were also noisy, and their network dropped datagrams, so these runs do not say what quiet machines would do.

## The question

Does a fleet of 1,000,000 uneven hosts answer 120 different questions a minute, with 99.5% verified and a p99 of 3.5 s? If not, what limits it?

One machine of 32 cores cannot say. At 400,000 hosts a sweep costs it about 11 CPU-seconds, the idle fleet takes four cores, and it is two thirds busy at one sweep a second. Two and a half times the hosts need about 50 cores on average, and several times that while a sweep goes out. The simulator has no such limit, but does not run the sweeper's real thread, its sockets or the ledger, which are what a larger fleet should strain.

## The setting

Virtual machines of 8 cores, on AMD EPYC hosts with other tenants. Five ran a querier each. The others, the *field*, ran 7,500 relays and the agents of 5,250 stores. The lab made the loss and delay, as on one machine.

    tallyproof-lab up --dir D --agents 1000000 --profile uneven --churn 1 --seed $SEED --machines ... --machine $I --queriers-apart
    tallyproof-lab bench --attach --dir D --idle-s 0 --phases --brief --distinct --rate 120 --duration-s 60

Builds were for release, but with `lto = false`. Traffic went through tunnels that use the machines' cores, with an MTU of 60,000 and a queue of 2,000 packets. Speeds vary between runs, and processors by up to a factor of two.
`bench` ran on the machine that swept when it began. That machine has no agents, so no facts changed, and a stale answer would not have shown.

The lab needed no change. A fleet was ready in 67 to 117 s, and a querier took about 1 GB.

## Every run

Each line is one run, in the order in which they were made. A miss counts as 5 s.

| | Commit, seed | Hosts | Field machines | Load | Verified | p50 | p99 | Unheard in 10,000: all, worst class | Refused as overloaded |
|---|---|--:|--:|---|--:|--:|--:|--:|--:|
| A | `0e0ddfda`, 670101 | 1,000,000 | 24 | 120 a minute, 100 s | **52 of 200** | miss | miss | 21, 36 | 117 |
| B | The same fleet | | | 120 a minute, 30 s | **26 of 60** | miss | miss | 25, 41 | 16 |
| C | `0e0ddfda`, 670102 | 1,000,000 | 36 | 120 a minute, 60 s | **24 of 120** | miss | miss | 47, 56 | 63 |
| D | The same fleet | | | 20 a minute, 36 s | 12 of 12 | 3.00 s | 4.08 s | 0.11, 0.8 | 0 |
| E | `b60ee09c`, 670103 | 1,000,000 | 20 | 120 a minute, 60 s | **16 of 120** | miss | miss | 33, 68 | 94 |
| F | `b60ee09c`, 670104 | 400,000 | The same 20 | 120 a minute, 30 s | 60 of 60 | 2.66 s | 3.91 s | 0.23, 2.4 | 0 |
| G | The same fleet | | | 200 in one instant | 106 of 200 | 4.34 s | miss | 1.6, 142 | 94 |
| H | The same fleet | | | 2,000 a minute, 12 s | 252 of 400 | 4.01 s | miss | 14, 136 | 146 |
| I | The same fleet | | | An incident's, 40 s | No result | | | | |

In A, B and C, another 26, 9 and 19 questions were refused because the sweeper changed under them. **Every run that missed questions also left more running hosts unheard than the promised 1 in 10,000, and 5 on the worst class of link.**

Run I took 78 s to set up, making its monitors, and our limit of 100 s ended it before any answer was checked. The heavier loads were not tried on a million hosts, since 120 a minute already fails.

| | 50%, 90% and 99% heard (s) | Busiest thread, until 90% are heard | The sweeper changed | Field's cores busy | ...withheld: median, worst machine | Dropped by tunnels: queriers', field's | A querier's busiest second: Mbit/s in, out |
|---|---|--:|--:|--:|--:|--:|--:|
| A | 1.02, 1.69, 3.27 | 88% | 4 times | 33% | 13%, 47% | 8.5%, 2.0% | 240, 284 |
| B | 1.03, 1.78, 3.25 | 92% | 2 | 36% | 15%, 48% | 13%, 2.7% | 233, 268 |
| C | 0.93, 1.61, never | 83% | 5 | 27% | 21%, 60% | 11%, 1.2% | 247, 346 |
| D | 0.73, 1.14, 1.65 | 82% | 0 | 20% | 13%, 51% | 2.1%, 1.1% | 161, 202 |
| E | 1.22, 1.94, never | 82% | 2 | 33% | 23%, 43% | 9.2%, 3.0% | 174, 268 |
| F | 0.38, 0.64, 1.23 | 72% | 0 | 29% | 12%, 42% | 0%, 0.5% | 133, 152 |
| G | 1.02, 1.38, 2.33 | 73% | 0 | 14% | 3%, 37% | 1.5%, 0.1% | 390, 398 |
| H | 0.59, 0.90, 2.68 | 84% | 0 | 25% | 11%, 49% | 1.2%, 0.1% | 440, 310 |

The times are from a sweep's start, and are the medians of the sweeps that gave an answer. Cores are *withheld* when a machine's host runs other work on them. The tunnels' drops are a share of the packets sent, on top of the lab's 20%.

## What limits it

We changed none of these by itself, so their shares of the blame are unknown.

**The sweeper's protocol thread.** In D it used 0.49 of a core for ten sweeps in 38 s, where a querier that does not sweep uses about 0.1. So a sweep of a million hosts costs it about 1.4 s, nearly all in its own code, and it cannot make one a second, as it does at 400,000. No querier's machine averaged over 40% busy. More machines cannot help with this: the work for each host has to shrink, or be divided among threads or queriers.

**The sweeper's datagrams.** In D a question took 96,000 datagrams and 23 MB out, and 153,000 and 22 MB in, with upkeep. A real link of 1 Gbit/s would carry that in 0.2 s each way. The tunnels dropped a tenth of what the queriers sent at 120 a minute, and nothing at 400,000 hosts. No socket's buffer overflowed on the machine that ran `bench`.

**Withheld cores.** In every run some machine lost over a third of its time. Each holds 3 to 5% of the hosts, so one that lags keeps a sweep from reaching 99%. In A, the last receipts often came from the worst machine.

**The role of sweeper moves under load,** every 13 to 32 s at 120 a minute, although [overload is meant not to move it](../docs/takeover.md). Open questions are lost each time. Only E's commit logs why. Once the sweeper seemed poorly linked to its peers, once it had answered poorly, and once it reached 22 top relays where another reached 24. The tunnels' drops may explain all three, but they follow the sweeper, so moving cures nothing.

## Wrong guesses

- **That more machines would help.** After A and B we dropped the worst machine and added 13. The field was less busy, more of its time was withheld, and C was worse.
- **That we could pick quiet machines.** For E we kept 20 of those that had been among the quietest in C. They then lost more than the 36 had.
- **That one machine's cores limit the heavy loads at 400,000.** With 200 cores, G and H verified 106 of 200 and 252 of 400. One quiet machine of 32 cores, at `c17c2856`, verified 115 and 252. The field was at most a quarter busy, so the limit is more likely in the sweeper and its rules.
