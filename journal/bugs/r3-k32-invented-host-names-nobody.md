# A relay that invents a host in another's name is not named

**State:** partly fixed

**Found by** a model reading the known issues against the promises.

**How it showed.** It was not named in a restored ledger, or in a querier's first 90 s to 50 minutes. After a rollback, a hostile child could have an honest top relay named instead.

**Cause.** An honest relay with another version of the registry could pass on the same report, so the querier guessed whether its own version was the newest that had ever been.

**Fix.** The sweep says how many hosts and relays its registry has, and relays reject any report beyond that. Whoever passes one on is then at fault, whatever was lost. The guess and its task are gone. A querier adds the numbers only once it has met such a report, so an honest fleet's sweeps are unchanged.

**Test.** `a_relay_is_named_for_passing_on_an_unknown_host_even_just_after_a_restore` in `crates/tallyproof/tests/fleet/forgers.rs`, and `a_child_cannot_get_a_top_relay_named_with_a_host_that_the_queriers_forgot` in `crates/protocol/tests/fleet/forgers.rs`.

**Cost.** Up to 10 bytes in a sweep, which earlier releases ignore. So until it is upgraded, a relay that is ahead of the querier can be named, unproven, for a hostile child's report.

**Still open.** Two cases give the querier the same bytes as an innocent one. Nothing forged is counted in either, and nobody is convicted.

- A forgery beyond a child's quota is dropped unread, and reaches no querier. Reading a sample of the excess was weighed and not built: the forger chooses how many true reports surround each false one, and so makes the chance as small as it likes.
- A relay with a lost version, whose seat and ID have gone to another host, reports a forgotten, stolen agent under a key that the querier lacks. That is a report with a false signature, as from a forger who does not sign, and the relay is named as unproven.

**Since then,** both have had a fix: [the first](r4-forgery-beyond-the-quota.md) and [the second](r4-forgotten-agent-frames-its-relay.md).
