# A sweep outlives its sweeper

[docs/takeover.md](../docs/takeover.md) says how it works.

## The problem

The ledger's leader swept. Its loss cost an election, and then a whole new sweep, for which an open question often had no time. On 50,000 hosts at 240 questions a minute, killing the leader three times cost 25 answers of 160, and freezing it 32. A rolling restart spoiled 11 of 59. *Trials*, whole extra sweeps that decided whether the leader should give way, added load when there was least room, and had special cases all through the timing core.

## Choices

Only the chosen option of each row was built. The others were ruled out by argument, and have no measurements.

| Question | Chosen | Others, and why not |
|---|---|---|
| Where the epoch lives | In beats between all queriers | In the ledger: a sweeper that is also its leader would cost an election first. No answer needs a unique sweeper. |
| What carries beats | One small TCP call each, on the ledger's threads | The sweeps' UDP socket overflows under load, so overload would start a takeover. One TCP stream stalls for 260 ms at each loss. |
| What is copied | The relays' datagrams as they came | Opened receipts and witnesses would be smaller, but would mirror all of a sweep's state. Datagrams go through the usual checks again. Groups and wider reports were added meanwhile, and needed no change here. |
| When the successor reads them | Only on taking over, in one batch | Reading along doubles the queriers' work. Playing back tick by tick would cost as long as the sweep had. |
| What waits for the copy | Requests for witnesses | Holding the sweep itself costs a round trip, and protects nothing: relays learn only from who is asked to testify. They could still have hidden the hosts whose receipts were on their way. |
| How relays know the successor | Its share of the round numbers | Orders needed higher rounds anyway, so no datagram changed. |
| Who succeeds | The peer that completes the nearest majority | The nearest peer is lost with the site. Sites in the config would be one more thing to get wrong. |
| How reach is judged | Pings: stores with a route, top relays, and lost or late pongs | A standing sample of stores. Below the top relays all queriers share the same routes, so reaching more top relays covers every scene that trials were tested on but one: see [poor answers](#poor-answers). |

## Figures

These were measured on a draft, before it was merged with the rules in [what-a-sweeper-must-know.md](what-a-sweeper-must-know.md).

**In the simulator,** `tallyproof-lab score sites/ --seeds 1 --seed 3953741108`, before the later changes to the timing core: 12,000 uneven hosts, 300 questions a minute, and eight faults of 2 s among each row's 230 questions. No answer was wrong.

| Scene | Verified | Median | 99th percentile |
|---|--:|--:|--:|
| One site | 230 | 1.87 s | 3.05 s |
| Three sites | 230 | 1.98 s | 3.27 s |
| The sweeper freezes | 230 | 2.00 s | 3.32 s |
| It is cut from its peers | 230 | 2.08 s | 3.83 s |
| It is cut from the fleet | 230 | 2.43 s | 4.00 s |
| Its link loses 70% more | 230 | 2.08 s | 3.71 s |
| It is told to stop | 229 | 1.94 s | 3.83 s |
| Its site flaps | 230 | 1.95 s | 3.46 s |
| Its site loses a fifth | 230 | 2.05 s | 3.99 s |

**On real sockets:** 6,000 uneven agents, three sites 60 ms apart, 200 questions a minute, and a debug build on four busy cores. Each row is a single fault, with the 14 to 18 questions that were open or followed within 3 s, so it is rough. By accident, the first run had no resuming (see below), which shows what that gains by itself.

| The sweeper | Slowest, if asked afresh | Slowest, if resumed |
|---|--:|--:|
| has no fault | 2.48 s | 2.74 s |
| is killed | 3.42 s | 3.75 s |
| freezes | 3.29 s | 2.97 s |
| is cut off | 3.09 s | 3.20 s |
| is told to stop | 3.39 s | 3.10 s |
| is cut off with its site | 4.14 s | 2.94 s |
| is in a site that loses a fifth | 3.49 s, and one refused | 3.33 s |

Lone questions show it better. They took 1.3 to 1.7 s with no fault. If the sweeper froze 0.5 to 1.2 s into one, it took 2.3 to 2.9 s afresh, and 1.6 to 2.3 s resumed.

## What went wrong

- **Real successors resumed almost nothing, and every test passed.** `Seats` were written as a list and read as bytes, which postcard encodes alike and MessagePack does not. Questions were then asked afresh, in time. Only progress that fell back to nothing showed it. The tests now encode the copies, and one on real sockets demands a resumed sweep.
- A successor's first own sweep subtracted a resumed sweep's number from its own, and panicked. So did the next two successors.
- **Overload moved the role every 3 s** at 2,000,000 hosts. Beats were safe from load, but pongs waited in the sweeper's own socket. Pings now do not count against a busy thread, and congestion that follows the role is put down to the load. That has unit tests only.
- Relays could still hide a match from the successor in two ways. Requests for groups' texts did not wait for the copy, and one top relay could fill the limit on copies with junk. Each top relay now has a share, beyond which its replies are not taken.
- A dark fleet passed the role to every querier in turn. Two deaf queriers now show that the fleet is at fault.
- Relays that hid from each sweeper in turn moved the role every 3 s for ever, where trials had backed off. The rest now triples.
- A querier that came back from a freeze took the role again. Its last beat, which claimed more peers, had counted as a lead all the while.
- A site that was cut off, and back within a question's time, could save as `suspect` what it had failed to hear.
- A sweeper whose link passed pongs, and one reply in a hundred, looked sound and kept the role. A trial had caught that. A querier whose last sweep missed most of the running hosts now counts as deaf.
- **A busy sweeper was still called lost.** A forwarded call has the question's own deadline, so it failed just before the question gave up, and any failed call counted as a loss. Now only a change of sweeper does.

## Poor answers

A link can pass pings, and lose the witnesses or under half of the hosts. Trials caught that. Without them the sweeper kept the role, and every answer was `suspect`. Only another querier's sweep can tell such a link from an outage, so the role itself is moved, once, and the users' own questions are the test. Only the chosen options were built.

| Question | Chosen | Others, and why not |
|---|---|---|
| What counts | Two poor answers, the second from a sweep that began after the first was given | One answer: any hiccup would move the role. |
| How soon | As a slight lead, after 3 s more | After 0.45 s: brief outages would move the role too, and a former sweeper would count as unfit to be the successor. |
| What ends the moves | The former sweeper reports its poor answers for two minutes. A sweeper that sees such a report stays until it has answered well. | Ending the report with the first sound answer: relays could let one through, and move the role again. Trials had that flaw. |

Two minutes is also the longest rest, so relays can do no more by spoiling answers than they could by withholding pongs. The tests are in `takeover/poor_answers.rs`.

One test changed. `a_sweeper_whose_link_passes_pongs_and_few_replies_is_outdone` had come to fail: its sweeps now miss 24 to 45% of the hosts, and it needed over half. It has the same scene and seed, and also accepts the new sign, which takes 3 s to move the role and not 0.45 s. So a new test of that link demands the outcome, on four seeds: the role has moved within the same 12 s, and the next answer is verified.

## Limits

- A question can be over 0.8 s slower. The successor asks again over the path with no relay, whose replies are not copied, and a far store needs a round trip more. A sweeper that loses only the fleet takes 0.9 s to hand over.
- The successor does not learn that the fleet was overloaded. Its first answers can then be `suspect` where its forerunner would have refused.
- If the sweeper and its successor are lost together, or the successor has confirmed nothing for 0.4 s, relays may know of matches that the next sweeper does not. So they may in a monitor's check, which is not resumed. Only the path with no relay then keeps them from hiding those hosts.
- A link that passes pings and loses witnesses or some hosts costs two `suspect` answers, and those of the next 3 s. A trial could save the first. If the role moved for poor answers in the last two minutes, it costs the rest of that time. If the next sweeper's link has the same fault, the role stays there.
- If two minutes pass before the next sweeper has given two answers, one long outage moves the role again.

[merge-tests-of-the-service.md](merge-tests-of-the-service.md) lists the tests that were replaced.
