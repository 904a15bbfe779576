# A dash before an entry spoiled it

**State:** fixed

**Found by** a model testing published advisories.

**How it showed.** `-beacon[.]example` was published with its dash, and `-203.0.113[.]7` was not taken.

**Cause.** Only four marks were trimmed.

**Fix.** Whatever cannot start or end a name is trimmed.

**Test.** `a_bullet_is_no_part_of_an_entry` in `crates/indicators/tests/feed_accounts.rs`.

**Cost.** None.
