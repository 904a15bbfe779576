# A host says no only about what it has seen

A list can now be known in part. It confirms what it holds, and denies nothing. Sockets are read in every network namespace, and the logs of osquery and Suricata as those programs really write them.

## The problem

A fact was whole or missing, and both were wrong for the cases between. A query's first hit has counter 1, because its empty first run logs no line. The agent left the query out, so `has(osquery.q) && ...` said no to a row that was in the log. A host with YARA and no Suricata denied every alert. A listener in a container was not in `ports`.

## Lists with gaps

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Take counter 1 for a first run | A log whose start was rotated away looks the same, and would deny the earlier rows. |
| Add an item on which every test fails | `exists` comes out right, but `23 in ports` is still false, and `size` is off by one. |
| Evaluate with and without such an item | `size(q) > 5` is false both times. |
| A new type of value | Every function and operator would have to know it, and one that forgot would say no. |
| **Check each node's result against its operands' gaps** | Whatever the check does not know fails. A host without gaps tests one flag. |

For signatures, failing every miss on a host with one source would have made the usual question, about a CVE, fail on nearly every fleet. So the spelling decides which source a name needs, and a CVE needs either.

## osquery's counter

Read in osquery's `query.cpp`, `scheduler.cpp` and `Config::purge`. No real osquery was run. Older releases purge the counter after 592,200 s and keep the rows, so counter 0 means either all the rows or only changes. A removal proves changes.

**Wrong guess:** that one repeated row proves a whole run. Results are multisets, so a second `bash` repeats a row too. We ask for most rows to be repeated, and otherwise keep the earlier ones only if the counter was old enough to be purged.

## Namespaces

`setns` and `/proc/PID/ns/net` need rights that the packaged agent lacks. `/proc/PID/net/tcp` needs none, and its inode tells namespaces apart.

CPU for one reading of the listeners, every 3 s: the thread's `schedstat` over five readings, at opt-level 1, on a shared 32-core machine whose TCP table has 524,288 slots. One run each, or two where there is a range.

| Processes | Other namespaces | ms |
|--:|---|--:|
| 300 | none | 1.2 to 1.6 |
| 3,000 | none | 7.8 to 8.7 |
| 300 | 50 without sockets, all counted each time | 5.9 |
| 300 | 50 with a listener, all read each time | 498 |
| 300 | the same, read only if a process has run | 14 |
| 300 | the same, and each wakes every second | 482, and at times a gap |

**Wrong guess:** that a namespace with one socket is cheap to read. The kernel walks the whole host's table for each, about 10 ms here. So empty tables are skipped by their counts, a namespace whose processes have not run is not read again, and a reading stops at the first row that is no listener. After 600 ms of CPU the rest are a gap, since a longer reading would let all ports go stale.

## Names with spaces

A process that overwrites its arguments puts them on one line with its name, and arguments are sensitive. Testing which prefix is a file would let any user hang the reader on a mount of their own. So a space counts as part of the name if the arguments are still apart or `exe` agrees. Otherwise the name stays cut, and says so.
