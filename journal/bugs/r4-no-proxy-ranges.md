# `NO_PROXY` ignored ranges of addresses, and webhooks had other rules

- **Found by:** a model reviewing the code against the libraries that it uses.
- **How it showed:** with `NO_PROXY=10.0.0.0/8`, a client called a querier in that range through the proxy, and failed. For webhooks, `ALL_PROXY` won, and a domain did not cover its hosts.
- **Cause:** `ureq` matches only text, and webhooks left the environment to it.
- **Fix:** `api/src/client/proxy.rs` reads the environment for both, and matches ranges. Only clients exempt loopback unasked, since the proxy is what limits where an admin can make a querier POST.
- **Tests:** `a_range_exempts_the_addresses_in_it_and_no_others` and `a_call_goes_round_the_proxy_only_to_a_range_that_is_exempt`.
- **Cost:** a querier no longer reads `ALL_PROXY` or `HTTP_PROXY`, which the manual never named.
