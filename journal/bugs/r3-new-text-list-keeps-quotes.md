# A list of text kept its quotes and invisible marks

**State:** fixed

**Found by** a model testing clients and connectors.

**How it shows.** Every entry of a CSV with one quoted column matched nothing. So did one after a byte-order mark.

**Cause.** A table was known only by its delimiter, and only the other kinds were tidied.

**Fix.** If every line is one quoted cell, the quotes go. So do invisible marks at a line's ends. Those within it stay, since they may make a look-alike name.

**Cost.** Entries that really have those must be given as JSON.

**Test.** `a_list_of_text_has_no_quotes_of_a_table_and_nothing_invisible`, in `crates/indicators/tests/feed_misreadings.rs`.
