# Python asked another fleet than the command line

**State:** fixed

**Found by** three models, testing clients and the guides, and reading the code.

**How it showed.** With two fleets it ignored `TALLYPROOF_CONFIG`, asked the wrong one and said CLEAN. It refused a `client.toml` with `proxy`, and ignored `HTTPS_PROXY`.

**Cause.** It read only some of the command line's settings.

**Fix.** It reads the same, in one documented order. `urllib`'s own test of `NO_PROXY` knows no ranges, so `proxy.py` has the command line's rule.

**Test.** `python/tests/test_config.py`.

**Cost.** A program that ran with `HTTPS_PROXY` set now uses it.
