# A match that was moved out of a hunt's scope was shown as cleared

- **Found by:** a model testing the fixes of hunts.
- **How it showed:** an infected till was moved to a store for quarantine. The hunt `bad && store == 's1'`, with `--until-no`, marked its row `cleared` and closed with no warning.
- **Cause:** the hunt asked the till under its new labels, which alone made the answer a no.
- **Fix:** a host that has matched is followed only to a successor that is in the scope. Otherwise it stays as it is, like a revoked match, until it is excused or comes back.
- **Test:** `a_match_that_is_moved_out_of_the_scope_counts_until_it_is_excused`.
- **Cost:** such a move takes a `hunt excuse`, under the old name, even if the host is fixed.
