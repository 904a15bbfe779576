# A wrapped SHA-256, and some ways of writing a path, gave `clean`

**State:** fixed

**Found by** a model testing clients and connectors.

**How it shows.** A hash that a table wrapped after 32 digits was two MD5s. Paths with `[dot]`, `[^0-9]`, `[[:digit:]]`, or an escaped space after `~`, found nothing.

**Cause.** Each was read only as it stood.

**Fix.** The joined hash is taken too, and those paths have their other meaning too.

**Cost.** A SHA-256 that has lost all but 40 digits still passes for a SHA-1.

**Test.** `a_sha256_that_is_wrapped_in_its_middle_is_taken_whole`, in `crates/indicators/tests/feed_misreadings.rs`, and `a_path_means_what_its_report_means`.
