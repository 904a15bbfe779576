# A hung disk stalls a relay, or an agent that gets new keys

**State:** fixed

**How it showed.** It was found by reading. With a pipe in place of the file that it was about to write, a relay passed on nothing, and an agent stopped answering at the next rotation.

**Cause.** A relay wrote its agents' addresses and its view on its only thread, and an agent its identity. The querier's protocol thread touches no file.

**Fix.** Both hand the latest contents to another thread. An agent waits 100 ms for it, so that a healthy disk has new keys before they are used. A service that is stopping waits 3 s.

**Test.** `a_relay_whose_writes_hang_still_relays_and_stops` and `a_host_that_cannot_finish_saving_new_keys_is_counted` in `crates/tallyproof/tests/fleet/bad_disks.rs`.

**Cost.** A node that is killed while its disk hangs comes back with older files, and catches up as after any absence. Starting still needs a disk, and so does an agent that starts afresh under another identity.

**Checked.** Somebody else read what now happens before a write ends. Nothing is confirmed on the strength of these files, and a node that loses one fetches it again. A disk that took just under 250 ms for each write was always waited for, so its host answered four sweeps a second. Sweeps that wait now share a write, and each is still recorded before its reply (`sweeps_that_wait_for_a_slow_disk_share_a_write` in `crates/agent/src/guard.rs`).
