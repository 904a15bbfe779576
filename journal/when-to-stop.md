# When to stop waiting

## The problem

In the [baseline](baseline.md) a relay reports when all below it have finished, so every layer waits for its unluckiest
link: 2 s for 10,000 agents with CPU to spare. Worse, a relay that stalls sets everyone's wait, and one that says
"finished" early may cut it short.

## Options

| Rule | What we found |
|---|---|
| Relays say when they have finished | The baseline. It trusts the relays with the one number that we care most about. |
| A fixed time | Not built. The same wide question takes 0.45 s on idle relays and 3 s on crowded ones, so any figure is either slow or wrong. |
| Stop when the roll call is in | 365 ms at the median, for 100 matches among 20,000 simulated agents. |
| **The same, and then a lull** | 405 ms. |

The querier knows which 400 agents were called, and a relay cannot tell them from matches. So they are a fair sample of the
witnesses still on their way, and nobody can hurry or hold back one kind without the other.

The lull is there by arithmetic, and not because we caught its absence: if 100 matches and 400 calls come in at random,
the last of all is a match one time in five. It lasts 20 ms and a tenth of the wave's time, and more if the wave was late. On a
starved machine, running side by side, 56 of 67 verified counts were exactly right with it and 26 of 35 without, which is too few
to tell them apart. Both are poor. **An exact count from a fleet that is short of CPU may be one or two low.**

## When calls are missing

One missing call is let go, since six copies miss one of 400 agents in one question of 40, and a repeat would be the p99. With
more missing than is usual for the fleet, the wave is sent again on every path, until that stops helping.

What went wrong on the way:

- **A repeat is the costliest thing to do under overload, and overload looks like loss.** At 450 questions a minute, waves that were
  only queued were repeated, which queued the rest: 130 of 150 questions missed. Now a wave of which little has come back is given
  as long again, and the queriers share a window of questions in flight, which closes when waves are late. At 300 a minute
  they then answered 86 of 100 and refused the rest at once. On slow machines the collapse came back, because waves that never arrived were
  never timed. An alarm with stragglers now closes the window too.
- **"Usual" fed on itself.** Each answer moved the usual silence toward its own, so a call that was let go excused two the next
  time. With independent loss that never showed. With loss in bursts of 20 or 100 ms, which take all the copies on a path, only 25 and 52
  of 100 counts were exactly right. Now only silence that has outlasted a repeat raises it: 53 and 51 of 60. That is still short of 95%.
  Spacing the copies out would mend it, at twice the sends ([copies-or-acks.md](copies-or-acks.md)).
- **A store with one live path got two copies instead of six,** and lost 4% of its hosts, too few for the roll call to see. We thought of
  having relays tell each other that they had delivered, but a liar would say so too. Instead four agents in each store get the first wave
  whatever their rank, and say which relays did not bring it. That fits in the round trip before the second wave. Our first test of it
  failed all the same, because reports also had too few copies for a lone path, and a one-wave query ended before the scouts spoke.
- **A relay that trickles** could put off the first repeat until the deadline. The simulator found that. A wave is now repeated by halfway,
  or within three round trips once the roll call passes.
- **A roll call can pass while an exact count is far short.** On slow machines, 144 matches were `verified` at the deadline where there were 170, since the
  stores still queued held many of them. Such an answer is now `incomplete`. Our first rule for that, "a call came in lately", let a trickling relay spoil any answer.
