# Two SHA-256 values are one group

**State:** fixed

**Found by** a model testing clients.

**How it showed.** Grouping by a SHA-256 gave its first 63 digits, so two hashes that differed in the last were one group.

**Cause.** A witness has 64 bytes for its value, and longer JSON was cut off. The hash has 66 with its quotes.

**Fix.** Each SHA-256 in a long value travels in base64, if the value then fits. Any other long value travels as its first 51 bytes and 48 bits of its digest, which the group gives as `digest`. Larger witnesses would have changed the seal, the datagrams and the evidence, and would only have moved the limit.

**Test.** `hashes_that_differ_in_their_last_digit_are_two_groups_and_are_shown_whole` in `crates/protocol/tests/fleet/groups.rs`, and `different_values_are_shown_differently` in `crates/sketch/src/groups/value.rs`.

**Cost.** A long value shows 13 bytes fewer. A program that reads witnesses' values must know the two new forms, and one that only checks them need not.

**Still open.** Values of over 16 KiB, and long ones from agents of an earlier release, are still grouped by their start. `groups_exact` is then false.
