# Earlier matches that seemed to go silent together

A host's silence counts against an answer only if the host was remembered for matching that question, and not for being silent.
So evidence now says which of a question's own matches were hidden, and crashed hosts are excused in the same share as the others are cured.

## The problem

[The audit](audit.md#earlier-audits) had 22 `suspect` answers in which no more hosts were unheard than churn explains. We followed the silent hosts through its saved evidence.

**Queriers passed silent hosts from one question to the next.** A querier that read a saved answer remembered the first `probably_hidden` of its `silent_matches` as that question's matches.
But that set holds the silent matches of every question, in order of ID. While stores were dark, the same few crashed hosts came first each time. At 30,000 agents one such host, which had testified
to one question, was among the first in answers to 29 others. Once the stores were back, a question with three matches seemed to have several more, all silent. Each such answer passed them on again.
The false alarms at 400,000 agents also listed hosts that had testified only to other questions. No saved answer shows how those were passed on, and we take it to have been a query that was cut short.

Reading the rule then showed two more faults, which the audit had not met.

**Only hosts that are heard can be forgotten.** When an outbreak is cured, its crashed hosts are all that is left of it, and they are all silent. With under five heard, they count against every question.

**Cured hosts could cover for hidden ones.** They made a question seem to have no overlap with itself, or with a rewording, so hiding all its remaining matches raised no alarm. A leader forgot them after one answer,
but a querier that learned from evidence forgot nobody.

## The rules

    cargo test -p tallyproof-protocol --test fleet -- a_new_leader cured

| With 6,000 agents in memory | Before | The rule now |
|---|---|---|
| Stores come back, four hosts stay down, and the leader changes | `suspect`: 3 hidden, beside all 6 matches | Evidence has `hidden_matches`, and other queriers learn only those. `verified`. |
| 498 of 500 matches are cured or have crashed, and another question is asked | `suspect`: 4 hidden, beside its one match | If chance explains the silent matches, they are excused in the share that the heard ones were cured. `verified`. |
| 30 of 40 are cured, and relays hide the other 10 at once | **Not `suspect`** | A question overlaps itself wholly. `suspect`. |
| 30 are cured, the leader changes, relays hide the other 10, and the question is reworded | **Not `suspect`** | Saved evidence shows who no longer matches, too. `suspect`. |

Excused hosts are still listed when their own question is asked, and still keep a monitor from clearing. Chance is judged at no more than the tolerance, so silencing a third of the fleet for one query excuses nobody.

These were weighed on paper, and lost.

| Option | Why not |
|---|---|
| Spread `probably_hidden` over all of `silent_matches` | The crashed hosts among them are never heard, so their share of the alarm outlives its cause. |
| Learn only hosts that no remembered question has | On a small fleet, common questions soon cover most hosts. |
| Never forget a cured host | The overlap with a reworded question falls, as in the last row. |

## What it cost

    tallyproof-lab attack --simulated --agents 4000 --threads 1 --questions 400 --seed 1 --tolerance 0.12 --modes hide-outbreak,hide-learned,hide-matches grid
    tallyproof-lab attack --simulated --agents 10000 --threads 1 --questions 400 --seed 1 hide-matches

| | Before | After, with a change to the pacer too |
|---|--:|--:|
| `grid`: suspect, within 15%, only listed, miss | 944, 247, 9, 0 | 946, 245, 9, 0 |
| `hide-outbreak` and `hide-learned` against 5 or more: suspect or right | 624 of 624 | 624 of 624 |
| `hide-matches`: suspect or within 25% | 800 of 800 | 800 of 800 |

Those trials change no leader, so they show only that the rest is no weaker.

## What is still wrong

- **A query that was never saved is passed on only by an answer to the same wording.** A reworded question's answer used to pass it on as well.
- **A question that is cured a host at a time excuses nobody,** since the share is rounded down. Its crashed hosts did match when they were last heard.
- **If five or more matches are cured just as all the rest are hidden,** a reworded question that also matches some new host has no overlap with the old one. Its answer lists the hidden hosts, and is `verified`.
  Only asking the old question again could tell that from an unrelated question beside a dark store. [An attack](audit.md#attacks-on-the-changes-since-c0e1a8f) closed the case without a new host, and two others.
