# A sweep said who was heard before the hosts with no relay had answered

**State:** fixed

**Found by** three models, which tested how hosts are reached, the operator's tools, and a first day's use.

**How it showed.** In a fleet with no relay, every host was listed as cut off while every answer heard it. A copy of a virtual machine was given leave at once, so its infected original stopped answering. Sweeps were never paged, and no question was looked up. Stores on slow tunnels were listed as cut off too.

**Cause.** A sweep told the fleet's state everything as soon as no relay was awaited. With no relay that is its first tick. Its end corrected three of the six things that it had said, and only if no later sweep had begun.

**Fix.** It now says two things at two times. How the relays did is said as before, so the pace is unchanged. Who was heard is said once no host is awaited on any path, and again at the end, by one function, `call_roll`. That also covers a host that relays hide and the direct path brings. Hosts with no relay go on being asked after a narrow question has been answered, as relays' hosts are.

**The same mistake elsewhere.** Receipts were taken in three places, and witnesses were counted in two.

| What one way skipped | Now |
|---|---|
| Witnesses that came with no relay counted for neither the window nor the lag. The more that path rescued, the slower the fleet seemed. | `take_witness`, in `sweep/intake.rs` |
| A lookup dropped a receipt from a run without leave, and so reported no copy. | `admit` takes it as a sweep would, and the question joins a sweep at once. |
| A lookup was tried for a host that no sweep had asked. | It needs the last sweep to have heard that host. |
| A lookup built and sent its own answer, and did not know of a restore. | Every answer leaves by `deliver`, and `Runs::leave` is the one source of leave. |
| A host with no relay that ran in spite of its notice was never asked. | It is called as each sweep begins, while it still knocks. |
| A store's first relays took over at once, though its hosts learn of them only by checking in. Answers were `suspect` for 33 s. | A host is asked directly until some relay has brought it. Only the sweeper knows which those are, so a takeover in that half minute still shows the gap. |

Deleted: two of the three copies of vetting, inserting and sampling a receipt, the second loop over witnesses, the lookup's own accusations, memory and event, the partial correction at a sweep's end, and two assignments of a backup's runs.

**Tests.** The five from `a_busy_fleet_with_no_relay_is_never_shown_as_silent_but_for_its_dead_host` on, in `crates/protocol/tests/fleet/tunnels.rs`, and the last two in `lookups.rs`. The window's count has no test of its own.

**Cost.** While some host is dead, the hosts' states follow a sweep later by that host's tries on the direct path: about 0.4 s, and up to 3 s if it has no relay. No answer waits for that.
