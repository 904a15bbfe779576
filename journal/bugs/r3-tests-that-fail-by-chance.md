# Tests that fail by chance

**State:** partly fixed

**Found by** CI, and a model that ran three suites at once on 13 cores.

| Test | What was wrong | What changed |
|---|---|---|
| `many_open_calls_end_once_a_silent_leader_has_a_successor` | The test. A lease could lapse while its 300 calls opened, and it then waited for a call that had rightly failed. | It opens another in place of one that fails for a lost leader. The cut and the assertions are the same. |
| `the_match_of_a_copy_on_other_hardware_that_reaches_no_querier_is_not_missed` | The test asked 6 ms after the copy's first greeting. [Two](r3-028-restart-forgets-a-twin.md) [bugs](r3-029-repeated-greeting.md) lay beside it. | The greetings get up to 3 s. A new test on virtual time holds them to one. |
| `an_older_copy_never_says_no_for_a_frozen_host_however_it_is_restarted` | [The product](r3-new-woken-original-is-an-older-disk.md). | |
| `a_kept_answer_counts_for_its_own_hosts_…` | The product, by reading: a child process that was starting kept the store's lock for a moment. | The lock is released explicitly. |
| `every_change_is_back_or_named_…` | The test. It compared `looked_at` too, and so failed across a quarter of an hour. | It compares the holidays themselves, with their names. |
| `…_that_follows_a_start_on_empty_disks`, in 13 runs of 16 | The product. A keepsake from an unfinished restore only names a shorter retention, and the next restore dropped that name. | It is named again. |
| `every_querier_says_whether_a_hosts_path_with_no_relay_is_open` | The test. It gave one host two minutes to confirm its path at 20% loss, with knocks 25 s apart. Shortly before that time, 11 hosts of 1,000 had not, and as many on `9816bd34`. | It waits for 180 of the 200 hosts, and then asks every querier about one of them. |
| `a_last_copy_comes_back_although_an_entry_before_it_is_lost` | The test. It slept 4 s for a rebuild, as it had when it was an expected failure. With syncs of 110 ms it failed 3 times of 3, on a right "being rebuilt", and the answer was back 6 s later. | It waits until the queriers are ready. The read and its deadline are the same. |

Each of the first two passed 100 times of 100 on three cores that 12 fleets kept busy. The first fails if calls keep their allowance for a busy leader, and the second if the copy does not greet. Another model judged both, and they were then made stricter. Those two faults were planted before that. A second model found the first as strict as ever, and the second a little weaker: a real agent that took 1 to 3 s to greet would pass.

## The tests of opening hours

`a_store_that_is_over_a_fifth_of_the_fleet_may_not_open_as_late` failed once, in a run that crossed 20:30:00. Its helper counted quarters of an hour from the present one at each step. So when that ended, the queriers skipped a quarter of the morning that they were learning. It now counts from the quarter in which the test began. The quarters and the assertions are the same.

## The test of a lossy data centre

`the_lead_leaves_a_data_centre_that_loses_packets` failed 5 times in 200. It hands the lead to the lossy querier, and waits for a clean one to lead in a later term. A clean querier that had not yet heard of the handover could win that same term, and then rightly kept the lead. The test now begins once all five follow the lossy one. What it then demands is the same.

## Not mended

- Eight tests of keys, monitors and one host failed once each at a load of 150 to 260, when starved queriers lost their lease. The product is right to refuse then, and the tests assume a leader. They are unchanged.
- `an_expired_host_is_dormant_…` and `strangers_hold_few_connections_…` failed once at that load, and are not traced. Each needs the machine not to stall for over 10 s.
- `relays_that_withhold_or_alter_a_list_…` gave up once, with three suites running, before its store had the list. It is not traced.
- `an_exact_copy_is_never_clean_…` failed once at a load of about 400. A `suspect` answer lacked the original, whose own readings were overdue just then.
- Four of the lab's benchmarks' tests failed on overloaded cores, and are not traced.
- Three more of the lab's tests failed once on four overloaded cores, and are not traced: `a_leader_gives_way_for_one_store_although_…`, `no_answer_confirms_itself_…` and `monitors_due_every_second_leave_room_…`.
- `a_host_that_crashes_or_loses_its_data_…` failed once at a load of 270. Its logs show a save that hung for 2.3 s, and then no leader, so its question was rightly refused.
- Four tests failed once at a low priority under a load of 240, and are not traced further: `saves_go_on_while_two_hundred_calls_…` lost a connection, `many_open_calls_…` never got its calls open, `a_replay_that_is_cut_short_…` gave up waiting, and `no_history_leaves_a_blind_monitor_…` could not save in time.

## With the tests side by side

- `moving_a_match_that_has_not_said_no_is_no_recovery` failed once. A monitor's second check came 0.3 s after its first, and the test killed a host in it, between its receipt and its witness. Every later check was rightly `suspect`. The scene now waits for the second check.
- `a_backup_may_be_restored_on_several_queriers` failed once, beside other builds: for 60 s after the restored queriers started, fewer than three were ready. **It is not traced,** and may be a fault. It did not recur in over 360 runs, of which one failed earlier, in taking the backup, with 16 at once on two cores. It passed 191 more under stress. Once, with syncs of 150 ms on starved cores, a new fleet had no leader for 60 s, and in such runs pre-votes timed out, apparently in `kinship::check`. [A fault that fits this](../leaving-a-lossy-site.md#a-starved-machine) has since been mended.
- At loads of 350 and 850, from builds beside them, 2 and 24 tests of the lab failed. Two of the 24 also showed something real about [a querier with no majority](../no-majority.md). All pass on quieter cores.
- `a_share_that_hangs_is_a_gap_and_hides_no_other_file` failed once, on four cores that builds shared: its scan by path did not say that it could not read the share, and the test did not print what it said. With four copies beside 30 busy loops on three cores, three failed the same assertion, and the fourth was stopped. There the scan by hash, which runs at the lowest priority, said that it ran out of time, which is a gap too. That is the likely cause, though the scan by path has not been seen to do it. By reading, `clean` needs the share to have answered, and the stopped `bindfs` has only one thread. The test now prints the verdicts.
- `a_querier_syncs_the_name_of_every_directory_and_blob_file_of_its_ledger` failed once on a line of `strace` that names no path. By reading, that was a call's `resumed` half, or a line that was still being written. It now passes over both.
- `physical_hosts_whose_disks_are_rolled_back_or_emptied_say_no_again_by_themselves` failed twice. It was [the product](../overtaken-receipts.md), and is mended.
- `the_benchmark_measures_the_loss_that_was_asked_for` once measured 17.7%, where it demands 18%. The measurement was wrong at the edges of its window: on crowded cores it ranged from 10.6 to 41%. Drops are now counted where they happen, and it ranges from 19.6 to 20.3%.
- `after_a_restore_a_host_does_not_answer_from_the_rule_…` failed once, when the relay brought the host its new rule before any question. It now sets its scene again in that case, and any no fails it.
- `every_change_to_any_table_is_back_or_named_after_a_start_on_empty_disks` failed once, on a row too many. Its running host had been listed as turned away, as empty disks do to any host that calls, and the restore brought that row back with the others. The test had noted the tables before that. It now allows that one row, in that one disaster. Every row from before must still be back.

## Since 0.3.0

Two more were traced: [one to the product](r4-late-tick-names-no-wait.md), and [one to its scene](r4-idle-sweep-races-a-test.md).
`a_backup_may_be_restored_on_several_queriers` passed 24 times of 24 with syncs that `strace` held up for 150 ms, eight at once on four busy cores. So the stall has still not been seen again. The ledger's tests now log at `info`, and CI keeps a failed test's logs.

- `strace` is a poor way to slow a fleet's syncs. Even with `--seccomp-bpf` it stops a new thread at every call, which made those 70 times slower, and 7 tests of 20 lost their leader. With a preloaded library, 18 of 18 passed.
- `a_copy_does_not_rule_out_a_match_that_only_a_lone_querier_heard` failed once, and it was the test. A querier that had just woken still named the last leader, so the test listed the clones during the election, and took the refusal for a failure. It now asks again, and checks every answer meanwhile as before.
- `analysts_cannot_use_up_the_monitors_even_by_racing` lost its leader twice at a load of 400. It takes about 200 CPU-seconds, since each new monitor reads all the others, and now has the room of 16 fleets. That reading is not mended.
- A test of keys once failed in CI, with no name or log kept. **It is not traced:** all eleven passed twice each on crowded cores. `a_share_that_hangs_…` passed eight times of eight there.
- `monitors_due_every_second_leave_room_…` failed once of three, beside two other labs on four busy cores. One question was refused as overload.
- Ten fleets failed in one moment at a load of 400, all for lack of a leader. Most tests still take such a refusal for a failure, so CI needs a machine that does not stall for seconds.
