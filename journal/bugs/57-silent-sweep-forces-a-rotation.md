# 57. One silent sweep forces a rotation that was waiting for `--force`

**State:** fixed

**How it showed.** Three of six hosts could not fetch the keys. The relays paused for 10 s, and the rotation switched, with "0 running hosts hold and 0 lack".

**Cause.** Only the latest check counted, and a host that it did not hear lacked nothing.

**Fix.** The ledger keeps the hosts that were seen to lack the keys, and they count for as long as they are unheard. A check that hears nobody, while hosts should be running, allows no switch without `--force`.

**Test.** `a_rotation_goes_on_waiting_for_hosts_that_lack_the_keys_while_they_are_unheard` in `crates/tallyproof/tests/fleet/keys.rs`.

**Cost.** A host that dies without the keys holds a small fleet's rotation up until it is away.

**Checked.** The hosts that lacked the keys were paused, and all the queriers were killed and restarted. The rotation went on waiting, and every host was heard afterwards.
