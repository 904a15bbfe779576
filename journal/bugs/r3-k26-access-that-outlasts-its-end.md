# Some access outlasts a revocation or a demotion

**State:** open

**Found by** a model reading the documents and [the journal](../revoking.md). Each fix below was weighed, and none was built.

| How it shows | Why it stays | Expected failure |
|---|---|---|
| Tokens and webhooks that a revoked admin made still work. | Nothing tells a theft from a retirement. Every token descends from the first, so ending them with it would shut out the admin who retires it. | `revoking_a_stolen_admin_token_ends_the_tokens_that_it_made` |
| A session keeps its role for up to eight hours after the provider lowers it. | Only the provider knows. Asking it again takes refresh tokens in the ledger, and short sessions would end while it is down, which they are promised not to. | none |
| A revoked host reads questions until a rotation that may begin an hour later. | Each rotation adds to every relay's updates for good, so they cannot be more frequent until updates carry only what a relay lacks. Forcing one leaves honest hosts unheard. | `a_host_that_is_revoked_just_after_a_rotation_soon_stops_reading_too` |
| A revoked token works for five minutes at a querier that is cut off, and reads `/metrics` for the whole cut. | That querier cannot tell a cut from the others' death, through which it must serve. Without its gauges, Prometheus would end a firing alert. | `a_querier_that_is_cut_off_soon_serves_no_token_its_metrics_either` |
