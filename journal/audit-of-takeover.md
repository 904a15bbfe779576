# The audit of the new timing core, takeover, healing, groups and hunts

Someone in the project who wrote none of the audited code repeated [the audit](../audit/README.md), and added rows A30 to A43, seven scenes and `--sites`.
Nothing confirmed was lost, and no host had a wrong verdict. One `incomplete` answer's interval missed the truth by a host.

## The runs

Five queriers, 24 relays and about 240 agents were each a process of the release programs, and every path lost 20.0% of datagrams. Each seed was drawn at random, and run once.
Builds and tests shared the cores, at a load of 50 to 500. The second run's first five minutes also overlapped the first run.

| Seed | Commit | Sites | Scenes | Questions | Kept | Untested | Broken | D1: due answers missed |
|---|---|--:|--:|--:|--:|---|---|--:|
| 80615, without the new rows | `e44119d9` | 1 | 77 | 5,736 | 83 | D34 | D9, A22 | 0 of 2,129 |
| 797169 | `7a1c86e3` | 3 | 58 | 5,238 | 87 | B11, A4, A6, A18 | D1, D9, D23, D25, A8, A23, A30 | 19 of 2,013 |

The second was limited to 16 minutes, so it did not play every scene. **No full run has the commits after `7a1c86e3`.**
A short one on `5ef3a5a6`, with seed 362969, three sites and a quieter machine, played four scenes: the loss of the sweeper, groups, hidden matches and the hunt. It kept the 71 rows that it tested, with all 379 due answers and all 97 of A30. That does not explain the failures below.

## What broke them

| Rows | Seed | What happened | Since then |
|---|---|---|---|
| A8, 1 of 3,577 | 797169 | Eleven seconds after a restore, an answer had the interval 245 to 245, and 246 hosts matched. It was `incomplete`, and said that the registry may lack hosts. Such an interval ends at the members and the strangers that have checked in, and one host had enrolled after the backup. | Open. |
| A22, 50 of 365 | 80615 | Four hosts were frozen for 12 s, while the sweeper changed. They came into the late records of the first 8 s, and were each missing from 11 to 14 later ones, which were `complete`. The cut is as sharp as that of a full queue. | Open, and not traced. The second run kept the row, and no agent's socket overflowed in it. |
| D1, D25 (8 of 2,043), A30 (12 of 111) | 797169 | As a frozen sweeper woke, its successor began to hold questions for seconds, and to refuse some with 429. It was cut off 4 s later. Questions that it held got 503, and the next sweeper refused more. D1 also missed one `suspect` answer between two scenes, and four 503s 3.5 s after a site came back. | Not traced. The machine was at its busiest, which may not be the whole cause. |
| D23, 1 of 305 | 797169 | As a frozen site woke, `ask` took 5.4 s and got 429. The recorder itself stalled then. | Not traced. |
| D9, once in each | Both | An export got 503, because the querier's registry was older than the evidence. Both came late in the scene that fills the leader's disk. | `56c1a77c` waits for the registry. That scene was not played again. |
| A23, 1 of 213 | 797169 | A stream had five events in 1.32 s, where six were due, as four queriers restarted. | Not traced. |

The other new rows were kept. With every top relay dead, the last miss was asked after 9.0 s, and the 21 extra paths ended 18 s after the relays returned. The loss of a site cost none of 96 answers, though the slowest took 4.6 s. No running host was pending in the hunt for over 17.3 s.

## Changes to the audit

Nobody else has checked these. Each new row caught a planted lie. The whole self-test was not run on a full history.

- **A store with an extra path no longer counts as hidden,** from the audit log's `path.add` until 15 s after its `path.end`. No row owes less to a store that has its own paths.
- **D10 adds `other_groups` to its sum,** if an answer shows a hundred groups.
- **The first delay between sites was wrong.** The kernel had no `netem`, so a Python process holds the packets. In a trial with 110 agents and seed 388994 it also held the relays' datagrams, and had no priority. It dropped 2.5 of 8.1 million packets, the queriers lost their majority for up to 90 s, and 18 rows broke: D1, D7, D9, D23, D25, D30, D36, D38, D41, D47, D60, A21, A23, A30, A31, A32, A34 and A42. None was a wrong verdict or a loss. Only the queriers' links are delayed now. The trial does suggest that sweeps can crowd the ledger out of a narrow link that they share.
- **A34 at first counted a reader's question,** which is rightly refused.

## Are the changed tests as strict?

This is from reading the changes from `9816bd34` to `2de8aa3b`. No fault was planted. Those not listed are as strict, or went with trials, rests and estimated groups.

| Test | How it is weaker | Since then |
|---|---|---|
| `a_link_that_narrows_…` | "3 of 7" passes with a chance of 77% if half of all seeds fail. It forgives a queue that overflows, which is a real fault. | |
| `a_relay_that_dies_…`, `a_relay_that_flaps_…`, `a_stolen_agents_false_echoes_…` | A rate or a mean replaced a seed, so a rare slowness passes. Counts are still exact on every seed. | |
| The seven unit tests of a flow, and four of a relay's budget | Deleted with the old core. Two were about false echoes. | |
| `a_group_of_monitors_is_answered_however_full_…` | It has 24 s, in place of an analyst's time. | |
| `late_verdicts_can_fire_a_monitor_and_do_not_confirm_its_recovery` | Deleted, with no unit test of its second half. | |
| The property test of forwarding | It allows five attempts, for four. | |
| `a_group_whose_witnesses_are_all_withheld_…` | It takes `not_awaited` for `withheld`. Its counts are stricter. | |
| The fleet tests' `World` | Any answer could go without evidence. | Mended |
| That relays move the role ever more rarely, and that many calls to a silent querier end | Deleted. | Back in `29f0caed` and `8ef0df1c` |
| The audit's scenes about the leader | Many harm one of two roles at random. | A30 always harms the sweeper |
| The audit's D10 | It asks no cause of an unnamed group. | A38 counts them: none in 36 answers |
