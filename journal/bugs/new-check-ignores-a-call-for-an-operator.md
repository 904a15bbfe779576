# `check` ignores the queriers' call for an operator

**State:** fixed

**How it showed.** `tallyproof-lab check --agents 400 --faults 120 --seed 91405` damaged three disks of five at once. No querier was ready afterwards, so it reported promises 5 and 6 broken.

**Cause.** The queriers rightly waited for an operator, whom the check plays. It knew their call by its wording, which [bug 5](05-damaged-store-deleted.md) had changed.

**Fix.** The ledger and the check share the phrase. The check renames each damaged store as the guide now says, where it used to delete them.

**Test.** `each_call_for_an_operator_is_answered_by_keeping_the_damaged_store` in `crates/lab/src/check/injector.rs` has a stand-in for the querier. It fails with the old phrase, and if the store is deleted. The seed above met the same three damaged disks again, called the operator once, and kept every promise. It takes minutes, and is not in the suite.

**Cost.** None.
