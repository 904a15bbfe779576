# A place in a list with a gap was answered

**State:** fixed

**Found by** a model testing questions.

**How it showed.** A host that knew only some of its ports, of which 22 was the lowest, said no to `ports[0] == 21`.

**Cause.** Indexing a list counted as settled, as looking up a key in a map does. But a missing item may belong before any place. A first fix was undone, since a test expected a yes from such an index.

**Fix.** It fails, also after `filter` or `map`. Maps, and lists with no gap, are answered as before.

**Test.** `what_a_further_item_could_change_fails`, in `crates/question/tests/gaps.rs`, which now has the question that expected a yes. `a_gap_in_the_period_fails_a_host_…` grouped by such a place, and now gets the same value with `exists`.

**Cost.** `filter(...)[0]` fails on a host with a gap, even if only one item could pass the filter. `exists` is still answered.
