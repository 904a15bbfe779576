# A resumed querier takes questions on a fact that has become sensitive

**State:** fixed

**How it showed.** A querier was paused, and a fact was marked sensitive. On resuming, it answered and saved an analyst's question on that fact. It also took a monitor on one, which would have gone on asking.

**Cause.** The querier caught up only if its old copy already called the fact sensitive.

**Fix.** The marks are looked at again after the sync that runs beside the sweep, before the answer is saved or given. A monitor is judged after the sync that precedes its change.

**Test.** `a_fact_that_was_marked_during_a_queriers_pause_is_not_asked_about_there` in `crates/tallyproof/tests/fleet/access.rs`.

**Cost.** The question is compiled once more, unless its asker may see sensitive facts. A querier that stays cut off goes by the marks that it knows, as the threat model says.

**Checked.** Somebody else asked 8 times at a querier that resumed after up to 6 s, with timeouts from the least to the greatest. Each question was refused, and none was saved. By reading, streams and history look at the marks only after their sync. A querier whose sync takes over half of a question's time goes by the marks that it knows, like one that is cut off.
