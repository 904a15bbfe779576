# The warning that a change was not kept is missing, or false

**State:** fixed.

**Found by** a model testing the operator's tools.

**How it showed.** With every keeper paused, `ledger retention` did not warn, and a later restore deleted answers by the old period. And with relays that had three URLs of five, every change at the other two queriers warned.

**Cause.** Only the querier that took an HTTPS request waited for keepers, and it knew only of those that called it.

**Fix.** The ledger's port has a request that asks a querier whether a change is kept. A querier that knows of no keeper with it asks the others, and the operator's command asks them all. Giving relays every URL would have needed new relays, and done nothing for the command.

**Test.** `any_querier_and_the_operator_say_that_a_change_is_not_kept_only_if_no_relay_has_it` in `crates/tallyproof/tests/fleet/regaining.rs`.

**Cost.** `ledger retention` waits up to 2 s for keepers, and so do changes at a querier that no keeper calls. A querier of 0.3.0 does not know the request, so the command warns until one that keepers call is upgraded.
