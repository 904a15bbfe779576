# Keepsakes hold the runs that a restore must not forget

A restore loses the notices that followed its backup. Keepsakes now bring back two kinds of run, and the host's next notice must show their secrets ([handover.md](handover.md)).

## The problem

A tester got a certain 0 in two scenes. In both, a guest is paused, a copy of it matches and stops, the ledger is restored, and the guest resumes.

1. The copy never reached a querier over HTTPS. It was a *stray*, whose row went by the host's ID, so no keepsake had it.
2. The copy got leave, and an admin dismissed the guest's open run. That row was the only sign that the guest had been displaced. If the backup names the guest's run, the guest does not even give a notice.

## Options for the second

Only the last was built.

| Option | Why not |
|---|---|
| Keep the dismissed run, and doubt a notice from it | The guest may give no notice. A fourth open run is listed without its number. |
| A restore undoes dismissals | The admin dismisses the same run again, and the copy is still forgotten. |
| Doubt each host that ever had a dismissal, until its next notice | A rule of its own, and up to 15 minutes of doubt for dismissals that the backup has. |
| **Save the run that left another open, and bring it back as a stray** | |

The row is written with the listing, so a dismissal needs to know nothing of it. Only a row that the backup lacks becomes a stray. If that successor runs through the restore, its notice ends the doubt.
The same cards do not end such a stray, since the restore has also forgotten which cards last had leave.

## What it costs a keepsake

Each table has a row for every host at worst, so a keepsake has the latest 4,096 rows of each. If the backup lacks others, the restore names that and waits for an admin.
An earlier patch kept up to 16,384 strays and beyond that none, which would have held up every restore once a table was that large.

| Rows in the table of strays | Sealed size | Time to make one, in three tries of a dev build |
|--:|--:|--:|
| 0 | 0.6 KB | 0.5 to 1 ms |
| 100 | 6 KB | 0.6 to 1.1 ms |
| 4,096 | 215 KB | 12 to 20 ms |
| 40,960 | 215 KB | 52 to 63 ms |
| 401,408 | 214 KB | 577 to 801 ms |

Every batch of strays makes a new keepsake, which 16 keepers fetch. A run that gets leave before it answers makes none. The last row needs every host to start during one outage, and a revocation then takes that much longer to reach the keepers.
The successors' rows are never deleted, so that table grows by one row for each host that ever has an open run.

## What is left

- No answer waits for the keepers, so a stray from the last moment before the disks are lost can be missing.
- By reading, a run that was displaced and dismissed *before* the backup can say no if it resumes within five minutes of a restore, until its check-in. It checks in as it wakes.

## Tests

Five of the six tests in `virtual_machines/restored_runs.rs` fail on the old programs, four of them on a certain 0. The other checks that an honest successor is believed.

The seeded restores reach both tables through their kind of change for doubted machines, which now also gives notices and plants a stray. It draws no more random numbers, so each seed plays what it did. They expect the strays that successors become.
One of them failed once on what had passed of a cancelled holiday. The queriers delete that at any quarter of an hour, and write a quarter again if the backup lacks it. Such a row may now be missing if a quarter began during the test, and every other holiday is compared as before.
