# A look-up by POST passes for current

**State:** fixed

**How it showed.** A querier that was cut off from the others answered `/v1/places` and `/v1/check` from its own copy, with no mark. So a client could show the old store of a host that had moved.

**Cause.** The one place that catches up and marks a reply took only a GET for a read.

**Fix.** It takes those two routes for reads too, and any HEAD. Both clients already pass over a marked reply, whatever its method.

**Test.** `a_look_up_by_post_is_marked_if_it_may_be_out_of_date` in `crates/lab/tests/interface/staleness.rs`, and `a_reply_to_head_is_marked_if_it_may_be_out_of_date` in `crates/tallyproof/tests/fleet/strangers.rs`.

**Cost.** A round trip to the leader for each, or up to 0.3 s without one.

**Checked.** Somebody else asked a querier whose peers were dead. Both routes were marked, also with a query string or a bad question, and other spellings of the path are not routes. The dry runs of an expiry and of an import need the leader. But HEAD, which every GET route serves, was not marked. That is mended, and its test failed first. A third person ran that test, and read the other two uses of `is_read`: a HEAD now also catches up and has its token confirmed, as a GET does.
