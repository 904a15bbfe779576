# A session is a short-lived token in the ledger

A querier redeems the provider's code with the `openidconnect` crate, and gives the browser a bearer token that the ledger keeps by its hash. Nothing is stored before that, and no cookie is set.

## The problem

People pasted long-lived tokens into the console, and `asked_by` named a token and not a person. The console fails over between five queriers, each at an origin of its own, and a sign-on must not undo that.

## What a session is

Only the last was built.

| Option | |
|---|---|
| A cookie | It belongs to one host name, so it would not follow the console to another querier. It also needs a defence against CSRF. |
| The provider's ID token, sent with every request | Every querier needs the provider's keys at all times, and nothing can be signed out. |
| A token that the queriers sign | Signing out needs a list in the ledger anyway. |
| **A row in the ledger** | One local read for each request, as for any token. Catching up after an old disk, and failing over, are the code that tokens already use. |

The price is that scripts on the page can read the secret, as they can a token. And a session's role is fixed when it begins, so admins can end sessions.

## Between leaving and coming back

A table of sign-ons under way would let strangers write to the ledger, and one in memory would die with its querier. So the tab keeps one random secret, and the `state`, `nonce` and PKCE verifier
are derived from it. A code works once, so a querier checks that it can reach the leader before it spends one.

The provider's endpoints and keys are fetched for each sign-on, with no cache. That is up to six calls, for something that a person does once a day. In return a withdrawn key stops at once, and a dead provider is reported in the
console before the browser is sent to it. A provider that needs more than 3.5 s for the last four calls cannot be used.

## Rotating a token

Each secret that a token has had is a row. A rotation and a revocation both expect every row as they read it, so neither can undo the other. The client repeats a request at another querier when a reply is lost,
so an only admin who rotated their own token could have been locked out. Such a token keeps its old secret for five minutes.

## What was run

`scripts/test-console` drives Chromium against `oidc-provider` over HTTPS, with five queriers. It changes real ID tokens in six ways: another key, no signature, expired, and the wrong audience, issuer or nonce.
Each is refused for its own reason, and a changed token with the right key is accepted. It also freezes and stops the provider, plants a code in another tab, kills the querier that made a session, and
starts it again after the session has ended. No other provider has been tried.

The agent is the same program, which grew from 29.7 to 30.3 MB. Its idle memory did not: 18.4 and 19.1 MB before, and 18.3 to 18.6 MB in three runs after, on a very busy machine.
Copies of the two programs, made with `cp`, each showed about 22 MB, so the figure depends on how the file came into the page cache.

    cargo build --release && scripts/idle-agent target/release 300 60

The library brings in the `rsa` crate, which has an advisory about the timing of private-key operations (RUSTSEC-2023-0071). Queriers only verify with it.
