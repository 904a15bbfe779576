# Checks that got looser before 0.3.0

A model compared the tests of `57f6bfec` with those of `fd6e1ac4`, and listed 24 checks that let more through. Another, which had written none of them, restored what it could. Where the strict check fails, it is an expected failure, which `scripts/known-bugs` lists.

| | What had been let through | What checks it now |
|--:|---|---|
| 1 | A date that nothing reads was put back into a sweep's nonce, so that eight seeded tests got their old draws. | The date stays, since agents of 0.2.1 read it. The tests are played on other draws instead: see [their rates](bugs/failures-on-other-draws.md#at-031). Those that failed on some have twins that demand every draw, and are expected to fail. One of the eight went with the trials. **The five that failed on none still demand only their own draw.** |
| 2 | The monitors' tests no longer kill a host between its receipt and its witness, which makes later checks `suspect`. | `a_match_that_dies_in_a_sweep_stays_listed_…` aims at that moment. `a_match_that_dies_between_its_receipt_and_its_witness_spoils_no_later_answer` is expected to fail. Relays that withhold a witness and then hide its host send the same bytes, so no fix is known that keeps that attack in sight. |
| 3 | The audit excused an incomplete late record if any relay or link had a fault near a change of the registry. | That excuse is gone. It had hidden [a bug](bugs/r4-late-records-did-not-know-the-time.md). A record that itself names a new registry as its cause still passes, which `fd6e1ac4` did not allow. |
| 4 | The audit took any host with lasting connections for tunnelled, and excused it from the rows about hiding. | Only a host whose UDP to a querier was cut, and that keeps two connections to each of several queriers, is excused. For spare tunnels, see [below](#spare-tunnels-in-the-audit). |
| 5 | A sweeper that gets pongs and few replies had only to know that it answers poorly, and the outcome was tried on 480 hosts. | The outcome is tried on 1,200 too. `a_sweeper_whose_link_passes_pongs_and_few_replies_is_outdone` is expected to fail, as it does on most seeds: the role moves after two poor answers, and not at once. |
| 6 | A third of the top relays could keep a full link from being seen as congested. | `a_few_top_relays_cannot_hide_that_load_has_filled_the_link` was expected to fail, until [that was mended](bugs/r4-load-moved-the-role.md). |
| | Hiding matches that had testified was tried at one moment of a takeover, and not three. | It is tried at three. The last shows [a bug that this had hidden](bugs/r4-unsaved-answer-teaches-no-successor.md), and is expected to fail. |
| 7 | The seeded restores left out one host's rows among those turned away, and past holidays. | Only a row that is new since the disaster is left out. Losing one never passed, since it was taken out of one side only. A cancelled holiday's past is left out only if a quarter of an hour ends during the test, when the product deletes it anyway. |
| 8 | `DELETE /v1/clones` was exempt from the test that a change is made once. | It has no change ID, and is bounded by `until` instead. `guests_that_lose_power_are_listed_…` now sends it twice, and the repeat must end no run. |
| 9 | Fleets' disks are in memory, so a sync takes no time. | The fleets' tests of failover and of restores now have syncs of 5 ms, and `scripts/testing/apart --syncs-take` gives any test slower ones. **The other fleets and the labs still have none.** |
| 10 | Expected failures of lost data and wrong answers had become passing tests of smaller claims. | They are back, beside those: a repeat with no ID, a rollback that loses only an answer, a revocation that no keeper took, a resumed querier (two), a copy of a virtual machine (two), a host that a restore has no record of, and a match that it forgets. A copy of memory, or from an agent of 0.2.1, has none. |
| 11 | A restore ends an excuse that was confirmed. | It stands, as a change of design that [the manual](../docs/monitors.md) states. The alarm then waits for that host, so no match is missed. |
| 12 | Nothing demanded that overload leaves the sweeper's role alone. | `a_fleet_that_is_asked_too_much_keeps_its_sweeper` does. It overloads the hosts. **The moves at a million hosts, where the sweeper itself is short of CPU, have no test.** |
| 13 | A querier had to doubt its reach before its first poor answer, and may now give two. | `a_sweeper_whose_own_link_loses_witnesses_or_some_hosts_is_replaced_before_it_answers` is expected to fail. |
| 14 | The audit accepts a refusal where no majority can save, and demanded an unsaved count. | It stands, as [a change of design](no-majority.md). A refusal passes only while no majority exists. The two tests that lost a claim with it were not restored. |
| 15 | A call to a silent leader could fail in any way. | It must be lost within 20 s. Its deadline's own error never passed. |
| 16 | Three expected failures hold whether one draw fails or all. | Four of twelve seeds of the slowest overloaded fleet must pass, and at most 16 of 80 draws may lose the witnesses on a store's only honest route, as 7 of 120 do. **The flooded uplink has no such bound:** 12 draws of 18 fail already. |
| 17 | A wrong count after a takeover passed on one seed of three. | Every seed must pass, in count and in time. Ten of ten do. |
| 18 | A wrong or unsaved answer of a resumed sweep passed in three tries of four. | Every try must be right and saved. Only whether the fault came in time may vary. |
| 19 | A store's last relay may give `suspect` on 40 of 240 draws, and no test demanded them all. | `a_stores_last_relay_brings_enough_witnesses_on_every_draw` does, and is expected to fail. |
| 20 | `bench` succeeded although monitors were refused or never checked. | It prints its figures, and then fails. |
| 21 | The judge asks again after a 429 or 503 when it reads an answer back. | It stands. The judge's own threads can cause those, and neither says that an answer is missing. A 404, other bytes, or a refusal that lasts is still wrong. |
| 22 | A large lab's agents boot over 10 s, so no burst of knocks overflows a querier. | `a_fleet_whose_first_knocks_overflow_the_querier_…` boots 1,000 hosts at once, on virtual time, at a querier that needs 10 s to read a knock from each. Answers stay exact, and nine hosts in ten have a path after 82 s. **The lab still spreads its boots,** so the querier's CPU in such a burst is not measured. |
| 23 | The lab's farewells skip their store's queue and delay. | They cross each store's queue and delay. **They do not share that queue with sweeps,** since another process sends them. |
| 24 | The measure of loss was said to leave out the kernel's buffers. | The entry was mistaken. `Fleet::meter` adds each socket's drops in the kernel to those that the measure counts. |

## Spare tunnels in the audit

The change that brought [spare tunnels](spare-tunnels.md) loosened the audit, and did not run it. One connection to any querier made a host and its whole LAN count as reachable, heard or not. And two connections to one querier made a host tunnelled.

| Option | Result |
|---|---|
| The rows of 0.3.0, as they were | They blame a right answer. Row D4 broke in 19 of 1,438 trials, on a host whose spare, opened in the scene before, led to the sweeper. |
| Firewalls that also stop new connections | Spares that are already open go on, and scenes that drop all UDP would have to stop check-ins too. |
| **Excuse only what a spare has brought** | The host must be heard, its spare must lead to the sweeper, and the evidence must count it as brought by the path with no relay. While a querier has a fault, a spare to any of them will do. A host that is not heard is silent for every row, as in 0.3.0. |

That one exception is still looser than 0.3.0, which had no such path. So a new scene blocks HTTPS too, and there row A6 allows nobody. The recorder cannot tell a spare from another connection that lasts half a second.
