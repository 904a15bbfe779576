# Large request bodies counted against no share

**State:** fixed

**Found by** a model testing clients and connectors.

**How it shows.** By the code, one analyst could have 128 bodies of up to 96 MiB in a querier's memory.

**Cause.** Shares covered replies, and not requests.

**Fix.** A body of over 16 KiB takes one of its caller's eight places until its request ends. The one extractor of bodies does that, whatever length was declared.

**Cost.** A ninth waits for up to 4 s, and then gets a 429.

**Test.** `a_caller_that_holds_many_large_bodies_may_send_only_small_ones`, in `crates/querier/src/http/routes/extract.rs`.
