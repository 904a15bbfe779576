# 42. `tallyproof ask` takes up to 14 s, or has the wrong exit code

**State:** fixed

**How it showed.** Each frozen querier added 3 s to `--host`, `--named` and the list of matches. With queriers dead, it exited with 1 and printed no JSON.

**Cause.** Only the question had a deadline. The look-ups around it tried one querier at a time, and their failures were plain errors.

**Fix.** The command has one deadline. A look-up goes to the other queriers too after 0.15 s, and settles for a marked reply after 1.2 s. Hints and places are left out when time is up. `--host` asks first, and looks the host up only if nobody was in scope, so it needs no majority. A look-up that fails is a refusal, with exit code 5.

**Test.** `look_ups_keep_to_the_deadline_and_the_exit_codes_of_ask` in `crates/tallyproof/tests/fleet/failover.rs`.

**Cost.** An unknown host or name exits with 5 and not 1, and `--export` of an unsaved answer with its own code. A misspelt `--host` costs a question. The downloads of `--all` and `--export` are outside the deadline, as the help now says.

**Checked.** The reproductions pass. The second look-up of a named question (see 32) keeps to the same deadline.
