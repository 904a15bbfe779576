# A proxy that cannot be used is passed over

**State:** fixed

**Found by** a model testing the clients.

**How it showed.** With a SOCKS address in `HTTPS_PROXY`, webhooks were called directly.

**Cause.** `ureq` drops such a setting.

**Fix.** The querier checks the variable that `ureq` would take, and refuses to start.

**Test.** `a_querier_does_not_start_with_a_proxy_that_its_calls_would_go_round` in `crates/tallyproof/tests/fleet/webhooks.rs`.

**Cost.** Such a setting must be mended before upgrading.
