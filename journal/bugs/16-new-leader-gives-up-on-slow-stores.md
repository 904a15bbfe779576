# 16. After another caller's short timeouts, a new leader gives a `verified` 0

**State:** fixed

**How it showed.** Two answers with `timeout_ms: 800` left the satellite stores unheard. The next leader's first answer was a `verified` 0 for 20 running matches there.

**Cause.** Followers learned which hosts were silent from answers that had run out of time. A new leader knows no round trips, so it waited about 360 ms for those hosts.

**Fix.** Only a complete answer shows who is silent, and its switched-off hosts no longer pass for heard. And a querier that has not swept for a minute waits in full for every host that is not away or switched off, whatever it has read.

**Test.** `a_new_leader_counts_a_satellite_store_after_another_callers_short_timeouts` in `crates/protocol/tests/fleet/new_leaders.rs`.

**Cost.** A new leader's first answer takes up to 1.3 s longer if any host is silent, though never past the question's last moment.

**Checked.** The new leader's tests pass with the shorter waits of bug 10.
