# After a disk fault, a querier gives an old fleet as current

**State:** fixed

**Found by** a model testing a recorded history.

**How it showed.** For about a second after a follower with a full disk rejoined, `/v1/hosts` and `/v1/fleet` lacked a new host, with no mark.

**Cause.** A read waited for the ledger, but not for the registry that is built from it.

**Fix.** Every read waits for both, or is marked as out of date.

**Test.** `a_read_is_current_only_once_the_registry_has_all_that_the_ledger_has` in `crates/querier/src/http/routes/replies.rs`. The tester's script, which showed it in 6 trials of 6, now shows it in none.

**Cost.** A read can wait up to 1.5 s while a new registry is built.
