# The sweeper's thread

**A sweep now takes about half as much of the sweeper's one protocol thread.** At 2,000 questions a minute, the one run on real sockets went from 147 to 250 verified of 333. The aim was several times less, and that was missed. Wider sweeps were tried afterwards, and failed.

## The problem

Under every heavy load that thread was running, or waiting for a core, about 90% of the time. `perf` had shown no hot spot, but it had been run on small fleets and without call stacks.

## How it was measured

The simulator played 400,000 uneven agents, and a patch wrote down every call that it made to the sweeper. A small program replayed those calls on a new `Querier`, built with thin LTO and frame pointers. It ran the other threads' jobs between calls, and timed them apart.
It also hashed every datagram and answer, so **a change that leaves both hashes alone has changed nothing but the cost.** [The patch](../experiments/patches/replay-the-sweeper.patch) has both halves.

| Trace | `simulate --agents 400000 --profile uneven` with | Sweeps |
|---|---|--:|
| Steady | `--seed 7 --rate 2000 --questions 200 --matches 0,3,10,40,400,0.01,0.1,0.5` | 12 |
| Wide | The same with `--seed 8 --volley 110 --questions 110` | 1 |
| Small stores | `STORES=20000`, and `--seed 9 --rate 50 --questions 4` | 4 |

The machine, an AMD EPYC, was full of other work. Times moved by up to 40% from minute to minute, so versions ran side by side. The replay has no sockets, no successor and no service, and its allocator is never shared between threads.

## What was changed

Seconds of the thread. Cells give each run.

| | Steady | Wide | Small stores |
|---|--:|--:|--:|
| `a04c922b` | 16.6, 17.6, 17.4 | 3.2, 3.1, 3.5 | 5.7, beside row 4 |
| 1. Fewer lookups, recounts and derived keys | 9.6, 9.5, 11.4 | 2.2, 2.3, 2.5 | |
| 2. Ranks are sifted on other threads | 9.3, 8.7, 9.8 | 2.3, 1.8, 2.4 | |
| 3. So are witnesses that come with no relay | | 1.7, 1.8, 2.0 | |
| 4. Indexes, and fewer scattered reads | 8.3, 9.2, 10.6 | | 5.0 |
| 5. A survey reads only the flows that have changed | 10.1, beside 11.8 for row 4 | | 4.8, beside 5.0 |

Only row 3 changes what is sent, and only on a querier that has threads in the background. The steady trace no longer fits its replies then, so rows 4 and 5 were timed without it. Rows 2, 4 and 5 are within the noise of these totals.

The profiles show the changes one by one, as shares of the thread at the time.

| Change | Before | After |
|---|--:|--:|
| The direct path works out a part's round trip only if it needs that. It read 15 hosts' paths for each part, at each tick near a deadline. | 13% | under 0.5% |
| The fleet's counts are kept current, and not summed for each caller | 2.4% | 0.5% |
| The keys of direct paths are kept, at 33 bytes a host, and not derived for each datagram | 2.1% | under 1% |
| An aggregate's bits are decoded at once, and not byte by byte | 1.4% | under 1% |
| Jobs no longer hold the receipts, which were then copied at each tick | 2.3% | 1.0% |
| The jobs that open receipts also find the few hosts that a sample could take (wide) | 21% | 10% |
| Witnesses that come with no relay are verified in batches, on other threads (wide) | 8% | under 1% |
| The survey keeps 24 bytes on each flow (small stores). Later loops then pay some of its cache misses. | 13% | 2.3% |

Opened receipts are also freed on another thread. On real sockets the allocator had 14% of the thread, and the replay cannot show what that gains.

### On real sockets

400,000 uneven agents on 32 cores, seed 93003, with `lto = false`. One run each, before row 1 and after row 4. The later commit also has unrelated changes.

| | Verified | Half are heard | The thread: running, and waiting for a core |
|---|--:|--:|--:|
| 600 a minute | 111, then 120 of 120 | 688, then 550 ms | |
| 2,000 a minute | 147, then 250 of 333 | 1,125, then 930 ms | 60% and 25%, then 58% and 28% |

So the thread is as busy as it was, and gets more done. A million hosts were not run again.

## What did not help

| Tried | Finding |
|---|---|
| 200 questions in one sweep, which is 80 million verdicts and not 44 | None of 200 was verified, twice. At the deadline 62,000 hosts were still to come in one run, and 8,000 to 14,000 in the other. Narrower sweeps already wait longest for large stores on thin links. |
| Boxing the direct path's state for each part, in place of a tree | Worse, 9% against 4%, until one pass read all the boxes first. |
| A survey with no branches | The same. It waits for memory, and not for mispredictions. |
| Huge pages, by `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 23% less in the replay, which runs on its main thread. But glibc 2.36 gives none to other threads' heaps, so a querier would gain little. |
| The AVX-512 backend of `curve25519-dalek` (read, and not built) | It is chosen at run time, with AVX2 to fall back on. But it needs a `cfg` in `rustflags`, and `cargo install --git` does not read the repository's. Signatures are about 20 ms of a question's 400, so it would save about 2%. |

We had expected the work for each host and query to be the cost. It was the reviews, which go through thousands of parts at each tick, and wait for memory at each.

## What is left

Reviews are still about two fifths of the thread under a steady load. Each sweep spaces its own, though four or five are open at once, and with 20,000 stores the longest gap of 64 ms binds.
Spacing them further while the thread is behind should help. The direct path's repeats must first be taken out of the review, or hosts would get fewer tries.

The rest is flat, and grows with datagrams and witnesses. The wide sweep brought the querier 143 MB, for 11 MB of verdicts: each receipt came four times in different datagrams, and each datagram twice.
Call stacks of relays and agents on real sockets, at 32,000 hosts, showed nothing like the first row above. The kernel has about a third of their time.
