# Relays keep what a backup lacks

**Problem.** A restored ledger knew nothing of what followed its backup, and did not say so. Two matching hosts that had enrolled since were outside the interval: a running one for 30 s, and one that was off for good. Revoked tokens and hosts worked again, unless somebody remembered to repeat each revocation.

A mark that keeps answers from being `verified` is the easy half. The hard half is what ends it.

| Option | Why not |
|---|---|
| Only an admin's command | The admin knows no more than the backup. Every integration's token is dead until then, and the command revives the revoked ones. It remains as the last resort. |
| A time, such as four days | Nothing is verified for days, and a host that is off for five is still ruled out. |
| The keys in relays' views | A stored view is not signed, so a relay could invent hosts or withhold them. It has no tokens, and a host that a view lacks may have moved or been revoked. |
| A file on each querier, outside `data_dir` | It is lost with the machines, which is the case that a restore is for. |
| A signed count of entries | It bounds the interval, but a host that is off never comes back to lower it. It says nothing of revocations. |
| **A sealed copy of the changes themselves, at a few relays** | Chosen. |

A *keepsake* has every row about tokens and bars, the removed relays, and the present state of the 16,384 hosts that changed last. It is signed and encrypted under a key that is derived from the queriers' own. The restored leader takes the newest that comes back, revokes, then enrols, and ends the mark. So a host that is off becomes an ordinary unheard member, with its labels, and no rotation can strand it.

## Details that we got wrong at first

- **Which relays.** Choosing them by a hash of their keys spreads them best. But then a keeper of the backup is displaced as the fleet grows, and returns something stale with a clear conscience. The 16 oldest stay keepers until they are removed, and a removed relay deletes its copy.
- **Only revocations.** If the first admin token was revoked since the backup, repeating that alone locks everybody out. So tokens that were made since come back too.
- **Polling with the view,** every 30 s, leaves a revocation unkept for that long. A keeper holds a call open instead, and `token revoke` waits 300 ms before it reports success.
- **One version for all.** A rebuilt host has a revoked host's name, and was dropped as a conflict. Removals now go first.
- **Any sound keepsake.** One that was older than the backup itself ended the mark, and revived revoked tokens. It now counts for nothing.
- **Letting the first admin in at once.** Its thief could make a new token in the seconds before the keepsakes arrive. Nobody gets in until the keepers have replied, or 15 s have passed.

## What is left

- One current keepsake is enough, and the mark ends only when most keepers have returned one. So a stale one wins only if every keeper that replies is hostile or was out of reach when the change was made. [The second is mostly noticed](bugs/new-every-keeper-is-stale.md).
- [Lists and indicators are only named](bugs/r3-012-restore-forgets-lists-monitors-keys.md), and the hardware of later hosts is not kept.
- Changes that are made while too few keepsakes are back reach none.

**Tests.** `crates/tallyproof/tests/fleet/recovery.rs`. Those in `restore.rs` lose the keepsakes first, and so cover the last resort.
