# Calling hosts that are down

## The problem

A host that has missed two sweeps on every path is *down*. No answer waits for it, or each would wait for the dead. One that is back does not know that it was missed, so until its next knock, up to 25 s later, only a call on the path with no relay can find it if relays hide it.

It got one call, in three copies each way. At 20% loss that fails once in 60, and the answer was then `verified` without it. The receipt in the reply was also thrown away, and the host asked afresh, although an agent sends only its first two replies in three copies.

## The options

These are `verified` counts that were too low, with 120 hosts in 12 stores on virtual time, at 20% loss. `measure_how_often_relays_can_hide_a_host_that_is_just_back` plays the last row, and the others had a rule switched off.

| | One host is back, of 4,000 | Five are, of 1,000 |
|---|--:|--:|
| One call, and its reply only has the host asked | 75 | 97 |
| The receipt in the reply counts | 67 | 64 |
| A second call after 40 ms | 10 | 7 |
| Both. **Chosen.** | 0 | 2 |

0.2.1 had a third rule, which called the rest again once any had replied. That did nothing for a lone host, and the second call replaces it.

The calls now belong to the sweep. Before, one list held those of the latest sweep, so a sweep that began within the pause would have taken the second call from the one before.

## What is left

Both calls fail about once in 4,000 for each host, by arithmetic, which agrees with the 2 in 5,000 above. The answer lists the host, and its interval allows for it.

A dead host now costs six datagrams in a sweep, where it cost three. The limits are the same: 8,192 calls in a sweep, and 16 KB for a store. Where first calls take over half of that, some hosts get no second one. The cost at full size was not measured.
