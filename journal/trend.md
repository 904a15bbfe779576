# One rule for a trend

## The problem

A watch said "No clear change" of a fall from 100 to 0, because an unrelated store had closed after its first answer. It also said "Growing" for 14 suspect answers after the count had fallen from 124 to 10.
This was the third release with a wrong trend. Each fix had added a case for rises alone: low points, a digest of the hosts that are off, a test for a restored baseline. Falls were compared with one baseline, and by the mere number of hosts missing.

## The rule

Each answer is compared with every answer since the last change, by one function that does not know which of the two came first. A count is surely higher if it is above the other answer's likely interval, once that is rid of the hosts which neither heard, and the lower answer is verified.
Any other difference beyond chance is worded as one in what was heard. Any five answers with no change end a direction.

| Option | Why not |
|---|---|
| Intervals that do not overlap | With 300,000 hosts off at night, nothing would ever show. |
| Compare how many hosts are missing | A guess. A clean store may open as an infected one closes, and the same goes for hosts that fail. So hosts count as the same only by a digest, and answers gained `failed_digest`. |
| Trust the querier's memory of earlier matches for falls | My first plan. That memory is a sample of 512 an answer, so it bounds nothing. |
| Compare the saved sets of hosts | Exact, but each redraw would read up to 60 pieces of evidence. |
| Say nothing of a fall that is not sure | The words then stay at "Growing" or "No clear change" above a chart that falls. |

## What it costs

While the hosts that are off or failing keep changing, a fall smaller than their number is "Fewer heard", where it was "Shrinking" by a guess. A rise was already worded so. An answer with failures has 35 more bytes.
"Sure" still assumes that scattered hosts go unheard by chance, as the likely interval does, and takes two answers that list the same unheard stores to lack the same hosts there.

## Tests

`every_clear_change_shows_in_either_direction_and_none_is_reported_that_did_not_happen` replaces `every_clear_rise_shows_and_no_change_is_reported_that_did_not_happen`. On 1,000 seeds of 40 answers, stores close, go dark, fail and change places. It holds each claim against the true matches of the very two answers that it names, in both directions.
Four tests that expected no mark for an unproven fall now expect "fewer heard". None of them allows "down" where it did not before.
