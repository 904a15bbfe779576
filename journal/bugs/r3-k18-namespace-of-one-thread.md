# Sockets in the network namespace of one thread were denied

**State:** partly fixed

**Found by** a model reading the journal.

**How it shows.** Their ports were a no, with no gap.

**Cause.** Only each process's first thread was looked at.

**Fix.** Every thread of a process that has run is. A namespace that only a mount or a socket holds stays unseen: reading it takes privileges that the agent lacks, and a gap for every such mount would never close on hosts that keep one, as Docker's swarm mode does. A gap for each open socket that no visible table lists was tried too. But `/proc` shows such a listener exactly as it shows an unconnected socket, by its link, `fdinfo` and `system.sockprotoname`, and ordinary programs hold those.

**Cost.** At each reading, one more `stat` for each thread of a process that has run. It was measured only [with the other fixes](../feeds-and-an-idle-agent.md#an-idle-agent).

**Test.** `a_listener_in_the_namespace_of_one_thread_is_seen`, and `a_listener_in_a_namespace_that_no_thread_is_in_is_seen`, which is expected to fail, in `crates/facts/src/platform/linux/contained.rs`.

The agent could ask the socket itself through `pidfd_getfd`. Its unit forbids that call, with which whoever took over the agent could write through any process's open files. That was not built.
