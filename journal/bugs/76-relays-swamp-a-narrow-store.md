# 76. Relays swamp a large store on DSL

**State:** partly fixed

**How it showed.** At 50 questions a minute, 76 of 80 answers were verified on an honest fleet with a store of 2,400 hosts on DSL. 74 in 10,000 hosts on DSL went unheard.

**Cause.** Relays asked for each witness again every 40 to 160 ms, while the replies queued for half a second. Each new request also made them ask again for all the earlier ones.

**Fix.** A new request is sent alone. A relay that has had to slow down for the store's queue asks for a witness once in a round trip. With the rules of [bug 1](01-collapse.md), the same fleet gave 77 of 80, and 31 in 10,000 unheard, on a build before the last. An earlier build, in which receipts waited a round trip too, gave 80 of 80 and 3.
But that lost hosts in a store whose link had merely grown longer, as did waiting behind any queue. Sending every repeat in three copies swamped the narrow link again.

**Test.** `relays_do_not_swamp_a_large_store_on_a_narrow_link_with_requests_for_witnesses` in `crates/protocol/tests/fleet/overload.rs`. It leaves the first three sweeps unjudged. `a_store_of_thousands_on_dsl_is_asked_no_more_than_its_link_carries` in `crates/lab/src/simulator/load.rs` is expected to fail.

**Cost.** A witness that is lost behind a long queue is asked for later, so now and then it misses the answer, which is then not `exact`.

**Checked.** The test fails with the fix undone. On the finished fix, the first fleet gives 80 of 80, with 3 in 10,000 on DSL unheard. But the cause is not gone. In a fleet that is only one store of 3,000 hosts on DSL, 1 to 5 of 12 answers were verified, on four seeds, and with 2,400 hosts 7 or 8.
With 1,000 hosts, or with no limit on the link's rate, all 12 were. No answer was wrong.

**Still open.** A store of thousands of hosts on DSL can still be asked for more than its link carries, even at 50 questions a minute. Its hosts are then listed as unheard, and if it holds much of the fleet, most answers can be `suspect`.
