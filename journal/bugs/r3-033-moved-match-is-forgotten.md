# A match that is moved or renamed is forgotten

**State:** fixed

**Found by** a model checking recorded histories.

**How it showed.** Three matches were renamed, and then went silent together. The same question was a `verified` 0 with no `silent_hosts`.

**Cause.** The memory kept their old IDs, which are nobody. A querier that learned from a saved answer even took an ID outside its registry for a no.

**Fix.** Each version of the registry maps a key's earlier IDs to its present one, and the memory is read through that. A saved answer says nothing of a host that was not a member.

**Test.** `matches_are_remembered_under_the_names_that_they_have_now` in `crates/protocol/tests/fleet/remembering.rs`.

**Cost.** One more pass over the hosts for each version of the registry.
