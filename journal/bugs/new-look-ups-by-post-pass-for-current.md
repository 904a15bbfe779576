# A look-up by POST passes for current

**State:** fixed

**How it showed.** A querier that was cut off from the others answered `/v1/places` and `/v1/check` from its own copy, with no mark. So a client could show the old store of a host that had moved.

**Cause.** The one place that catches up and marks a reply took only a GET for a read.

**Fix.** It takes those two routes for reads too. Both clients already pass over a marked reply, whatever its method.

**Test.** `a_look_up_by_post_is_marked_if_it_may_be_out_of_date` in `crates/lab/tests/interface/staleness.rs`.

**Cost.** A round trip to the leader for each, or up to 0.3 s without one.
