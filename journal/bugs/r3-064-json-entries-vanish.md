# Addresses and domains in JSON vanished without a word

**State:** fixed

**Found by** a model testing published advisories.

**How it showed.** Values under `domainName`, `networkDestinationIPv4` or `c2` were neither taken nor counted.

**Cause.** A string gave an entry only under a short list of keys. Nothing checked that a reader had seen everything.

**Fix.** `feed/account.rs` searches the feed's own text after whichever reader ran, and adds an entry for each word in the form of an indicator that is neither taken nor shown. Keys are read as words, by the same labels as columns.

**Test.** `json_gives_its_entries_under_any_key_or_names_them` in `crates/indicators/tests/feed_accounts.rs`. The property test `every_planted_indicator_is_taken_or_is_named_as_left_out` is beside it.

**Cost.** Each feed is read twice.
