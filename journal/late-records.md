# Saving the late record

The protocol listens for 12.5 s after a sweep begins. This entry is about what the service does with what comes. The choices are by reasoning, and nothing was measured at full size.

## Where it is kept

| Option | Verdict |
|---|---|
| A third part of the saved answer | It would expire and be salvaged with the answer for nothing. But it needs a new command in the log, and a new format of the store and the backup, and an answer's bytes would no longer be written once. |
| A row for each record, put only if absent | Chosen. Backups, refills and restores already carry rows, and the ledger's comparison decides between two closers. |
| No row for an answer that lacks nobody | The record would be signed afresh at each reading, and so would change at a rotation, which deletes the old key. |

Records share a change, at most ten a second, and each change appends a row that names its answers. The leader deletes from the old end of those rows when their answers are gone. The price is that a record stays behind in a kept store.

## Who closes it when the sweeper dies

A task at the leader could follow every saved answer and close those that are overdue. It needs a cursor that survives elections, and it would beat a sweeper that was only cut off for a while and has real matches.
Closing on the first reading looks the same to every reader, needs no state, and gives that sweeper as long as possible. It waits 14 s by the queriers' middle clock. A question may queue for seconds before its sweep, so the closer first asks the leader whether the record is still coming.

## Which answers get one

The querier that saves an answer is often not the one that swept, and a check of a monitor is saved only if it has news. A message from the one to the other could be lost. The sweeper instead looks for the answer in its own copy of the ledger, for 10 s.

## The memory of earlier matches

The first plan was to add every late match. But of a large count the memory holds a uniform sample of 512, and weighs each by the count. Thirty hosts that are always slow would then be 30 of 542 silent, and stand for thousands of hidden matches. So only counts of up to 512 take them.

The saved memory is not enough to tell the other queriers. They merge it by the time of asking, and a late match does not change that. So they read the matches from the appended rows.

## Under load

One run on a debug lab of 2,000 hosts, with three of them 9 s late: 130 questions at 300 a minute, spread over five queriers, and the leader killed 16 s in. Each record was read from at least four queriers, which never differed.
77 were complete, with all three hosts. 43 were open at the kill, and were closed as not complete. The other 10 questions got no reply, and the script did not try another querier. The slowest record closed 14.6 s after its question, polled twice a second.
