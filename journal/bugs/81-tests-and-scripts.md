# 81. Two tests failed once, the fuzzer's harness overflows, `scripts/idle-agent` fails, and SIGHUP ends a querier

**State:** fixed

**How it showed.** Two of the lab's tests each failed once, at idle priority under a load of over 100. The `relay` fuzz target stopped in its own harness. The idle agent used 0.117% of a core, against the script's limit of 0.1%. A paused querier ended, and logged nothing.

**Cause.** The harness took any port for an agent's. A stopped process gets SIGHUP when its shell ends, and a querier had no handler.

An idle agent wakes every 3 s for processes and sockets, which may be at most 5 s old. Nearly half of its time went on processes. A fifth went on listing UDP sockets, for which the kernel walks a table that grows with the machine's memory.

`the_first_answer_after_stores_go_offline_...` failed again at the lowest priority beside four busy loops on two cores, and passed 3 of 3 with ten times that share. The lab's own nodes got no processor in time, so 62 hosts that were on went unheard. The answer was `suspect` and its interval held the truth, but the test demands that every such host is heard. `watch_shows_a_rise_...` passed those four runs, and did not end in 170 s when starved further. By reading, it needs the facts to change within the watch's 9 s.

**Fix.** The harness checks the port. A querier logs SIGHUP and goes on. The agent keeps its netlink socket, and lists UDP sockets again only if the kernel's count differs, or one that it knows has changed. Release programs then still measured 0.120%, 0.121% and 0.122% beside many builds, and 0.093% to 0.131% later on. So it now asks once for the TCP sockets of IPv4 and IPv6. Listing `/proc` only after the last pid had changed saved a little more, but was undone: pids go round, so a new process could stay unseen for 30 s. Reading less often would have broken the 5 s.

The `watch` test no longer stops after 9 s. It reads until the second answer after the facts have changed, and four at least. All must be `suspect`, with a rise and no fall, as before. The other test is unchanged, since no program can answer without a processor.

**Test.** `only_an_agents_port_has_an_agent` in `fuzz/src/forgery.rs`, `a_querier_says_that_it_ignores_sighup_and_goes_on` in `crates/tallyproof/tests/fleet/failover.rs`, and `scripts/idle-agent`. `a_udp_socket_is_seen_at_once_when_it_opens_takes_anothers_place_or_connects` in `crates/facts/src/platform/linux/sockets.rs` guards one saving, and `one_request_lists_the_tcp_sockets_of_ipv4_and_ipv6` beside it another. `a_new_process_is_seen_at_once_though_pids_have_gone_all_the_way_round` in `processes.rs` fails with the saving that was undone.

**Cost.** None.

**Checked.** With release programs of `34c88d41`, at a load of over 200 on 32 cores, `scripts/idle-agent` measured 0.069% over 120 s, 0.090% over 150 s, and just within its 0.1% over 30 s. So the margin is thin on an overloaded machine. With the undone saving it was 0.062%, beside the first. The script could also fail after every limit was met, since it removed its directory while the nodes wrote there. It now ends them first.

After 3,000 random rounds of opening, closing and connecting UDP sockets, 709 of them answered from the saved list, the agent always agreed with `/proc/net`. The two tests show no fault in the system. The promises say that the 5 s needs CPU to spare, and without it the answer was `suspect` and true. The tests are right to demand more of a machine that has some, so they can still fail on one that gives them almost none. The cause of the `watch` test's one failure is known only by reading.
