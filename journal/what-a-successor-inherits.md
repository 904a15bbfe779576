# What a successor inherits

[One drill at full size](leaving-a-lossy-site.md#at-full-size) missed 6 to 17% of the questions around a lost sweeper, all of them asked before the fault. The target is 0.5%.

## Where the time went

The successor already had the relays' replies. Its log, in drills of 30,000 and 400,000 uneven agents at 300 questions a minute, and reading the closing rule, showed these costs.

| Cost | Time | Change |
|---|---|---|
| Noticing the loss | 0.3 s | None. A shorter silence would move the role at every hiccup. |
| Playing the copies back, during which it sends nothing | 0.38 s for 13 queries at full size | It verified their witnesses on one thread. It now uses all its cores. |
| Replies over the path with no relay were not copied | A round trip or two | They are. |
| Every missing host got its first tries again, and no answer is complete without those | Up to 1 s in a satellite store | The sweeper says every 0.1 s which hosts have had them. |

Those hosts are still asked again, since the last sweeper's own link may have been the trouble. But that holds an answer only until its last moment, or 0.32 s after the takeover, which is time to fetch what the relays gathered meanwhile. A try counts only if the sweeper heard a top relay after it had ended. With no relay, it must also have heard some host of that store.

## Options that were not built

| Option | Why not |
|---|---|
| The successor checks every copy as it comes | It would double the queriers' work in every sweep, to save 0.4 s in a rare one. |
| Copy each flow's whole state | Only first tries outlast the last moment, so nothing else decides whether an answer is complete. |
| Relays send their reports to both | Those through relays were already copied, and it would double the top relays' traffic. |

## What went wrong

- **The first version also inherited the canaries,** which show that the path with no relay works in a store. A successor whose own path was blocked then did not say so. An existing test caught that.
- **The simulator does not show this problem.** Before any change, with 120,000 hosts and four freezes, it verified 115 of 115, with a p99 of 3.95 s. Playing back takes it no time, and it has no ledger.

## A role that moves under load

At [a million hosts](a-million-hosts.md) the role moved for small reasons, such as 22 top relays against 24, and each move cost the open questions. After a slight lead, the last sweeper now finishes them, as one does that is told to stop. One that answers poorly still passes them on. This has a unit test only, and the role moves as often as before.

## Every top relay dead

A relay was gone round only after 3.5 s of silence, in case it was restarting. While no store has a route, waiting saves nothing, so 1.3 s is now enough. The other queriers must still miss it too.

## Figures

With 400,000 uneven agents, three sites 30 ms apart and 300 questions a minute, on 32 cores. Each cell is **one fault,** and gives the questions that missed of those that were open then or came in the next 10 s. Other changes to the sweep were made between the columns, so they do not show what each of these gains. No answer was wrong.

| Fault | `0584128a` | Just before these changes | `39413df8`, with them |
|---|--:|--:|--:|
| The sweeper frozen | 10 of 60 | 0 of 65 | 0 of 59 |
| A site killed | 6 of 66 | | 1 of 67 |
| A lossy site | 6 of 64 | | 1 of 63 |
| Every top relay dead: the last `suspect` answer was asked after | | 8.0 s | 5.2 s |
| A tenth of the relays killed, of 100 questions | | 1 | |
| A tenth of them hostile, of 100 | | 0 | |
| 30% of the hosts switching off, of 100 | | 11 | |

**Two of 189 is 1.1%, so the target is still missed,** and so few faults could not show 0.5%. The frozen sweeper had already stopped missing before these changes. Ten of the eleven misses while hosts switched off were refusals for overload, on a seed that has a large store on a thin link. Switching them on again did not end within the run.

With 30,000 agents on four busy cores, and only the copies of replies and tries, two faults of each kind missed 0 of 135, 0 of 132 and 1 of 121. For that one, the successor could not sync with the ledger in time, during an election.

### Overtime

Both misses at full size were 2.3 to 2.5 s old at the fault, and were refused after 4.4 and 4.6 s. They were not traced. But a successor requests a missing witness anew, and could wait for it through all [its overtime](leaving-a-lossy-site.md#a-sweeper-that-is-killed-or-frozen), which comes out of the time for saving. A resumed question now gets overtime only while it could not yet be verified. In a test that takes 0.25 s off such an answer.

Asking a successor during that overtime was tried too, and dropped. It broke the rule that no attempt begins after the fleet's time, and could help only questions that are over 3.6 s old at the fault.
