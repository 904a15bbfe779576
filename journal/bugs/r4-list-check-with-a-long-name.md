# `list check` was refused for an advisory with a long name

**State:** fixed

**Found by** a model testing the clients.

**How it showed.** With four kinds of entry and a name of 21 letters, it told the user to shorten a question that they had not written.

**Cause.** It always grouped by `hits(...)`, which doubles the text past 768 bytes.

**Fix.** It leaves the groups out if they do not fit.

**Test.** `an_advisory_with_every_kind_of_entry_is_checked_under_a_long_name`.

**Cost.** Such an answer does not say which entry each match has. `host why` does.
