# A hidden fifth on real sockets

    taskset -c 0-3 scripts/a-day target/release "hiding opening" --agents 8000 --profile uneven --churn 1

Release builds of `d7c7adbb` ran on four cores, which compilers shared at low priority. Relays dropped every reply of stores with 20.0% to 20.9% of the hosts. Each cell counts the `suspect` replies of one run. No count or interval contradicted the hosts' roles or stores, and evidence was not checked.

| Scene | Asked | Seed 321330414 | 1994538486 | 67172356 | The rest |
|---|--:|--:|--:|--:|---|
| Wide questions, 50 a minute | 40 | 40 | 40 | 40 | |
| About one store that is not hidden | 40 | 40 | 40 | 40 | |
| Both, 300 a minute, from the start of the hiding | 100 | 100 | 100 | 100 | |
| Both, 600 a minute | 200 | **131** | 192 | 200 | Refused |
| The hidden stores are on, and the others open | 40 | 40 | 38 | 40 | Refused |
| The hidden stores stay off, in the first quarter of an hour | 40 | **2** | **4** | **1** | `verified` |
| The same after half an hour | 40 | 40 | 40 | 40 | |

With nothing hidden, each run verified 50 of 50 at 300 a minute. The cores do not carry 600: seed 2879495310, on a later build, verified 96 of 150 with nothing hidden. It then flagged 102 of 200 and refused the rest, with the cores 90% busy.

Stores that stay off stand for flooded ones, whose notices do not get out. Their first quarter of an hour is [still open](bugs/r3-k30-most-of-the-fleet-is-kept-closed.md).

## Earlier runs

These used a draft of the script. At opening time it asked 200 a minute, and began before the hidden stores were on, when `verified` is right.

| Agents, seed | Nothing hidden, verified | 300 a minute | 600 a minute | Opening |
|---|--:|--:|--:|---|
| 3,000, 633337089, beside many compilers | 45 of 50 | **83 of 100** | 200 of 200 | **16 of 40**, 20 refused |
| 3,000, 2681204938 | | | | **29 of 40**, 7 refused |
| 20,000, 2872831422, cores 80% busy at 300 a minute | 50 of 50 | 100 of 100 | **165 of 200** | **17 of 91**, 71 refused |

Wide and narrow questions at 50 a minute were all `suspect` in the two that asked them. So a fleet that is short of time refuses instead of flagging, as [the bug of hiding under load](bugs/r3-k36-hiding-under-load-is-refused.md) says. Opening under load has not been shown to reach 95%.
