# A renaming mixes up which questions a host's no has cured

**State:** fixed

**Found by** a model reading the memory of matches.

**How it showed.** In virtual time, 20 hosts matched one version of a list, were renamed, said no to the next version and fell silent. The first version was then `verified`. In other orders, hosts that had been cured made answers `suspect`.

**Cause.** A move or a renaming gives a host a new ID. Only four of a question's six lists of hosts were brought up to date, and only in the question that was asked, although an answer also changes those with the same words.

**Fix.** One function names every field of a question and returns its lists, so a new field does not compile until it is placed. An answer first renumbers all the questions in its words.

**Test.** `a_renamed_hosts_no_cures_no_list_but_one_that_it_matched` and the three beside it, in `crates/protocol/tests/fleet/remembering.rs`. Each renames the hosts after every step in turn.

**Cost.** After a move, each question in the same words is saved once more.
