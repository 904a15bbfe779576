# `watch --named` keeps an old wording

**State:** fixed

**Found by** a model testing the clients.

**How it showed.** After a rewording it printed a saved, verified 0 for good.

**Cause.** The look-up replaced the name by its wording, and every round used that.

**Fix.** Asking uses a `Wording` up, so each round looks the name up. A new wording is announced, and starts the trend afresh.

**Test.** `a_watch_follows_the_wording_of_a_named_question` in `crates/lab/tests/interface/rewording.rs`.

**Cost.** One more request a round.
