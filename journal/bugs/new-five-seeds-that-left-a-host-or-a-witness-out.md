# Five more seeds left a host or a witness out

**State:** fixed

**How it showed.** Of 10,000 fresh simulator seeds, five broke a promise. Four gave a `suspect` answer although every store had an honest path, and one listed hosts in reach as unheard.

**Cause.** Traces show five.
1. In uniform 10203651, one relay of three was left to a store of 85 hosts. It had been given all the receipts, but asked for only a third of the witnesses at a time, and left the rest to the dead relays. 22 came too late.
2. In uneven 10200397, a store on a satellite link had lost its primary. The relay that was left asked two new hosts at a time, since each probe took 0.6 s to be answered. The last two missed the last moment.
3. In uneven 10202136, a store's uplink was out for most of a second. Witnesses were given up 0.9 s after they were due, though an outage is allowed 1.3 s, and the last two had just reached their relay. Uneven 10100337 was [the same](new-ten-thousand-fresh-seeds.md).
4. In uniform 10204678, bursts on a store's only route held up its first receipts for 2.2 s. That used up the wait for a host that had been down and was back. Its receipt was lost on the way up, and was not asked for again.
5. In uniform 10204787, the answer was right and the simulator was wrong. A host that had given notice said that it matched, and churn took it before it could sign. The simulator allowed for that only in hosts with no notice.

**Fix.**
1. A relay that has taken over from the primary, and alone brings receipts, is given all the witnesses too.
2. Such a relay at once asks every host of a far store that it has yet to ask, if at most 64 are left.
3. If over a tenth of the matches' witnesses are missing, a part that owes several gets a whole outage, up to the last moment. Giving that to a single witness was tried, but let one stolen agent hold an answer for over the 1.5 s that its test allows.
4. If a part's first receipts are over 0.7 s late, the wait for its resting hosts starts again, up to the last moment.
5. The simulator takes a withheld host that churn has taken for one that is down without notice.

**Test.** In `crates/protocol/tests/fleet/`, each failing without its fix: `the_last_relay_of_a_store_leaves_no_witnesses_to_the_dead_ones`, `the_last_relay_of_a_far_store_asks_all_its_hosts_in_time_for_them_to_sign` and `witnesses_that_an_answer_needs_outlast_a_second_of_their_stores_losses` in `late_hosts.rs`, and `an_outage_of_its_store_does_not_use_up_the_wait_for_a_host_that_was_down` in `returning.rs`. The five seeds are in `crates/lab/src/simulator/seeds/mod.rs`, from `many_witnesses_arrive_over_an_honest_path` on.

**Cost.** A relay or two stolen agents that withhold a store's witnesses can hold a `suspect` answer for 0.4 s longer. An answer may wait until the last moment for the dead hosts of a store that was late, the longer the smaller the fleet: 1.2 s more with 24 hosts, 0.4 s with 120, and none with 1,200. The last relay of a far store sends up to a quarter more requests. No format changed.

**Checked.** 5,000 fresh seeds from 10300000 on each profile show neither harm nor gain: before and after, only uneven 10304317 failed, for [a known reason](new-the-last-hosts-of-large-and-far-stores.md). 64 loaded fleets of 20,000 agents gave 2,217 verified answers before and 2,216 after, none wrong.
Somebody else then switched each rule off in turn, and only its own test of the four failed. With one relay left to a far store on a link of 48 to 512 kbit/s, 376 of 750 answers were verified without the rules and 479 with them. Fleets of 300 and 1,000 agents under load, with bursts or with dead or hostile relays, did as well as before, within chance. Both longer waits end by the last moment, so they leave the time for saving alone. Neither came into play in the 307 real-process tests of `tests/fleet` and `tests/interface`, on a busy machine. The change to the simulator is judged in [replaced tests](../replaced-tests.md).
