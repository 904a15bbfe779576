# 80. Half an hour at 600 a minute had spells of `suspect`

**State:** partly fixed

**How it showed.** On 20 machines, 492 of 18,000 answers were `suspect`, in spells with up to 25,000 hosts unheard. Thirteen honest relays were named, and the queriers' memory grew by about 1 kB an answer.

**Cause.** Probably [bug 1](01-collapse.md) on one machine: that is about one machine's hosts, and other tenants were taking some of two machines' cores. On virtual time, a machine with two stores of 32 that stalled once never caught up.
So few stores do not slow the pace, and every sweep's relays probed and searched them on their own. Once its queue was 6 s long, relays ignored its replies and took it for dead.

**Fix.** A relay now measures how far behind a store is from every reply, even to a sweep that it has forgotten. Its pauses are at least half of that, and it only probes if a reply could not come in time.
One sweep at a time probes a silent store, and searches it once in 3 s. A machine that is busy a third of the time is back 5 s after a stall of 2.5 s, and about 10 s after one of 8 s. No relay is blamed from an overloaded sweep, and [bug 75](75-honest-relays-named.md) mended other wrong names.

Memory levels off. With 2,000 hosts at 2,400 a minute, a follower grew from 50 to 88 MB in the first 12,700 answers, and by 2 to 4 MB in the next 5,400. The leader stayed at 146 MB. The bounded caches fill at 1 to 2 kB an answer, which fits what was seen, but we did not profile it.

A machine that cannot keep up at all still makes answers `suspect`: with three stores of thirty on it, 171 of 180 at 17 a second, and none at one a second. So few stores never make a sweep late, so nothing slows the sweeps, and each gives them up after 1.5 s as if they were hidden. No attempt at that was kept:

| Attempt | That machine | What it broke |
|---|---|---|
| The querier marks parts that were over 440 ms late, waits longer for them, and refuses and cuts the window if they spoil a shared sweep | One `suspect` in six runs of 180. With the machine 60% slower, spells of them in every run | Four late stores spaced all sweeps 227 ms apart and not 100. Hiding in a late fleet went on being refused, and so were answers in outages |
| The same, but only once an answer was spoiled | Spells of `suspect` in each of six runs | One store of twelve that let a few hosts through late had the whole fleet's questions refused for 12 s |
| The same, with a cut at 1.3 s, or at once down to one question, or no longer repeats | Some `suspect` in every run | Refusals for up to 12 s before the first flag, and the spacing again |
| Relays send a store that is behind one copy of each request, and repeat a witness's only once in a round trip | 157 to 170 of 180 `suspect`, in four runs | Not tested further |
| They also pause for one and a half round trips, and never ask such a store host by host | 31 to 50 of 120 | Not tested further |
| They also share even a few witnesses among them | 6 to 36 of 120 | Three tests at least: of exact answers in overload, of a question about one store while others are slow, and of hiding in a late fleet |

The backlog is made in the first second, before any answer is spoiled. To prevent it, the querier must slow down as soon as a few stores are late, but their relays could then slow every question, which `a_few_stores_cannot_change_the_spacing_of_sweeps_but_most_stores_do` forbids.
The relays cannot make up for that: they too learn of the queue only once it is there, a fifth of what they send is lost, and they cannot tell a queue from a store that is merely slow. None of this shows that no fix is possible.

**Test.** `one_machine_that_stalls_recovers_while_the_rest_of_the_fleet_keeps_up`, `one_machine_that_stalls_for_longer_than_a_sweep_is_remembered_recovers_too` and `a_long_load_has_no_spell_of_suspect_and_leaves_no_sweep_behind` in `crates/protocol/tests/fleet/overload.rs`. `nor_are_those_that_are_too_many_for_one_machine` there passes with [the new timing core](../timing-core.md), on 11 draws of 11. None shows the memory, which needs real processes and a long run.

**Cost.** A host that comes back alone in a silent store can take 3 s longer to be found.

**Checked.** Four minutes at 600 a minute on 40,000 uneven hosts, on a busy machine, gave 2,296 verified, 71 refused, none `suspect` or wrong, and no relay named. The leader grew from 96 to 119 MB after the first minute.

**Still open.** The new core [holds sweeps back](../local-trouble.md) for a machine that cannot keep up, and refuses what it cannot take. But the half hour at 600 questions a minute on 400,000 agents has not been run again, so it is not shown that its spells of `suspect` are gone.
