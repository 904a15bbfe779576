# A scoreboard for timing, and one judge

## The problem

The timing core was judged by tests that each play one seed. Any change draws the losses afresh, so some tests passed by luck, and the cheapest way past a failure was one more rule.
Nothing could say whether a new core was better or worse overall. The simulator also gave computing away, and had twice chosen a design that collapsed on real sockets.

Five pieces of the lab each decided whether an answer was right, and each had rules that the others lacked.

## What was built

[The lab's page](../docs/lab.md#score-it) describes `tallyproof-lab score` and the judge. These were the choices.

**The judge has the union of the old rules.** Only the seeds checked the number of witnesses, that an exact answer has every match's signature, and that switched-off hosts gave notice. Only `attack` failed a single answer for its interval. `attack` never verified evidence.
`check` keeps its own rules, since its history holds counts and no lists of hosts.

**The scoreboard sees the core from outside.** It asks the leader, judges the answers, and reads the meters of the links. It parses no datagram. A scene gives a request's options as JSON, so `patience_ms` will take effect once the core knows it.

**Work has a list price.** Measured CPU time would have been simpler, but then no run could be replayed, and a busy machine would lower the score. So each datagram, byte, wake-up, signature and answer has a price, fitted by eye to profiles of the running lab at 100,000 agents.
All nodes share one machine, of 4 cores and 7 more for each 100,000 hosts. That gives the 11 and the 32 cores on which the running lab was measured.

I first meant to have 20,000 hosts stand for 400,000, by charging each datagram twenty times. That fails twice over. A question's 600 witnesses do not shrink with the fleet, so questions would be overcharged.
And the core paces itself by the number of hosts, so it would start five sweeps a second, each at the price of a full one.

**Deaths are not scaled down.** At full size, most of a wait is for hosts that have just died, since 4.6 do each second. Without any, 20,000 uniform hosts answer in 0.37 s, where the full fleet takes 0.9 s.
So a large scene loses 4.6 hosts a second at any size, and gets them back sooner. With that, 40,000 hosts wait about as long as 400,000.

**A first time needs a new fleet.** A leader that has met two late hosts grows wary, so the third is no longer a first. Those scenes play a dozen small fleets, with one question each.

**The unit of chance is the fleet.** One fleet's questions share its stores and its spells of trouble, so counting them as independent would cry wolf. My first comparison still did: with two fleets a side and 2% misses, it called 32 of 400 equal pairs worse.
A fleet's p99 jumps to 5 s with its second miss, so two fleets can agree exactly by luck. Comparisons now take waits from the hits alone, and test misses apart. A test holds false alarms to 2% of rows. Two halves of the saved score, compared with each other, had one row worse and one better, of 71.

**Speed.** About half of the simulator's time was curve arithmetic. A thread now remembers the signatures that it made, and checks only the others. They are still counted and charged.
I expected that to halve the time. `load/stall` went from 18.2 to 13.6 CPU-seconds, with the same figures. Signing remains, and so does agreeing six link keys for each host at the start. Stand-in signatures would be quicker still, but would put a way to forge into the shipped crate.

## How far to trust it

The real figures are of `23f36eb5` or near it, with 400,000 agents on 32 cores. The simulated ones are from the table below.

| | Real sockets | Scoreboard |
|---|--:|--:|
| Uniform, 50 a minute: median, p99 | 0.9, 2.3 s | 1.06, 2.26 s |
| Uniform under load: median, p99 | 1.3, 2.8 s at 300 a minute | 1.53, 2.73 s at 600 |
| Uneven, 50 a minute: median | 2.7 s | 2.73 s |
| Uneven, 600 a minute: verified | 96.0 to 99.8% | 99.3 to 100% in three fleets, and 13% in one |
| Bursts of 200 ms, 600 a minute: verified | 84% | 99.8% |
| CPU-seconds for a lone question, with 100,000 hosts | 2.7 | 2.1, in one fleet |

The waits agree. **The misses near the machine's limit do not:** the scoreboard is too kind there. A small fleet has more cores for each host, its prices are a fifth low, and timers never wait for a processor. So confirm each choice on real sockets.

- A table stands in for the ledger, and a new leader takes over at once. No question is forwarded, and no scene freezes a leader or loses one in mid-sweep.
- There is no scene for progress, for the late record, or with the path with no relay blocked. The core that was recorded has none of them.
- `load/long` lasts two minutes, and memory is not scored.
- Witnesses fall on ten times fewer stores than at full size, or fewer still. So bytes and datagrams for each host compare one core with another, and are higher than a real fleet's.

## The score of `23f36eb5`

This is `crates/lab/saved-score.json`. It was recorded on `23f36eb5` with only the lab's changes, as the sum of four sets of fresh seeds, which the file lists. One set takes about 930 CPU-seconds of a 2.1 GHz Xeon, and its longest fleet about 60.

    tallyproof-lab score --seeds 4 --json saved-score.json
    tallyproof-lab score --from saved-score.json    # prints this table

|Scene                        |Asked|Hit %|Verified %|Refused %|Wrong|Median| p99|Hits/min|Unheard|      Worst class|No store %|Named|Uplink B|Datagrams|CPU s|
|-----------------------------|----:|----:|---------:|--------:|----:|-----:|---:|-------:|------:|----------------:|---------:|----:|-------:|--------:|----:|
|fleet/uniform-50             |  100|  100|       100|        0|    0|  1.06|2.26|      50|   0.00|                 |         0|    0|     155|     1.91| 1.12|
|fleet/uniform-600            |  600|  100|       100|        0|    0|  1.53|2.73|     600|   0.00|                 |         0|    0|      61|     0.70| 0.53|
|fleet/uniform-50-impatient   |  100|  100|       100|        0|    0|  1.06|2.26|      50|   0.00|                 |         0|    0|     155|     1.91| 1.12|
|fleet/uneven-50              |  100| 98.0|      98.0|        0|    0|  2.73|5.00|      49|   8.43|  satellite 295.1|         0|    0|     251|     2.69| 1.50|
|fleet/uneven-600             |  600| 78.0|      78.0|        0|    0|  2.81|5.00|     468| 105.25| satellite 3687.3|       3.7|    0|      47|     0.48| 0.41|
|fleet/uneven-600-hostile     |  600| 74.3|      74.3|        0|    0|  2.99|5.00|     446| 102.74| satellite 3007.9|       1.8|    0|      49|     0.50| 0.43|
|fleet/bursts-600             |  600| 99.8|      99.8|      0.2|    0|  2.90|3.88|     599|   2.02|                 |         0|    0|      76|     0.75| 0.56|
|fleet/bursts-gusts           |  800| 32.0|      32.0|     68.0|    0|  5.00|5.00|     256|   2.24|                 |         0|    0|      20|     0.21| 0.16|
|fleet/uneven-gusts           |  800| 27.9|      27.9|     68.0|    0|  5.00|5.00|     223|  46.86| satellite 1645.3|         0|    0|      13|     0.14| 0.12|
|fleet/dead-relays            |  200| 99.5|      99.5|        0|    0|  3.02|3.90|     199|   4.85|                 |         0|    0|     151|     1.62| 1.02|
|fleet/cold-leader            |  160| 89.4|      89.4|        0|    0|  2.73|5.00|     268|  42.83| satellite 1506.2|         0|    0|     109|     1.16| 0.74|
|load/tenfold/full            |  600| 72.0|      72.0|     24.2|    0|  3.22|5.00|     432|  31.76|        dsl 143.8|         0|    0|      63|     0.87| 0.17|
|load/tenfold/during          |24000|  6.4|       6.4|     93.4|    0|  5.00|5.00|     384|  16.09|   satellite 65.1|         0|    0|       5|     0.08| 0.02|
|load/tenfold/after           |  132|  100|       100|        0|    0|  1.99|3.07|     198|   0.06|          dsl 0.2|         0|    0|     220|     2.76| 0.40|
|load/long                    | 2400| 98.0|      98.0|        0|    0|  1.90|5.00|     294|  13.34|  satellite 425.3|       0.1|    0|     263|     3.70| 0.27|
|load/stall/during            |  140| 84.3|      84.3|     15.7|    0|  1.92|5.00|     253|   0.00|                 |         0|    0|      73|     1.22| 0.21|
|load/stall/after             |  160|  100|       100|        0|    0|  0.45|1.50|     300|   0.00|                 |         0|    0|     180|     2.26| 0.36|
|load/one-machine             |  300| 32.0|      32.0|        0|    0|  5.00|5.00|      96| 541.17|                 |      51.3|    0|     103|     1.54| 0.28|
|load/one-store               |  600| 11.8|      11.8|        0|    0|  5.00|5.00|      71| 970.18|       dsl 2815.3|       5.8|    0|      88|     1.46| 0.31|
|load/fleet-grows-slow        |  240| 24.2|      24.2|     75.8|    0|  5.00|5.00|      72|   0.60|          dsl 1.7|         0|    0|     119|     1.67| 0.10|
|late/first-1400-small        |   48|  100|       100|        0|    0|  3.09|3.20|        |   0.00|                 |         0|    0|     360|     8.39| 0.19|
|late/first-300-large         |   48|  100|       100|        0|    0|  0.89|0.97|        |   0.00|                 |         0|    0|     377|     8.32| 0.19|
|late/first-700-large-uneven  |   48|  100|       100|        0|    0|  1.78|2.39|        |   0.00|                 |         0|    0|     404|     7.21| 0.30|
|late/known-1400-large        |   64|  100|       100|        0|    0|  1.74|1.91|        |   0.00|                 |         0|    0|     338|     7.87| 0.19|
|late/known-2000-large        |   64|  100|       100|        0|    0|  2.34|2.58|        |   0.00|                 |         0|    0|     340|     7.87| 0.19|
|late/known-3000-small        |   64|  100|       100|        0|    0|  3.34|3.51|        |   0.00|                 |         0|    0|     311|     7.48| 0.18|
|late/known-1000-busy         |  320|  100|       100|        0|    0|  2.29|2.41|     300|   0.00|                 |         0|    0|     302|     4.87| 0.14|
|late/new-leader-1000-small   |   48|  100|       100|        0|    0|  2.29|2.43|        |   0.00|                 |         0|    0|     326|     7.76| 0.19|
|late/since-a-crash-1000-large|   48|  100|       100|        0|    0|  2.29|2.36|        |   0.00|                 |         0|    0|     339|     7.96| 0.19|
|store/large-on-dsl           |  200| 46.5|      46.5|     47.0|    0|  5.00|5.00|      23| 151.42|        dsl 196.0|         0|    0|     131|     3.77| 0.33|
|store/1000-without-lan       |   48| 75.0|      75.0|        0|    0|  2.45|5.00|        | 285.42|   cellular 574.4|         0|    0|     549|    11.75| 0.43|
|store/2500-without-lan       |   48| 22.9|      22.9|        0|    0|  5.00|5.00|        |1021.06|  cellular 1456.9|         0|    0|     484|    11.16| 0.61|
|store/far                    |  300| 99.3|      99.3|        0|    0|  1.72|3.88|      50|   0.00|                 |         0|    0|     377|     5.66| 0.23|
|store/far-out-600            |   32|  100|       100|        0|    0|  1.84|2.74|        |   0.00|                 |         0|    0|     400|     9.04| 0.21|
|store/far-out-1800           |   32|    0|      28.1|        0|    0|  5.00|5.00|        | 388.54|satellite 10000.0|       100|    0|     431|     9.55| 0.21|
|store/far-out-2800           |   32|    0|      28.1|        0|    0|  5.00|5.00|        | 388.54|satellite 10000.0|       100|    0|     433|     9.87| 0.22|
|store/far-one-relay          |   48| 95.8|      95.8|        0|    0|  1.85|5.00|        |   0.00|                 |         0|    0|     357|     9.19| 0.21|
|store/far-cold-leader        |   32|  100|       100|        0|    0|  2.43|3.08|        |   0.00|                 |         0|    0|     334|     7.44| 0.19|
|store/one-lossy-route        |  300| 99.7|       100|        0|    0|  1.38|2.08|      50|   0.26|                 |         0|    0|     544|     8.46| 0.31|
|store/one-route-out-800      |   32|  100|       100|        0|    0|  1.40|1.72|        |   0.00|                 |         0|    0|     352|     8.96| 0.20|
|store/one-route-out-1500     |   32|    0|      28.1|        0|    0|  5.00|5.00|        | 388.54|                 |       100|    0|     351|     8.87| 0.19|
|store/opening-time/closed    |   48|  100|       100|        0|    0|  1.04|2.55|      48|   0.00|                 |         0|    0|     242|     2.59| 0.34|
|store/opening-time/first-5-s |   40| 87.5|      87.5|     12.5|    0|  1.78|5.00|     105|   0.68|    broadband 1.0|         0|    0|     277|     3.84| 0.40|
|store/opening-time/then      |   80|  100|       100|        0|    0|  1.52|2.82|     120|   0.00|                 |         0|    0|     307|     3.81| 0.51|
|attack/primary-stalls        |  144|  100|       100|        0|    0|  1.05|2.72|      48|   0.18|          dsl 0.5|         0|    0|     321|     4.26| 0.28|
|attack/two-of-three-hide     |  144|  100|       100|        0|    0|  1.09|2.53|      48|   0.07|          dsl 0.1|         0|    0|     314|     4.19| 0.27|
|attack/agents-flap           |   48|  100|       100|        0|    0|  0.66|1.90|      48|   0.00|                 |         0|    0|     254|     3.67| 0.28|
|attack/agents-spoil-tags     |  160|  100|       100|        0|    0|  0.91|2.52|     300|   0.00|                 |         0|    0|     460|     5.73| 0.34|
|attack/after-poisoning       |  160| 95.6|      95.6|      4.4|    0|  1.44|5.00|     287|   0.00|                 |         0|    0|     110|     1.45| 0.26|
|fifth/dropped                |  200| 36.5|         0|     63.5|    0|  5.00|5.00|     110|   0.62|          dsl 2.5|         0|    0|      89|     1.10| 0.17|
|fifth/twice-dropped          |  200| 10.5|         0|     89.5|    0|  5.00|5.00|      32|   0.00|                 |         0|    0|      75|     0.89| 0.12|
|fifth/mixed-modes            |  200| 18.0|         0|     82.0|    0|  5.00|5.00|      54|   0.19|    broadband 0.3|         0|    0|      90|     1.12| 0.15|
|fifth/hosts                  |  200|  100|         0|        0|    0|  2.45|3.68|     300|   0.00|                 |         0|    0|     145|     1.99| 0.31|
|fifth/like-overload          |  300| 10.7|         0|     89.3|    0|  5.00|5.00|      32|   0.00|                 |         0|    0|     107|     1.25| 0.07|
|outbreak/3-hidden            |   24|    0|       100|        0|    0|  5.00|5.00|        |  12.50|                 |         0|    0|     242|     4.73| 0.21|
|outbreak/3-hidden-uneven     |   24|    0|       100|        0|    0|  5.00|5.00|        |  13.18|    cellular 16.7|         0|    0|     406|     7.22| 0.29|
|outbreak/24-hidden           |   16|    0|       100|        0|    0|  5.00|5.00|        | 100.00|                 |         0|    0|     426|     6.77| 0.27|
|outbreak/72-hidden           |   16|  100|         0|        0|    0|  1.84|2.02|        | 300.00|                 |         0|    0|     568|     8.01| 0.31|
|outbreak/drop                |   24|  100|         0|        0|    0|  1.50|1.50|        |   0.00|                 |         0|    0|     213|     3.86| 0.25|
|outbreak/stall               |   24|  100|         0|        0|    0|  3.90|3.90|        |   0.00|                 |         0|    0|     409|     7.34| 0.40|
|outbreak/forge               |   24|  100|         0|        0|    0|  0.36|0.41|        |   0.00|                 |         0|    0|     213|     3.94| 0.25|
|outbreak/replay              |   24|  100|         0|        0|    0|  0.36|0.42|        |   0.00|                 |         0|    0|     186|     3.41| 0.23|
|outbreak/duplicate           |   24|  100|       100|        0|    0|  0.36|0.45|        |   0.00|                 |         0|    0|     231|     3.95| 0.26|
|outbreak/hide-matches        |   24| 83.3|      62.5|        0|    0|  1.67|5.00|        |   0.00|                 |         0|    0|     197|     3.69| 0.25|
|outbreak/hide-outbreak       |   24|  100|         0|        0|    0|  1.79|1.86|        |   0.00|                 |         0|    0|     186|     3.62| 0.24|
|outbreak/hide-learned        |   24|  100|         0|        0|    0|  1.82|1.87|        |   0.00|                 |         0|    0|     192|     3.75| 0.25|
|outbreak/hide-stores         |   24|  100|         0|        0|    0|  1.79|2.74|        |   0.00|                 |         0|    0|     214|     4.23| 0.27|
|outbreak/hide-probing        |   24|  100|         0|        0|    0|  1.82|2.24|        |   0.00|                 |         0|    0|     213|     4.08| 0.26|
|outbreak/hide-fifth          |   24| 87.5|      12.5|        0|    0|  1.65|5.00|        |   0.00|                 |         0|    0|     200|     3.78| 0.25|
|outbreak/frame               |   24|  100|       100|        0|    0|  0.36|0.46|        |   0.00|                 |         0|    0|     200|     3.56| 0.24|
|outbreak/flood               |   24|  100|       100|        0|    0|  0.47|0.79|        |   0.00|                 |         0|    0|     815|    16.53| 1.38|

No answer was wrong, and no honest relay was named. The known faults all show: a gust has all but 32 of its questions refused, one overloaded machine or store keeps answers `suspect`, a large store on DSL is swamped, and relays that hide 1% of the hosts leave a `verified` 0.

Three things were not known:

- **One fleet of the four, seed 3363422179, has 2,400 hosts on satellite links,** nearly all in one store. At 600 a minute, 131 of its 150 answers were `suspect`. It is not the prices: with computing free, 71 of 100 were.
  That one fleet makes most of the misses in the uneven rows under `fleet/`. It also makes them vary so much that a comparison with four fleets finds little there, so play more seeds.
- **A hidden fifth is mostly refused, and not flagged,** on the uneven fleet at 300 questions a minute. To own a fifth of a small fleet, over half of the stores' relays must drop, so many other stores have one route left, and their lateness is taken for overload.
  It is not the prices: with computing free, 27 of 60 relays dropping had 29 of 52 questions refused, and 18 had none.
- A satellite store that is dark for 1.8 s is given up after 1.5 s. The protocol's test of that passes, in a fleet with no loss and no LANs.

My first scenes of a hidden fifth corrupted the relays of a fifth of the stores. Those relays also owned as many other stores, so nearly half of the fleet was hidden.

## A slow start with `--burst-ms`

The running lab took 154 s to start 20,000 agents with bursts of 200 ms. The number of agents that lacked a link fell to 14 in under 20 s, and then wandered between 1 and 11 until the supervisor gave up.

No agent was stuck. A burst loses every copy of a hello or its welcome, so an exchange fails 36% of the time. Six failures in a row, after which an agent takes a link for down, then come once in 460 keepalives.
The supervisor was waiting for a moment at which that had happened to nobody. It now allows for that share, and the same fleet started in 9.5, 9.5 and 10.8 s.
