# A cleared host that matches a revised list keeps its first value

**State:** open

**Found by** a model testing hunts.

**How it showed.** In a hunt with `--until-no`, a host goes from v14 to v15 and is cleared. The list gains v15, and the host is a match again. Its row and `values` still say v14, and the webhook is not called. Its state and the counts are right.

**Cause.** `Results::take` drops the value of a host that has ever matched, and only new rows make events.

**Fix.** Not made. It needs a second row for the host, and the readers of batches assume one.

**Test.** `a_cleared_host_that_matches_a_revised_list_has_its_new_value`, which is expected to fail.
