# One break between queriers and relays, and none for agents

Datagrams between queriers and relays went to version 6, and evidence to version 5. Datagrams to and from agents stayed at 5. Every later field goes in a numbered extension. [protocol.md](../docs/protocol.md#extensions) has the bytes.

## The problem

Fields used to be bytes added at the end of a record. Two lines of work each added one after a sweep: one its extent, the other its number of grouped queries. The merged reader compiled, took the extent for that number, and would have dropped every sweep with an extent in a fleet of over eight hosts.

Both lines also called their formats datagrams 5 and evidence 4. In a trial, the one with exact groups rejected the other's saved grouped answers. With its queriers and the other's agents, grouped questions were `suspect`, and the advice was to confirm a store's outage.

400,000 agents take weeks to upgrade, while a few thousand relays are in one team's hands.

## What we chose

| Choice | Instead of | Why |
|---|---|---|
| A version for each kind of link | One for all datagrams | Reports changed, which only relays and queriers read. One version would have silenced every agent until it was upgraded. |
| A number and a length before each new field | Bytes at the end | It costs 2 bytes a field, and 1 for the list. Two branches that take the same number conflict in a table, and not in a running fleet. |
| `group_by` in an extension | Among the compressed texts | An old agent skips it, and answers the plain question. So the querier has no code for old seals, and the old agent's no still counts. The text is no longer compressed, which we did not measure. |
| No fingerprint means `too_old` | An unknown errand, which old agents fail | With half of the fleet upgraded, three matches would have had the interval 3 to 200,003. The tag covers the fingerprints, so a relay cannot make a host look old. |
| A seal covers `group_by` only with a fingerprint | Always | Groups by `store` and `region` need nothing from hosts, and so stay exact on old agents. |
| A poll says that its collector takes fingerprints | Relays choose new collectors, going by hellos | An old collector reads such a receipt's extension as its tag, and spoils the aggregate. This way no hello changes. But in a grouped sweep, new hosts behind an old collector are asked one by one. |
| An aggregate's width stays one byte | A varint that also counts fingerprints | We wrote the varint first. A sweep of 64 queries has the width 128, which takes two bytes there, so old collectors' fullest aggregates would have been misread. |
| The retired errand keeps its number | Deleting it | *Why* would have taken that number, and old agents would have taken it for a trial. |

Evidence has an `extensions` object under its signature. A verifier skips what it does not know there, and still refuses an unknown field anywhere else. So an extension must not change the count, the interval or the status.

## The trial

We ran the programs of `fd6e1ac4` as 3 queriers, 6 relays and 24 agents, on three real LANs at 20% loss. We then upgraded the queriers and relays, and answers were verified again 4.5 s after the first was stopped. Last we upgraded one store's agents, and half of another's.

All 120 answers, plain, by a value and by store, were `verified` and right, and named no relay or store. The slowest took 0.22 s. Old matches were in the group `too_old`. In the mixed store, 4 of 8 hosts were heard over the LAN after the grouped questions, and all 8 after the plain ones. This was one run, and is not in CI, where `groups/old_agents.rs` plays old agents.

## What is left

- A relay drops an extension of a receipt that it does not know, since it cannot fold it. So relays are upgraded before a querier asks for a new one. Agents need not be.
- Between the upgrade of the queriers and that of the relays, no question is verified.
