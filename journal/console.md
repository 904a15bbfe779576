# The console and the command line

An answer's first line is a sentence that leads with what is unknown, and not a bare count. The console is plain ES modules with no framework, compiled into the querier.

*The figures are of the first design (commit `511407e`) or earlier.*

The aim was that nobody mistakes "no answer" for "no match". Most of the decisions below were made
by looking at screenshots, of 20,000 and then 400,000 simulated hosts. The machine was very busy
throughout (load average 80 to 850 on 32 cores), so times here are upper bounds.

## What comes first

A count with a status beside it was the obvious layout, but "0" in large type reads as good news
whatever the badge says. So the first line is a sentence, and it is "No host matches" only if the
answer is verified and nothing failed or was silent. Every other zero leads with what is unknown.
Under it the fleet is split into hosts that told us and hosts that could be either.

**Corrected.** The first design could not know that nobody was silent, since it called only 400 hosts. It said "No host matches" [while relays hid 40](receipts.md#the-problem), and for 215 s [after a process had started](fresh-facts.md).

The first version got four things wrong, and only the screenshots showed it:

- With 16% of the fleet hidden, it said "0 to 1, 95% sure". The interval assumes that silent hosts
  are like the rest, which is just what a suspect answer puts in doubt. It now says "and any number
  of the silent". A watch still draws the interval, but left such points out of its trend. That was wrong: it [hid a rise from 3 to 70](misleading-answers.md#a-rise-during-an-outage).
- "≈ 3,276 hosts gave no answer" came from 48 silent hosts. Such figures now have three digits, and
  zero is "none seen".
- A store's hosts scrolled in a box with no visible scrollbar, so 129 looked like 5.
- The terminal printed the first ten names of a sorted sample. All were from one store, under the
  heading "a random sample". It now takes ten at even steps.

The wording exists twice, in Rust and in JavaScript. A route that explains an answer would have
made it once, but `verify` works offline, and a count would have waited on a second request. Both
are tested against one file of 15 cases, `explanations.json`, for the headline and the split.

## No framework

The console is ES modules and CSS, compiled in with `include_str!`. One function builds elements
and turns every string into a text node. The content security policy allows no trusted types, so
the browser itself refuses `innerHTML`, and a test checks that it does. Invisible and
direction-changing characters are shown as escapes, and CSV cells cannot start a formula.
Expressions are checked by the querier as one types, so there is no second CEL parser.

## Which facts are known

Agents send only sealed verdicts, so a querier never learns a fact's name from them. Collecting
names would be a new message from 400,000 untrusted hosts. Learning from history alone needs no
setup, but knows nothing on the first day. So the config may list facts, and history adds to it. A
name is learned only from an answer in which some hosts matched, some did not and none failed,
because `false && typo` never fails. `false && typo || real` still slips through.

## The fleet as a picture

Larkspur has about 15,000 links between relays and stores, too many to draw. Each node is a cell
instead, with a shape for each kind of trouble, and only the chosen node's paths are lit. Lit cells
began in full blue and drowned out the trouble, since one top relay is above 1,522 of 2,100 stores.
Plain elements were enough: the 570 KB of lists were fetched and drawn in 2.2 s.

## A dead querier

The page outlives the querier that served it, so it fails over to the others, which allow each
other's origins. All attempts share an idempotency key. A frozen querier is found by probing
`/readyz`. I first gave a probe 1 s. At 400,000 hosts the console then changed querier three times
while all were alive, probably because probes were slow, and each change makes a struggling fleet
answer twice. A probe now has 3 s, which I have not tried at that size.

## Tests

Twelve browser tests share one lab of 1,200 hosts and took 79 and 92 s on two cores. Up to 35 s of that is
waiting for a silent store to be listed. They passed with 20% loss too, but then 6 of 400 answers
from a healthy fleet of that size had an unheard host. That is allowed, and would fail a check to
the digit, so this lab's links lose nothing.

Two of them failed on a busy machine, and neither for a reason in the console.

**"Hosts that are switched off" named 95 earlier matches, and not 1.** When many witnesses of a question come too late, the queriers [remember those hosts](hiding.md), and name them in any later answer from which they are missing.
An earlier test asks `n > 0` and does not look at its status. Pausing the relays during that one question gave the same kind of line, with "100 or more matched before". We did not see it happen by itself, in one full run and six shorter ones that were starved of CPU towards their end, so that cause
is inferred. The test now starts its own fleet, and asserts what it did before.

**"A watch shows growth while its answers are suspect" read "3+" for 3.** That was a fault in the querier. The test before it takes every store offline for two seconds, and the first receipt afterwards answered a retry, but was timed from the first order.
The timeout grew so far that the next answers with a dark store ran to their deadline. Such a sample now counts as two timeouts at most. On virtual time, with a third of the fleet dark after an outage of 1 to 3 s, the wait fell from 4.3 s to 1.9 s.
With no outage before, it is 1.0 s.
