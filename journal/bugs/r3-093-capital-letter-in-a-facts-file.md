# A capital letter put a file of facts first

**State:** fixed

**Found by** a model testing what one agent says about its host.

**How it shows.** `defaults.json` won over `Site.json`.

**Cause.** Names were sorted by their bytes.

**Fix.** They are sorted in lower case.

**Cost.** Nothing.

**Test.** `dropped_files_go_in_the_alphabets_order_whatever_their_case`, in `crates/facts/tests/logs.rs`.
