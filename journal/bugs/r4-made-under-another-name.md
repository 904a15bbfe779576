# `session end --made end` spared what a person made under another name

**State:** partly fixed

**Found by** a model testing sign-on.

**How it showed.** It ended a stolen admin's sessions under both of her addresses, exited with 0, and left working the token that the older session had made. So it did when her name was typed in another case.

**Cause.** Sessions were found by subject and in any case, and what they had made by the typed name alone.

**Fix.** Both go by one comparison, and by every name under which the person has a session. An earlier name whose sessions are all gone is not known, and must be ended by that name too. Keeping it would need a table of subjects.

**Test.** `what a stolen session made ends with it, under whichever name`, in the console's tests.

**Cost.** None.
