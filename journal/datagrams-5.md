# Datagram version 5

One break, which drops all that served programs of 0.2.0, types the control messages, and leaves room to grow. It showed that four tests of timing had passed by luck.

## What changed

- **Errands.** A key check, a request for a host's files and a trial were the text of questions, and an analyst who asked `true // on trial` was never shed. They are now an enum beside the text. Each is encoded apart, so an agent fails only the question whose errand it does not know.
- **Room.** Messages and sweeps can be appended to. Items of a list cannot, so orders and replies have a field of opaque bytes, at one byte each, which an order's MACs cover.
- **Gone.** Passes that travelled apart from their orders, hellos and welcomes with no nonce, and the optional fields of a sweep. With those hellos went the second address that a relay kept for each host, and the replays of [bug 13](bugs/13-replayed-datagrams.md) that needed 0.2.0.

A length before each item of a list was the other way to let it grow. A relay in the middle decodes orders and encodes them again, so it would still have had to keep the bytes that it did not know.

An adapter for version 4 would have let a fleet be upgraded with no `suspect` answers on the way. It would also have kept every hole that the old hellos have, so there is none.

## Tests that passed by luck

Orders and replies grew by a byte, so they packed differently and every loss was drawn afresh. Three tests then failed, and one that shows a known fault stopped showing it.
`RESEED=N` now runs the fleet's tests on other losses. These are the failures among the runs whose results could be read:

| Test | At `23f36eb5` | Version 5 | With the rule mended |
|---|--:|--:|--:|
| `a_question_that_has_queued_still_has_time_for_its_whole_sweep` | 4 of 24 | 6 of 24 | 0 of 10 |
| `a_busy_querier_whose_link_narrows_doubts_its_reach_in_time_to_ask_again` | 7 of 23 | 15 of 24 | 0 of 8 |
| `a_top_relay_cannot_mask_a_full_link_with_copies_in_the_names_of_the_others` | 5 of 24 | 3 of 24 | 0 of 16 |

Making the datagrams the old size again would have hidden the faults, so the rules were mended and the tests left as they were.

| Change | By itself |
|---|---|
| A sweep that starts late shortens its spread | Nothing: 4 of 12 still failed. The sweep did not know that it was late. |
| The time that a question needs goes by the latest round trip, which could be from before the first measure | With the change above, 0 of 10 |
| The spare copies of all open sweeps are judged together | 11 of 23 and 2 of 24. The first datagrams of a burst pass an empty queue, so the share stayed near the limit of a third. |
| That limit is a half. An honest link brings 70%. | With the change above, none |

Dating the sweep's nonce, for [runs](runs.md), then changed every sweep's ID, and two more tests failed.

| Test, and change | Failures on other losses |
|---|--:|
| `a_fifth_that_falls_silent_is_not_taken_for_congestion` | 4 of 16 |
| Witnesses are no longer held back for hosts that are far behind their neighbours. This was a wrong guess at the cause, and stays because it saves a round trip where the wait is for those hosts. | 4 of 16 |
| Also, a lone receipt that comes after a gap no longer restarts a small count's wait for late hosts | 0 of 16 |
| `one_machine_that_stalls_in_a_late_fleet_is_not_taken_for_hiding` | 7 of 16 |
| Very late replies to any sweep show a queue in all | 2 of 16, but hiding in a late fleet was then refused, and not flagged, in 16 of 16 |
| Only replies that come after their sweep is over do | 5 of 16. A sweep whose questions had all been refused did not listen. |
| Also, every sweep that lacks most of a part listens | 0 of 16 |

A stalled machine and a hidden one send the same bytes until the first is back. So only [listening on](direct-path.md) can tell them apart.
`hiding_that_looks_like_overload_is_soon_flagged_in_every_answer` passes on its own losses, and fails on 8 of 16 others. That looks like [bug 1](bugs/01-collapse.md), but its rate before these changes was not measured.
Relays can now pass for a queue by releasing hidden receipts late, which has no test.
