# A store's last relay is asked again too late

**State:** open

**Found by** `many_witnesses_arrive_over_an_honest_path`, which passed at `80727ef4` and fails at `a58eddae`. One relay of three is left to a store of 86 hosts, at 20% loss with the direct path blocked. The count is right, but 8 of 59 witnesses are missing, so the answer is `suspect`.

**The changes between those commits moved the draws, and left the rate as it was.** These are `RESEED=0` to `899` of `tallyproof-lab simulate --replay 10203651 --profile uniform --no-direct-path`.

| Code | Draws that fail, of 900 | The test's own draw |
|---|--:|---|
| `80727ef4` | 10 | Passes |
| `0fda16e0` | 11 | Fails |
| The attempt below | 7 | Passes |

**Cause.** Draws 0, 18 and 57 were traced. In the sweep that loses the store's primary, its receipts take about 2 s, and its learned trip goes to the greatest value, 900 ms. The true trip is about 370 ms. Orders are first repeated after a trip and some slack, so in the next sweep each lost order or report costs over a second. Each order with a new witness in it starts that wait afresh.

In draw 0, the first order for receipts to reach the relay comes after 1.3 s. The last new order for witnesses leaves at 2.8 s, and the relay has them all at 3.4 s. Some of its reports are lost. The repeat leaves at 3.87 s, and the answer is due at 3.9 s.

**Tried.** Repeats for witnesses were timed by the trip of the part's first witness in that sweep, if that was under half the learned trip. Ten of the 11 failing draws then passed, but six others failed, and 7 against 11 is within chance. It does nothing for a lost first order, for receipts or for witnesses. The first 130 seeds kept every promise with it, on both paths. The protocol's tests were not run on it, and it was left out.

**Not tried.** Take no sample of a part's trip from a sweep in which another relay had to replace its primary, or count that sample from the order that reached that relay. The same trip also sets how long the part is waited for, so this needs the runs with far and slow stores.

**Test.** `many_witnesses_arrive_over_an_honest_path` is now marked as an expected failure, and is otherwise unchanged. Almost any change to the draws will make it pass again, and its marker must then go. `a_stores_last_relay_brings_enough_witnesses_on_every_draw` shows the bug over 240 draws, and `…_on_five_draws_of_six` bounds its rate.
