# Running the tests side by side

## The problem

CI took 48 minutes on 32 cores, for about 230 minutes of CPU. Every stage ran alone, `cargo test` ran its 73 programs in turn, and one lock started the 124 labs one at a time, at 6 s each.

## What was built

Everything is prepared at once. nextest then runs each test as a process, in four pools, beside the console, Python and the LANs. [CONTRIBUTING.md](../CONTRIBUTING.md#how-the-tests-run) has the schedule.
No test's body, deadline or seed was changed for this, and none is retried.

| Choice | The other option | Why |
|---|---|---|
| One run of nextest for each pool | One run, with groups | A group's size cannot be a share of the cores, and one pool cannot wait for another. |
| Tests that look at the machine end before any fleet starts | All at once | They walk `/proc`, other namespaces' mounts and `/dev/shm`, and had always had those to themselves. It costs 73 s. A new test program lands in this pool, which is the safe one. |
| The ports' lock is a file, named for the network namespace | A lock for readers and writers | It holds between processes where there are no namespaces, and costs nothing where there are. |
| Simulations run under `SCHED_IDLE` | `nice 19` | A lab's relays run at `nice 19` themselves. |
| Skips are read from the tests' output | A helper in every crate | All 20 places already printed `skipped: `. |

Each fleet also needs a `/dev/shm` of its own, since libfaketime names its files there by process ID, and those repeat across namespaces.
The changes were made together, so what each gains alone was not measured.

## The runs

Both were in a clean clone on 32 cores, on a machine where others were compiling, so neither is the time on an idle machine.

| | First | Second |
|---|--:|--:|
| In all | 17:38 | 15:09 |
| Highest load | 850 | 170 |
| The build and the lints | 6:40 | 5:56 |
| `machine` | 1:14 | 1:13 |
| `simulated` | 10:57 | 4:38 |
| `fleets` | 7:54 | 5:19 |
| `labs` | 9:16 | 4:25 |
| `console` | not run | 4:34 |
| Labs that failed, of about 124 | 24 | 0 |

In the first, labs, fleets and simulations started together. The 26 Rust tests that failed then passed on four cores, in the same namespaces.
We had assumed that threads under `SCHED_IDLE` cost the others nothing. But each has a fifth of the weight of a relay at `nice 19`, and a simulation starts one for each core.
So labs now wait for the simulations, fleets are kept to five eighths of the cores, and a benchmark counts as three labs. The machine was also quieter in the second run, so it does not show how much that helped.

The second run had 15 failures. Fourteen came from changes to the product that were merged at the same time. The other crossed 03:00:00, and compared `looked_at`, which moves every quarter of an hour.

## Why a lab of 200 hosts needs 6 s to start

| Step | Seconds |
|---|--:|
| Keys, and starting 18 processes | 0.5 |
| The ledger's first election | 0.6 |
| From announcing the fleet's registry to using it: `GRACE` in `rollout.rs` | 3.1 |
| Agents' hellos, which have backed off while no relay knew them | 2.1 |

Those are the product's own timers, so they stay. With twelve labs at once they cost CI a minute.

## Expected failures and names

The marker of an expected failure is a comment, which `scripts/known-bugs` checks and lists. An attribute would need a crate of macros, and a dependency on it in ten crates, for the same effect.
[Renamed tests](renamed-tests.md) has each old and new name.
