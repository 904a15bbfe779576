# A malware family's name hid the next cell

**State:** fixed

**Found by** a model testing published advisories.

**How it showed.** The entry after `AgentTesla` was left out as mentioned in passing, and a SHA-256 before a cell `ssdeep` as an ssdeep.

**Cause.** Labels were found inside words, and any cell could label its neighbour.

**Fix.** A cell is a label only if all its words are those of labels. A digest with its own label before it takes none from the next cell.

**Test.** `a_familys_name_is_no_label` in `crates/indicators/tests/feed_accounts.rs`.

**Cost.** None.
