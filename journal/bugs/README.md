# Bugs

Reviews and fault runs of commit `5bb9bfa` found 81 bugs, numbered here from the worst. Most had one root: where the system did not know, it said "no", "fine" or "current".
Each file says how the bug showed, its cause, the fix, its test and what the fix cost. Those with no number were found on the way. *Checked* means that somebody who did not write the fix has tried to break it.

| | Bug | State | Checked |
|--:|---|---|---|
| 1 | [At 400,000 agents an honest fleet falls into a storm of repeats](01-collapse.md) | partly fixed | yes |
| 2 | [Replacing a querier under its old DNS name splits the ledger](02-replacement-under-the-same-name.md) | fixed | yes |
| 3 | [One wrong clock makes retention delete a new answer, or stops retention](03-one-clock-decides-retention.md) | fixed | yes |
| 4 | [A disk from before a restore is accepted, and can replace the ledger](04-disk-from-before-a-restore.md) | partly fixed | yes |
| 5 | [A damaged store is deleted although it holds the last copy of an answer](05-damaged-store-deleted.md) | partly fixed | yes |
| 6 | [A torn backup is reported as written](06-torn-backup.md) | fixed | yes |
| 7 | [One group value makes a saved answer unreadable](07-unreadable-group-value.md) | fixed | yes |
| 8 | [With three queriers, an answer on two disks reads back as saved](08-two-disks-read-as-saved.md) | fixed | yes |
| 9 | [The interval rules out hosts that were not heard](09-interval-rules-out-unheard-hosts.md) | fixed | yes |
| 10 | [A host that is 400 ms slower than its store is never counted](10-late-host-never-counted.md) | partly fixed | yes |
| 11 | [A rewording, or other questions, turns `suspect` into `verified`](11-rewording-forgets-hidden-matches.md) | partly fixed | yes |
| 12 | [A querier that was cut off or paused saves answers from an old registry](12-answers-from-an-old-registry.md) | fixed | yes |
| 13 | [Replayed hellos or requests take a host out of the count](13-replayed-datagrams.md) | partly fixed | yes |
| 14 | [A stolen agent answers for other hosts and stores](14-agent-answers-for-another-host.md) | fixed | yes |
| 15 | [Hosts that opened while there was no majority pass for switched off](15-opened-without-a-majority.md) | fixed | yes |
| 16 | [After another caller's short timeouts, a new leader gives a `verified` 0](16-new-leader-gives-up-on-slow-stores.md) | fixed | yes |
| 17 | [A new leader forgets a clone](17-new-leader-forgets-a-clone.md) | fixed | yes |
| 18 | [One question that reads `host` freezes the leader](18-costly-scope.md) | fixed | yes |
| 19 | [A reader's requests starve the protocol's thread](19-reader-starves-the-protocol.md) | fixed | yes |
| 20 | [A revoked admin makes a new admin token](20-revoked-admin-makes-a-token.md) | fixed | yes |
| 21 | [`verify --fleet-key NEW` passes a retired key's forgery off as the new key's](21-retired-key-passes.md) | fixed | yes |
| 22 | [Suricata's alerts are lost at a rotation or a restart](22-alerts-lost-at-rotation.md) | fixed | yes |
| 23 | [Files that match a YARA rule are called clean](23-yara-matches-called-clean.md) | fixed | yes |
| 24 | [The packaged unit hides kernel modules and `/dev`](24-unit-hides-files.md) | fixed | yes |
| 25 | [A process name of over 15 bytes never matches](25-long-process-names.md) | fixed | yes |
| 26 | [Any local user hides a file by renaming it all the time](26-renamed-file-hides.md) | partly fixed | yes |
| 27 | [Packages from an unfinished dpkg run are denied, and so is the newer of two versions](27-packages-denied.md) | fixed | yes |
| 28 | [Patterns, times and durations differ from CEL's](28-differences-from-cel.md) | fixed | yes |
| 29 | [A file that was changed through a memory map stays clean](29-mapped-write-stays-clean.md) | fixed | yes |
| 30 | [Dead osquery and Suricata logs pass for fresh, and three smaller facts are wrong](30-dead-logs-and-small-facts.md) | fixed | yes |
| 31 | [After a restore, hosts may answer from an older rule of the same name](31-old-rule-after-restore.md) | fixed | yes |
| 32 | [A querier that is cut off shows old state as current](32-old-state-shown-as-current.md) | fixed | yes |
| 33 | [A monitor recovers while its question fails on most hosts](33-monitor-recovers-while-hosts-fail.md) | fixed | yes |
| 34 | [A monitor stays quiet while its matches go silent in turn](34-matches-go-silent-in-turn.md) | fixed | yes |
| 35 | [The console's form changes a monitor's question](35-form-changes-the-question.md) | fixed | yes |
| 36 | [A firing monitor recovers after the upgrade from 0.1.0](36-monitor-recovers-after-upgrade.md) | fixed | yes |
| 37 | [Monitors read `ok` while nothing is checked](37-monitors-ok-while-unchecked.md) | fixed | yes |
| 38 | [One analyst keeps nearly all monitors from firing, and crowds out other analysts](38-analyst-crowds-out-monitors.md) | fixed | yes |
| 39 | ["No, it does not match", of a host on which the question failed, or that was revoked](39-no-of-a-host-that-did-not-say-so.md) | fixed | yes |
| 40 | [The Ask page shows an earlier question's answer under a later question](40-earlier-answer-under-later-question.md) | fixed | yes |
| 41 | [A clock that was briefly ahead turns restarted hosts into clones](41-clock-ahead-makes-clones.md) | fixed | yes |
| 42 | [`tallyproof ask` takes up to 14 s, or has the wrong exit code](42-ask-outlasts-its-deadline.md) | fixed | yes |
| 43 | [A firing monitor's new webhook is never told](43-new-webhook-never-told.md) | fixed | yes |
| 44 | [A new leader says that every store is heard while some are dark](44-new-leader-hears-every-store.md) | fixed | yes |
| 45 | [Later warnings are dropped, two lists are cut short, and a misspelt store has no warning](45-warnings-and-lists-dropped.md) | fixed | yes |
| 46 | [A blocked log hangs a querier](46-blocked-log.md) | fixed | yes |
| 47 | [Some damage to a file aborts the querier at every start](47-damage-aborts.md) | fixed | yes |
| 48 | [A querier that was once replaced cannot be replaced in an outage](48-replacement-in-an-outage.md) | fixed | yes |
| 49 | [One disk that stays full keeps four freed ones waiting](49-one-full-disk.md) | fixed | yes |
| 50 | [After a restore, a revoked host cannot be revoked again](50-revoking-after-a-restore.md) | fixed | yes |
| 51 | [A relay's enrolment token stops all the queriers answering](51-relay-token-ties-up-threads.md) | fixed | yes |
| 52 | [A reader fills a querier's memory, or makes questions late](52-reader-fills-memory.md) | fixed | yes |
| 53 | [A node puts off its own revocation, and `relay remove` hangs during a rollout](53-node-puts-off-its-removal.md) | fixed | yes |
| 54 | [Replacing a relay's key keeps the old key](54-relay-keeps-its-old-key.md) | fixed | yes |
| 55 | [New stores are given quarantined or dead relays](55-new-stores-get-bad-relays.md) | fixed | yes |
| 56 | [One agent's key fills the audit log](56-agent-fills-the-audit-log.md) | fixed | yes |
| 57 | [One silent sweep forces a rotation that was waiting for `--force`](57-silent-sweep-forces-a-rotation.md) | fixed | yes |
| 58 | [A torn last write counts as damage](58-torn-write.md) | fixed | yes |
| 59 | [One bit in the journal undoes a revocation](59-journal-bit.md) | fixed | yes |
| 60 | [An interrupted refill of a very large ledger never ends](60-endless-refill.md) | fixed | yes |
| 61 | [A power cut after enrolment leaves an agent that never starts](61-empty-config.md) | fixed | yes |
| 62 | [A restore strands hosts and relays](62-restore-strands-nodes.md) | partly fixed | yes |
| 63 | [Relays that move, or are removed, are lost or kept on](63-relays-that-move-or-leave.md) | fixed | yes |
| 64 | [Retention, replacing a querier and some scans leave no audit entry](64-unaudited-changes.md) | fixed | yes |
| 65 | [One relay makes the Python verifier reject all later evidence, and one file hangs it](65-python-verifier.md) | fixed | yes |
| 66 | [`follow --output` repeats lines after a full disk](66-follow-repeats.md) | fixed | yes |
| 67 | [Sign-on accepts an unverified address, and anyone on the machine can read the ledger](67-unverified-address-and-open-files.md) | fixed | yes |
| 68 | [A parent amplifies a flood, and an agent answers an old sweep or forgets an open one](68-invented-orders-and-old-sweeps.md) | fixed | yes |
| 69 | [The lead moves for ever while no host answers](69-lead-moves-while-the-fleet-is-dark.md) | fixed | yes |
| 70 | [Questions about one store are `verified` while over a fifth of the fleet is hidden](70-narrow-questions.md) | fixed | yes |
| 71 | [Two kinds of forger are never named](71-unnamed-forgers.md) | partly fixed | yes |
| 72 | [`verified` answers lack whole stores that have an honest route](72-stores-with-an-honest-route.md) | partly fixed | yes |
| 73 | [A frozen leader spoils a whole burst](73-frozen-leader-spoils-a-burst.md) | fixed | yes |
| 74 | [A leader that reaches less than the others keeps the lead, or blames the hosts before it gives way](74-a-leader-that-hears-less.md) | partly fixed | yes |
| 75 | [Honest relays are named, in three ways](75-honest-relays-named.md) | fixed | yes |
| 76 | [Relays swamp a large store on DSL](76-relays-swamp-a-narrow-store.md) | fixed | yes |
| 77 | [A question waits so long that its sweep cannot finish](77-no-time-left-for-the-sweep.md) | fixed | yes |
| 78 | [Going from eight relays to nine, or back, silences the fleet](78-ninth-relay.md) | fixed | yes |
| 79 | [24 of 7,500 fresh simulator seeds fail](79-failing-seeds.md) | partly fixed | yes |
| 80 | [Half an hour at 600 a minute had spells of `suspect`](80-spells-under-long-load.md) | partly fixed | yes |
| 81 | [Two tests failed once, the fuzzer's harness overflows, `scripts/idle-agent` fails, and SIGHUP ends a querier](81-tests-and-scripts.md) | fixed | yes |
|  | [A monitor that gets no answers looks fine to its new webhook, and on the command line](new-a-blind-monitor-looks-fine.md) | fixed | yes |
|  | [An agent is deaf while another program deletes network interfaces](new-a-busy-kernel-deafens-an-agent.md) | fixed | yes |
|  | [A relay that crashes forgets the addresses of hosts that have just enrolled](new-a-crashed-relay-forgets-new-hosts.md) | fixed | yes |
|  | [A question waits at a deposed leader that never hears of its successor](new-a-deposed-leader-keeps-a-question.md) | fixed | yes |
|  | [A dropped file that is not JSON leaves the default in its place](new-a-file-that-is-not-json-leaves-a-default.md) | fixed | yes |
|  | [A leader that was frozen in a check rests as long again](new-a-frozen-leader-rests-as-long-again.md) | fixed | yes |
|  | [A question is refused although its leader only froze for a moment with the answer in hand](new-a-frozen-leaders-answer-is-thrown-away.md) | fixed | no |
|  | [A host that was cut off when a rotation began is slow to be heard again](new-a-host-is-slow-to-return-after-a-rotation.md) | partly fixed | yes |
|  | [A hung disk stalls a relay, or an agent that gets new keys](new-a-hung-disk-stalls-a-relay.md) | fixed | yes |
|  | [A large store on DSL is swamped in about one run in five](new-a-large-store-on-dsl-is-swamped.md) | fixed | yes |
|  | [A lost journal file mixes old data into the new](new-a-lost-journal-mixes-old-data-into-new.md) | fixed | yes |
|  | [A resumed querier takes questions on a fact that has become sensitive](new-a-mark-made-during-a-pause.md) | fixed | yes |
|  | [A program that keeps handing over to a child is never among the processes](new-a-process-hands-over-to-its-child.md) | fixed | yes |
|  | [A revoked token reads and asks at a querier that has caught up](new-a-revoked-token-reads-what-is-new.md) | fixed | yes |
|  | [A test's save waits behind other writes to the disk](new-a-save-waits-behind-the-build.md) | not a bug | yes |
|  | [A querier that is slow to catch up shows a new answer to a revoked token](new-a-slow-querier-shows-a-new-answer-to-a-revoked-token.md) | fixed | yes |
|  | [A sweep that stalls at first gives up stores that it has hardly asked](new-a-stalled-sweep-gives-up-early.md) | fixed | yes |
|  | [A stolen agent can have an honest primary replaced](new-a-stolen-agent-deposes-the-primary.md) | open | yes |
|  | [A new leader takes a host that has just come back for away](new-a-trial-forgets-returns.md) | fixed | yes |
|  | [One querier that is down or cut off silences the Prometheus alerts](new-alerts-that-one-querier-silences.md) | fixed | yes |
|  | [A Windows file's alternate data streams are not read](new-alternate-data-streams-are-not-read.md) | not a bug | no |
|  | [A stall dates an answer after its reply](new-an-answer-dated-after-its-reply.md) | fixed | yes |
|  | [An interval that assumed chance is shown as certain](new-an-old-interval-passes-for-certain.md) | fixed | yes |
|  | [A dropped file that is a broken link leaves the default in its place](new-broken-link-leaves-a-default.md) | fixed | yes |
|  | [Calls to a busy leader are given up while it is replying to them](new-calls-to-a-busy-leader-are-given-up.md) | fixed | yes |
|  | [`check` ignores the queriers' call for an operator](new-check-ignores-a-call-for-an-operator.md) | fixed | no |
|  | [A clone waits at a querier that is cut off, and that querier says no](new-clone-waits-at-a-cut-off-querier.md) | fixed | yes |
|  | [The console drops a question that is asked just after a link is followed](new-console-drops-a-question-after-a-link.md) | fixed | yes |
|  | [Five more seeds left a host or a witness out](new-five-seeds-that-left-a-host-or-a-witness-out.md) | fixed | yes |
|  | [A crash at the first boot leaves the queriers waiting for an operator](new-half-made-store.md) | fixed | yes |
|  | [Matches that all their relays hide look like crashed hosts](new-hidden-hosts-look-crashed.md) | partly fixed | yes |
|  | [Some advisories number a product otherwise than its package does](new-versions-that-only-a-name-explains.md) | fixed | no |
|  | [Relays can hide hosts that the path with no relay does not ask](new-hosts-that-the-direct-path-does-not-ask.md) | partly fixed | no |
|  | [An answer from a kept store cannot be checked without its registry](new-kept-answer-of-a-lost-registry.md) | partly fixed | yes |
|  | [A querier that lags calls a new host a stranger](new-lagging-querier-refuses-a-new-host.md) | fixed | yes |
|  | [Answers from a kept store make a host's search claim too much](new-late-answers-overstate-a-search.md) | fixed | yes |
|  | [A look-up by POST passes for current](new-look-ups-by-post-pass-for-current.md) | fixed | yes |
|  | [A monitor rests before it confirms that hosts are hidden](new-monitor-is-slow-to-say-suspect.md) | partly fixed | yes |
|  | [A package database or a process that is out of reach passes for absent](new-out-of-reach-passes-for-absent.md) | fixed | yes |
|  | [A relay is named for a store whose hosts do not know of it yet](new-relay-named-for-a-store-that-does-not-know-it.md) | partly fixed | yes |
|  | [An agent keeps a retired key on its disk](new-retired-key-on-the-disk.md) | fixed | yes |
|  | [A host denies a package whose rpm record is damaged](new-rpm-skips-a-damaged-record.md) | fixed | yes |
|  | [The guide's steps for replacing keys fail](new-steps-for-replacing-keys.md) | fixed | yes |
|  | [A querier that is told to stop drops the requests that it has yet to read](new-stopping-querier-drops-requests.md) | fixed | yes |
|  | [Stores that are kept from saying that they have opened look closed](new-stores-kept-closed.md) | partly fixed | no |
|  | [A host that has just come back, or its witness, gets a single chance](new-ten-thousand-fresh-seeds.md) | partly fixed | yes |
|  | [The last hosts of a large or far store are given up while they are in reach](new-the-last-hosts-of-large-and-far-stores.md) | partly fixed | yes |
|  | [The lead moves for nothing when one outage closely follows another](new-the-lead-moves-between-two-outages.md) | fixed | no |
|  | [A restore passes for whole when every keeper is stale](new-every-keeper-is-stale.md) | partly fixed | no |
|  | [Relays can learn a match from one sweeper, and hide it from the successor](new-relays-hide-from-a-successor.md) | fixed | yes |
|  | [The path with no relay gives up some hosts too soon, and can run out of room for witnesses](new-the-direct-path-gives-up-too-soon.md) | fixed | yes |
