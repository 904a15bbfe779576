# Judging every count

`bench` holds every count against the facts and the running hosts of its own moment, and exits with 1 if an exact count is short without saying so.
Sampled counts are judged as a run, by a binomial test against the promised 5% of misses.

## The problem

At round 1, `bench` checked listed hosts and evidence, but never a count. Its facts never changed, so a cached answer would have passed too.
Three tests in `crates/lab/tests/interface/bench.rs` were run against round 1's programs, and all failed:

| Test | Round 1 | Now |
|---|---|---|
| 9 of 80 matches are missing from eight exact counts | "8 verified; 0 wrong", exit 0 | exit 1 |
| Ten sampled counts are all a third short | "10 verified; 0 wrong", exit 0 | exit 1 |
| Right answers pass, in bursts, while facts change | no `--burst` | exit 0 |

## Choices

**The truth is a range.** A host that changed or left between a question and its reply may be counted or not. We record when each change was ordered
and when it was confirmed. Pausing questions around changes would have been simpler, but would have changed the load.

**Changes are aimed.** A random change among 400,000 hosts almost never touches a rare question. So one host starts or stops matching each question that is about
to be asked, and goes back 3 s later. Without the going back, the mix would drift during a long run.

**Churn is a function of the seed and the wall clock.** Each host's day is 144 slots of ten minutes, and a hash decides which it is away for.
That starts in the steady state, and `bench` can tell who was away on any machine with no log. An agent that returns is not restarted, so it takes up to
10 s or so to greet its relays, where a real one would at once. The judge allows it 30 s.

**One sampled count proves little.** One in twenty may be off by over 15%, so "no count beyond 15%" fails sound runs, and "at most 5% of them" fails nearly half of the runs
of a system that just keeps its promise. We call a run wrong if that system would do as badly once in 10,000 runs: over 15 of 100, or 77 of 1,000.
This assumes that queries rank hosts independently. It needs long runs to see a small fault, so the report prints the shares too. One count that is off by a factor of two is wrong by itself.

## What it found

Round 1's protocol, 2,000 agents, 20% loss, a question that about 20 hosts match, three at a time, unoptimised, on a starved machine (load average 570):
6 of 180 verified, exact counts were short. Five mentioned the missing host or its store. One did not, and `bench` exited with 1.

Our test that right answers pass first ran with loss, and failed on one short count in twelve. It tests the judge, so its links now lose nothing.
The test of short counts first hid one host, and passed a wrong run once, because `bench` happened to change that very host. It now hides more than `bench` can change.

## The delay between queriers

The README said that every link had loss and delay, but the ledger's had neither. It now says so, and `--querier-delay-ms` delays each of the ledger's messages
and each new connection. A TCP proxy would have needed no hook in the ledger, but it accepts connections for a dead querier, which hides
[how the others notice its death](leader-calls.md). The test, that a 404 takes a round trip, fails at round 1 because there is no such flag.
