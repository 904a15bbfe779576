# A host that started in an outage paused as if the whole fleet were waiting

**State:** fixed

**Found by** a model working on runs. [The first entry](r3-j46-slow-to-get-leave.md) has how it showed: such a host failed what it did not match for up to 75 s after the queriers were back.

**Cause.** No host knew how many others were waiting for leave, so each allowed a millisecond for every host that had enrolled before it.

**Fix.** The sweeper hears these hosts, so it can count them. While there are any, its sweeps carry their number, with that of the unheard hosts, in an extension. A host that reads it asks within a millisecond for each of those, and at least a second. So they bring the queriers about 1,300 calls a second, up to 60,000 hosts, and no more than before beyond that. Unheard hosts count so that relays cannot bring on a stampede by hiding the replies of waiting hosts.

**Not built.** A prompt by the direct path was the earlier idea. But a host that started in the outage may have a new port, which the sweeper learns only at its next knock, up to 25 s later. Hosts could also have ramped up their calls at random after the first sweep, but with no feedback half of the fleet would call in the last second.

**Cost.** Up to 6 bytes in a sweep while any host lacks leave, and relays can read the number. A host whose HTTPS is blocked tries about every second, as those of a small fleet always have.

**On real programs.** A real agent, enrolled after 30,000 others, started in an outage of 52 s. With a question about it every 1.5 s, its no counted 3 s after the first answer, against 14 s before the fix. Each is one run.

**What is left.** A new sweeper knows the number only from its first sweep, so an idle fleet takes up to 18 s more. Agents of 0.3.0 skip the extension.

**Tests.** `sweeps_tell_the_hosts_that_lack_leave_how_many_they_are` in `crates/protocol/tests/fleet/runs.rs`, and the two in `crates/agent/src/pause.rs`. They replace `a_host_of_a_large_fleet_asks_for_leave_soon_after_an_outage`, which checked only the length of the pause during the outage.
