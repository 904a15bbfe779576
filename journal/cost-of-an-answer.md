# What one answer costs the service

## The problem

Verifying and signing took 52 to 58 ms an answer on a quiet machine with 400,000 hosts, and over 100 ms under load. At 2,000 questions a minute that is two cores or more, and 200 answers at once are ten seconds of one.

## How it was measured

A throwaway test built the receipts of 399,000 hosts in 2,100 stores, with 3% switched off, 0.5% away and 0.3% unheard, and a memory of 1,024 questions with two million hosts. It timed each step 15 times, and `perf` said where the time went.
It was built with optimisation and without LTO, and ran on a busy machine, where medians varied by up to 40% between runs. So each cell is the least time, in milliseconds.

| | Before | One ranking, and a table for earlier matches | With the sweep's ranks too |
|---|--:|--:|--:|
| Concluding, 40 matches | 41.7 | 18.6 | 12.8 |
| ...4,000 matches | 33.1 | 22.8 | no gain |
| ...160,000 matches | 37.6 | 25.3 | 19.4 |
| ...a [lookup](lookups.md) | 43.6 | 2.8 | no gain |
| The scope of `host == "NAME" && ...` | 42.3 | 0.1 | |

The changes of one column were not timed apart.

## What was changed

- **The scope.** If a question only compares `host` with names, all other hosts of a store are alike to it. So only the named ones are evaluated singly. The index of names takes 20 ms, once for each version of the registry in which one is asked for.
- **Ranks.** An answer hashed every member twice, for its sample and for its estimates. It now takes the low ranks that the sweep has found anyway. With 513 to about 16,000 matches those are too few, and it ranks the fleet once.
- **Earlier matches** are counted with no branch, and a question is left at once unless some count is rare. An answer that lacks nobody in its scope skips them all. Before, one moved host made every answer look each remembered host up in a hash map.
- **A seat's host** comes from a table. Counting the seats before it took four population counts, which the oldest supported processors lack an instruction for.
- **The check for misspelt names** walked the registry for each answer. It uses the index of hosts.
- **The other queriers** learned who was silent from every answer, at 1.2 to 1.8 ms each on the protocol's thread. They now do from one answer of each sweep. They also read 8 answers every 0.5 s in place of 64, and more only if there are more, so a burst is no longer skipped.
- **The ledger** scanned its table of revisions after every change, stepping over each version that was still in memory. That was the largest single item in a profile of five queriers, at 4.4% after a few minutes, on the path of every commit. It now wakes only the tables that the change wrote.

## What is left

The profile is flat: earlier matches, the sets of hosts, their compression, and the canonical JSON each take 2 to 5 ms. The answers of one sweep could share the first three for the absent hosts, if their receipts were the same, which was not tried.
With 15,000 agents, 12.7 questions a second added 0.3 of a core to five queriers together, with their sweeps. The evidence of a fleet-wide answer is unchanged, at 80 to 290 kB before the ledger compresses it.
