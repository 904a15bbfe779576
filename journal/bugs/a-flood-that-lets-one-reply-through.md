# A flood that lets one reply through brings no warning

**State:** partly fixed

**How it showed.** Relays hide three matches, and a flood takes most of what reaches the querier by the path with no relay. Some answers were `verified`, lacked a match, and did not say that the path was down. They listed the host, and no interval missed the truth.

| Such answers, in fleets from seed 7,200 | 0.2.1's core | The new core | With the fix |
|---|--:|--:|--:|
| `direct/half-flooded-3-hidden`, which loses 85%, of 72 | 14 | 18 | 6 |
| `direct/flooded-3-hidden`, which loses 99%, of 48 | 0 | 1 | 1 |

**Cause.** Any one reply from a store shows that its path works, and a neighbour is asked until one comes. The hidden host had about as few chances, since an agent sent only its first two replies in three copies.

**Fix.** That limit is against relays that would fill a store's uplink. A querier now gets as many copies as it asks for, up to three. The replies are spaced as before.

**Not built.** By arithmetic, demanding two copies of one reply would warn of most such floods. But at 20% loss it would also warn of a sound path in about one store of 7,000 that lacks a host, which is often in a large fleet. Demanding four replies would double the neighbours that are asked. The share of knocks that arrive would show a flood at no cost, and was not tried.

**Test.** `a_hidden_host_is_counted_though_a_flood_takes_its_first_fifteen_datagrams` and `an_answer_says_that_the_path_was_down_if_a_flood_lets_only_one_datagram_through`, in `crates/protocol/tests/fleet/direct_faults.rs`. The second is expected to fail.

**Still open.** If relays hide a host while a flood takes most of the path with no relay, the answer can be `verified` without it, and not say that the path was down. The host is listed.

**Tried since, and taken out.** Demanding two datagrams from any of a store's hosts, and asking neighbours until then, passes the second test. But in `direct/half-flooded-3-hidden`, over 24 fleets from seed 7,200, one answer missed with it, and one without. The median wait was 1.14 s against 0.89 s, in a build that had other changes too. Any such number only moves the limit, since a flood can let that many through.
