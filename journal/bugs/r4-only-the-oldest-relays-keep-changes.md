# Changes are lost in a restore if the 16 oldest relays were all cut off

**State:** partly fixed

**Found by.** It was [a known issue](r3-k02-every-keeper-is-cut-off.md).

**How it showed.** With those 16 down and another relay running, a token was revoked. After a restore it worked.

**Cause.** Only they held keepsakes, and the oldest relays are likely to share a site.

**Fix.** The first relay after each doubling of the IDs holds one too, which makes 8 more of 3,000. These *reserves* vouch for nothing, and no restore waits for them. Any relay could already return a keepsake that the ledger had forgotten, and relays of 0.3.0 serve as reserves unchanged.

| Option | |
|---|---|
| Enlist other relays when no keeper calls | A relay asks for its view every 30 s, so the first changes would still reach none. |
| Spread the reserves evenly over all relays | They would change as the fleet grows, and leave old keepsakes behind. |
| Give every node a count of changes | It would show the loss without mending it, and other relays' last calls show it already. |
| **One for each doubling** | Chosen, and the only one built. |

**Test.** `a_revocation_while_all_sixteen_keepers_are_down_outlasts_a_restore` in `crates/tallyproof/tests/fleet/restored_access.rs`.

**Cost.** With 3,000 relays, half as many calls and downloads of keepsakes again.

**Still open.** If the reserves are cut off too, or a fleet has only 16 relays, the change reaches no node, and warns. The earlier entry's expected failure shows that.
