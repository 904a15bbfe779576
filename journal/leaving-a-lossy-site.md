# What each fault cost, and why

[The first drills at full size](drills-at-full-size.md) missed every target, and traced no miss. This page has the causes. [docs/takeover.md](../docs/takeover.md) and [docs/healing.md](../docs/healing.md) have the rules that followed.

Unless it says otherwise, a figure is from `tallyproof-lab drill` on four cores of a busy machine: 20,000 uneven agents, three sites 30 ms apart, 300 questions a minute, and a release build. Other changes to the sweep were made between the runs, so only the large differences mean much. No answer was wrong or saved twice.

## At full size

One drill at `0584128a`, with 400,000 agents on 32 quiet cores, before the 250 ms below. It was ended during its last fault, so it printed no count of wrong answers.

| Fault | Missed before, in three drills | Missed | Those were asked |
|---|--:|--:|---|
| None | 0 of 191 | 0 of 72 | |
| A rolling restart | 27 of 576 | 0 of 153 | |
| A lossy site | 186 of 197 | 6 of 64 | 0.2 to 1.5 s before the fault |
| The sweeper frozen | 19 of 186 | 10 of 60 | 1.5 to 2.9 s before |
| A site killed | 16 of 184 | 6 of 66 | 0.3 to 2.8 s before |

**So only the restart meets 99.5%.**

## A site that loses a fifth of its packets

Sweeps survive that. TCP between queriers does not: it moves some 30 kB/s, which is less than the answers.

| Cause | Change |
|---|---|
| A leader counted losses on one connection, where each stalls the next pulse. It then named an heir, which first needs the leader's last entries, over that link. | The followers see the loss for themselves, end the lease, and elect one of their own. Nothing has to cross the lossy link. |
| For the sweeper, loss between queriers was a slight lead. It left after 3 s or more, and its answers crawled meanwhile. | It leaves as soon as it is poorly linked. |
| Its queriers said that they were ready, so their clients stayed. | They reply 503 at `/readyz`. The client's rules did not change. |
| One timeout closed every idle connection to that peer, and a new one takes four round trips. | They are kept while the link is only lossy. |
| A querier that lost sight of the sweeper swept for itself, and could not save. | A poorly linked one does not. |
| The role went to any querier that was slightly fitter than the successor, and had no copies. | A slight lead no longer displaces the successor. |

| Build | Missed, fault by fault | |
|---|---|---|
| Before | 19 of 68, 49 of 61 | The second ran beside a compiler. |
| The first four changes | 13 of 54, 0 of 66, 4 of 58 | All 17 were open at the fault or came within 0.2 s. |
| ...and the successor kept | 2 of 68 | |
| All six | 0 of 58, 0 of 63, 0 of 59 | |

In the logs, all queriers knew within 0.4 s of each other, and the lead moved 0.2 to 0.5 s after the first did.

### How to tell loss from a busy machine

| Option | |
|---|---|
| Time each exchange, as before and in [the draft](draft-of-0.3.0.md) | A pause looks the same, and each fix for that added a rule. |
| The kernel's count of retransmissions | It is exact, but blind behind a proxy, and the lab's model of TCP could not show it. Not built. |
| Pulse faster after a slow pulse | A starved machine would then get more work. Not built. |
| **Count exchanges that a later one overtakes** | Chosen. Pulses take turns on four connections, at the old rate, and beats count too. |

Overtaking alone was not enough. On a starved machine one thread can be held up while another runs, and two test fleets then called a querier poorly linked for 2 s. So no loss counts on a link while either end has woken 50 ms late in the last 1.5 s.

Hedged calls were not built. A second copy helps a small message, but the trouble was the large ones, and leaving the site ends both. The thresholds were chosen by arithmetic, so that a loss of 2 to 10% on every link seldom moves anything. That was not measured.

## A rolling restart

A sweeper that stopped dropped its sweeps, and its successor resumed them, at the same cost as after a crash. It now finishes them, and the successor takes only new questions. If it dies meanwhile, they are asked afresh: resuming a sweep would take the replies from a sweeper that may still be waiting for them.

At 20,000 agents no restart had missed before (0 of 162). Afterwards one run missed 32 of 187, all of those shown as `overloaded`, on a build that also missed 2 of 61 with no fault. One with 8,000 agents missed none of 132.

## A sweeper that is killed or frozen

Resuming costs the 0.3 s of silence, a round of orders, and the path with no relay again. A question that takes 2.3 s has that to spare, and one that takes 3.2 s does not. So three freezes missed none of 183 here, and three lost sites none of 179, while the full size missed 6 to 10%.

A resumed sweep now gets 250 ms more, out of the 600 that are kept for saving. In the simulator, with 120,000 hosts, a median wait of 3.0 s and a freeze every 5 s, that alone took the misses from 30 of 230 to 22, on seeds 11 and 12. With 40,000 hosts and a median of 2.4 s, none of 115 missed with it.
**The rest goes only when the usual wait gets shorter.** Copying the replies that came with no relay, and counting the gap as the hosts' silence, would each gain a few tenths. Neither was built.

## Every top relay dead

The waits added up to 10 s at the least: 5 s of silence, 1.5 s for the other queriers' pings, up to 0.75 s of polling, and 3 s in which the new registry was announced. The silence now includes those pings, and the sweeper uses a rescue at once. The paths were in use after 6.3 s, and with 8,000 agents the last `suspect` answer had been asked by then.

Then the role moved, 2 s after the rescue, because the sweeper had "answered poorly" while every querier's pings showed why. A sweep without routes no longer counts against its sweeper.

## Hosts that switch on together

With 9,373 of 30,000 switching on, 84 of 140 answers were verified. The four cores were never idle. A notice took about 2 ms of the queriers' CPU, and 1.4 ms in the lab, whose 256 threads stand in for the hosts and crowded out the relays and agents.
With only those threads at the lowest priority, 138 of 140 were verified, and the hosts took 23 s to switch on and not 15. **That is a change of the lab, and no gain.** Whether a querier's own cores bear 24,000 real TLS handshakes beside questions is not shown.

## A starved machine

**Queriers could stay without a leader for good.** A call that timed out closed its connections, and the next had to open one within its own 0.6 or 1 s. Opening and calling take four round trips, so above about 250 ms each, no call ever finished. Three test fleets had no leader for 5 to 10 s on a crowded machine, and 140 ms of delay each way repeated it for a whole minute.
A connection is now kept if it opens after its caller has given up, and the call has its own time after that. This fits [the restore that found no leader for 60 s](bugs/r3-tests-that-fail-by-chance.md), whose pre-votes timed out, but that test was not made to fail again.

**The rule for poor answers did not cause the misses on a starved machine.** With 9,000 agents and everything else on one core, 209 of 209 missed with no fault, nearly all of those shown as `overloaded`. A sweeper now logs why it hands over. It did so four times in three minutes: three times as deaf, and once for losing 9% of its pings against none. It never answered poorly, and four moves cannot explain every question.
