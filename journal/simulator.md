# The simulator, and what it found

The protocol's own tests each play one story that we thought of. We wanted the stories that we had not, so
`tallyproof-lab simulate` draws a fleet, its links and its faults from a seed, and checks [the promises](../docs/lab.md#simulate-it).

## Choices

**Real signatures.** Faking them would make a seed several times quicker, but forgery, framing and small-order parts are
what we most need to test. So fleets are small instead: 96 seeds in 100 have under 150 agents, and the rest 1,700 to 4,000,
which is enough for several waves. A seed takes about 0.4 CPU-seconds.

**Threads without losing determinism.** No datagram arrives sooner than the links' delay, so each thread runs its nodes for that
long alone, and then they swap their post. The same code thus runs one agent or four million. On a busy machine, though, every
step waits for the thread that the scheduler kept waiting.

**No ledger.** A table stands in for the quarantine. Saved answers are checked on real disks, by `tallyproof-lab check`.

## What it found

| Seen | Cause | Change |
|---|---|---|
| 22 of the first 1,700 seeds were falsely suspect, all with bursty loss and few paths | Copies leave together, so a burst takes them all, and the querier gave up after two vain repeats | A fleet of up to 5,000 is asked again every 60 ms while the answer would be suspect |
| 4 of them let a forger go unproven, all with bursty loss | The lie was lost, or the one sending of the accusation could be | Accusations are sent eight times, 60 ms apart |
| Two seeds in 10,000 were suspect at the deadline | A stalling relay's trickle looked like progress, and put off the repeat | A wave is repeated by halfway to the deadline, and then for at least a second |
| One answer was 3 ms late | A wave sent just before the deadline was not reviewed until after it | The review is never later than the deadline |

Larger fleets do not insist, since each repeat there wakes thousands of relays. With one path and bursty loss they can still be
falsely suspect.

## Where the checker was wrong

Two promises assumed something that was not so. The seeds, their faults and the time limits stayed as they were.

- It demanded a proof against every forger within two questions. Under bursty loss the lie itself may never arrive. There, it now
  demands the proof whenever an honest listener examined something from the forger. Under independent loss it is still unconditional.
- It counted a relay as a live path 70 s after it lost its disk, even if it had been dead for all that time, and so had heard no
  agent's hello. The 70 s now start when it is up.

## Result

    tallyproof-lab simulate --seeds 10000

All 10,000 kept every promise, at commit 47c8f73. They held 80,638 faults and 73,787 answers, of which 10,370 were suspect.
34,350 answers had to be verified and were, 34,086 of them within 15%. 5,255 forgers had to be proven, and 2,177 dark stores listed.
An earlier run of the same seeds found the table's last two rows, and the checker's second mistake. `cargo test` plays the first 24.

At commit ddb02a5, three of them failed: 8629, 8677 and 9692. In between, an exact count that is still arriving at the deadline had
become `incomplete`, and a trickling relay beside one bursty path could make any count look so. It took four tries to tell a queue from a
trickle ([when-to-stop.md](when-to-stop.md)). **At c441173 all 10,000 keep every promise again,** with 34,092 of 34,350 within 15%.

Seed 8677 failed once more after an unrelated change had moved its luck. A narrow wave that had been repeated was widened only after a lull, and the
trickling relay left none. It is now widened as soon as its bulk is in, as a first sending always was.
**At 6a93aac all 10,000 pass,** with 34,163 of 34,350 within 15%.
