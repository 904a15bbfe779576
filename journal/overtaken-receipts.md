# A notice also ends the runs whose receipts it overtakes

A *stray* is a run of an agent that a sweep heard although it had no leave ([handover.md](handover.md)). Its host's next notice ends it or lists it. Now a notice also does so for a receipt that comes after it, if that receipt's sweep began before it.

## The problem

`physical_hosts_whose_disks_are_rolled_back_or_emptied_say_no_again_by_themselves` failed about once in five runs of CI. With 24 copies at once on four cores it failed once in 48, and that fleet showed this:

| Time | What happened to `h0` |
|--:|---|
| 17.45 s | Run B got leave, and began to answer. Sweeps that had missed the host were still listening for it. |
| 17.63 s | B stopped. |
| 17.86 s | Run C got leave, on a disk that lacked B's secret. The same cards ended B. |
| 23 s | After C's first check-in, a run was listed as open. |

The leader looks for strays once a second. By then B had lost its leave, so it passed for a copy that was heard beside C, which the same cards do not end.
A guest has B's secret, so the same order only keeps it in doubt until its next check-in, with nothing listed. A tester had seen that after a crash loop.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Judge each receipt as it comes | One that a relay delays is still late, and a run that never had leave is not helped. |
| Have the leader save its strays before each notice | The same, and a call to the leader for every notice. |
| An extra check-in some seconds after each start | It guesses at a time, and a physical host would still be listed. |
| **Each notice says in the log which runs it has dealt with** | |

That is the last run with leave, and those since whose secrets it shows. For a new run on the same physical cards it is every run. It takes 4 to 10 bytes in the notice's row and no further write, and each querier remembers it for two minutes.
A stray's row and the notice can reach the ledger in either order. So the notice's writer reads the rows after its write, and the row's writer reads the notices after its own.

## Results

| | Before | After |
|---|--:|--:|
| Failures of that test, 24 at once on four cores | 1 of 48 | 0 of 48 |
| Failures of the two tests in `overtaken_runs.rs`, where a frozen relay holds the receipt | 6 of 6 | 0 of 8 |

The first row is too few to prove anything, so the second is the evidence.

**The tester's crash loop was not reproduced.** In 22 fleets of the old programs, four hosts were each restarted 25 times, and none kept the doubt `open_run` for long.
After restarts by SIGTERM among questions, 5 fleets of 16 still had the doubt `clones` after 15 s, with the old programs and the new, and nothing listed. None of 9 had it after 40 s.
By reading, a querier remembers a run whose request for leave it never finished with, for 31 s in a small fleet, in case no leader heard of it. That is unchanged.
