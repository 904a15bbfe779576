# The last hosts of a large or far store are given up while they are in reach

**State:** partly fixed

**How it showed.** Four fresh seeds of the uneven profile listed hosts as unheard over links that lose nothing.

**Cause.** Traces show four.
1. In 9801022, two sweeps met on the cellular link of 1,917 hosts with no LAN. The store's last part waited behind the others, was silent for 1.3 s, and was given up as if it were in an outage. Its one working relay also asked it at half speed, to leave a share to a relay that had no addresses.
2. In 9704651, a store on a satellite link had been dark, and 35 of its hosts were off the LAN. The relays had their addresses, so the hellos that were first blamed played no part. A primary took itself for a helper once a dark part came back, and so only probed for a whole round trip. Then all three relays' turns fell on the same third of the hosts.
3. In 9800917, 3,548 hosts with no LAN share 1 Mbit/s upwards. One sweep needs about 2.7 s of that with no repeat at all, and a stalling relay uses up a share. Two of the relays had also first timed the link while its queue was full, so they saw no queue and raised their budgets to five times its rate. A later seed, 10304317, is like it: two relays of three were left to ask 2,289 hosts with no LAN, whose link was full for about a second.
4. In 10100181, three stolen agents flood the uplink of their own store of 3,036 hosts, and keep its queue full. A question that half the hosts match left 139 witnesses withheld, and running hosts unheard. The simulator counts such a link as one that loses nothing, so it asks more here than the [threat model](../../docs/threat-model.md#denial-of-service) promises.

**Fix.** A part that lacks most of its hosts is asked and waited for while another of its store is coming in. A silent part is given wholly to a relay that alone has brought another. A primary stays one when its part comes back, and asks a far store's last 64 hosts without waiting for their turns.
The first two seeds now pass. 9801022 does so narrowly: its last receipts come after the last moment, while witnesses are still awaited.
For the third, budgets were held at their initial rate, with and without dropping the repeats of late sweeps that had been answered. Either way fewer matches were counted, so neither was kept. No fix was tried for the fourth, since the flood fills the link before any relay can refuse it.

**Test.** `parts_that_are_queued_behind_another_of_their_store_are_waited_for` in `crates/protocol/tests/fleet/congestion.rs`. `so_does_one_in_which_a_large_store_is_in_two_sweeps_at_once` and `so_does_one_in_which_many_hosts_resume_at_once_on_a_slow_link` in `crates/lab/src/simulator/seeds/mod.rs`. `so_does_one_in_which_a_single_sweep_nearly_fills_a_link` and `a_large_store_is_heard_in_full_while_its_own_hosts_flood_its_uplink` there show what is left.

**Cost.** If one part of a large store has just died, its 1.3 s run from when the other parts have come in, and still end at the last moment. An overloaded fleet with no LANs may get slightly fewer verified answers: see below.

**Checked.** `simulate --agents 20000 --machines 2` was run before and after on 41 fleets, of both profiles, at 100 to 1,500 questions a minute, some with bursts of loss or killed relays. It gave 1,719 verified answers before and 1,724 after, none wrong, with no more traffic. With `--profile uneven --direct 1 --rate 100`, giving a silent part to another's sole bringer may cost a little: 384 verified answers of 480, against 400 without, on 12 further seeds. It stays, since 9801022 fails without it. 400 fresh seeds passed. By reading, trickled receipts hold a neighbour no longer than they could already hold their own part.

**Still open.** A store of thousands of hosts on a link of 1 Mbit/s, whose hosts cannot use their LAN, may not be heard in full within one question's time. Nor may one whose own stolen hosts flood its link. The rest are listed as unheard, the interval holds them, and the answer can be `suspect`.
