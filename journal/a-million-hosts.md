# A million hosts

**A million uneven hosts still miss the target by far: at 120 questions a minute, 2 of 120 were verified.** The release `57f6bfec` verified none on the same seed, and earlier builds 24% on other machines. In every run some machine lost a third or more of its time, so these runs neither rank the builds nor say what quiet machines would do.

With 400,000 hosts, 98.2% of an incident's load was verified, and 80% of 2,000 a minute. Of 200 at once, half were verified and the rest refused within 0.3 s. No answer was wrong.

## The questions

1. Do 1,000,000 uneven hosts answer 120 different questions a minute, with 99% verified and a p99 of 4 s? If not, is it the sweeper's thread, the rules or the machines?
2. With 400,000 hosts and cores to spare, how do the heavy loads fare? An incident's target is 99.9% and a p99 of 3.0 s.

One machine of 32 cores cannot say: a million hosts need about 50 on average, and an incident keeps 20 busy. The simulator does not run the sweeper's real thread, its sockets or the ledger.

## The setting

Virtual machines of 8 cores, on AMD EPYC hosts with other tenants. Five ran a querier each, and the others, the *field*, ran the relays and agents. The lab made the loss and delay.

    tallyproof-lab up --dir D --agents 1000000 --profile uneven --churn 1 --seed $SEED --machines ... --machine $I --queriers-apart
    tallyproof-lab bench --attach --dir D --idle-s 0 --phases --distinct --rate 120 --duration-s 60

Builds were for release, with `lto = false`. Traffic went through tunnels that use the machines' cores, with an MTU of 60,000. Speeds vary between runs, and processors by up to a factor of two.
`bench` ran on a querier's machine, which has no agents. So no facts changed, and a stale answer would not have shown.

## The present runs

One run each, in this order, at `e1e579db` unless it says otherwise. A miss counts as 5 s, so every p99 is a miss.

| | Seed | Hosts | Field | Load | Verified | Refused | p50 | Unheard in 10,000: all, worst class |
|---|---|--:|--:|---|--:|--:|--:|--:|
| J | 800101 | 1,000,000 | 20 | 120 a minute, 75 s | **0 of 150** | 46 | miss | 1,267, 1,720 |
| K | 800103 | 1,000,000 | 20 | 120 a minute, 60 s | **2 of 120** | 115 | miss | 163, 384 |
| L | The same fleet | | | 20 a minute, 30 s | **0 of 10** | 4 | miss | 615, 1,034 |
| M | 800104 | 400,000 | 19 | An incident's, 150 s | 1,866 of 1,900 | 25 | 3.17 s if steady, 4.04 s if long | 0.21, **8.4** |
| N | The same fleet | | | 2,000 a minute, 20 s | 531 of 666 | 130 | 3.86 s | 0.31, **6.5** |
| O | The same fleet | | | 200 at once, twice | 200 of 400 | 200 | about 4 s if taken | 0.06, 4.0 |
| P | 800103, `57f6bfec` | 1,000,000 | 19 | 120 a minute, 60 s | **0 of 120** | 26 | miss | 819, 1,244 |

We replaced the worst machine after J, and left out the worst after L. K and P each began while one machine was still linking agents: 6,578 and 23 at the last look.

| | 50%, 90% and 99% heard, and closed (s) | Busiest thread, until 90% are heard | The sweeper changed | Field's cores busy | ...withheld: median, worst | Dropped by tunnels: sweepers', field's |
|---|---|--:|--:|--:|--:|--:|
| J | 1.49, never, never, 3.63 | | 6 times | 43% | 17%, 67% | 9 to 12%, 8.5% |
| K | 1.07, 1.95, never, 3.62 | 62% | 0 | 34% | 14%, 47% | 7.8%, 2.7% |
| L | 0.95, 2.40, never, 3.91 | 51% | 3 | 31% | 10%, 52% | 11 to 21%, 4.4% |
| M | 0.47, 0.76, 1.34, 2.66 | 63% | 1 | 29% | 15%, 39% | 0.6 to 2.4%, 0.3% |
| N | 0.81, 1.08, 1.80, 3.30 | 71% | 0 | 28% | 11%, 48% | 4.1%, 0% |
| O | 0.92, 1.41, 2.03, 3.92 | 85% | 0 | 11% | 1%, 34% | 0.1%, 0% |
| P | 0.97, 2.95, never, 3.62 | | 2 | 37% | 13%, 55% | 2 to 11%, 4.3% |

Times are from a sweep's start, and are medians of the sweeps that gave an answer. Cores are *withheld* when a machine's host runs other work on them. The tunnels' drops are a share of the packets sent, on top of the lab's 20%.

## What limits a million hosts

We changed none of these by itself, so their shares of the blame are unknown.

**The machines.** Each holds 5% of the hosts, so one that lags spoils every answer. The worst dropped 15% of what it sent in K, 33% in L, and about two thirds in J. In K a median of 36,000 hosts were still awaited when an answer closed.

**The rules took that for overload.** K ran 21 sweeps, 17 of them with one query, and refused the other questions. Yet 14 of those 17 were spoiled too, so refusing cured nothing. Only 44 of the 115 refusals came within 0.3 s.

**The sweeper's thread still needs about 1.45 s a sweep.** In K it used 35.6 s for those sweeps, where a querier that did not sweep used 5.1 s. They were long sweeps with many repeats, on a machine that lost 22% of its time. The profile is flat: `malloc` has 7%, and nothing else over 4%.

**One bad machine unsettles an idle fleet.** Before J, with no question asked, healing kept changing its extra paths. So a new registry went out every 10 s, each querier's API threads took about 0.7 of a core, and the sweeper changed six times in four minutes. During J two changes of leader were followed by a false report of a rollback, and 9 questions were refused as locked. `0c27eb41` fixes a fault of that description, but we did not run it.

## What limits 400,000

**An incident waits for the tail.** A sweep hears 99% in 1.34 s, and its last receipt at 2.47 s. That host is on a satellite link in 56% of the answers and on DSL in 34%, and nearly always needs the direct path or four orders. The 25 refusals were of questions asked in the 15 s before the sweeper handed over, as poorly linked to its peers. The other 9 misses were `incomplete`, at the time of one volley.

**At 2,000 a minute, too much is admitted.** All but one were verified for 10 s. Then a sweep of 34 queries closed after 2.6 s with witnesses still owed by 941 parts. **Five answers were `suspect`, with no fault but the load,** and advised `store move`. Nearly all the refusals followed.

**200 at once behave as they should,** but their last receipt comes at 3.9 s on a field that is mostly idle.

## Earlier runs

In the same setting, on other machines. The median machine lost 3 to 23% of its time, and the worst 37 to 60%.

| | Commit, seed | Hosts | Field | Load | Verified | p50 | p99 | Unheard in 10,000: all, worst class | 50%, 90% and 99% heard (s) | Busiest thread |
|---|---|--:|--:|---|--:|--:|--:|--:|---|--:|
| A | `0e0ddfda`, 670101 | 1,000,000 | 24 | 120 a minute, 100 s | 52 of 200 | miss | miss | 21, 36 | 1.02, 1.69, 3.27 | 88% |
| B | The same fleet | | | 120 a minute, 30 s | 26 of 60 | miss | miss | 25, 41 | 1.03, 1.78, 3.25 | 92% |
| C | `0e0ddfda`, 670102 | 1,000,000 | 36 | 120 a minute, 60 s | 24 of 120 | miss | miss | 47, 56 | 0.93, 1.61, never | 83% |
| D | The same fleet | | | 20 a minute, 36 s | 12 of 12 | 3.00 s | 4.08 s | 0.11, 0.8 | 0.73, 1.14, 1.65 | 82% |
| E | `b60ee09c`, 670103 | 1,000,000 | 20 | 120 a minute, 60 s | 16 of 120 | miss | miss | 33, 68 | 1.22, 1.94, never | 82% |
| F | `b60ee09c`, 670104 | 400,000 | 20 | 120 a minute, 30 s | 60 of 60 | 2.66 s | 3.91 s | 0.23, 2.4 | 0.38, 0.64, 1.23 | 72% |
| G | The same fleet | | | 200 at once | 106 of 200 | 4.34 s | miss | 1.6, 142 | 1.02, 1.38, 2.33 | 73% |
| H | The same fleet | | | 2,000 a minute, 12 s | 252 of 400 | 4.01 s | miss | 14, 136 | 0.59, 0.90, 2.68 | 84% |

Run I, an incident's, was ended by our own time limit before any answer was checked.
In D a sweep cost the sweeper's thread about 1.4 s, and a question took 96,000 datagrams and 23 MB out, and 153,000 and 22 MB in. At 120 a minute the tunnels dropped a tenth of what the queriers sent. The sweeper changed every 13 to 32 s, once for reaching 22 top relays where another reached 24, and open questions were lost each time.

## Wrong guesses

- **That more machines would help.** After A and B we dropped the worst machine and added 13. The field was less busy, more of its time was withheld, and C was worse.
- **That we could pick quiet machines.** For E we kept 20 of the quietest in C, and they then lost more than the 36 had. In J, K and P the worst machine was a different one each time.
- **That one machine's cores limit the heavy loads at 400,000.** With 200 cores, G and H verified 106 of 200 and 252 of 400. One quiet machine of 32 cores, at `c17c2856`, verified 115 and 252.
