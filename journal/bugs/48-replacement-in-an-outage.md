# 48. A querier that was once replaced cannot be replaced in an outage

**State:** fixed

**How it showed.** After a total outage, with one machine gone for good, four good disks waited for ever. The address that an earlier `ledger replace` had recorded overrode every config, and the command needed a ready querier.

**Cause.** A replacement was a change to the ledger, and the ledger could not start without it.

**Fix.** The command hands the replacement to each querier that is running, which writes it to its disk and passes it on in hellos. It needs so many of the others that the old machine has no majority without one of them. The audit entry travels with it, and is committed as soon as there is a leader.

**Test.** `a_querier_can_be_replaced_again_while_none_is_ready` in `crates/ledger/tests/cluster/operating.rs`.

**Cost.** The command needs three of the other four queriers to be running, as the new machine does in order to join.

**Checked.** With real processes, a querier was replaced twice, once in a total outage, and again after each of two restores. Then all machines but one were lost. That case needs the new machines to be started before the command, which the guide now says.
