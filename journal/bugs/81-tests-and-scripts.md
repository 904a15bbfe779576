# 81. Two tests failed once, the fuzzer's harness overflows, `scripts/idle-agent` fails, and SIGHUP ends a querier

**State:** partly fixed

**How it showed.** Two of the lab's tests each failed once, at idle priority under a load of over 100. The `relay` fuzz target stopped in its own harness. The idle agent used 0.117% of a core, against the script's limit of 0.1%. A paused querier ended, and logged nothing.

**Cause.** The harness took any port for an agent's. A stopped process gets SIGHUP when its shell ends, and a querier had no handler. No cause has been shown for the two tests, though both need hosts to answer on time.

**Fix.** The harness checks the port. A querier logs SIGHUP and goes on.

**Test.** `only_an_agents_port_has_an_agent` in `fuzz/src/forgery.rs`, and `a_querier_says_that_it_ignores_sighup_and_goes_on` in `crates/tallyproof/tests/fleet/failover.rs`. The rest depends on the machine, so no test can show it dependably. `scripts/idle-agent` does.

**Cost.** None.

**Checked.** Somebody else sent SIGHUP to a real querier. That of 0.2.0 ended with no word, and the new one logged it and went on. The fuzzer's saved input now passes even without the fix, probably because the datagrams that it edits have changed, so a direct test took its place.

**Still open.** The idle agent last measured 0.117% of a core, so `scripts/idle-agent` fails its limit of 0.1%. Two tests of the lab have each failed once on a starved machine, for no known cause.
