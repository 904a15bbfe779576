# Rolled-back queriers verify answers though no keepsake has vouched for them

**State:** fixed.

**Found by** a model reading the fix of [row 5](r3-005-rollback-is-not-noticed.md).

**How it showed.** After a rollback of every disk, a host that had enrolled since was ruled out in two cases. In one, the keepers were down and the queriers were then restarted one at a time. In the other, the only keeper that called had lost its keepsake, and the answer was a `verified`, certain 0.

A model testing the operator's tools found the reverse. Relays that were given three URLs of five never called the other two queriers, so after a restart of all, no answer was verified while one of those led.

**Cause.** Each process remembered for itself whether a keeper had called, and one that joined running queriers took it that one had. Any keeper's call counted, whatever it held.

**Fix.** A row of the ledger says that it has been vouched for, and holds until a leader that has only just started begins a term. A keeper vouches only by showing a keepsake, unless the ledger knows of none that was ever held, or an operator has just accepted the loss of damaged changes. None is handed out before that, or its holder could vouch with it. `restore confirm` vouches too, and `restore status` says when that is needed.

**Test.** `a_rolling_restart_does_not_vouch_for_disks_that_were_rolled_back` and the test after it, in `crates/tallyproof/tests/fleet/roll_call.rs`.

**Cost.** One row, and one commit before queriers that have all restarted serve. If every keeper has lost its disk by then, or is removed, an admin must run `restore confirm`.

**Limit.** A keeper that has been down since the snapshot vouches in good faith, until one with a later keepsake calls. That is [K2](r3-k02-every-keeper-is-cut-off.md).

**Checked.** Another model restarted two queriers of three while the keepers were down. About one time in nine a restarted one won the election, and all three then refused tokens. A querier that has seen the ledger vouched for, and has run ever since, now vouches for it again. The project has no test of that, since none can choose who wins that election.
