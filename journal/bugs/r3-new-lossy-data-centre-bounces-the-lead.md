# The lead bounces between the two queriers of a lossy data centre

**State:** fixed

**Found by** a model measuring at full size.

**How it showed.** The leader's data centre lost a fifth of its packets to a clean majority. For 75 s the lead went to and fro, and 46 of 75 answers were verified and saved.

**Cause.** Nothing measured the links between queriers. The leader's neighbour has the longest log, so it won each election.

**Fix.** Each querier times a pulse to each other one. A leader that has lost 4 of its last 32 on a link that its majority needs hands over to one that has lost at most 1, and reaches as many stores. A lossy follower lets the others stand first.

**Test.** `the_lead_leaves_a_data_centre_that_loses_packets` in `crates/ledger/tests/cluster/succession.rs`.

**Cost.** Ten small exchanges a second between each two queriers, each way. Earlier releases refuse them, and are not handed the lead.

This fix brought [two new faults](r3-new-pulses-move-the-lead-for-the-worse.md), which are fixed too.
