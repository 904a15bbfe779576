# A restore rotates the keys and shuts out new relays

**State:** fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** A fleet that had once removed a relay rotated a minute after a restore. Later relays that were slow to call were refused for good.

**Cause.** A removed relay's key was barred as a revoked host's is, and keepsakes had no serving relays.

**Fix.** Keepsakes have them, and the recovery enrols them again. A relay's key has its own kind of bar, which calls for no rotation.

**Test.** `a_later_relay_is_back_before_it_calls_and_a_removed_one_causes_no_rotation` in `crates/tallyproof/tests/fleet/regaining.rs`.

**Cost.** A keepsake has each relay's name, key and address.
