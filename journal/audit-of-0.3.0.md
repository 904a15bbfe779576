# The audit before release 0.3.0

Someone in the project who wrote none of the audited code repeated [the audit](../audit/README.md), and added forgers, failing recorders and a hunt whose list is replaced.
**The released code was not audited.** Three runs on it were planned, and none was made. Both runs below are of `c0830963`, before the last fixes. Neither lost anything confirmed, or had a wrong verdict or interval.

## The runs

Each seed was drawn at random and run once, with three sites and 20% loss. The two overlapped on six cores of a busy machine.

| Seed | Hosts | Scenes | Questions | Kept | Untested | Broken |
|---|--:|---|--:|--:|--:|---|
| 349656 | 240 | All the earlier ones, 84 played | 7,230 | 96 | 1, D34 | A21 |
| 379306 | 80 | The five new ones, and ten others | 1,799 | 84 | 18 | D18 |

| Row | What happened | Cause |
|---|---|---|
| A21, 1 of 2,475 | The sweeper was killed as a late record was due. Two reads began 15.5 s after the question. One querier gave the record as closed, and another as open. | Either the ledger's agreed time lagged, or the querier thought that the record was still coming. The history cannot tell which. |
| D18, 12 of 12 | Four of twelve hosts that had testified were hidden on every path. Answers were `verified`, with a count of 8 and the interval 8 to 13. | Probably the documented test of 1 in 2,000: with five of about 84 hosts unheard, the chance is about 1 in 850. The run with 240 hosts kept the row. |

The new scenes have run only that once. Both forgers were proven within 0.2 s, and no due answer was missed while relays lied.

## Changes to the audit

Nobody else has checked these.

- **B6, D27, D31, A28 and A44 are now checked.** Each catches a planted lie.
- **D29 and rule 9 used to forbid every proof.** The audit now verifies each proof, and allows one only against a relay that was signing lies.
- **D60** says that silent matches count, and notices a new match that is not reported.
- **A host may fail a costly question** only if it reaches a loop that is over the budget. The first run's history keeps this rule and the new D60.
- **D6 expects no upper end after a restore,** as `66444f6e` gives. No run has had that commit.
- **`scripts/test-audit`** tests the checker on an excerpt of the second run, in 12 s on two cores. It catches 71 lies, and has no place for 16. The excerpt leaves out the answers that break D18, or have the old upper end.
- The lies for D15 and D18 now choose an answer that their row judges, and has not already failed.

## Are earlier changes as strict?

This is from reading them. No fault was planted.

- **Tests, from `2de8aa3b` to `4a04bbd5`:** no changed assertion is weaker, and the ledger's tests only gained cases. Three tests now expect no upper end. Later commits were not read.
- **[The last audit's changes](audit-of-takeover.md#changes-to-the-audit):** D10's sum and A34's filter are sound. A store with an extra path does not count as hidden, which is right, but the rows about hiding then trust the audit log for when such a path existed. Only the queriers' links are delayed, so no row covers sweeps between distant sites.
