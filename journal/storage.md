# Keeping a history that only grows

## The problem

At 50 questions a minute, evidence arrives at 12 GB of JSON a day. Saving is on the path of every
answer. Memory and restart time must not grow with history, an empty querier must refill while questions
continue, and damage must never become a wrong 404.

## Choices

**`fjall`, not `redb`.** I chose by reading, and did not time `redb`. It checks its pages only in a separate
pass, so a damaged index page could send a read to the wrong place. `fjall` checks every block as it reads
it, and keeps large values in blob files that compaction leaves alone.

**One database for the log and the state.** They share a journal, so a save costs one fsync on each
querier, and the leader's runs alongside the followers'. Applying needs none.

**Compress once, at the asker.** zstd at level 1 takes 164 KB of evidence and its answer to
about 60 KB on the disk. About 47 KB of that is 592 signatures and salts, which nothing can shrink.

**A snapshot is a view, not a file.** Writing the state out for Raft would cost as much as the state. Since
answers never change and are numbered alike everywhere, a querier that is behind says which number it
lacks first, and gets only the rest, a megabyte at a time. A copy that breaks off resumes. So the log can
be short (512 entries), and a backup is the same stream written to a file.

**Elections.** A leader is doubted after 600 ms, and an election follows 300 to 600 ms later, with a
pre-vote. Shorter would be quicker, but one question can keep every core of a test machine busy for 300 ms.

## Figures

One 32-core machine that other work kept busy (load average 55 to 140), one virtual disk, files in the page
cache. The evidence is that of a real answer from 400,000 agents, saved again and again under new IDs.
Five copies of 100,000 did not fit the disk, so that run has four queriers; `saved` is still three disks.

    tallyproof-lab archive --answers 100000 --queriers 4 --agents 5000 --evidence evidence.json

| | 10,000 answers, 5 queriers | 100,000 answers, 4 queriers |
|---|---|---|
| Save, one at a time: p50, p99 | 3.6 ms, 26 ms | 3.2 ms, 23 ms |
| Saves a second, 16 at a time | 485 | 426 |
| Disk for each querier | 707 MB | 6,077 MB |
| Read over HTTPS, p99: answer, evidence, 404 | 4.6, 5.6, 5.8 ms | 5.3, 4.8, 5.0 ms |
| SIGKILL to ready: one querier, all | 0.13 s, 0.90 s | 0.09 s, 1.09 s |
| Refill an empty querier | 2.4 s | 51 s |
| Questions saved meanwhile, and their p99 | 10 of 10, 246 ms | 188 of 188, 378 ms |
| Memory straight after filling | 80 to 82 MB | 112 to 124 MB |
| Memory after the restart and the refill | 36 to 65 MB | 52 to 101 MB |



### Many more answers, with small evidence

Real evidence would not fit, so these runs cut it to 1.5 KB, on three queriers that save as fast as they can.
They test the indexes, not the volume. The load average was anywhere from 60 to 2,000. The first two columns
each showed a fault, and the table above was measured before either was fixed.

| | At first | Applying on one thread | And with partitioned filters and indexes |
|---|---|---|---|
| Heap of one querier at about 100,000 answers | 68 MB | 85 MB | not sampled |
| at about 580,000 | about 135 MB | 113 MB | 90 MB |
| at 1,000,000 | stopped: 174 MB at 816,000 | 148 MB, and 55 MB once restarted | stopped at 581,000 |
| Read p99 at 1,000,000 | | 7.6 ms | |
| Restart at 1,000,000: one, all | | 0.14 s, 1.14 s | |
| Refill | | stopped: 365,000 answers in 5 minutes | 581,000 in 14 s |

At first, each thread of the blocking pool kept a memtable's worth of freed memory. Then each lookup in a large
table read its whole filter and index again, as far as I can tell: that was my guess from `fjall`'s defaults, and
changing them cured it. Memory is therefore close to flat, but I have not shown that it stops growing.

### Faults under load

With the leader killed halfway through 400 questions at 600 a minute (10,000 agents), all 400 were verified
and saved: p50 0.48 s, p99 1.29 s, worst 2.10 s.

    tallyproof-lab bench --agents 10000 --rate 600 --duration-s 40 --kill-querier --faults-at 0.5

With the leader's file system frozen for 10 s (`fsfreeze`) at the same rate and 2,000 agents, all 300 were saved, the
slowest in 3.5 s. With one querier's ext4 on a loop device whose backing store ran out, so that writes failed below the
file system, that querier went out of service and said why, and all 120 were saved.

## What went wrong

- **I assumed that `fjall` checks everything.** A test that damages a random file and reads everything back
  made it abort the process: it writes a checksum for its list of files and never verifies it. We now verify
  it before opening. After that, 30,000 random damages gave no wrong read and no crash (with `fjall`'s debug
  assertions off, as in a release). `DAMAGE_SEEDS=30000 cargo test -p tallyproof-ledger no_damage`.
- **Retention freed nothing.** Deleting 80 of 100 answers left all 208 KB of their blob files, since a blob is
  dropped only when a compaction meets its index entry. The sweeper now forces that, and 42 KB is left.
- **A closed store was not closed.** Requests under way kept it open, so its background thread could write into
  the directory of its replacement. It showed as "in use" on a restart. Closing now waits for them.
- **The status waited for the disk.** It asked for the journal's size, which takes the lock that an fsync holds,
  and every request reads the status. Freezing the leader's file system showed it.
- **Two full disks and one restart stopped everything**, because the full ones did not answer surveys. I saw
  this coming while filling two real file systems under load. They now say where they stood.

## Not done

Backups are always whole, never incremental. The patrol does not read the journal. With three queriers, an answer
that was in flight when one of them failed can be read back, saying `saved`, while it is on only two disks.
