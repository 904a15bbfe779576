# Where the documents disagreed about hosts

A model listed the documents' promises, and found these at odds with each other.

| | About | Settled as |
|--:|---|---|
| 1 | A host that lacks a list | It never denies an entry. It says no if the rest of the question is false, which is true whatever the list holds. |
| 2 | Relays that withhold an indicator | They can delay it, since they carry it. The host then fails the question, and is never `clean`. |
| 3 | Going back to older content | The stronger rule holds: only on a querier's own word. |
| 4 | The age of `clean` | 60 minutes holds where every write shows in a file's times. Elsewhere it would take reading every file each hour, which the scanner's share of a core rules out. Those limits stay. |
| 5 | Rereading on Windows | As far as a scan has time, for the same reason. |
| 6 | Files that cannot be read | `unreadable` holds under `paths`. Outside them Windows always has locked files, such as the page file, so no host could be `clean`. That exception stays. |
| 7 | When an alarm ends | The stronger rule holds: every host that could match must have said no. |
| 8 | Time to an alert | The pause and the scans' own time. No scan takes none. |
| 9 | All hosts in scope are off | The stronger rule holds: `incomplete`. |
| 10 | One source of signatures | Either can give a CVE, so either denies one. Otherwise no host with one source could say no to the commonest question. |
| 11 | A list's size | Both limits hold, and are now stated together. |
| 12 | Facts on Windows | The exceptions are named. `seen` would need a recorder for Windows. |
| 13 | Finding gaps | [Fixed in the code](bugs/r3-new-asking-for-gaps-fails.md). |
| 14 | Who can quieten a monitor with a webhook | Only admins change it. It has another owner only if an admin names one, and excusing hosts is all that this gives. Its lists are the admin's choice too. No right was changed. |
