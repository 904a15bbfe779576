# A domain was taken for its parent, or for another

**State:** fixed

**Found by** a model testing clients and connectors.

**How it shows.** `evil [.]com[.]br` gave all of `com.br`, and `<redacted>.example[.]com` all of `example.com`.

**Cause.** A space on one side of a defanged dot ended the word, and any marks were trimmed from a word's start.

**Fix.** Such spaces are closed up, and a word processor's hyphens are plain ones. A domain whose start is a placeholder, or may be the word before it, is left out and named.

**Cost.** Nothing.

**Test.** `a_domain_is_never_taken_for_its_parent_or_its_neighbour`, in `crates/indicators/tests/feed_misreadings.rs`.
