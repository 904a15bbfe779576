# What a querier hears without a majority is lost

**State:** fixed

**Found by** a model testing the fixes to counts.

**How it showed.** A lone querier answered that a host matched, and was restarted. An older copy of that host then gave a certain 0. And the matches that it had heard never reached the leader, so their silence made no answer `suspect`.

**Cause.** Unsaved dates were only in memory, and only a leader saved matches.

**Fix.** Any querier but a leader that is in touch writes both to `heard-alone` in its data directory, and appends them to the ledger once it can. The leader joins those matches to its own. Rows from before a restore are dropped, since they name hosts by ID.

**Test.** `a_match_and_its_date_reach_the_ledger_although_their_lone_querier_restarts_and_follows` in `crates/tallyproof/tests/fleet/heard_alone.rs`.

**Cost.** Two synced files for each such answer, which waits up to 250 ms for them. One new table.

**Still open.** They count only from when that querier rejoins with its disk. Until then the others cannot tell it from one that was dead all along.

**Expected failure.** `they_count_while_that_querier_is_still_down`. It could race: a write that the lone querier had put in an open connection was carried out when its frozen peers woke. A failed call closes every idle connection to its peer, and a frozen peer completes no handshake. So the test now waits for an answer from the lone querier before it makes the copy, and then three seconds more. Restarting that querier instead did not work, since it then gave no count.
