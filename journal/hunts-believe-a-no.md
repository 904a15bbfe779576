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
