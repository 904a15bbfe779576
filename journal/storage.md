# Keeping a history that only grows

Answers and the Raft log share one `fjall` database, and a querier that is behind copies only what it lacks. With 100,000 answers, saving one takes 3.1 ms, and refilling an empty querier 28 s.

*The figures are of the first design (commit `511407e`) or earlier.*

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
[leader-calls.md](leader-calls.md) later removed the second wait.

## Figures

Commit `68dfb23`, on 8 cores of a machine that other work kept busy, with one virtual disk and the files in the page
cache. The evidence is that of a real answer with 592 witnesses (163 KB), saved again and again under new IDs.
Five copies of 100,000 take 30 GB, and a million would not have fitted.

    tallyproof-lab archive --answers 100000 --agents 5000 --evidence evidence.json

| Five queriers | 10,000 answers | 100,000 answers |
|---|---|---|
| Save, one at a time: p50, p99 | 4.5 ms, 23 ms | 3.1 ms, 24 ms |
| Saves a second, 16 at a time | 344 | 421 |
| Disk for each querier | 642 MB | 5,933 MB |
| Read over HTTPS, p99: answer, evidence, 404 | 3.8, 4.4, 6.4 ms | 3.5, 4.9, 4.2 ms |
| SIGKILL to ready: one querier, all | 0.11 s, 1.20 s | 0.07 s, 1.11 s |
| Refill an empty querier | | 28 s |
| Questions saved meanwhile, and their p99 | | 74 of 74, 707 ms |
| Memory after filling and reading, of the four that stayed up | 62 to 69 MB | 94 to 111 MB |
| Memory after the restart and the refill | | 51, 58, 59, 74 and 154 MB |

### What saving costs a question

Measured with 20,000 agents and 592 witnesses, in runs of 60 questions, two of each build in turn, on the same busy machine.
CPU is that of all five queriers, read for each thread.

| | Before | `68dfb23` |
|---|---|---|
| From the request to the first wave, median: without a key, with one | 0.6 to 0.7 ms, 0.9 ms | 0.5 to 0.6 ms, 0.7 to 0.8 ms |
| Encoding, compressing and saving, mean | 5.6 to 7.6 ms | 6.3 to 8.6 ms |
| From the end of collecting to the client, median | 9.1 to 11.6 ms | 9.1 to 11.8 ms |
| CPU of the API and the ledger for a question: without a key, with one | 8.6 to 9.3 ms, 12 ms | 7.1 to 7.7 ms, 8.9 to 10.7 ms |
| CPU of the idle ledger, each second | 17 to 20 ms | 9 to 11 ms |

I expected to find the cost in JSON and zstd. They come to about a millisecond, and the wait did not measurably change. In quieter minutes
saving took 3.3 to 4.3 ms. At 50 questions a minute, doing nothing cost twice as much as saving: every querier checked on the leader each
50 ms, and called all the others each second. Now the first sleeps until the lease would end, the second is done every 10 s, and
heartbeats go every 150 ms instead of 100. That takes about 10 ms off a question. The protocol's thread used 42 ms, over half of it on signatures.

One thread for the ledger instead of two made no difference that showed through the noise, and would let one slow read hold up the heartbeats.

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

We started `tallyproof ask` 1,200 times in two minutes, at random moments, and killed the leader five times, for 10 s each.
The aim is that every question is saved within 5 s. **Only the last two rows met it,** with the final code and cores to spare. No run ended late, and nearly all misses were refusals as overload.

| Commit | Agents | Cores | Saved | Refused | Slowest |
|---|---|---|---|---|---|
| `68dfb23` | 10,000 | 8, filled by other work | 815 | 384 | 4.62 s |
| `0d1be32`, twice | 10,000 | 6 of its own, 70 to 80% used | 1,155 and 1,161 | 45 and 39 | 2.80 s |
| the same, with no kills | | | 1,196 | 4 | 2.13 s |
| `990801c`: `ask` tries again every 400 ms | 10,000 | the same 6 | 1,199 | 1 | 3.27 s |
| `5c8bdd4`: every 100 ms | 10,000 | 8, over half used by other work | 1,188 | 12 | 4.25 s |
| the same | 2,000 | the same 8 | 1,120 | 80 | 4.41 s |
| `e020862`: the window closes in steps | 10,000 | 24 of its own | **1,200** | 0 | 1.42 s |
| `14d3344`, twice | 10,000 | 18 of its own | **1,200** and **1,200** | 0 | 1.52 s |

In the first run one answer also came as not saved. A kill makes a burst, since its questions are asked again elsewhere, while the dead
querier's still count as in flight. `ask` used to give up once all five had refused, with nearly all of its 5 s left. It now keeps
trying while 2.5 s remain. In the run with 2,000 agents every question was verified and saved for 103 s, through four kills. Then a large simulation
resumed on the same cores, and 41 answers were suspect or incomplete besides the refusals. We take that for the cause, but it was also 3 s after
the fifth kill.

The run with no kills showed that the refusals were not the kills' fault alone. One late wave closed this fleet's window from 500 questions to eight, about as many as
it has in flight. Now it takes three seconds of lateness to do that. Those two rows have both that change and quiet cores, so they do not say which mattered more.

On earlier code, all 400 questions of this shorter test were verified and saved, the slowest in 2.10 s:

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

Backups are always whole, never incremental. The patrol does not read the journal.
