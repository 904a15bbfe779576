# Every part of a large store polled its whole segment

**State:** fixed

**Found by** a model running 400,000 hosts, of which five stores had 4,000 to 8,000.

**How it showed.** With loss in bursts, 14 of 400 questions were verified. The lab's process that played the largest store did nothing but hand out polls.

**Cause.** Each part of 256 seats had collectors of its own, and every host of a segment receives every poll. A part that was late drew up to 15 collectors, and each polled four times for each relay.

**Fix.** In a store of over 1,024 seats, [one host polls for a team of parts](../teams.md), and a part tries at most three collectors.

**Test.** `crates/protocol/tests/fleet/lans/teams.rs`.

**Cost.** A few bytes in such stores' hellos, requests and polls. A dead or stolen collector delays up to 512 hosts of a sweep, where it was 256.
