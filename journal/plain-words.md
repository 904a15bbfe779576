# Plain words

We renamed our coined words to the ones that network and security engineers use, and kept twenty terms in the [glossary](../docs/glossary.md).
Older journal entries and commits keep the old words, so this page maps them.

Names that other programs or old files depend on keep their spelling: the routes `/v1/chart` and `/v1/card`, `chart_file`, `chart.bin`, the JSON fields
`card`, `weather` and `harm`, the labels of the lab's random streams, and every signature domain. An agent's card became its *store config*, because it
describes the store, and `AgentConfig` is already the agent's TOML file.

| Where | Old | New |
|---|---|---|
| Registry, services | chart, `ChartNews` | relay view (`RelayView`, `view`), `RelayViewUpdate` |
| | card | store config |
| | atlas | topology index |
| | badge | node token |
| | errand, `hasten` | background fetch (`fetcher`), `expedite` |
| | keeper, `tend` | updater, `update` |
| | edition | loaded registry |
| | applicant, its `Standing` | enrolment request, `EnrolmentState` |
| | `querier/asking.rs`, `vocabulary.rs` | `querier/pipeline.rs`, `question_help.rs` |
| | the sweeper's `Asking` | `CountRequest` |
| | `aside`, `chore`, `freshen` | `run_blocking`, `run_queued`, `catch_up` |
| | `converse`, `obey`, sign-on's `turn` | `serve_requests`, `handle`, `permit` |
| | `SUCCESSION`, `DOUBT_AT_MOST_EVERY`, `DISBELIEVE_FOR` | `ELECTION_WAIT`, `UNKNOWN_KEY_BACKOFF`, `MISSING_KEYS_BACKOFF` |
| Client, console | `reading.rs`, `reading.js`, `readings.json`, `slips` | `explain.rs`, `explain.js`, `explanations.json`, `likely_mistakes` |
| | `News`, `Worth`, `Newcomer` | `Event`, `Preference`, `NodeKind` |
| Protocol | `Carrier`, `board` | `JoinedSweep`, `join_sweep` |
| | a batch's `patience`, a job's `patience` | `extra_time`, `backoff` |
| | `turn`, `asking()`, `Asking` | `part_order`, `on_first_trip()`, `Exposure` |
| | `in_doubt`, `retried_in_vain_at`, `DEAF_PINGS` | `unconfirmed`, `unanswered_retry_at`, `PINGS_WHILE_SILENT` |
| | `Lack`, `IndicatorNews` | `MissingKeys`, `IndicatorHint` |
| | tests `meddling`, `wearing`, `crowding`, `pooling`, `misleading` | `interception`, `route_attacks`, `queue_loss`, `partial_hiding`, `poisoning` |
| Sketch, net, scanner | `Testimony`, `asking.rs` | `OpenedWitness`, `ask_options.rs` |
| | `Driver::turn`, `Bell`, `Complaint` | `run_once`, `WakeReceiver`, `JobError` |
| Ledger | seams, gate, passage | test hooks, link filter, filtered connection |
| | standing, `sure`, floors, `Life` | peer status, `recovered`, watermarks, `Lifecycle` |
| | book, intake | address book, copy receiver |
| | succession, its turns | fast election, slots |
| | upkeep, patrol, mend | maintenance, scrub, repair |
| | `canvass`, `greet`, `converse`, `patience` | `request_vote`, `handshake`, `serve_connection`, `timeout_for` |
| Lab | weather, dice, manners | link model, loss generator, scheduler priority |
| | crowd, newcomers, island, `obey` | agent pool, new agents, partition, `handle_order` |
| | insider, conduct, moment | compromised relay, behaviour, step context |
| | echoes, bait, `turn` | resend queue, template, `set_mode` |
| | shot, gang | observation, coalition |
| | sabotage, `bench`'s blow, `check`'s blow | fault options, fault plan, planned fault |
| | striker, strike, inflict, mend | fault injector, inject, inject, heal |
| | harm, injury, plot | fault kind, injected fault, pattern |
| | examiner, exhibit | evidence check, raw evidence |
| | blueprint, body, post, parcel, letter | fleet spec, sim node, network, packet batch, packet |
| | story, storm, calm, narrate | seed run, fault phase, stable phase, verbose |
| | `teach`, `mainland`, `cures`, `Repent` | `sync_querier`, `connected_queriers`, `heal_steps`, `EndCorruption` |
| Everywhere | `PATIENCE`, `LULL`, `patiently` | `TIMEOUT`, `IDLE_TIMEOUT`, `with_retries` |

## What only tests and the lab use

Counting names missed methods with common names, such as `Outbox::bytes`, which nothing called. So we marked every public function, constant and field
`#[deprecated]`, and read from the compiler's warnings who uses each. Ten functions went to their callers or were deleted. The signature counter and
`Registry::relays_above` are behind the feature `test-hooks`, which packages are built without.

A few stay in the shipped crates, although only the lab, tests or the fuzzer call them. Most need private state: `UdpLink`'s `record_arrival_times`,
`receive_buffer_bytes` and `unsent`, `Agent::credentials`, `Client::get_at` and `first_snapshot`. The rest are short helpers with callers in several crates:
`Client::ask_at`, `Outbox::push`, `addressee`, `RelayViews`, `Registry::amendment`, `Evidence::from_json` and `HostState::ALL`.
