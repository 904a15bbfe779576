# `hxxp` inside a name became `http`

**State:** fixed

**Found by** a model testing published advisories.

**How it showed.** `qhxxpz[.]example` was a false no, in a list and in a question.

**Cause.** The letters were replaced anywhere.

**Fix.** They are replaced only in a scheme.

**Test.** `hxxp_is_changed_only_in_a_scheme` in `crates/indicators/tests/feed_accounts.rs`.

**Cost.** None.
