# Relays hide part of a large store that is back from an outage

**State:** fixed

**Found by** a model that followed up a reader's doubt about [the fix of K11](r3-k09-hosts-with-no-direct-path-yet.md).

**How it showed.** On virtual time, 65 hosts of a store of 600 came back, and relays hid them. Five matched, and the first answer was a `verified` 0.

**Cause.** A sweep looks up once which hosts of each part it can ask directly. A reply from a host that passed for down made its whole store worth asking, but only its own part of 256 seats was looked up again.

**Fix.** All the store's parts are.

**Test.** `every_part_of_a_large_store_that_is_back_from_an_outage_is_asked` in `crates/protocol/tests/fleet/direct_faults.rs`.

**Cost.** None beyond that of K11.
