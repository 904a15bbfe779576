# Every kind of socket

## The problem

`sockets` had TCP listeners, established TCP and unconnected UDP. A question about a connected UDP socket, a raw one or a sniffer's packet socket was a plain no while a process held one. So was one about a beacon that was still connecting, and about any socket in a network namespace that no thread is in.

## Kinds

Adding three tables would have left the next protocol denied. But the agent already goes through each process's open files, and the kernel names any socket's protocol in the attribute `system.sockprotoname`. So a socket that is in no table gets an item with that name, whatever it is. Tables are read only for addresses: TCP in every live state, UDP, UDP-Lite, raw and ping. SCTP's are not read, so its items lack those members, and a question about them fails on that host.

Unix sockets were first to go in `sockets` too. But a service's output is one, so the manual's own search for a shell with an established socket would have matched every script that systemd runs. They are in `local_sockets`. For a like reason raw and packet sockets are `open`, and not `listening`: DHCP clients hold them, and would have set off every monitor of unexpected listeners.

## Namespaces with no thread

`/proc` shows a listener there exactly as it shows a socket that is not bound.

| Option | Why not |
|---|---|
| A gap for each socket that is in no table | udev and networkd keep one open for `ioctl`, so ordinary hosts would never say no |
| A gap for each namespace that is mounted | Docker's swarm mode always has one, and a socket needs no mount |
| Comparing `sockstat`'s totals with the open files | Orphans and unaccepted connections make up for a hidden socket |
| `pidfd_getfd` | The agent's unit forbids it, since it opens every process's files for writing. It also moves the socket to the caller's traffic class |
| An eBPF iterator over open files, in the recorder | Built |

The iterator gives only the sockets whose namespace is not their holder's, so on most hosts the list is empty, and its file is only touched. It is an object of its own, so a kernel that refuses it still keeps the record.

A first version loaded it apart from the probes, and left the recorder at 55 MB in place of 16, or 43 when loaded on the first thread: glibc kept the kernel's parsed types. Loaded together, it idles at 18 MB, after a peak of 48. Among 23,000 open files, on an overloaded machine, the iterator took 0.45% of a core, where it slows itself to stay under 0.5%.

An idle agent among 300 processes, beside that of 0.2.1 on the same overloaded machine, took 0.167% of a core against 0.170%, and 4,372 kB of heap and stack against 4,348. With its mapped code it took 20.9 MB against 19.8, though that code is 1% smaller, and the difference was not traced. Both were development builds, so this does not show that a release build keeps to the budget.

A host with no recorder still shows such a socket as not bound. There, a no about a port claims only the namespaces in which a thread runs. Windows lists neither raw sockets nor a UDP socket's peer.

`a_listener_in_a_namespace_that_no_thread_is_in_is_seen`, which has no recorder, is still expected to fail. The recorder's test is `sockets_in_a_namespace_that_no_thread_is_in_are_seen_or_else_are_a_gap`.

## Sockets that are not among a process's open files

A tester hid a sniffer in two ways: by mapping a packet socket's ring and closing it, and in a thread that had called `unshare(CLONE_FILES)`. Both were a plain no. `/proc/net/packet` is now read in every namespace, so a packet socket is listed whoever holds it; a ring alone has the `pid` 0. Other threads' lists are read too, but reading all would cost threads times files. So past 256 files in a process, a thread costs one `stat`, and is read only if its list's length differs from the first's. That is no proof. `kcmp` would be one, but the workspace forbids unsafe code. The added cost was not measured.

So a socket that is in a table, and seems to have no holder, is looked for in the lists that were passed over. On a busy server most such sockets have just been closed, so the tables are listed again first. The kernel's own, such as an NFS client's, never have a holder, and beside a large JVM one search can take more than a reading's 0.3 s. So the search goes on in later readings, with a gap meanwhile, and is made once for each socket. A thread's socket that is in no table, or that another process holds too, is still missed.
