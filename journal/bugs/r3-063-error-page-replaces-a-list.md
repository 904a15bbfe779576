# A feed's error page replaced its list

**State:** fixed

**Found by** a model testing for lost data.

**How it showed.** A maintenance page with status 200 replaced 200 domains with the page's one link. An infected host became a `verified` 0, and its monitor recovered.

**Cause.** Any text was read by lines, and one entry was enough.

**Fix.** Every reader refuses a web page, and an error in JSON, XML or text (`feed/messages.rs`). A message can be in any words, so `list publish` also refuses a short file of sentences that has fewer entries than the list and none of the same.

**Test.** `what_a_server_sends_in_place_of_its_feed_is_refused` in `crates/indicators/tests/feed_accounts.rs`. `a_message_in_any_words_replaces_no_list` in `crates/tallyproof/tests/fleet/lists.rs`.

**Cost.** An advisory that was saved as HTML must be saved as text.
