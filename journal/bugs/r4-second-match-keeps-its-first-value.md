# A cleared host that matched a revised list kept its first value

**State:** fixed

**Found by** a model testing hunts.

**How it showed.** In a hunt with `--until-no`, a host goes from v14 to v15 and is cleared. The list gains v15, and the host is a match again. Its row and `values` still said v14, and the webhook was not called.

**Cause.** `Results::take` dropped the value of a host that had ever matched, and only new rows make events.

**Fix.** A cleared host that is asked anew, for a revision or under a new name, gets another row if it matches. Its earlier row stays `cleared`. Both verifiers take a second row only after a cleared one, and count the host once.

**Test.** `a_cleared_host_that_is_asked_anew_gets_a_second_row_and_its_first_stays_cleared` and `a_cleared_host_that_matches_a_revised_list_is_told_of_again_with_a_row_that_verifies`.

**Cost.** Verifiers of 0.3.0 refuse such rows.
