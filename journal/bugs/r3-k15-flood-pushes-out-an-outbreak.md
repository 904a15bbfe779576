# One token's flood of questions pushes out another's outbreak

**State:** partly fixed

**Found by** a model attacking [the memory of matches](11-rewording-forgets-hidden-matches.md).

**How it showed.** After about 90,000 rarer questions in a day, a rewording of an outbreak was `verified` while its hosts were hidden. It warned, and its interval held them.

**Cause.** A full memory dropped its largest questions, whoever had filled it.

**Fix.** A remembered question has a mark for each token that has asked it. A full memory drops the questions of whichever set of tokens takes the most room. An attacker that asks the outbreak's question too only makes a new set, which takes little.

**Test.** `an_outbreak_outlasts_the_flood_of_another_token` in `crates/protocol/src/querier/blame/older_matches.rs`.

**Cost.** Up to 10 bytes for each remembered question. One pair of tokens in 1,024 has the same mark.

**Still open.** An outbreak that only the flooding token has asked about is still pushed out, as `an_outbreak_outlasts_the_flood_of_its_own_token` shows. It is one of that flood's questions, and bounded memory cannot keep them all.

**Why no fix is possible.** Whichever questions a full memory drops, the flooding token can make the outbreak one of them. If the oldest stay, it floods first. If the largest stay, it floods with larger ones. A bit for each host that has ever matched would be set for all by the same flood, and every crash would then be `suspect`. The loss is not silent: the same words find the question again on disk, and other answers that lack a host have the doubt `matches_forgotten`.
