# A slow host in a quick store never answered a hunt

- **Found by:** a model testing the fixes of hunts.
- **How it showed:** eight hosts whose replies took 6 s were all pending after a minute. Release 0.3.0 had their answers in 7 s.
- **Cause:** a round's eight tries are timed by the store's round trip. Once [replies were bound to their requests](../hunts-believe-a-no.md), each reply came after its round had ended, and was dropped.
- **Fix:** the reply that ends a host's silence shows its own round trip, and its tries are then spread over twice that. Letting replies of earlier rounds count was rejected, since they could be of any age.
- **Test:** `a_host_that_is_far_slower_than_its_store_gets_through`.
- **Cost:** such a host answers in its second round. One whose round trip is over two minutes still does not.
