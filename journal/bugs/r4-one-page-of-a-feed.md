# One page of a TAXII feed passed for the whole

**State:** fixed

**Found by** a model testing the clients.

**How it showed.** A page with `"more": true` was published with no remark.

**Cause.** Nothing read that member.

**Fix.** It gives a remark, and the exit code 4, as a further page of OSV does.

**Test.** `one_page_of_a_longer_feed_does_not_pass_for_the_whole`.
