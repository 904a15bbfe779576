# 68. A parent amplifies a flood, and an agent answers an old sweep or forgets an open one

**State:** partly fixed

**How it showed.** It was found by reading, and the tests below now show all three.

**Cause.** Only a route's last relay can check an order. Runs of the queriers have no order, so a node cannot tell an old run from a new one: it remembers the last 32, and made room for a sweep by dropping one from the run that had most open, which could be the present run.

**Fix.** A sweep is dropped early only once 16 later ones of its own run are open. The limits on signature checks bound the rest.
The other two have had no attempt yet. The first needs a MAC for each relay on a route, which changes the datagrams' version. The second needs runs to be numbered, across restores too.

**Test.** `old_sweeps_of_many_runs_do_not_make_an_agent_forget_one_that_is_open` in `crates/protocol/tests/fleet/path_attacks.rs`. Beside it, `a_relay_passes_on_no_order_that_its_parent_invented` and `an_agent_never_answers_an_old_sweep_again_however_many_runs_have_followed` are expected to fail.

**Cost.** A hostile relay that has kept sweeps of many runs can make an agent hold some hundreds for six seconds, and not 64.

**Checked.** Somebody else reviewed the eviction rule and ran its test. Since runs have no order, old sweeps also pass for new ones against a link's limit: see [13](13-replayed-datagrams.md).

**Still open.** A hostile relay can amplify a flood about 20 times through an honest child. One that has kept sweeps from over 32 runs of the queriers, or that waits for a host's power cut, can have an old sweep answered again, and so learn whether the host's verdict has changed.
