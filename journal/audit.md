# Four independent audits

**The problem.** [The project's own check](checking.md) shares code with what it checks, and [the attack](attack.md) was made with the source in
hand. Neither shows that the documents are true for someone who has only the documents.

**The method.** Someone who had read none of the code listed what the five promises, the README and `docs/` say, and wrote a recorder and a
checker in plain Python. They make their own inventory, and so know every true count. They use only `tallyproof-lab up` and `fault`, the API,
`ask` and `verify`, and check evidence from [protocol.md](../docs/protocol.md), which needed no correction. A second person, who had not read
the code either, reviewed both and audited a later commit, and a third and a fourth did so again. The two programs were kept out of the repository, so these exact runs cannot be
repeated from it. [promises.md](../docs/promises.md) has the verdicts.

## The first audit, at `c441173`

1. **A repeat could silently get another answer.** Seven keys saved by the majority were repeated at an isolated querier, which said `suspect`, 0,
   `saved: false`. The project's own rule forbade only two *saved* answers under a key. Since `007006f` such a querier refuses or warns.
2. **Refusals at the ordinary rate.** 22 requests got a 429, with four to eight others in flight, and four of them while a verified answer was due.
3. **`exact` can be one short.** At 20,000 agents on an earlier commit and a busy machine, 2 of 149 small counts were 89 for 90, with every path
   alive. The documents allow it, since `exact` covers only the hosts that were heard.

## What the second audit changed in the checker

- It works out the three tests of the status, and checks the relay's signature and the bad witness in every proof. The first took both from `verify`.
- A key that is taken with another question is now a violation. It had only been counted. So is an `asked_at` from before the request was sent.
- Questions asked again after a failover now count among those due a verified answer. They had been left out.
- It knows the new rules: a null `count`, `key_warning` and `only_if_saved`. It also holds `unheard_stores` against the faults.
- The first audit's misses no longer depend on luck. Keys are repeated at every cut-off or returning querier, and at once at another. One querier is cut from its
  peers but not from the fleet. The three bursts that drew 429s are played again, under the same faults, on top of the random arrivals.

One rule is looser: a 503 from a querier that was started under 5 s before is counted apart, since it must catch up first. The final run had none.

To see that it can fail, we planted eight violations in a record, one or more for each promise, and it reported them all. Run by mistake on
an old build, it found the first audit's silent repeats again.

## The second audit, at `9c7b5da`

Commit `9c7b5da`, 400,000 agents and 3,000 relays on 32 otherwise idle cores, with 20% loss, 2% duplication and a new seed. Analysts came at random, 50 a minute,
and raced and repeated under keys besides. Thirty other hosts came to match a much-asked question every 15 s. Answers are listed by when they
were asked, so a few straddle a change. Most refusals are of the repeats that were aimed at cut-off queriers.

| From (s) | Faults | Verified | Suspect | Refused | Not saved |
|--:|---|--:|--:|--:|--:|
| 0 | None | 30 | | | |
| 45 | A tenth of relays duplicate; a querier is killed; a burst | 34 | | | |
| 80 | A tenth forge or replay; a querier is paused; two bursts | 49 | | 4 | |
| 120 | A tenth are killed; two queriers return with an old and an empty disk | 29 | | | |
| 162 | A tenth stall or frame; two queriers are isolated | 24 | 3 | 19 | 3 |
| 200 | Some relays flood, are paused, or are isolated with a querier | 28 | 4 | 21 | 4 |
| 235 | Droppers own every path to just over a fifth | 1 | 32 | | |
| 275 | Top relays drop over a fifth | 5 | 14 | | |
| 295 | None, and by chance no new question | | | | |
| 310 | `hide-matches` owns half | 29 | 11 | | |
| 355 | Just over a fifth is offline | 2 | 13 | | |
| 380 | Every top relay drops the highest ranks; from 390, only rare questions | 7 | 30 | 3 | |
| 420 | A querier hears the fleet, but not its peers | 39 | | 4 | 20 |
| 452 | Two queriers die, then three, then all; two disks are emptied | 32 | | 1 | 1 |
| 492 | A tenth lie in eight modes; queriers are killed in turn | 41 | | | |
| 542 | None | 38 | | | |

No answer was `incomplete`. Of 388 verified answers, 385 were within 15% of the truth. The others were 10 for 12 twice, and 25 for 30, behind `hide-matches`.

The same seed was first run on `f292ee0`, and again only because the querier's code had changed. The verdicts were the same: 343 of 347 due answers,
13 refusals for overload, and 9 warned repeats. There, 15 requests got a 503 from queriers that had just restarted.

## What the second audit found

Nothing false was verified, beyond what [the limits](../docs/threat-model.md#limits) allow, and nothing saved was lost or changed. None of these is fixed at `9c7b5da`.

1. **A repeat can still get another count, but no longer silently.** It happened 12 times, unsaved and with a `key_warning`. Two keys were taken with another
   question in the same way. That is a choice: refusing would give a client that always sends keys no count from a querier that reaches the fleet.
2. **Bursts are still refused, though it takes more.** While a verified answer was due, a 429 took eight to ten others in flight. The first burst was
   answered whole. The others came within 2 s of 300 relays turning hostile, and of a frozen querier waking, and lost four requests.
3. **A cut-off querier can say "overloaded".** It did so to three repeats and two reused keys. "Ask again in a second" keeps a client at the wrong querier.
4. **A querier that hears nobody lists every store as unheard,** and goes on doing so for some seconds after it rejoins. Five saved answers list stores that
   had a path throughout, and one of those is `verified`, with six.

## The third audit, at `702a03e`

Since the second, witnesses are echoed, sweeps slow down when they lose calls, a half-mended exact count is `incomplete`, and a blackout no longer
counts against stores. The same ten minutes of faults were recorded once, with a new seed, 83640484. Of 548 answers, 416 were `verified`, 131 `suspect` and one `incomplete`.

The checker only became stricter. An answer with a witness may not list a store that has had a path for a minute. The shares, `complement` and `exact`
are worked out from the evidence. An exact count may not be above the truth, and every count must lie in its interval. Of the eight planted violations it
first reported seven: it read only the first reply with a given ID, and took the others on their recorded hash. It now compares them, and reports all eight.

Nothing false was verified, beyond what the limits allow, and nothing saved was lost or changed. All 386 answers that were due were verified and saved, bursts included.

1. **Rare questions were slow while top relays forged.** Twenty took 2.0 to 3.7 s, and the median was 3.4 s. Some took 3 s for 15 s more, with the forgers
   mended and a tenth of relays dead. In the second audit that median was about 1.4 s, but its seed made 2 of the 24 top relays hostile, and this one 6. So the runs do not say whether the code is slower.
   A later comparison suggests that the new pacing is not the cause. With one run each of `bench --seed 83640484 --questions 40 --mix rare --rate 40 --corrupt-relays 0.2 --modes forge,replay --faults-at 0.1`,
   the median was 2.05 s at `3ed88cf`, 2.02 s at `702a03e` and 1.89 s at `4703837`.
2. **`interval` held the truth 322 times of 341, just under 95%.** Seven misses were exact counts taken while facts changed, when the hosts never agree on one moment.
   In five, every host matched, and a lost witness that had not been called counted as a host that does not. The other seven were the luck of the sample.
3. **A repeat at a cut-off querier is as before.** It got another count, unsaved and with a warning, 13 times, and "overloaded" was said there 11 times.
4. **Eight of 371 forgers were not proven.** All their parents were forging too, which [the limits](../docs/threat-model.md#limits) allow. Six were named as droppers.

A querier that rejoined no longer listed stores that were in reach. The `incomplete` answer was 26 for 30, behind `hide-matches`, and named the four missing hosts as silent.

## The fourth audit, at `c2a466d`

Two small fixes followed the third, so the same ten minutes were recorded once more, with a new seed, 3530060. Of 536 answers, 407 were `verified`,
126 `suspect` and three `incomplete`. The checker now also fails a rate under 95%, a forger that has an honest parent and is not proven, and an unflagged count that hiders left a quarter short.

Nothing false was verified, beyond what the limits allow, and nothing saved was lost or changed.

1. **One of 379 due answers was refused.** It got a 429 in a burst, at a querier that had been woken 0.7 s before.
2. **The checker reported two replies with one ID that differ.** With three queriers down, an answer was given with `saved: false` and a `key_warning`. After the restart,
   a repeat got the same answer, saved and without the warning. Nothing else differed, and [storage.md](../docs/storage.md#what-is-promised) says that such an answer may turn up later.
   The rule excuses a change in `saved` but not in the warning. We left it as it is.
3. **A repeat at a cut-off querier is as before:** 13 other counts, unsaved and with a warning. "Overloaded" was said there six times.
4. **An answer that lists all 2,102 stores as unheard was saved.** Its querier was isolated when asked, and rejoined in time to save it. It is `suspect`, with no count.

`interval` held the truth 331 times of 344. Exact counts under forgers had a median of 1.4 s, with 4 of the 24 top relays hostile.

## Wrong guesses

- *Stale answers.* The first trial listed hosts that no longer matched in 38 answers. Our file of new facts had named a host twice, the lab had
  refused it, and we had carried on.
- *Dropping the top ranks goes unflagged.* In the first audit's trials, seven of eleven such answers were verified. Six were samples that never reach those ranks, so
  nothing was hidden from them, and we count those apart. The seventh was a real escape. There was none in the second audit's 60.
- *A frozen or isolated querier at the head of the list makes `ask` late.* It answered within 1.5 s, six times of six.
- *A hidden fifth gets through.* In a rehearsal, 9 of 21 answers asked during the dropping were verified. They were still open when it ended, and the querier then heard the missing hosts.
- *Samples now run high.* In the third audit, 144 of them were 1.7% over the truth on average. Counting from the inventory, with the same IDs and a fixed cutoff, gave 1.6%, so it was the luck of the ranks.
- *The recorder had stalled,* as no question came for 16 s. The seed's arrivals really have that gap.

## Not checked

Enrolment, revocation, roles, backups, retention, real agents' facts, the limits on a question's cost, the console, bursty loss, hostile agents, damaged or full
disks, clock jumps and power cuts. Nor the secrecy of questions and verdicts, the registry's own signature, who is named without proof, or that every
dark store is listed. `interval` was held against the truth and `verify`, but not worked out again. Requests to a querier that was dead or frozen
at the time are not held to 5 s.
