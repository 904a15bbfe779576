# The path with no relay gives up some hosts too soon, and can run out of room for witnesses

**State:** fixed

**How it showed.** Relays followed plans drawn at random, in fleets of 3,000 hosts in memory.

| Scene | Answer | Cause | Fix |
|---|---|---|---|
| Relays hide hosts whose LAN carries nothing of theirs either, from questions that have 0.4 to 2.2 s, at 20% loss | Four runs in six, of 40 questions each, had a `verified` count that was short. The worst was 4 of 11. The hosts were listed, and each interval held the truth. | Collectors take about 380 ms to fail, which uses up the first tries. Those were doubled only while over eight hosts were still missing, and after the last moment no reply prolongs them. So a host got one request of its own, whose reply might not be awaited. | The tries are doubled where collectors are used, which is only if over eight hosts are asked and there is time. |
| A third of the stores are 250 ms further away, nine questions share a sweep, and a near store's relays withhold its witnesses | `suspect`, with all 10 matches withheld. With no far stores it is a `verified` 10. | The far stores' witnesses were asked for first, and took all 600 places. | A limit of their own. |

**What held.** Hurried answers were whole or not `verified` where the hidden hosts had a working LAN, or none. Relays that dropped, garbled, relabelled or replayed replies, or framed their children, hid no match from questions, changed no group and got no honest relay named, on extra paths too.

**Test.** `crates/protocol/tests/fleet/drawn_attacks.rs`. Since the fix, seven runs of the first scene have had no short count.
