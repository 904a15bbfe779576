# Journal

## The ten decisions that matter most

1. **[Every host answers every question.](receipts.md)** When only matches spoke, silence could mean "no", "lost" or "hidden", and three relays erased an outbreak of 40 hosts in 60 tries of 60. With a receipt from every host, that attack ends `suspect` or fails.
2. **[The count comes from the receipts, and a sketch backs it.](exact-count.md)** Scaling up a signed sample read 4,081 matches as anything from 3,897 to 4,303. Signatures from everyone [cost about 100 CPU-seconds a question](baseline.md).
3. **[Every store has a flow of its own.](flows.md)** One round trip and one rate for the whole fleet verified 0 of 60 questions once stores' links differed. Flows verified 900 of 900, and are slower where all links are alike.
4. **[Down is not hidden.](check-ins.md)** Agents check in, and [give notice](notices.md) of switching off, on a path that has no relay. So a fleet can be mostly asleep or partly broken without raising the amount that relays can hide.
5. **[One sweep carries all the waiting questions.](wide-sweeps.md)** Most of a question's cost is reaching the hosts, so up to 255 share a sweep, in [pages](pages.md) if need be. [One querier sweeps](shards.md), because dividing the stores among five was no faster.
6. **[Paths form a mesh.](paths.md)** With a tenth of the relays lost, it cuts off 0.1% of the agents, where three separate trees cut off 2%.
7. **[Hosts on a LAN answer together.](store-lans.md)** One of them polls the rest and vouches for nobody, which took a store's uplink from 707 bytes a host to 130.
8. **[A querier never trusts its own disk.](recovery.md)** At every start it asks the others what it may have forgotten, so an old or empty disk loses no saved answer. The price is that a bare majority cannot always restart.
9. **[A host that cannot tell never says no.](false-clean-answers.md)** A [stale fact](fresh-facts.md) or an [unfinished scan](indicators.md) fails the question, and the answer shows it.
10. **[Agents meter every question themselves.](bounded-questions.md)** We wrote our own evaluator for CEL, so that no question can cost a till more than 10 ms.

[bugs/](bugs/README.md) has a file for each bug that was found in 0.2.0, and [cost-of-the-fixes.md](cost-of-the-fixes.md) says what mending them cost. [full-size-after-the-fixes.md](full-size-after-the-fixes.md) has the targets that 400,000 agents then met and missed.

## How to read the rest

Each entry records one decision: the problem, the options with their figures, and what failed. [docs/](../docs) describes the present code, and these entries do not.
Many figures are from one run on a busy machine, and each entry says which. Every audit and attack here is internal: its author was in the project, though not the author of the code.

There have been four designs. The **baseline** (`de8f9df`) had every agent sign. The **first design** (`511407e`, also called round 1 or the first release) asked in waves, and judged the fleet by a secret roll call of 400 hosts.
**Round 2** (`bcc8b30`, release 0.1.0) had every host return a receipt, in trips of the whole fleet. The present design (`5bb9bfa`, release 0.2.0, and the fixes since) keeps the receipts, counts from them, and gives each store a flow. Since 0.2.1 the *sweeper* asks the fleet, where older entries say *leader*, and no querier is put on *trial*.

Entries marked † describe a design that was replaced, wholly or in part. Where later work showed a claim to be false, a note beside it says **Corrected**.
Entries name releases by their commits, and [the changelog](../CHANGELOG.md) has their numbers. [plain-words.md](plain-words.md) maps the older entries' words to today's. *Larkspur* is the lab's fleet of 400,000 hosts.

## Counting, and hiding

| Entry | What won | By how much |
|---|---|---|
| [whose-word-excuses-silence](whose-word-excuses-silence.md) | No grace for a crowd, and a canary in each store | A fifth that is kept closed is `suspect` from its first minute, and honest openings stay `verified`. |
| [receipts](receipts.md) | Every host answers, over a roll call | Two attacks that left 0 and 1 of 40 matches now end `suspect` or right, 860 times in 860 each. |
| [exact-count](exact-count.md) | Counting receipts and saving every host's state, over scaling up a sample | 4,081 matches had read as 3,897 to 4,303. A saved answer grew from 64 KB to 72. |
| [direct-path](direct-path.md) | Asking missing hosts without relays, up to the tolerance | Relays that hid a few matches left a `verified` 0, and now fail. |
| [calling-hosts-that-are-down](calling-hosts-that-are-down.md) | Two calls, and counting the receipt in the reply | A hidden host that is just back was missed in 75 draws of 4,000, and now in none. |
| [late-records](late-records.md) | A signed record beside the answer, which any querier can close | A host that is up to 10 s late is no longer lost. |
| [dormant-hosts](dormant-hosts.md) | A table of dormant keys, over removing and enrolling again | A returning till was outside 28 of 28 answers, and is now in all. |
| [opening-hours](opening-hours.md) | Learning each store's week, over shorter leases | 0 of 8,736 quarters of an hour were `suspect` in a modelled honest fleet of 400,000. |
| [readers](readers.md) | Evidence version 4, in which failed and absent hosts never say no | Chosen by reasoning. |
| [missed-matches](missed-matches.md) | Estimating unheard matches store by store, over two tests of silence | In a model, a hidden outbreak fell outside the interval up to 100% of the time, and now at most 2.8%. |
| [notices](notices.md) | A signed notice of switching off, over a higher tolerance | With 30% of hosts off, every answer was `suspect`. Now [none of 800 is](hiding.md#the-other-figures). |
| [check-ins](check-ins.md) | Taking a host for dead only while its neighbours check in, over a clock for the fleet | With 5% of hosts down for good, 330 of 330 answers were `verified`, and a hidden 3% stayed `suspect` for ten periods. The honest hour at full size still fails at reopening. |
| [earlier-matches](earlier-matches.md) | Remembering a silent host only for the question that it matched | An audit had 22 false alarms. Two causes now have tests, and the trials of hiding are no worse. |
| [naming-relays](naming-relays.md) † | Naming a relay only for three different hosts | Honest relays named under churn: 3, then 0. |
| [misleading-answers](misleading-answers.md) | A warning for versions compared as text, and a watch that shows any rise | A rise from 3 to 70 had shown no sign. |
| [false-clean-answers](false-clean-answers.md) | Reading all of a fact or failing, and warning of a question that cannot match | An internal search found 14 faults, among them mounts that were never scanned. |
| [before-and-after](before-and-after.md) | Running every known wrong answer again, and waiting for an away host from its first sign of life | All ten faults of `bcc8b30` are gone. False zeros beside a clone: 108 of 233, then 1 of 412. |
| [sketches](sketches.md) † | Lowest ranks with a roll call, over three other sketches | It flagged a hidden eighth 100% of the time, against 29 to 37%, but was blind to a hidden outbreak. |
| [waves](waves.md) † | Widening waves, over asking everybody to sign | 1,100 agents signed, and not 90,000. |
| [when-to-stop](when-to-stop.md) † | Stopping after the roll call and a lull, over waiting for relays | 0.4 s in the simulator, where the baseline took 2 s, but small counts came up short. |
| [dark-stores](dark-stores.md) † | One secret witness from each store in turn | A dark store was listed in 39 s. A partly hidden one never was. |
| [baseline](baseline.md) † | Nothing: it is what we measure against | About 100 CPU-seconds a question. |

## Speed and the network

| Entry | What won | By how much |
|---|---|---|
| [speed-of-0.3.1](speed-of-0.3.1.md) | The changes below, in turn with 0.3.0 at 400,000 hosts | Where an incident's time goes, and which targets were missed. |
| [at-the-limits](at-the-limits.md) | The promises among 400,000 hosts, with hostile relays and faults under load | No wrong or late answer. A querier's fault costs the questions that are over 2.3 s old. |
| [audit-of-0.3.1](audit-of-0.3.1.md) | The audit, before this release's last fixes | Nothing lost, and no wrong verdict. Fourteen rows broke. |
| [half-time](half-time.md) | Timing a sweep's work by its first half, over the lateness of its last hosts | One slow store got two thirds of the questions refused, and now gets none. |
| [briefs](briefs.md) | Keyed fingerprints for receipts, and whole hashes only for witnesses | A volley sends hosts 1.8 KB, and not 6.7. |
| [teams](teams.md) | One poll of a large segment for several parts | With five stores of 4,000 to 8,000 hosts, 400 of 400 questions were verified. |
| [one-asker-for-a-busy-link](one-asker-for-a-busy-link.md) | One relay for a large store while its link is busy | In simulated volleys, about a third as many hosts went unheard. |
| [the-sweepers-thread-again](the-sweepers-thread-again.md) | Less work on the sweeper's thread | It took 11 to 15% less CPU at 48,000 hosts. |
| [spare-tunnels](spare-tunnels.md) | One spare tunnel to each querier that gives no reply by UDP | Where that port is blocked, a hidden host was counted in 20 of 20 answers, against 8. |
| [flows](flows.md) | A flow for each store with one primary relay, over three relays at once | On the uneven fleet, 900 of 900 verified against 0 of 60, with a p99 of 3.0 s. The uniform fleet is slower than it was. |
| [where-the-time-goes](where-the-time-goes.md) | The merged timing core, at 400,000 hosts | A median of 2.5 to 2.8 s, against 2.8 to 3.1. At 600 a minute, 896 of 900 verified against 660. |
| [the-sweepers-thread](the-sweepers-thread.md) | Fewer lookups and recounts, found by replaying a sweeper's calls | A sweep takes about half as much of that thread. The aim was several times less. |
| [tunnels](tunnels.md) | WebSockets for hosts with no UDP, all asked as a sweep begins | With eight real hosts, 579 of 580 answers were verified at 20% loss, and 256 of 400 at 30%. |
| [a-million-hosts](a-million-hosts.md) | A million hosts, on 24 to 41 machines | At most a quarter of 120 questions a minute were verified, and on noisier machines next to none. The sweeper's thread needs 1.45 s a sweep. |
| [incident-load](incident-load.md) | Judging every change by an incident's load, at 400,000 hosts | 99.6% of an incident's questions were verified, against 46%. The p99 is 4.1 s, and no target was met in full. |
| [witnesses-in-turn](witnesses-in-turn.md) | A window on witnesses that follows their rate, over never refusing after a sweep has begun | It was the only one of five designs to pass the tests of both overloaded and stalled fleets. |
| [pages](pages.md) | A fountain code for a sweep's text, over copies or repeats | Of 20 long questions at once, 18 were verified in the best run and none in others, against 0 or 1 before. Large stores on narrow lines then leave hosts unheard. |
| [lookups](lookups.md) | Asking a few hosts directly, over a place in a sweep | At 400,000 hosts under an incident's load, a median of 0.37 s against 2.6 s. Only the slower run had monitors. |
| [closing-a-part](closing-a-part.md) | A fixed time after each part's bulk, over counting from its last news | Simulated sweeps closed up to 0.3 s sooner. At full size the median did not move. The rest of the wait is the patience that is promised. |
| [cost-of-a-query](cost-of-a-query.md) | Leaving witnesses to the primary, and visiting a flow only for news | In the simulator, 8,866 reports reached the sweeper, against 13,998. |
| [cost-of-an-answer](cost-of-an-answer.md) | One ranking of the fleet, and an index of names | Concluding an answer of 40 matches takes 12.8 ms, against 41.7. |
| [fixed-costs](fixed-costs.md) | Fewer knocks, relays that rest among many replies, and a lab that wakes its nodes less | A lone question fell from 19.7 CPU-seconds to 16 or 17, much of that from the lab's own waste. The target of 9 was missed. |
| [local-trouble](local-trouble.md) | Holding sweeps back from a stalled machine, and waiting for it | On virtual time, a stall of 2 s cost 49 answers of 90, and now none. |
| [healing](healing.md) | Skipping a dead hop, over promoting or removing relays | With the top relays dead, no answer had a count for 285 s, until an operator removed them. |
| [drills-at-full-size](drills-at-full-size.md) | What each fault costs among 400,000 hosts | No answer was wrong, but every fault missed its target. |
| [leaving-a-lossy-site](leaving-a-lossy-site.md) | Counting exchanges that later ones overtake, over timing them | A lossy site cost 6 of 64 questions, against 186 of 197. Only a rolling restart meets its target. |
| [farewells](farewells.md) | A notice of switching off in one datagram | 120,000 were saved in 1.6 s, against 40 s. |
| [audit-of-the-merge](audit-of-the-merge.md) | The audit, with a sweeper, healing, exact groups and hunts | Nothing lost, and no wrong verdict. Ten rows broke. |
| [extensions](extensions.md) | A version for each kind of link, and a number for each new field | In one upgrade, answers were verified again after 4.5 s, with agents of 0.2.1. |
| [datagrams-5](datagrams-5.md) | One break, over an adapter for version 4 | It showed that four tests of timing had passed by luck. |
| [shards](shards.md) | Checking replies on the leader's cores, over dividing the stores among the queriers | At best 2,400 a minute on 100 machines, against 1,000 and a target of 3,000. Sweeps now wait for the slowest stores, so sudden load makes no answer `suspect`. |
| [flows-trials](flows-trials.md) | The flows on 30 machines, and each rule switched off in turn | One capped machine made other stores wait 32% longer, and later 9%, against a target of 20%. Six rules gain nothing that we could measure. |
| [rules-worth](rules-worth.md) | 66 rules of the flows switched off in turn, and the tuning numbers counted | Two rules gained nothing and were deleted. There are 84 named numbers against 92, where the aim was half. |
| [speed](speed.md) † | Round 2's figures, against their targets | A p99 of 0.84 s, against a target of 0.7. 1,200 a minute, against the first design's 360. |
| [many-machines](many-machines.md) † | The same on separate machines | On 30, all 300 verified with a median of 0.98 s, against 170 of 180 and 3 s. |
| [one-sweep](one-sweep.md) † | Joining the leader's sweep, over waiting for the next | A median of 0.80 s against 1.15 s. At 600 a minute, 250 of 250 verified against 165 of 200. |
| [wide-sweeps](wide-sweeps.md) † | Up to 64 compressed questions in a sweep, over about 11 | Bursts of 48 cost 0.37 CPU-seconds a verified question, against 0.71. Sudden overload is handled worse. |
| [store-lans](store-lans.md) | A collector on each LAN, over asking each host | 130 bytes a host on the uplink, against 707. |
| [real-lans](real-lans.md) | Finding the segment from the subnet and its gateway | On real bridges, receipts took an eleventh of the bytes. |
| [layers](layers.md) | Two layers of relays, over three | A median of 0.68 s against 0.85 s. |
| [paths](paths.md) | A mesh, over three trees | With a tenth of the relays lost, 0.1% of agents are cut off, against 2%. |
| [copies-or-acks](copies-or-acks.md) | Copies, over acknowledgements and an erasure code | A p99 of 190 ms against 329, in a model. |
| [offload](offload.md) | UDP offload on by default | About 9.5 CPU-seconds a question, against 12.1. |
| [congestion](congestion.md) † | Relays retry in turn, only widespread or lasting loss slows a sweep, and a window bounds the hosts in flight | 30 of 30 verified on slow machines, against 0 of 24. In overload, 1,510 a minute against 470. |
| [rate-limit](rate-limit.md) † | Loss cuts the rate to what was delivered, and a rise that brings loss is taken back | 85 of 90 verified on slow machines without LANs, against 69. |
| [bursts](bursts.md) † | From the third trip on, relays send one more copy 100 ms later | On one very bad path, 21 of 2,000 not verified, against 281. |
| [starvation](starvation.md) † | Refusing as soon as a question cannot finish, and not repeating a silent fleet's probes | On a quarter of the cores, 40 of 40 verified at half size, against 0 of 50 at full size. In overload, no `suspect` answer against 37. |
| [tuning](tuning.md) † | Round 2's numbers in `tuning.rs` | |
| [growth](growth.md) † | Accepting work that grows with the fleet | Right at 4,000,000 agents, for 1.7 CPU-seconds a sweep at the querier. |
| [sweeps](sweeps.md) † | Spreading a sweep out, over sending waves in convoys | A p99 of 1.46 s against 1.62 s, which is within the noise. |
| [overrun](overrun.md) † | Slowing down on loss, and spacing copies | On 30 machines, 170 of 180 verified against 81 of 120. |
| [speed-of-round-1](speed-of-round-1.md) † | The first design, over the baseline | A tenth of the CPU and a sixth of the wait, at 50,000 agents. |

## Saving, and failing over

| Entry | What won | By how much |
|---|---|---|
| [what-a-successor-inherits](what-a-successor-inherits.md) | A successor keeps the direct path's replies, and missing hosts' tries | At full size, 2 of 189 questions missed around three faults, against 22 of 190 earlier. Other changes helped too. |
| [confirming-a-change](confirming-a-change.md) | A change is confirmed once a majority has applied it | A resumed querier can no longer have it overwritten. It costs one round trip. |
| [storage](storage.md) | One `fjall` database for the log and the answers | With 100,000 answers, a save takes 3.1 ms and a refill 28 s. |
| [recovery](recovery.md) | Asking the others at every start, over trusting the disk | None of 65,928 answers was lost. A weaker rule fails four tests. |
| [ledger-formats](ledger-formats.md) | One number for the store, the backup and the peers | The data of two earlier releases opens whole, in tests. |
| [resumed-snapshots](resumed-snapshots.md) | A 404 only on the word of four disks of five | A resumed querier no longer denies a saved answer. |
| [spare-versions](spare-versions.md) | Writing each version of the registry twice, over entries that stand alone | One destroyed change loses no later version. |
| [idempotency](idempotency.md) | The saved answer or a 503, over an unsaved count with a warning | Repeats that got another answer: 9, then 0. |
| [leader-calls](leader-calls.md) | Electing at once, over a random wait | Saves stall for 136 ms when the leader is killed, against 1,053. |
| [takeover](takeover.md) | A sweeper apart from the leader, and a successor that resumes its sweeps | On the draft, a lone question whose sweeper froze took 1.6 to 2.3 s, against 2.3 to 2.9. |
| [what-a-sweeper-must-know](what-a-sweeper-must-know.md) | Holding every sweep against a sync, with no shortcut for the leader | Chosen by reasoning. |
| [failover](failover.md) † | Handing the lead on, over each querier sweeping | With the leader killed, 1.1 to 1.2 s against 2.1 to 2.3 s. |
| [failover-and-admission](failover-and-admission.md) | Probing a querier, over hedging. Fair shares, over quotas | A frozen querier costs 0.7 s. Beside a greedy token, 11 of 12 questions got in. |
| [forwarding](forwarding.md) † | Keeping every attempt open when a leader is lost, by one rule in the service and the simulator | Chosen by reasoning. 38 of 38 simulated answers were as expected through a crash. |

## Running a fleet

| Entry | What won | By how much |
|---|---|---|
| [evidence-6](evidence-6.md) | A new version of evidence, for just those grouped answers that need it | An old agent no longer makes a grouped answer `incomplete`. |
| [finding-a-script](finding-a-script.md) | Finding a brief script by where it was called | Runs with no hash fell from 20 of 20 to none. |
| [older-agents](older-agents.md) | A table of the release that last changed each fact, with a fallback that believes no older agent | Four questions that gave a `certain` 0 during an upgrade now allow for the old host. |
| [one-sender](one-sender.md) | One bounded sender for every webhook, which has all the guards | It mended five bugs that each sender had in part. |
| [callers-say-what-they-mean](callers-say-what-they-mean.md) | Asking the caller, where two meanings send the same request | Plain scripts change in two rare cases. |
| [changing-the-registry](changing-the-registry.md) | Batched versions, fetched as signed deltas | 50 of 50 answers right, at 1,000 changes a minute. |
| [compacting-the-registry](compacting-the-registry.md) | A snapshot, over replaying every change | After a day, a backup of 65 MB against 366, and a start in under 1 s against 4. |
| [restoring-the-registry](restoring-the-registry.md) | Secrets tied to keys, and versions to the clock | A restore no longer convicts honest relays. |
| [keepsakes](keepsakes.md) | A sealed record at 16 relays, over an admin's word or a timer | A restored fleet is whole in seconds, with no revocation repeated. |
| [vouching](vouching.md) | Locking the ledger until a keeper or an operator vouches, over letting in the first admin | No revoked token works after a rollback, and restarting a minority costs nothing. |
| [no-majority](no-majority.md) | Confirming with a majority for each request, and codes for doubts | Five minutes of wrong intervals and revoked tokens went. An outage needs an operator. |
| [cost-of-proof](cost-of-proof.md) | The rules of proof, together, at full size | No change in the wait or the CPU. |
| [moving-a-store](moving-a-store.md) | Check-ins at a pace that the queriers set | Every 30 s, against up to ten minutes. |
| [new-relays](new-relays.md) | A place for a relay only once it answers pings | With nine that never started, 10 of 10 hosts were heard, against none. |
| [connections](connections.md) | Four bounded pools, over quotas by address | 10,000 stalled connections take 62 MiB, against 4,120. |
| [rotating-keys](rotating-keys.md) | One rotation for every secret, and a sweep that says when to switch | 258 of 258 verified through a rotation at 400,000 hosts. |
| [clones](clones.md) | Listening for a twin before answering, over a token on disk | False `verified` zeros about a copy: 51 of 80, then 0. |
| [handover](handover.md) | A run ends by showing a secret, over dates on disks | A no needs proof that no earlier machine is left. |
| [overtaken-receipts](overtaken-receipts.md) | A notice says which runs it has dealt with | A host that restarted twice was doubted in 6 tries of 6, and now in 0 of 8. |
| [runs-in-keepsakes](runs-in-keepsakes.md) | Keepsakes hold the runs that had no leave, and those that left another open | Four tests had a certain 0 after a restore. A keepsake grows by up to 215 KB for each kind. |
| [runs](runs.md) | A key for each run of an agent, over roll calls | Only the run that the ledger names can say no. |
| [enrolment](enrolment.md) | A store from a list of subnets, and a token's uses counted with the registry's version | 10,000 hosts enrolled in 22 to 31 s, with every answer `verified`. In two more runs on a busy machine, a quarter were not. |
| [signed-requests](signed-requests.md) | A challenge for each request, and replies encrypted to the agent | Replays that fetched the secrets after a querier was shut out: 6 of 6, then 0. |
| [revoking](revoking.md) | Rotating after a revocation, and trusting tokens for five minutes while cut off | Chosen by reasoning. |
| [sign-on](sign-on.md) | A session as a token in the ledger, over a cookie | Chosen by reasoning. |
| [sensitive-facts](sensitive-facts.md) | Judging an answer when it is read, over a flag saved with it | A password in a group was at three routes for every reader, and is now at none. |
| [streams](streams.md) | Pages of the ledger from a cursor, over an open connection | No line was lost or repeated as leaders and followers died. |
| [windows](windows.md) | One agent with a `platform/` module in each crate, and an MSI built on Debian | Three Linux hosts and three under Wine gave one verified answer. It has not run on Windows. |

## Questions and facts

| Entry | What won | By how much |
|---|---|---|
| [every-reading-of-a-library](every-reading-of-a-library.md) | Knowing a library by its content, and keeping every reading | On real packages, 0 false noes in 396 questions, against 13. A patched host fails 4% of its verdicts. |
| [reading-advisories-whole](reading-advisories-whole.md) | Readers that report whatever they leave over | Chosen by reasoning. |
| [hunts-believe-a-no](hunts-believe-a-no.md) | Binding each reply to its request, and a no that has lasted | Seven ways to show a match as clean are gone. Hunts end up to ten minutes later. |
| [bounded-questions](bounded-questions.md) | Our own metered evaluator, over the library's | The worst question takes 4.6 ms. A simple one takes 426 ns, against 1,066. |
| [values](values.md) | Reading a version, an address or a name as an advisory means it | The order agrees with real `dpkg` and `rpm` on 6,000 pairs each. |
| [what-a-host-has-seen](what-a-host-has-seen.md) | Lists that are known in part, over dropping them whole | A host confirms what it has seen, and fails on the rest. |
| [host-facts](host-facts.md) | A thread for each source, and packed facts | 21 MB among 3,000 processes, against 30. |
| [fresh-facts](fresh-facts.md) | Reading again only the processes that have run | A new process is seen in 3.3 s, against 215 s, for 0.41% of a core. |
| [facts-for-hunters](facts-for-hunters.md) | Hashing programs on their own thread, and one list of processes for all readers | An idle agent takes 0.14% of a core, against 0.10% before. |
| [history](history.md) | eBPF over the other sources of events, and a record that knows its gaps | A program that ran for 7 ms was found an hour later. |
| [monitors](monitors.md) | Firing on receipts, with a margin for recovery | A steady count near its threshold fires once in a week, against up to 2,569 times. |
| [monitor-matches](monitor-matches.md) | A monitor's matches in the ledger, over the querier's memory | An unplugged match and a killed leader gave a false recovery, and now give none. |
| [monitor-clearing](monitor-clearing.md) | Recovering only on the word of the hosts that could match | With a twentieth of 10,000 hosts away, a cure was seen in 4 s. |
| [when-a-host-last-matched](when-a-host-last-matched.md) | A time for each unconfirmed host alone | Chosen by reasoning. |
| [monitor-owners](monitor-owners.md) | The last to set a monitor owns it, and owners take turns | One analyst could take 200 places, and now 20. |
| [monitor-proof](monitor-proof.md) | Health from the last check, and saying it again whenever the webhook's view is unknown | Under load, 83 of 200 monitors were shown as `ok` with no check. |
| [trend](trend.md) | One comparison for both directions, over the hosts that both answers heard | A fall from 100 to 0 was "No clear change". |
| [exact-groups](exact-groups.md) | A fingerprint in each receipt, over a value in each witness | A value on 5 hosts of 3,204 was missing from about half of the answers, and is now counted. |
| [census-and-groups](census-and-groups.md) † | Keeping a sweep's receipts, and a group value in each witness's seal | A census of 387,000 matches takes 0.6 s. 99.7% of the groups' intervals hold the truth. |
| [indicators](indicators.md) | Agents fetch a signed list, and scan in a child process | All 400,000 were served in 40 s. |
| [content](content.md) | Signed pieces through relays and LANs | 10,000 addresses reached 90% of 400,000 hosts in 11 to 20 s. It missed its targets at that size. |
| [feeds-and-an-idle-agent](feeds-and-an-idle-agent.md) | Nine publishers' advisories against a separate search, and what the fixes to facts cost | At `482f67fe`, no indicator was lost unsaid in 2,126 files, and a few sources were taken unsaid. An idle agent takes 0.06% of a core more than at `9816bd34`. |
| [lists](lists.md) | One table for four kinds of list, searched in place, with each answer tied to a version | 200,000 entries, where a question held 44 addresses. |
| [questions-that-can-only-say-no](questions-that-can-only-say-no.md) | One declaration of the facts, and a no that holds under both readings | 311 source packages' names on one Debian machine were a plain no. |
| [feeds-with-two-readings](feeds-with-two-readings.md) | Asking, over guessing | 244 of 253 real files need no option, and six of the rest had listed a source. |
| [memory-of-feeds](memory-of-feeds.md) | JSON read a level at a time, and one feed at a time | One feed took a querier to 870 MB, and now to 140. |
| [hash-index](hash-index.md) | One index of every local disk, for all hash indicators | On 209,000 files, 40 s of CPU at first and 3 s a scan. |
| [finding-libraries](finding-libraries.md) | Scanning often only after a question, and no guess at a jar's group | It found all 668 libraries that syft did, one without a version, for 0.025% of a core when idle. |
| [what-a-scan-did-not-read](what-a-scan-did-not-read.md) | Searching each container's tree, less what was seen, and one list of reasons to skip | A miner in a container's `/tmp` was `clean`. |
| [preloaded-libraries](preloaded-libraries.md) | Starting again with the C library first | A `readdir` filter had hidden a process. |
| [beside-a-command](beside-a-command.md) | Every variable's name, and only some values | `LD_PRELOAD` in a unit was in no fact. |
| [yara-x](yara-x.md) | `boreal` with mended headers, over `yara-x` | Of 2,451 damaged files, a match was missed in none, against 905. |
| [large-files](large-files.md) | Scanning in pieces, with rules that admit what they cannot tell | A marker in 65 MiB was called clean. One in 2 GiB is found within 18 MB. |
| [host-page](host-page.md) | A host sends its files over HTTPS when a question asks, over group values in pieces | Chosen by reasoning. Ten indicators take one question and 0.4 s. |
| [console](console.md) | A sentence before the count, and no framework | Chosen from screenshots. |
| [hunts](hunts.md) | Short hashes over the path with no relay, over text or a dictionary | 757 bytes up for each host, against 1,889. |
| [reports](reports.md) | A page that is drawn again from the evidence that it carries | Chosen by reasoning. |
| [python-client](python-client.md) | One package, over keeping the example beside it | It found two faults in the example's verifier. |

## Internal attacks and audits

| Entry | What was done | What it found |
|---|---|---|
| [fixes-of-0.3.1](fixes-of-0.3.1.md) | The fixes since 0.3.0, tried by testers who had not written them | What they cost, and what has not been checked. |
| [loosened-checks](loosened-checks.md) | Restoring 24 checks that had got looser | Most are strict again, or are expected failures. |
| [hiding](hiding.md) | Every hostile mode, against outbreaks of every shape | No miss in 9,648 simulated answers. In 4.9%, the lost matches were only listed. |
| [accounting-trials](accounting-trials.md) † | Every trial again, after the changes to retries | No match vanished. The first seconds of a hidden fifth are too slow, and loss in bursts gives false alarms. |
| [attack-on-receipts](attack-on-receipts.md) | An attack by someone who had not written it | Twelve holes, all fixed, and five attacks that worked in part. |
| [attack-on-retries](attack-on-retries.md) | Another, on retries, pacing and handover | Eight holes, all fixed, and two limits. |
| [attack-on-check-ins](attack-on-check-ins.md) | Another, on hosts that are away or cut off, and on naming | Seven holes, all fixed, and three limits. |
| [attack-on-flows](attack-on-flows.md) | Two more, on the flows | Thirteen holes fixed, and the limits that are left. |
| [attack-on-shards](attack-on-shards.md) | Another, on batched checks, wide sweeps and shared queries | Six holes, all fixed, and five limits. One let an analyst's short timeout hide matches from another. |
| [attack-on-values](attack-on-values.md) | Another, on versions, spellings, logs and feeds | Of 59 questions aimed at weak spots, 39 were wrong and 12 still are. Of 27 feeds, 15 were misread and none still is. |
| [audit](audit.md) | A separate recorder and checker, under faults | With flows, at 20,000 agents, no answer was wrong or lost. On an uneven fleet and a busy machine, some due answers were not `verified`. |
| [audit-of-0.2.1](audit-of-0.2.1.md) | The same audit, with more scenes, on this release's fixes | Nothing was lost or miscounted. Every run had some due answers that were refused or `incomplete`. |
| [audit-after-the-fixes](audit-after-the-fixes.md) | The listed promises again, with every node as its own process | Nothing was lost. One saved answer missed a new clone, and in most early runs some answers that were due as `verified` were not. |
| [audit-of-every-no](audit-of-every-no.md) | Again, with the path with no relay, runs and dormant hosts | 77 of 79 rows were kept, and no host said no wrongly. Earlier runs found two holes in that path. |
| [audit-of-the-timing-core](audit-of-the-timing-core.md) | Again, with late records and lists | Refusals after a leader was killed, a clone that was reported 12 s late, and a monitor's count that its answer lacks. |
| [replaced-tests](replaced-tests.md) | A second person's review of changed fault tests | Most were as strict. Four are looser for a reason, and the rest were tightened. |
| [attack](attack.md) † | Two attacks on the first design | Ten holes, all fixed. They missed the worst. |
| [lying-relays](lying-relays.md) † | Six hostile modes | The targets were met, by attackers that were too weak. |

## Reading the code

| Entry | What was done | What it found |
|---|---|---|
| [newcomer](newcomer.md) | A stranger followed one query, and added a metric | Ten places to get lost, and four rules in the protocol's description that were out of date. |
| [crates](crates.md) | Each role became a crate, and the agent a program of its own | A host installs 10.0 MB instead of 30.4. Answers are no slower, and a first build is 8% dearer. |
| [querier-layers](querier-layers.md) | The querier became a crate for each layer | Only the top one depends on the HTTP server, and a relay on no YARA engine. |
| [libraries](libraries.md) | Each job done by hand was tried against a library | Three were replaced. `roaring` is about 50 times slower for seats, and `procfs` cannot read a process whose name is not UTF-8. |
| [releasing-0.3.0](releasing-0.3.0.md) | Misleading advice was mended, and metrics were added for backups and certificates | Four shipped alerts had fired on a healthy fleet. |
| [four-incidents](four-incidents.md) | The four guides were worked on 12 real agents | Three wrong no's, from unclear tables of versions and from hosts that had just restarted. |
| [operator](operator.md) | The operations guide under systemd, and the tests under stress | A restore that left the fleet down, a querier that was ready without a majority, and ten smaller faults. |
| [guide](guide.md) | A new user went from nothing to a mixed fleet, and from an alert to the file | Eleven things misled or blocked them. |
| [whole-readings-of-logs](whole-readings-of-logs.md) | Only a snapshot, or alerts that add up to Suricata's counter, say no | Seven expected failures and 500 lines went. Differential queries lose their no. |
| [every-kind-of-socket](every-kind-of-socket.md) | Asking the kernel for each unlisted socket's protocol, and the recorder for those in other namespaces | No kind is denied on Linux. |
| [missed-boots](missed-boots.md) | Time switched off needs the journal's or wtmp's word | The agent's guesses about boots went. |
| [an-older-recorder](an-older-recorder.md) | The record names its recorder's release | After an upgrade, `seen` says no only of the time since. |

## The lab

| Entry | What won | By how much |
|---|---|---|
| [rig](rig.md) | Delivering on 5 ms ticks, over 1 ms | About a sixth less CPU. |
| [uneven-lab](uneven-lab.md) | An uplink for each store, with one queue and shared outages | The old protocol overfilled DSL queues until they dropped 56%. |
| [simulator](simulator.md) | Seeded faults on virtual time, with real signatures | At first 92 of 200 seeds failed. The first 10,000 now pass, and later ones found six more faults. |
| [timing-core](timing-core.md) | One estimator, retry rule, controller and closing rule | Better on the uneven fleet, and slower on the uniform one. It was merged after 0.2.1. |
| [draft-of-0.3.0](draft-of-0.3.0.md) | That core, with takeover, hunts and exact groups | It failed CI, and missed nearly every target. Most of it was mended and merged after 0.2.1. |
| [scoreboard](scoreboard.md) | Fixed scenes on fresh seeds, with prices for computing, and one judge | It found two faults of `23f36eb5`. Near saturation it is kinder than real sockets. |
| [checking](checking.md) | Recording first, and judging afterwards | It caught a querier that was weakened on purpose, within 75 faults. |
| [judging-counts](judging-counts.md) | Holding every count against the truth | `bench` had passed exact counts that lacked 9 of 80. |
| [promises-up-to-9816bd34](promises-up-to-9816bd34.md) | Past runs against the promises | Three of the five were known to fail against an attacker. |
| [contradictions-about-answers](contradictions-about-answers.md), [about hosts](contradictions-about-hosts.md) | Settling 28 places where documents disagreed | The weaker side stands in most, each with its reason. |
| [a-hidden-fifth](a-hidden-fifth.md) | Hiding a fifth of 8,000 agents, on real sockets | Nearly every answer is `suspect`, but not for flooded stores at opening time, nor always beyond the machine's capacity. |
| [strict-checks](strict-checks.md) | Bringing back the tests and audit rows that had been loosened | Two scenes now pass on every seed, and six have an expected failure. |
| [tests-side-by-side](tests-side-by-side.md) | Pools of tests, and a namespace for each fleet | CI took 48 minutes. |
| [format-samples](format-samples.md) | Sample bytes, made from the types | A new field or variant fails a test. |
| [renamed-tests](renamed-tests.md) | Names that stand alone | It lists the old and new names. |
| [second-reading-of-the-rules](second-reading-of-the-rules.md) | Another reader of every test that the rules of proof changed | Eight were too loose, and one hid a regression. |
| Tests that the merge changed: [closing](merge-tests-of-the-closing-rule.md), [direct path](merge-tests-of-the-direct-path.md), [formats and groups](merge-tests-of-formats-and-groups.md), [relays and takeover](merge-tests-of-relays-and-takeover.md), [service](merge-tests-of-the-service.md), [lab](merge-tests-of-the-lab.md) | Each old test beside its successor | They list what changed, and why. |
| [second-reading-of-the-merge](second-reading-of-the-merge.md) | Other models read those changes | Ten kinds had become weaker, and were mended. One loss has no successor. |
| [second-reading-of-wide-sweeps](second-reading-of-wide-sweeps.md) | Another model read pages, lookups, turns and libraries, and their changed tests | Three faults, all mended. Three replaced tests are less strict. |
