# The audit of the merge

A model that wrote none of the code ran [the audit](../audit/README.md) on a release build of `d1793f26`, which has the sweeper, healing, exact groups and hunts.
Nothing that was confirmed was lost. No host gave a wrong yes or no, and no interval missed. In the full run ten rows broke, for the first five causes below.

| Seed | Scenes | Questions | Rows kept | Broken | Untested |
|---|---|--:|--:|---|---|
| 362177496 | All, with 240 hosts, in 34 minutes | 9,924 | 94 | B2, B11, D1, D12, D22, D23, D25, D61, A23, A40 | A37 |
| 77 | Six clones of frozen hosts, with 80 hosts | 667 | 61 | A40 | 43 rows |
| 78 | A restore, and then five such clones | 765 | 63 | D1, D14, D61 | 39 rows |

The full run had four cores for its first 19 minutes, and then eight. The machine's other cores were building and testing. A37 needs `--sites`, which was not run, so no link had a delay.
The self-test told 86 lies in the full run's history, and all were caught. Three more, about late records (A19, A21 and A22), found no place in it.

## What broke them

| Rows | What happened | State |
|---|---|---|
| B2, D12, D22, D61 | One host failed every question that it did not match, from its cloning to the end of the run. So a monitor that needed its no kept firing. All 445 of B2's failures are that host. It was cloned two minutes after a restore, when its last run was unknown. The copy's notice therefore left an open run that no secret can end, and the scene dismisses none. With seeds 77 and 78, that happened to none of six hosts without a restore, and to all five after one. | Open. It errs on the safe side, each answer names the host, and the rule is older than the merge |
| B11 | While relays hid 31 of 243 hosts, two answers about one of their stores were `verified`. Both heard their whole scope with no relay, and their intervals held. A narrow question waits for other stores only while a fifth of the fleet may be missing, so the other hidden hosts were `not_asked`. | Open. That rule is older than the merge too |
| D1, D25, D23 | 15 of 4,009 due questions got 429, as 40 agents crashed and restarted, and as about 190 started at once. One `tallyproof ask` was told that the sweeper was lost, and it was not. The four cores were 81 to 100% busy in those seconds, and a request that only reads the ledger took up to 4.7 s. None came with eight cores. | Probably starved cores, not proven. `37038c91` has since changed when a busy sweeper is called lost |
| A23 | 12 of 412 streams had under five events a second. In the seven whose times were read, the first came late or never. A stream begins only once a majority has confirmed its token, so it is silent during an election. Some came with no fault, on full cores. | Open. Older than the merge, and [seen before](audit-of-0.2.1.md) |
| A40 | Eight hosts that had just started said no to a hunt, were revoked while it was asking them again, and became `failed`. The program means to do that, and the manual did not say so. | **The checker was widened** to allow it, for a host that has left the fleet |
| D1, with seed 78 | Two small counts were `incomplete` after 1.6 s, 18 and 40 s after the restore. Each lacked one host, and the path with no relay was down. | Open. It fits [the 75 s after a querier starts](audit-of-0.2.1.md) |
| D14, with seed 78 | A frozen host was one of four in a scope, and the answer was `verified`. Its copy had answered in its place, as a failure, and the interval held. | The row makes no exception for a clone, as D4 does. It is left so |

## What held

| | |
|---|--:|
| The longest answer as the sweeper was killed, frozen, cut off or stopped (93 questions, all saved) | 1.1, 1.4, 1.1 and 1.6 s |
| The same as its site was lost or flapped (125) | 2.2 s |
| The slowest replacement of a leader or sweeper (20) | 1.3 s |
| The last question that was not `verified`, after every top relay died | 8.0 s |
| Grouped answers whose every match was in its true group | 1,218 of 1,218 |
| Verdicts of 100 hunts that fitted their hosts' facts | 24,015 of 24,015 |

## How the audit changed

It aimed every fault at the ledger's leader, which need no longer sweep. The draft chose one of the two roles at random, so a run tried each scene on only one. Now 15 scenes are played once for each role, and those that test what the queriers remember harm both at once.
Short hunts run behind every scene. The draft's rows for its monitors are left out, and so are its saved history, which has an older format, and the script that tests the checker on it.

Five earlier rows now allow something that they did not, each because the product or the scenes changed:

| Row | Now | Why |
|---|---|---|
| D36 | Losing only the top relays must move the sweeper's role, in the same 3 s. Any other loss must move each role that the querier has. | The lead no longer follows the routes |
| D10 | A witness must fit its group's fingerprint, and every match's saved value must be true. | Witnesses no longer carry values |
| D29 | A relay that really signed lies may be proven. | Some relays now forge |
| B7, B11, D4 and others that need a hidden host | A host behind an extra path is not taken for hidden. | Healing |
| A25, D66 | `values` is a wait, and a stream leaves out a sensitive answer's `unnamed_groups`. | Exact groups |

## A second reading of `37038c91`

It let `a_sweeper_whose_link_passes_pongs_and_few_replies_is_outdone` pass on `answers_poorly`, which alone is looser, since a flag moves no role.
With `a_sweeper_whose_own_link_passes_pongs_and_one_reply_in_a_hundred_is_replaced_within_12_s`, **the pair is as strict.** That has the same loss, three questions and 12 s, and on four seeds it demands one real handover and then an exact answer.
It has 480 hosts and not 1,200, so the larger fleet now shows only the flag. The flag moves the role at most once in two minutes, which the old test did not cover either. I read both, and ran neither.
