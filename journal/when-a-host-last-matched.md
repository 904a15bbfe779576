# When a monitor's host last matched

**Problem.** A monitor knew which hosts had matched and not since said no, and named only 100 of them. A responder needs them all, with how old each match is. Its sets are written only when they change, since a check comes every minute and a set can have 400,000 hosts.

| Option | Cost |
|---|---|
| A time for every match | The whole row at every check, for as long as anything matches. |
| Work it out from saved answers | Only a check that causes an event saves its answer, and a host's going silent causes none. |
| A compressed set for each time | Each set is a bitmap of the fleet, 50 kB at 400,000 hosts, so a thousand times would inflate to 50 MB at every check. |
| **A time for each unconfirmed host alone** | Chosen. The others matched in the last answer, whose time is in the monitor's state. The row changes only with the unconfirmed hosts. |

Hosts are saved by their distance from the one before, so a store that closes takes about two bytes a host. These sizes are worked out, and were not measured on a full fleet.

A host that matches late at every check now causes a second write for each, to keep its time true. A host that was already unconfirmed at an upgrade has no time, and gets none until it matches again.
