# Addresses and domains in JSON vanished without a word

**State:** fixed

**Found by** a model testing published advisories.

**How it showed.** Values under `domainName`, `networkDestinationIPv4` or `c2` were neither taken nor counted.

**Cause.** A string gave an entry only under a short list of keys. Nothing checked that a reader had seen everything.

**Fix.** `feed/account.rs` searches the feed's own text after whichever reader ran, and adds an entry for each word in the form of an indicator that is neither taken nor shown. Keys are read as words, by the same labels as columns.

**Test.** `json_gives_its_entries_under_any_key_or_names_them` in `crates/indicators/tests/feed_accounts.rs`. The property test `every_planted_indicator_is_taken_or_is_named_as_left_out` is beside it.

**Checked.** Of 1,392 published files from Avast, Cisco Talos, ESET, Sophos, Unit 42 and Volexity, 166 were refused with a reason, for a damaged entry or for having none. The rest gave 81,645 entries. A separate search by regular expressions found 85,057 addresses, domains and hashes in them. Each was taken or named by `--dry-run`, three of them by their first 100 bytes. The property test held on 50,000 feeds.

**Cost.** Each feed is read twice, and every string of JSON is searched. STIX of 100,000 indicators with four links in each description took 8 s of CPU in a test build, where the release took 1.3 s.

Another model then found 13 feeds that the new rules misread, such as a sensor's address that was taken, the key `IoCs`, and a package named `express-rate-limit` that passed for an error. They are mended: `a_word_that_suggests_a_source_a_range_or_an_error_misleads_no_reader`.
