# Two feeds with like names refuse each other

**State:** fixed

**Found by** a model testing the clients. Change IDs brought it.

**How it showed.** Two jobs ran `download | tallyproof list publish NAME --from -` together, for `bad_domains` and `bad_hashes`. The one whose download took over 5 s was refused every time, so its list stayed old, and a host with a new entry was a `verified` 0.

**Cause.** A change had one subject, taken from its URL. A file's lists must yield to each other's changes, so all names with one stem shared it.

**Fix.** A change can have several subjects. Publishing has its name, and that of each list in its body.

**Test.** `a_change_that_is_held_up_yields_only_to_one_of_the_same_list_or_store` in `crates/tallyproof/tests/fleet/changes.rs`.

**Cost.** One more sync with the leader for a file of several kinds. `list withdraw c2` counts as a change to every `c2_KIND`, even one that was published apart.
