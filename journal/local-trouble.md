# Trouble in a few stores

**A stall of two seconds on one machine now costs no answer, and questions about other stores are verified while a twentieth of the fleet is dark.** All figures are on virtual time, with 900 to 2,000 hosts. None is from real sockets or full size. The tests are in `crates/protocol/tests/fleet/local_trouble.rs`.

## A machine that stalls

One machine has three stores of thirty, and needs 1 ms for a request. It stalls while ten questions a second are asked, for 9 s. Each cell is how many of the 90 were refused or `suspect`, on one seed.

| Stall | Before | Hold sweeps | Wait longer | Both |
|---|--:|--:|--:|--:|
| 1.5 s | 40 | 0 | 40 | 0 |
| 2 s | 49 | 10 | 75 | 0 |
| 2.5 s | 68 | 25 | 82 | 4 |
| 3 s | 89 | 31 | 89 | 29 |

A trace showed three causes.

1. **Sweeps piled up.** Up to four stores held up the next sweep only once they had replied late, which a stalled machine has yet to do. So it was sent 15 sweeps of one question each, and a stall of 1.5 s became a backlog that lasted for 7 s. Now any stores hold it up if no answer can be verified without them. A question with a narrow scope still starts at once.
2. **Answers gave up at 1.6 s,** with 2.3 s left and nothing to lose. They now wait until the last moment, while a tenth of the parts at most are silent. Alone that made things worse, since the waiting sweeps went on asking. To wait so for up to a fifth of the fleet had outages reported at 2.7 s and not 1.7 s, which two tests forbid.
3. **Relays took the backlog for distance,** once it had been steady for 1.4 s. They then sent three copies and repeated at full speed, which put 2.3 s more into the queue just as it was emptying. A store that takes over 0.9 s now gets single copies, as one with a queue does. With six stores of ninety on the machine, 9 seeds of 12 had lost answers, and one does now. To go on counting such a delay as a queue did as well there, but failed three other tests, one of a link that really is that long.

**Cost.** When a few stores with over 2% of the hosts go dark, the first two sweeps take 2.7 s to say `suspect`, and the questions behind them wait up to 0.8 s to share a sweep.

**Left.** A stall of 3 s or more outlasts the questions, and they are `suspect` or refused until the backlog has gone.

## A dark region

An answer was not held to account for stores outside its scope while those were still being waited for. Once they were given up, they counted as unheard, so the same question was `verified` or `suspect` by how long it happened to take. They now count only if over a tenth of the fleet is silent, so a dropped eighth is still flagged.

The dark hosts also filled the bound of the path with no relay, which then left out a host that had just died elsewhere. So the parts that most open questions wait for are now asked first. Of 25 questions about other stores, at least 3 were `suspect` before, one with the first change, and none on 12 seeds with both.

## Hosts that switch off together

They now give notice [in one datagram](farewells.md).
