# Failing over without doubling the load, and refusing fairly

A client probes its querier while it waits, and turns to another only when a probe fails, so a frozen querier costs 0.7 s and a slow one causes no second query.
A token is admitted while it holds fewer places than are free, so that none can lock the others out.

*The figures are of the first design (commit `511407e`) or earlier.*

**Failover.** `tallyproof ask` must end within 5 s when its querier freezes, and a frozen process
keeps its connection open. The usual cure is to hedge: send the request again after a fixed delay. But
here a request costs the whole fleet, and answers are slowest when the fleet is busiest, so hedging on
slowness would double the load at the worst moment.

The client probes instead. Every 350 ms while it waits, it asks the same querier for `/readyz`, and it
brings in the next querier only if that goes unanswered for 350 ms or is refused. A querier that is
frozen, or cut off from the ledger, costs 0.7 s; a dead one costs nothing; a slow but healthy one
causes no second query. Later attempts send `timeout_ms`, so that they too end in time, and all share
one idempotency key. The gap: a querier that reaches the ledger but no relay passes its probes, and
gives an honest `incomplete` or `suspect` where another might have done better. That gap is [now closed](failover.md).

**Idempotency keys** cost a first asking almost nothing. The local disk is checked before the query,
and the leader is asked beside it. Saving settles any race.

The audit caught an isolated querier running a repeat afresh, and replying with a new ID and a suspect count of 0 when the
others had saved the real answer. Our own rule had excused any such reply during a fault. Refusing every key that cannot be
checked would cure it, but `tallyproof ask` always sends a key, and a minority of queriers still owes a count. So we refuse
only when no host was heard either, and otherwise the count carries a `key_warning`. That broke the second promise, and [was replaced](idempotency.md).

**The last call.** Under power cuts and overload, 15 requests ended with no reply from any querier. In each, the question
took 4 s and its querier died or froze after 3.1 s, too late to ask again. Starting a query with so little time could only save a poor
answer under the key. So with 0.7 s left, the client asks every other querier whether the key has a saved answer. That costs the fleet
nothing, finds an answer whose querier died between saving and replying, and otherwise gives an explicit refusal. It cannot bring back a count that was never saved.

**Forgotten connections.** Six more requests failed at a querier that was well again. Its machine had lost power and closed nothing, so
the client's pooled connection looked open until it was used, and was then reset. The check had been working round that by
making a new client after each failure. Now the shipped client repeats a read or a question once on a new connection, and the check has no help of its own.

**Admission.** A fixed quota for each token either wastes capacity or fails when there are many
tokens, and a queue would spend the 5 s. We use the dynamic threshold of Choudhury and Hahne (1998): a
token is let in while it holds fewer places than are free. With 96 places, one token can hold 48,
which is above the 32 or so that 600 questions a minute can need, and two greedy tokens settle at 32
each.

A fixed number of places turned out not to be enough. With 150 clients of one token against a
5,000-host lab that was starved of CPU, all 48 places filled and most answers were suspect. The
protocol now measures what the fleet has time for, and the same rule divides that window, with its
last place kept for a token that has nothing in flight. In the same test a second token then had 1 of
12 questions refused, against 16,779 of 16,983 for the greedy one, and refusals took a median of 4 ms.
The window took 9 s to close far enough, and until then 94 answers were suspect or late.

**Failover, measured** with 5,000 hosts on a busy machine: the wall time of `tallyproof ask`, with the
fault striking about 0.1 s after it starts. Five tries each, and all were verified and saved.

| Its querier is | Seconds |
|---|---|
| healthy | 0.28 to 0.44 |
| killed | 0.42 to 0.69 |
| frozen | 1.03 to 1.20 |
| frozen, and was the leader | 0.98 to 1.18 |
| cut off from the others | 1.32 to 1.45 |
