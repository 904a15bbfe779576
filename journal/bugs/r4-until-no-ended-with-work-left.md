# A hunt with `--until-no` ended while hosts matched

**State:** fixed

**Found by** a model trying the product as a new user.

**How it showed.** It closed with nothing left to do, although a host that had enrolled during it matched, or its list had been revised, or a match had been renamed or revoked.

**Cause.** Its hosts and lists were fixed at its start, and a host whose entry had ended became a failure.

**Fix.** The leader saves new hosts, successors and new versions of lists as batches, and closes the hunt only once it is up to date with them. A revoked match counts until it is excused, for which there is `hunt excuse`.

**Test.** `a_hunt_until_no_follows_its_lists_a_renamed_match_and_a_new_host` in `crates/tallyproof/tests/fleet/hunts.rs`, and two tests in `crates/hunts/tests/fleet/following.rs`.

**Cost.** Each version of the registry costs the leader a scope for each such hunt. Each revision of a list has every host asked again.

**Still open.** It follows only the lists that its question names, and not a list that their family gains, nor a changed indicator.
