# 11. A rewording, or other questions, turns `suspect` into `verified`

**State:** partly fixed

**How it showed.** With two of eight known matches hidden, the question was `suspect`, and the same in other words was a `verified` 6. After 1,024 other questions, even the same words were `verified`.

**Cause.** Another wording's matches were tested against a threshold that was divided by the number of remembered questions. And only 1,024 questions were remembered.

**Fix.** A question that is like the old one gets the old one's own threshold. It is like it if most of the old matches that were heard match it, or if it has the same facts and constants, or the same facts once the old question has heard no match. It also is if it matches the old question's *examples*: hosts that the querier makes up, and checks against the old question. A rewording must match those, whatever its constants. If no example is found, every question about the same facts is like it, while none of its matches is heard. Doubting all those for every question would let any two crashes spoil every answer about that fact.

Questions beyond the last 1,024 keep their matches. Each host has 100 bytes of room, and a rare question that finds room on its own matches keeps it for the day, whatever is asked later. The others share 16 MiB, which alone let 90,000 rarer questions push an outbreak out. Dividing that room by the questions' sizes would only have made the flood cheaper. Matches expire by the time that most queriers' clocks agree on.

**Test.** `rewording.rs` in `crates/protocol/tests/fleet/`, and `an_outbreak_outlasts_any_number_of_rarer_questions` in `crates/protocol/src/querier/blame/older_matches.rs`. `an_outbreak_that_loses_its_room_is_noted`, beside it, shows what is left.

**Cost.** Up to 16 MiB and 100 bytes a host in each querier and in the ledger, which is 57 MB at 400,000, and the time to look through it for each answer. If a question's only matches all crash, its rewordings are `suspect` as it is itself. So are the other questions about its facts, if it has no example.

**Why no fix is possible.** For what is left: twelve silent hosts are a sign only to a querier that knows that those twelve matched one question, since any twelve of a flooded fleet have each matched something. Every question of the flood is such an outbreak too, and the relays choose which to hide after the flood. There are more ways to choose the sets than a bounded memory has states, so two histories that differ in some set leave the same memory. Hiding that set must be `suspect` after one of them, and is a few honest crashes after the other. Only the rate of questions bounds them: at 1,000 a minute a day has 1.4 million sets, or up to 3 GB to look through for every answer.

**Checked.** Somebody else asked 1,000 questions with patterns, or 100,000 plain ones, about two hosts that then fell silent. Every later answer compiled them all, which took 1 to 4 s on a busy machine. An answer now compares 2,048 at most, or 64 with patterns, and takes the rest for rewordings if they name one of its facts (`a_flood_of_costly_questions_about_silent_hosts_is_not_compared_in_full`). A new leader also held the protocol's thread for a second to merge 100,000 saved questions, and saved any difference as one change, which the ledger limits to 48 MiB. It now merges on another thread, and saves 256 rows at a time (`a_memory_that_is_too_large_for_one_change_is_saved_in_several`). A second check found, by reading, that running out of comparisons can only add doubt. On 3,000 simulated honest agents, none of 300 answers was `suspect`.

**Later.** The argument above bounds the memory, and not the disk. A question that is pushed out now keeps its row in the ledger until the end of the next day, and the leader reads that row before it asks the same words. Reading the latest saved answer would not do, since relays may have hidden the matches from that one. A rewording cannot be looked up, so answers that lack any host in scope have a warning for a day. Losing a question of over 8,192 matches brings none, since hiding the 512 that testified would hardly move its count.

**Still open.** About 90,000 rarer questions in a day can push an outbreak out of memory, [if no other token has asked about it](r3-k15-flood-pushes-out-an-outbreak.md). A rewording of it can then be `verified` while its hosts are hidden, with a warning. The interval still holds them.
