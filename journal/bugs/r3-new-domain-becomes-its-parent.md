# A domain was taken for its parent, or for another

**State:** fixed

**Found by** a model testing clients and connectors.

**How it shows.** `evil [.]com[.]br` gave all of `com.br`, and `<redacted>.example[.]com` all of `example.com`.

**Cause.** A space on one side of a defanged dot ended the word, and any marks were trimmed from a word's start.

**Fix.** Such a space is closed up after a cell's first word, and a word processor's hyphens are plain ones. A domain whose start is a placeholder is left out and named.

**Cost.** `<random>.evil[.]com` is left out too. A first try closed up every such space, and another model found that it joined numbers and sentences to domains. So within a sentence, `evil [.]com[.]br` still gives `com.br`.

**Test.** `a_domain_is_never_taken_for_its_parent_or_its_neighbour`, in `crates/indicators/tests/feed_misreadings.rs`.
