# More kinds of a server's error replaced a list

**State:** fixed

**Found by** a model testing clients and connectors.

**How it shows.** One that began with the caller's address, had a JSON list in it, or was in Chinese replaced 100 addresses with one.

**Cause.** Each of those made the file pass for a feed.

**Fix.** A file with at most three entries may be a message whenever a line has three other words or speaks of an error, or in JSON a member for a message.

**Cost.** Such a file does not replace a larger list with which it shares nothing, until its entries are given alone.

**Test.** `a_few_entries_among_other_words_may_be_a_servers_message`, in `crates/indicators/tests/feed_misreadings.rs`.
