# Hunts and stacks

## The problem

A question reached only the hosts that were running, and brought back at most one short value from each. Finding a skimmer's name took a script and 398 questions, and a till that was off at night was never asked again.
The target: 150 process names from each of 400,000 hosts, 5,000 different, exact in 30 s, while other questions wait at most a fifth longer.

## How a value travels

Names have 4 to 20 random letters, and their frequencies follow Zipf's law. So a host's list is about 2,250 bytes of JSON, and the fleet's is 0.9 GB.
The narrowest place is not the querier. Of the 630 stores with 1 Mbit/s up, the largest should have about 1,460 hosts. It can send 2,570 bytes a host in 30 s if it sends nothing else, and about 900 if questions are to go on.

Bytes for each host, with headers, copies and repeats at 20% loss. The measured rows are from `examples/value_bytes.rs`, a debug build.

| Design | Down | Up | In the ledger's rows | CPU at both ends | |
|---|--:|--:|--:|--:|---|
| Text, deflated | 301 | 1,889 | 246 | 291 µs | Built. It serves over HTTPS, and when a guess fails |
| 4 bytes of a hash for each element | 326 | 1,003 | 249 | 119 µs | Built first, and run with 20,000 hosts on a quieter machine, where text took 232 µs |
| **3 bytes** | 304 | 757 | 246 | 164 µs | Chosen. 50,000 hosts, as for text |
| A dictionary as content, and each host's indexes | about 5,800 | about 400 | the same | | On paper |

**The dictionary was the plan, and the sums went against it.** 5,000 names deflate to about 40 kB. Content crosses an uplink once for each segment, and once for each host on none: 46,300 times, or 2.3 GB with losses.
That is more than the text that it would save. Content of that size had also been measured at 11 to 20 s for nine tenths of the hosts, after a sample had been taken. A bitmap alone would lose the order and the repeats, which a row must have.

Hashes leave the dictionary where it is. The querier guesses each element from 3 bytes, and a 128-bit digest of the whole value confirms the guess. So a collision costs one more reply, and never a wrong count.
Among 5,000 names, 0.75 pairs collide. Where most elements are new, hashes cost a round trip and gain nothing.

The querier keeps each different element once, and one bit a host for each state. At 20,000 hosts the leader grew by 1,300 to 1,600 bytes a host during a stack, and its ledger's directory by 1,500 to 1,600. Both include the log, the write buffers and the other questions' answers. Neither was measured for text.

## Which way it goes

| Way | Why not |
|---|---|
| Through the relays | Three hops, in several copies, for 300 MB. A relay also sees which reply is the long one. On paper only |
| HTTPS | A handshake, a challenge and a signature for each host: by estimate 5 kB on the uplink, and 0.3 ms of a querier, which is 120 core-seconds. Built, for hosts whose direct path is blocked |
| **The direct path** | Chosen. It has a key and an open NAT mapping for every host already, and no relay to defend against |

Verdicts take the same way as values. Asking the pending hosts in later sweeps would have put a hundred open hunts into every sweep, for weeks.
As it is, a host that is off costs nothing, and one that is silent costs under 60 bytes a second however many hunts it owes.

## Who saves

The first idea was that the leader alone writes, and the others forward the calls that they take. Numbered batches made that needless: a batch expects its own number to be free, so any querier may draft one, and a deposed leader is just one more writer that may lose.
Elements get their numbers in the draft, and not when they arrive, for the same reason.

With three queriers a commit is on only two disks. So a querier has the leader confirm the last batch before it shows it. The earlier ones need no check, since their successors could not have been drafted otherwise.

## How fast to ask

The uneven fleet of 20,000, as a debug build on three cores, with 120 other questions a minute. One run each. The middle three have the same fleet.

| Fleet's requests a second | A store's first rate, and its queue | All shown | Others' median, before and meanwhile | Not verified |
|---|---|--:|--:|--:|
| 40,000 | 60 kB/s, cut whenever the queue passes 50 ms | 55.9 s | 1.92, 2.18 s | 3 of 113 |
| 40,000 | 60 kB/s, cut below that only at 200 ms | 13.3 s | 2.08, 2.81 s | 10 of 26 |
| 2,200 | The same | 16.3 s | 1.88, 2.30 s | 0 of 32 |
| 2,200 | 45 kB/s, and 20 ms above that | 18.5 s | 1.83, 1.92 s | 0 of 37 |
| The same, as shipped, on another fleet | | 14.7 s | 1.62, 1.89 s | 0 of 29 |

The first row had half of the hosts in 3.2 s, and then crawled. Each sweep fills a narrow line's queue for a moment, which presumably drove some stores down to the least rate, 6 kB/s. That row also had hashes of 4 bytes.
The second was the wrong guess that the fleet's rate should be whatever a querier can send. The stack then ends when its slowest store does, and the rush before that only takes the processors from the questions.

## What went wrong on the way

- **A host answers once, so a passing failure is for ever.** An agent that has just woken has dropped its stale facts, and is asked at just that moment. It now stays pending while a reading of a fact that the hunt needs is under way.
- **A repeated webhook call had another body under the same ID.** Its link named whichever querier led. The link is now saved with the hunt.
- **A summons for 101 hosts could have made 400,000 call in a second,** where a firewall blocks the direct path for all. A host cannot know that it owes nothing, so the calls are now spread by the number that would come.
- **Three bytes can name 64 KiB.** A stolen agent's one datagram would have had the querier join 24 MB, so the size is checked before the text is made.

## Figures of the draft

These are of `tallyproof-lab hunt --agents 20000 --profile uneven`, before the merge, and were not measured again.

Each host runs 150 of 5,000 programs, and every verdict and value is checked. These figures are from one run each of a debug build, with the whole fleet on three cores of a busy AMD EPYC.

| | |
|---|--:|
| A stack shows half, 99% and all of the running hosts | 6.9, 12.1 and 14.7 s |
| Median wait of 120 other questions a minute, before and meanwhile | 1.62 and 1.89 s |
| With 70% off, the last of 2,650 hosts that return together has answered, while another hunt starts and a querier is killed | 8.7 to 16.9 s |
| The five queriers of that idle fleet, with no hunt and with 100 | 0.46 and 0.50 cores |
| Its uplinks, for each host | 12.1 and 12.5 bytes/s |

## Not measured

400,000 hosts, a release build, and the HTTPS way beyond 200 hosts. On paper the fleet's rate needs 13 s, and the largest store on a narrow line 25 s, so there is little to spare.

## Answers that are not a host's last word

The first design took one answer from each host. Four incidents, worked on real agents, showed three ways in which that was wrong, and one in which it was not enough.

| What happened | What it does now | What lost, and why |
|---|---|---|
| A till said no as it booted, and its skimmer started 20 s later. | By default the no counts, and the host is asked again for ten minutes while the hunt is open. `--settle` also keeps the hunt open. | Keeping every such host pending by default: a hunt at opening time would show almost nothing for ten minutes. Asking once, at the end: a skimmer would be found ten minutes late. |
| A copy of a host turned up after its no. | The leader's review takes the no back in a batch of its own. | Hiding doubted hosts only when a hunt is read: the no would come back with the dismissal, and nobody would have asked the machine that stayed. |
| A gap, or one process with no hash, dropped all of a host's values. | The host gives what it knows, and signs that the list is partial. | Leaving out failed items in every loop: `size(...)` would then be a wrong value. |
| A hunt still counted hosts that had been patched. | `--until-no`. | Starting a new hunt each day: hosts that are off would drop out of the list. |

One mechanism serves all but the third: a batch replaces a host's state, and each querier keeps in memory when to ask again. A new leader asks each followed host once more, which changes nothing.
