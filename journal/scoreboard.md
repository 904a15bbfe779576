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
A fleet's p99 jumps to 5 s with its second miss, so two fleets can agree exactly by luck. Comparisons now take waits from the hits alone, and test misses apart. A test holds false alarms to 2% of rows.

**Speed.** About half of the simulator's time was curve arithmetic. A thread now remembers the signatures that it made, and checks only the others. They are still counted and charged.
I expected that to halve the time. `load/stall` went from 18.2 to 13.6 CPU-seconds, with the same figures. Signing remains, and so does agreeing six link keys for each host at the start. Stand-in signatures would be quicker still, but would put a way to forge into the shipped crate.

## How far to trust it

The real figures are of `23f36eb5` or near it, with 400,000 agents on 32 cores. The simulated ones are from the table below.

| | Real sockets | Scoreboard |
|---|--:|--:|
@CHECK@
| CPU-seconds for a lone question, with 100,000 hosts | 2.7 | 2.1, in one fleet |

The waits agree. **The misses near the machine's limit do not:** the scoreboard is too kind there. A small fleet has more cores for each host, its prices are a fifth low, and timers never wait for a processor. So confirm each choice on real sockets.

- A table stands in for the ledger, and a new leader takes over at once. No question is forwarded, and no scene freezes a leader or loses one in mid-sweep.
- There is no scene for progress, for the late record, or with the path with no relay blocked. The core that was recorded has none of them.
- `load/long` lasts two minutes, and memory is not scored.
- Witnesses fall on ten times fewer stores than at full size, or fewer still. So bytes and datagrams for each host compare one core with another, and are higher than a real fleet's.

## The score of `23f36eb5`

This is `crates/lab/saved-score.json`. It was recorded on `23f36eb5` with only the lab's changes, as the sum of @SEEDS@ sets of fresh seeds, which the file lists. One set takes about 930 CPU-seconds of a 2.1 GHz Xeon, and its longest fleet about 60.

    tallyproof-lab score --seeds @SEEDS@ --json saved-score.json
    tallyproof-lab score --from saved-score.json    # prints this table

@TABLE@

No answer was wrong, and no honest relay was named. The known faults all show: a gust has all but 32 of its questions refused, one overloaded machine or store keeps answers `suspect`, a large store on DSL is swamped, and relays that hide 1% of the hosts leave a `verified` 0.

Two things were not known:

- **A hidden fifth is mostly refused, and not flagged,** on the uneven fleet at 300 questions a minute. To own a fifth of a small fleet, over half of the stores' relays must drop, so many other stores have one route left, and their lateness is taken for overload.
  It is not the prices: with computing free, 27 of 60 relays dropping had 29 of 52 questions refused, and 18 had none.
- A satellite store that is dark for 1.8 s is given up after 1.5 s. The protocol's test of that passes, in a fleet with no loss and no LANs.

My first scenes of a hidden fifth corrupted the relays of a fifth of the stores. Those relays also owned as many other stores, so nearly half of the fleet was hidden.

## A slow start with `--burst-ms`

The running lab took 154 s to start 20,000 agents with bursts of 200 ms. The number of agents that lacked a link fell to 14 in under 20 s, and then wandered between 1 and 11 until the supervisor gave up.

No agent was stuck. A burst loses every copy of a hello or its welcome, so an exchange fails 36% of the time. Six failures in a row, after which an agent takes a link for down, then come once in 460 keepalives.
The supervisor was waiting for a moment at which that had happened to nobody. It now allows for that share, and the same fleet started in 9.5, 9.5 and 10.8 s.
