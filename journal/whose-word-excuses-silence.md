# Whose word excuses silence

A host that says nothing may be off, dead, slow or hidden. Release 0.2.1 took silence for innocent in six places where nothing showed that. Models found each, on the real programs or by reading the known issues against the promises. All figures here are from fleets on virtual time, and none was measured at full size.

## A fifth of the fleet, kept closed

A flood from before opening time kept a fifth of the fleet switched off under `verified` answers, for 15 to 30 minutes, or all day with unknown hours.

| Rule for stores that hold over 18% of the fleet | Honest fleets in `crates/presence/tests/opening.rs` |
|---|---|
| One slot of grace, as before | Never `suspect`. |
| No grace, for listed and learned hours | Three tests failed. In a chain of 200 stores that open together, give or take 20 minutes, so many are later than last week that they make a crowd. |
| No grace, but in the first slot of learned hours the stores that are early make up for the late ones | Never `suspect`, in 13 weeks of 2,000 stores and 10 weeks of 200. **Chosen.** |

A flood makes no store early, so it gains only what chance gives. Listed hours are an admin's word, and hold from their very minute. The cost is that a fleet which lists a time at which its tills are still off is `suspect` until they are on.

Where no hours say that a store is closed, a closed store and a flooded one send the same. The answer then has the doubt `notices_alone`. At first learned hours counted as known up to 90 minutes before opening, and from closing time on. A test of every slot found the last hour of the day after the clocks go back: the stores were learned to be closed, and were open. So the 90 minutes after closing count only if the store was seen to close.

The doubt is not in the evidence, which has no field for it. Floods in a fleet's first two weeks are still learned as its hours.

## The path with no relay

A sample of 100 hosts spoke for the whole fleet, and was sent only if some host was being asked. So a block of one store went unreported, and so did any block while the hidden host passed for down.

Now each store that lacks a host has a canary of its own, and the sample is gone. Knocks would have been free, but show only one direction. Calling a canary at the start of the sweep would need the sweep's bytes, on links that may be narrow. So the canary is a host that the relays have just brought, and it is retried until one answers.

That costs three small datagrams each way for each store that lacks a host, where the sample cost 200 in all. With a dead host in 40 of 120 stores and 20% loss, none of 40 answers had the warning. A store that has lost power now always brings it.

The change moved the losses of `hidden_matches_are_counted_though_the_ledger_names_other_runs`, which then missed 2 of 344 hosts, and failed on 4 of 9 other seeds. Such a host's first reply cannot be checked. Renewing the wait at that reply changed nothing. Giving it 500 ms more left 2 failures in 9. A trace then showed the cause, which relays had too: a late reply to an earlier request was taken for the one that names the run, so if that was lost, nobody asked again.

Other losses then showed that a host which passes for down got a single call, lost once in 60, so ten that came back together could be a `verified` 9. Once any of them has replied, the rest are now called again.

With these canaries, seed 9,704,651 of the uneven fleet failed again (`so_do_those_with_a_large_store_on_a_slow_link`). Many hosts return, and the answer comes at its last moment without a dozen of them. That is the known fault of the direct path on a slow link, which this seed had stopped showing. It fails alike with each of the changes below switched off, and passes with the path blocked.

A trace showed a satellite store of which 92 hosts were asked directly, and none was brought that way, while its relays were still delivering. Two changes were tried. Waiting past the last moment while replies still come passed that seed, and broke two tests of deadlines. Not asking a store directly while its relays are still bringing it passed the seed and every other test on virtual time, and was kept. It is not the whole cause: seed 9,801,022 fails as before, [other draws fail with the path blocked too](bugs/failures-on-other-draws.md), and their rate was not measured again.

The documented bound was on hosts heard, and a collector brought 183 where it was 91. Dropping true verdicts would help nobody, and the bound is there to limit requests. So the sentence was wrong, and a test now counts the hosts that are asked.

## Late records

The check for a move went by the registry that sweeps use, which is seconds behind the relays'. It now goes by the leader's newest, after a sync, just before the record is signed. Any new version could have spoiled a record, but hosts enrol all day, and no record of a large fleet would have been complete. So it compares the way to each silent host: its entry, every relay above its store, the queriers and the keys. A store that is moved away and back within those 12 s, between relays that it has been moved off before, leaves no difference.

## A `verified` that rests on nobody

For about 3 s after a host enrolled, a question that only it could match was a `verified` 0. And a question about one store excused every other store's witnesses once they were late, which could be all of them. Both are now signed with `complete: false`. A new rule of the status would have made saved evidence fail to verify, and this way no verifier changes. The second now waits for a first witness.

## 23 matches that became 2 s slow

| They are | Before | Now |
|---|---|---|
| In one store of 100 | `verified` 0 twice, and then `suspect` for good | The right count at once, and `verified` from the second answer |
| In 23 stores | `verified` 0 twice | `verified` 0 once, with all 23 listed and in the interval |
| A whole store | Not measured | `verified` 0 once, with the store listed, and then `suspect` with the right count |

The second sweep began before the first had heard them, and never learned of it. And only four hosts of a part could be asked for their witnesses ahead. Two first tries failed existing tests. Waiting longer for any five missing neighbours took 2.7 s to say that a fifth of the fleet was silent. Lifting the limit of four everywhere cost an overloaded fleet answers. Both now apply only to a sweep that is otherwise well. When five hosts of a store crash together, small counts take 2.7 s where they took 1.9, for two sweeps.

## Tests that were replaced

| Old | New | Why |
|---|---|---|
| `it_is_flagged_on_a_fleets_first_saturday` (expected to fail) | `a_fifth_that_is_kept_closed_on_a_fleets_first_saturday_is_said_to_rest_on_notices` | Both worlds send the same. |
| `matches_cannot_be_hidden_while_the_path_is_flooded` (the same) | `matches_that_are_hidden_while_the_path_is_flooded_are_listed_with_a_warning` | The same. |
| `one_relay_cannot_hide_a_slightly_late_host_where_the_path_is_blocked` (the same) | `a_slightly_late_host_that_one_relay_hides_where_the_path_is_blocked_is_listed_with_a_warning` | The same. |
| `nor_is_it_if_the_host_or_its_store_has_been_moved` | The same name | It calls the check that has moved, and a store that keeps one relay is no longer complete. |
| The audit's A21 | The same | It allows a record that is not complete while the registry changed. |
