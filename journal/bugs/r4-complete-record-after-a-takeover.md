# Late records were complete although their hosts' relays were down

**State:** open

**Found by** a model checking a record of clients under faults, on a build near `0fda16e0`.

**How it showed.** Just after a change of sweeper, three late records said `complete`. They lacked running hosts, 401 in one of them, whose relays were all down. No count was wrong.

**Cause.** Not known, nor whether it is new. A successor may not yet know that those relays are down.

**Tried.** Three shorter scenes did not repeat it.

**Test.** None, since it has not been reproduced.
