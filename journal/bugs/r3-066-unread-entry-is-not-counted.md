# An unread entry beside another was not counted

**State:** fixed

**Found by** a model testing published advisories.

**How it showed.** `A:8080-8090` or `hxxps[:]///name` was dropped unsaid if its line had a hash.

**Cause.** What was left out was counted by lines.

**Fix.** The account counts words. A word that cannot be read whole is searched for the entries in it, and links go through the `url` crate.

**Test.** `an_entry_is_taken_whatever_is_stuck_to_it` in `crates/indicators/tests/feed_accounts.rs`.

**Cost.** None.
