# Noticing a dark store

Every query made one secretly chosen host of some stores testify, so a dark store was listed within 39 s. That missed relays which hide only part of a store, and now every host answers every question.

*This describes the first design (commit `511407e`), which [receipts](receipts.md) replaced. Its commands run at that commit.*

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
whether its seat was drawn. Only a query that reaches the whole fleet uses up a turn. If analysts ask too few such questions, a querier asks `false`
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

## When to check

At first a check came after seven quiet seconds, and within three of any doubt. A relay could tell it by the clock, pass it, and hide the store from
everything else. Checks also ran into analysts' questions, and one that does sets the p99.

| Option | Verdict |
|---|---|
| Memoryless checks, whatever analysts do | Nothing to tell by, but seven sweeps a minute would be in the questions' way. And an unbounded gap breaks both the minute and the agents' 22 s. |
| Every rare question summons every store | Checks need no disguise, but it is 2,100 more witnesses on the slowest questions. |
| **A random pause, longer after a question; and only a question forgives silence in a question** | |

The pause is anything up to 16 s after a check, and 14 to 16 s after a question. A check then waits up to 3 s more for questions in flight. A few doubts no longer
bring a check forward: they wait for the next query, until the store has been unheard for 42 s. One querier draws the pause for all, since the least of five draws
is much shorter, and they take it in line, 250 ms apart. With a random delay each, two sometimes began together.

Checks a minute, with one querier and a small fleet in memory, on virtual time. The first three rows are an hour each, and the last five minutes of 700 stores.

| | Before | After |
|---|--:|--:|
| Nobody asks | 7.3 | 7.4 |
| 6 rare questions a minute | 4.8 | 2.6 |
| 20 rare questions a minute | 1.4 | 0.2 |
| Nobody asks, and 2% of hosts are offline | 15.6 | 12.4 |

The last row surprised us: offline hosts raise doubts in every check, and each doubt used to bring on another. It is still the dearest case.
The price of all this is that a store is listed later, though within the minute: 39 s at 400,000 agents, where it had been 33 s.

## After a blackout

A querier that hears nobody doubts every store, and soon lists them all. The audit found that it went on doing so after it had rejoined: 1,899 of 2,125, in a saved answer.

Our first fix doubted no single store in a blackout, and listed all only while it lasted. Three seeds failed: a dark store was listed too late, and checks piled up, since none ended a turn, and slowed the analysts' questions.
So the doubts are kept, and the first witness to be heard takes each one back to a second look short of listing, unless its store was listed before. A question also no longer counts checks among its rivals.

## Limits

A relay that hides a store only now and then is caught in proportion. One that passes a witness from the store in every query is never caught by this.

**Corrected.** We took that for a small gap, but it was enough to erase an outbreak. Three relays let lone witnesses through and dropped any burst, so their store never looked dark, and its 40 matches read `verified, exact, 0` in 60 trials of 60.
Nor did listing a store lead to its relays: six that dropped two stores were still not named after 80 s. With receipts, [the first question lists a dark store](hiding.md#the-other-figures), and names its relays.

A fleet that is short of CPU lists stores that are merely late: at a load of 500 on 32 cores, 502 were listed where about 250 were cut off.
