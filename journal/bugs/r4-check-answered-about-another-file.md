# `advisory check` answered about a file that somebody else had published

**State:** fixed

**Found by** a model testing the clients.

**How it showed.** Two analysts piped different advisories into the command within a moment. Both got the same default name, and the first was told that no host matches.

**Cause.** The command asked about the newest version of its list, and never compared that with the one that it had published.

**Fix.** It refuses an answer that lacks the digest of its own list, and says to choose a name. Publishing again was rejected, since two commands would then undo each other in turn.

**Test.** `a_check_does_not_answer_about_a_file_that_has_taken_its_lists_name_meanwhile`.
