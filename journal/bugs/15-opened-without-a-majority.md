# 15. Hosts that opened while there was no majority pass for switched off

**State:** fixed

**How it showed.** Five of ten hosts started while two of three queriers were down, and were then hidden. Every answer was `verified` with five hosts, and so was the first that was saved afterwards.

**Cause.** A lease could end only in the ledger, and a write that failed was dropped. A querier trusted its list of leases however long it had been out of touch. Agents repeated a failed notice only every ten minutes.

**Fix.** A querier that is out of touch counts switched-off and away hosts as unheard. It keeps every sign that a host is running until the ledger has it. An agent may have reached no querier at all, so it now repeats its notice within 1 to 60 s, by the size of the fleet. After an outage of 10 s or more, the leader sets earlier leases aside for that long. So does any querier that was out of touch and sweeps: leaving that to the leader lost a race with a question that spanned the election.

**Test.** `hosts_that_opened_while_there_was_no_majority_do_not_pass_for_switched_off` in `crates/tallyproof/tests/fleet/out_of_touch.rs`, and `leases_are_in_doubt_after_an_outage_and_not_after_an_election` in `crates/asking/src/standing.rs`.

**Cost.** While many hosts are off, answers are `suspect` for as long as there is no majority. They stay so after a long outage, or a restart of all the queriers: for 2 s at 1,000 hosts, and for up to 76 s above 60,000. A new table, `settling`, passes that on to the next leader.

**Checked.** Hidden hosts opened while two or all three disks were full, while HTTPS was dropped for 5 to 14 s with every querier dead, and while two queriers were paused for 8.5 s. No saved answer was `verified`, and the only unsaved ones were asked before the hosts had begun to answer. Agents of 0.2.0 and large fleets were not tried.
