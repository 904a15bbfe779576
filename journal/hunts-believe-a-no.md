# When a hunt believes a no

Testers had hunts show matching hosts as clean in seven ways. The fixes had to work with agents of 0.3.0, which stay in fleets for weeks, and to keep every stored hunt readable.

## Binding a reply to its request

| Path | Option | Verdict |
|---|---|---|
| Datagrams | A random number in each request | Old agents echo only `sent_ms`. |
| | Check `sent_ms` alone | Not enough. Each collector's clock starts at 0, so a reply to the last leader fits the next. |
| | Start each collector's `sent_ms` at a random point below 2^41 | **Chosen.** It needs six bytes, and the largest piece still fits. |
| HTTPS | A token in the call | Old agents would not send it back. |
| | Remember what was asked | A host's next call may reach another querier. |
| | A new nonce in the terms of each ask | A match's signature covers the terms, so rows would no longer be of one hunt. |
| | One more ask, whose terms are only the time | **Chosen.** Its reply names their hash, and any querier finds the second by trying the last 300. |

An answer is dated by the agreed time that was read before its request was sent. Working that out from the reply's age was rejected, since a suspended machine's monotonic clock stands still.

## A no that has lasted

Keeping a match's first no in the leader's memory needed no new format. It was rejected: a relapse that another querier hears would not reach that memory, and each new leader would begin the wait again. So the first no is saved, in a field at the end of a batch, and any match, failure, doubt or restart begins the wait again.

## Following the fleet and the lists

New hosts, successors and revisions are batches too, so every querier sees them in one order with the answers. A revision changes the terms, and so the ID that replies name, which is why no answer to an old list can count after it.

States are kept under a machine's present ID. Keeping its first ID would have left the states alone, but every request, notice and doubt would then have needed translating.

## How much later an honest fleet ends its hunts

| Hunt | Before | Now |
|---|---|---|
| A stack, or a hunt whose hosts have all run for ten minutes | At the last answer | The same |
| A hunt in which a host says no just after starting | At the last answer | Once that host has run for ten minutes, or `--settle`. If it is switched off first, once it is back. |
| `--until-no` | At the last match's first no | The settling time later, which is ten minutes unless it is given, and one to three seconds more |

Those follow from the rules, and were not timed.

## What was timed

Each is one run of development builds, on four cores of a busy machine. Every host returned 9,000 elements, which overloaded the lab in both builds.

| | Before | Now |
|---|--:|--:|
| Until 300 hosts had answered, with the lab's start | 27 s | 43 s |
| The same for 500, both builds at once | 111 s | over 120 s |
| Hosts of 3,000 that answered before progress stalled | 859 | 748 |
| Loading the hunt of 300, after 83 and 38 batches of fixes | 0.8 s | 0.2 s |

Collecting was slower all three times, and the cause is not known. One guess is that an overloaded host's reply, which comes after its talk has begun again, is now dropped. If so, keeping the start of the last few rounds would let it count, with its true date. This needs release builds on idle cores.
