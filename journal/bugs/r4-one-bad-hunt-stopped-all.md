# One bad hunt stopped all, and other faults of many or large hunts

**State:** fixed

**Found by** three models, which reviewed the code and tested its limits and clients.

**How it showed.** By the code, a hunt that could not be read stopped every review, save and call, with a line at debug level, and a refused summons counted as sent. In runs: a hunt took 17 s to load after 124 batches of fixes; one analyst held 215 of 128 allowed hunts; a host with no direct path was asked again only about its newest 64; `verify` took a value with a key twice; and a hunt that a restore named as lost could not be started again.

**Cause.** In turn: one `?` for all hunts; a dropped result; a recount of every element for each batch; a count that the change did not expect; a fixed order; a parser that keeps the last key; and a refusal during any unfinished restore.

**Fix.** Each hunt fails by itself, with a warning once a minute. A refused summons is sent again. Only the elements of hosts that moved are counted again. Hunts take numbered places, by the same code as monitors. Waiting hunts are asked in random order. A repeated key is rejected. Hunts may start once a restore lacks nothing else.

**Test.** `a_bad_hunt_is_refused_with_its_cause_and_so_is_one_too_many` and others in `crates/tallyproof/tests/fleet/hunts.rs`, and `a_host_with_no_direct_path_is_asked_again_about_each_of_many_hunts` in the lab's. The unreadable hunt and the refused summons have no test.

**Cost.** A start that loses a race for a place gets 503, which clients repeat.
