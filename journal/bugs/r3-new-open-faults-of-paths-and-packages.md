# Open faults of paths, notices and packages

**State:** open, and not yet attempted. None has a test.

**Found by** a model testing counts, and one testing the operator's tools, on `9816bd34`. Each showed at least twice, with a control. The interval held the truth in all.

| How it showed | Cause | A fix to try |
|---|---|---|
| For up to 15 minutes after `querier move`, relays can hide a match from that querier. | Agents learn the queriers' addresses only at a check-in, and do not save a change. | Have sweeps name the version of the last move. |
| With a second IP address, a querier's path with no relay is dead, and an honest relay is accused. | Sockets bind `0.0.0.0`, so replies leave from another address. | Reply from the address that was called. |
| A long question never reaches a store with an MTU of 576. | Probably that the socket forbids fragments. | Allow them. |
| An agent of `23f36eb5` that starts during the upgrade passes for switched off for 10 s. | Its notice `starting` is refused. | Take that as `on`. |
| `rpm -U` installs nothing. | Every build since 0.2.0 has that version. | Raise it for the release. |
