# Some access outlasts a revocation or a demotion

**State:** open

**Found by** a model reading the documents and [the journal](../revoking.md). [A revoked host's hour](r3-j18-revoked-host-reads-for-an-hour.md) and [a cut-off querier's metrics](r3-j19-revoked-token-reads-metrics.md) have their own entries. No fix below was built.

## Tokens and webhooks that a revoked admin made still work

An admin makes a token, and is revoked. If the admin has left, that token may be in every store's image or in Prometheus, and the documents promise that it works on. If the admin's token was stolen, it must end. The queriers get the same requests in both cases, so no rule is right for both.

| Rule | What it breaks |
|---|---|
| End all that it made | Retiring the first token ends every token. |
| The same, unless the caller descends from it | That spares the first token's, but an admin's leaving still ends enrolment, metrics and alarms, for good, since a name is never used twice. |
| End only the admins that it made | A thief keeps an analyst's token with the right to sensitive facts, and colleagues are still shut out. |

Only the operator knows, and `token list --json` gives each token's `created_by`. The expected failure is `revoking_a_stolen_admin_token_ends_the_tokens_that_it_made` in `crates/lab/tests/interface/open_bugs.rs`.

## A session keeps its role for up to eight hours after the provider lowers it

| Way to find out | What it lacks |
|---|---|
| Short sessions that the browser renews | They would end while the provider is down, which they are promised not to. |
| Ask UserInfo again, with the access token | That usually lapses within an hour, and its 401 looks like a removed account's. |
| A refresh token, sealed with the session's secret | It would work, where the provider is set up to give one. Five queriers must take turns with a token that changes at each use. |

The expected failure is `a session ends when the provider lowers its role` in `crates/tallyproof/tests/console/sign-on.test.js`.

## A revoked token works for five minutes at a querier that is cut off

That querier cannot tell a cut from the others' death, through which it must serve. `a_querier_that_is_cut_off_soon_serves_no_token_unless_told_that_the_others_are_down` pins that.

**Since then,** [a later rule](../callers-say-what-they-mean.md) has narrowed what was left, and replaced those tests.
