# A second reading of wide sweeps

The changes since `60dcc58c` brought [pages](pages.md), [lookups](lookups.md), [witnesses in turn](witnesses-in-turn.md), [libraries](finding-libraries.md) and [leaving a lossy site](leaving-a-lossy-site.md). This is what a separate reading of them found, in a search for wrong answers and weakened tests.

## Faults

| Fault | Shown by | Mend |
|---|---|---|
| Relays could get a hidden fifth refused, and not flagged. A query whose turn came too late was refused whatever its receipts showed, and relays can fill the window. | 2,000 hosts, a quarter dropped, 60 questions. With no direct path 33 were refused. When the relays also held up witnesses, 39 to 52 were, with or without that path. None was `verified`. | Once its sweep shows hiding, a query gets its turn at its last chance. Going by a missing fifth alone made overload `suspect` in `they_are_suspect_on_no_seed`. |
| A second advisory could remove a match. Any entry for `rhel:9.2` set aside all those for `rhel:9`, even if they were about another flaw. | Reading, and then a case in `question/tests/libraries.rs`. | A host that is within only the broader entry fails the question. So does one that is in fact mended, if both advisories about one flaw are checked together. |
| `advisory check` exited with 0 after leaving out a part of its files. | Reading. | It exits with 4. |

## Left as it is

- Relays that hide less than a fifth can still hold up witnesses, and so get a volley's later questions refused. They gain no wrong answer by it.
- A lookup is `verified` for up to 2 s after relays begin to hide a fifth. Its count is right, and [the promises](../docs/promises.md) say so.
- A host whose release an advisory leaves out says no. Only `advisory check` and `list check` name such releases, and a monitor does not.
- A library is known by its file's own name. So a link called `app.jar`, to a file that has no such ending, is not opened.

Nothing was found in scopes by name, a lookup's handling of runs, the mark, the binding of pages, elections, retiring, the places of monitors or the sockets' thread. Those were read, and no new test was tried on them.

## Agents of `fd6e1ac4`

No test runs an earlier release's programs. `scripts/test-mixed-fleet` mixes Linux and Windows, and the tests of releases open stored data. So this was run twice by hand, on the network of `tests/real-fleet.sh`: 3 queriers, 6 relays and 21 agents, on two LANs at 20% loss. The old agents were built from `fd6e1ac4`.

| Old agents | Asked | Result |
|--:|---|---|
| 14 | Ten questions in turn, 100 short ones at once, and 8 of nine hashes at once | All verified and exact, with no host failed or unheard |
| 14 | A lookup of an old host, and of a new one | Both verified, with no relay |
| 1, frozen until the volley | 20 of nine hashes, twice a run | 77 of 80 listed it as failed, with `agents_too_old`, and had the true count in their interval. The others were exact. No relay was named |
| 1 | 6 more after each volley | All exact |

## Tests that changed

No test of faults had its limits, timing or seed changed.

| Test | Change | As strict? |
|---|---|---|
| Ledger: `only_loss_on_a_link_that_the_majority_needs_moves_the_lead` | Replaced by `…_makes_a_querier_poorly_linked`, with the same three cases on five instances | Yes, since it was tightened. At first it lost one exchange in three, and not one in five, and did not name the querier |
| Ledger: `a_querier_that_keeps_pausing_is_not_handed_the_lead_until_that_has_stopped` | Replaced by `queriers_that_keep_pausing_or_are_briefly_cut_off_make_none_poorly_linked` | **No.** Pauses alone now move no lead. But if the leader's links are lossy, a querier that keeps pausing may be elected. That costs time, and no data |
| Ledger: `the_lead_goes_to_no_querier_that_is_lossy_too_or_stopping` | Replaced by `no_querier_is_poorly_linked_if_the_others_are_lossy_too_or_stopping` | **Not quite.** The unsettled case went with the row above. It shows that nobody is deposed, and not who is elected |
| Ledger: `the_lead_leaves_a_data_centre_that_loses_packets` | One more assertion | Stricter |
| `a_part_is_waited_for_by_how_many_hosts_it_lacks_and_no_longer_than_the_long_patience` | Four missing hosts get 540 ms, and not 725 | As exact, but it pins a **shorter wait** |
| `analysts_cannot_use_up_the_monitors_even_by_racing` | Makes 2,800 monitors first, since the limit rose from 200 to 3,000 | Yes, and 20 admins race too |
| Histograms of ciphertexts in `hiding.rs`, `runs.rs` and `receipt` | Leave out the mark | Yes. The first two would miss a mark that varied, which the third would catch |
| `the_querier_reads_a_datagram_without_unpacking_its_aggregates` | Its aggregate is 3 bits wide | Yes |
| `groups::old_agents`, and the samples of datagrams | Old receipts have no mark. Samples were only added | Yes |
| `a_full_sweep_of_verdicts_comes_back_whole` | Every width up to 255, with fingerprints | Stricter |
| `text_that_inflates_beyond_the_limit_is_neither_sent_nor_read` | Both forms, without the cipher | Yes |
| Lab: `all_of_a_stores_hosts_share_its_queue` | Moved to `link/uplinks.rs`, with no real clock | **Not quite.** Its count and times are tighter. But the counter of drops moved to `LossyLink`, where no test checks what a full queue adds to it |
| `commands_are_not_starved_by_sweeps_that_keep_the_thread_busy` | Turns off the 20 ms for which questions are gathered | Yes. That restores its premise, that a sweep is always due |
| The lab's bench | A question about one host leaves the others out of its share of unheard hosts | Stricter, since hosts that were not asked no longer count as heard |
| Refused indicators | `/opt/**.js` in place of `/opt/**/x`, which is now allowed | Yes |
| `a_version_that_is_compared_as_text_gets_a_fix_that_orders_it_properly` | Its made-up fact has another name | Yes |
| `a_system_package_is_judged_by_the_entries_for_its_hosts_own_release` | For the second fault above, one no became a failure, and two cases were added | Stricter |
| Succession, takeover, coverage, questions, attacks, monitors' groups and fuzzing | New fields, types and messages | Yes |

One test changed after this reading. `what_queriers_forget_in_a_resumption_that_nothing_shows_stays_on_the_other_disks` failed in about one run of ten. It reads a change at querier 3, which may not yet have applied it when the leader stops, and then never has a leader again. Querier 3 now syncs first, in that test alone.
