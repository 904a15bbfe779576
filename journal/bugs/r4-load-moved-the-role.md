# Load and slow hosts moved the sweeper's role

**State:** partly fixed

**Found by** models that [reviewed the tests](../loosened-checks.md), and by the scoreboard's `load/far-too-much-at-once`.

**How it showed, and why.** The role moved to a querier that could do no better, in three ways.

| Trigger | Cause | Fix |
|---|---|---|
| Over 2% of the hosts reply after the answer. | Two poor answers were held against the sweeper's link, unless several questions were open and whole stores were late. | A link that loses replies never brings them. So poor answers are forgotten once the hosts that one lacked have come late. |
| Load fills the sweeper's link, and one top relay's pongs still pass. | The link counted as congested only if every top relay's pongs were being lost, so that one cut could not pass for load. | Most top relays' will do, but only those count whose pongs still trickle in. |
| Load has the relays so far behind that a sweep hears nobody for a second. | Every querier was losing 98% of its pings, but only the sweeper could be deaf, so any other outdid it. | Two queriers that are both congested are compared only by their loss. |

On real sockets, with 52 of 1,200 hosts 3.2 s late and ten questions, the role moved once before, and not at all after.

**Cost.** A sweeper whose own link delays only some hosts' replies, and no pongs, keeps the role.

**What is left.** Hosts that are so slow that none has come 3 s after the second poor answer still move the role once: until then, they and a lossy link send the same bytes. So does a load that fills only the sweeper's link while its thread is idle. Loss in bursts moved it 5 times in 12 fleets of the scoreboard's `store/one-lossy-route`, before and after, by chance differences in the loss of pings to three top relays. The six moves [at a million hosts](../a-million-hosts.md) were not reproduced. That sweeper's packets to its peers were being dropped, and a poor link to those still moves the role.

**Test.** `scattered_hosts_that_reply_after_the_answer_do_not_move_the_sweepers_role` and `stores_that_reply_…` in `crates/protocol/tests/fleet/takeover/poor_answers.rs`, `a_few_top_relays_cannot_hide_that_load_has_filled_the_link` in `takeover.rs`, and `relays_that_are_behind_with_every_queriers_pings_do_not_move_the_role` in `crates/protocol/src/succession/tests.rs`.
