# "Not in the count" names hosts that the question is not about

**State:** fixed

**Found by** a model testing how answers are worded.

**How it showed.** An answer said that 10 hosts were switched off, of which one was in its scope.

**Cause.** The sentence took the fleet's figures.

**Fix.** It takes the scope's, where the answer has them.

**Test.** `only_hosts_in_scope_are_said_to_be_missing_from_the_count` in `crates/api/src/explain/mod.rs`.

**Cost.** None.
