# Noticing a dark store

## The problem

The roll call notices 3% of the fleet going quiet. A store is 0.05%, and may be one host. Yet "0 matches" must not quietly leave it out, and a relay
that hides a store must not be able to tell when it is being checked.

## Options

These were weighed by arithmetic. Only the last was built.

| Option | Why not |
|---|---|
| Relays report which stores they hear | A liar says that it hears them. |
| A question that one host in each store matches | It has 2,100 witnesses where a rare question has 400. A top relay sees most of them, and can tell the lower ones to behave. |
| Count any witness as a sign of life | Every query starts with the same narrow wave. A relay passes that, and hides the store only from questions that turn out rare. |
| Each host answers with a chance of one in its store's size | A third of the stores get no volunteer, so covering them all takes about eight rounds. |
| **Every query summons one seat in each of some stores** | |

Stores are dealt secretly into 64 groups, and the groups take turns. The encrypted part of every query names those whose turn it is, and each agent works out
whether its seat was drawn. Only a query that reaches the whole fleet uses up a turn. If analysts ask no such question for seven seconds, a querier asks `false`
under the same rule, so a check is in every way a question that no host matches.

A silent store gets a second look, with two of its hosts summoned by name. It is listed when offline hosts would explain its silence less than once in
100,000 times, which is three hosts at 2%. After an outage there are too many to name, so whole groups are asked again.

Five queriers that each did this alone would sweep the fleet 35 times a minute. So they tell each other what they have seen, in datagrams that may be lost:
a querier that misses one only checks again.

## What it costs

An idle fleet is swept about seven times a minute, which at 400,000 agents is most of its idle CPU. At 50 questions a minute, a rare question carries 150 or so
extra witnesses, and there should be almost no checks.

There were in fact five to eleven a minute. A query chose its groups when it began and was credited when it ended, so overlapping queries took the same ones,
the rotation fell behind, and checks made up for it. Now any query takes the groups that are overdue, well before a check would.

Those sweeps had an unplanned use. Every agent now hears from every relay every few seconds, so 22 s of silence on a path means that it is broken, and the agent says
hello at once. That let keepalives go from every 50 s to every 100 s, and still halved the time that a relay needs to recover from losing its disk.

## Limits

A relay that hides a store only now and then is caught in proportion. One that guesses a store's turn from the pattern of its witnesses can pass those, since the order is fixed.
A fleet that is short of CPU lists stores that are merely late: at a load of 500 on 32 cores, 502 were listed where about 250 were cut off.
