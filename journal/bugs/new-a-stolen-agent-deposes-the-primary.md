# A stolen agent can have an honest primary replaced

**State:** fixed

**How it showed.** The test of spoiled aggregates failed once its querier sent a term, as real ones do: a store's budget seemed to fall by up to a third. No answer was wrong.

**Cause.** No budget fell, and the term only changed which datagrams were lost. After an agent's wrong tag, the primary sends its receipts again one by one, and the other relays join in. They brought 13 of 149 first, which counted as the primary's failure. The next relay took over with a lower budget, and the store got the longer waits of one that may have few routes.

**Fix.** A primary whose aggregate was spoiled is replaced only if the others brought most of the part.

**Test.** `nor_do_they_depose_the_primary_in_any_term` in `crates/protocol/tests/fleet/outages.rs`.

**Cost.** A hostile primary can keep its place by spoiling an aggregate and then leaving under half of the part to the others. That costs the part a round trip in each sweep, as spoiling alone already did, and no host.
