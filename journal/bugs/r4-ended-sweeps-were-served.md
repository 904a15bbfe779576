# Relays and agents served sweeps that had ended

**State:** fixed for witnesses and texts

**Found by** a model that traced [a stalled machine](../local-trouble.md).

**How it showed.** A relay that had been frozen asked its hosts for the witnesses of every sweep that it had missed, and repeated those requests for a second. An agent signed for a request however long that had queued. So a node that was behind spent its time on answers that had been given.

**Cause.** A relay only gave such work a lower priority, since a recording or a restore can make a live sweep seem old. An agent forgot a sweep only when it read a newer one, which in a queue comes afterwards.

**Fix.** Neither needs a shared clock.

- Each sweep says which of its sweeper's earlier ones are still open, and that is signed. A relay that reads it drops the others' jobs and orders for witnesses and texts. It goes only by sweeps of the same run, and never by the term. Orders from a successor, which may resume a sweep that it does not know to be over, are still served.
- A sweep began before an agent read it, and none lasts over 6 s. After that the agent signs nothing for it.

**Receipts are still served,** since a late record promises to take hosts that are up to 10 s late.

**Rejected.** Dropping what has waited long in the socket needs the kernel's dates, which are by the wall clock. A relay's stamps show a request's delay, but not whether it is a queue or a longer link.

**Cost.** None in bytes. A relay compares each new sweep with those that it has open.

**On real sockets** it showed no gain at 1,200 hosts. With twelve of 30 relays frozen for about 10 s under five questions a second, the next 20 answers were verified both before and after.

**What is left.** An agent does not learn its sweep's deadline, so it signs for up to 2 s longer than is of use.

**Test.** Both in `crates/protocol/tests/fleet/ended_sweeps.rs`.
