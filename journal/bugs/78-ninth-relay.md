# 78. Going from eight relays to nine, or back, silences the fleet

**State:** fixed

**How it showed.** With every node up and no loss, up to all hosts were unheard for a few seconds.

**Cause.** Relays took the new layers at once, and dropped orders that came by the old ones for 3 s more. The querier also dropped replies to an open sweep from a relay that had just left the top.

**Fix.** A relay keeps its earlier parents and children, and its links to the queriers, until it holds no sweep of those versions. That lets no removed node back in, since only the queriers make routes. A sweep keeps the layers that it began with.

**Test.** `every_host_is_heard_while_the_relays_gain_or_lose_a_layer` in `crates/protocol/tests/fleet/layers.rs`.

**Cost.** A relay holds up to eight earlier views for some seconds after its neighbours change.

**Checked.** A top relay of nine was removed, and six relays were then added at once, with four questions a second. All 98 answers were `verified`, and heard every host.
