# A save was confirmed for bytes that were saved nowhere

**State:** fixed

**Found by** a model testing the core.

**How it showed.** A client repeated a question under one key at a second querier. Both replies had one ID and `saved: true`, and only one read back: 20 trials of 20. After a takeover under a volley of 320 alike questions, up to 55 confirmed answers were lost, and their IDs showed other callers' answers.

**Cause.** The ledger took any known ID for a retry of the same write. And the queue counted alike questions in a `u8`, which wrapped, so one query got up to 128 callers. Those from 64 on had the IDs that a successor gives.

**Fix.** `View::earlier_save` confirms a known ID only if the key, the answer and the evidence are the stored ones. Otherwise a used key gives its stored answer, and with no such key the caller is refused. No branch writes, so queriers of 0.3.0 apply the same log to the same state. The queue counts in `usize`, and a query's IDs come from a range that ends where its successor's begins.

Two successors of one epoch still give the same IDs. But both number the same list of callers, so the two answers are to one request, and the ledger keeps one. Putting the querier in the ID would need a new version of evidence, since verifiers allow only the first byte to differ.

**Test.** `a_save_under_a_known_id_is_confirmed_only_for_the_bytes_that_are_stored`, and `a_query_keeps_to_its_own_ids_however_many_alike_questions_do_not_fit_its_sweep`.

**Cost.** A retried save reads its record once.
