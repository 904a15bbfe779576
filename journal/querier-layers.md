# The querier is a crate for each layer

Only the top one depends on `axum`, so HTTP cannot spread back into the others. A relay's crate no longer depends on a YARA engine.

## The problem

One crate had 36,000 lines, and 18 of its files outside `http/` imported `axum`. It started 68 tasks with `tokio::spawn`, and dropped most of their handles.
`api` imported `indicators` for three types and a constant, so `boreal` was among a relay's dependencies. `.ci/imports` checked four crates and one folder of a fifth.

## What was chosen

These were reasoned, and no alternative was built.

- **Ten crates, along the folders that there were.** [ARCHITECTURE.md](../ARCHITECTURE.md#inside-the-querier) lists them. The top one keeps the name `querier`, so its users and the console's paths did not change.
- **A refusal has a `Ground`, and the server wraps it in `Refused`.** Rust lets only the crate that defines a type make it a response, so the wrapper costs about 100 conversions in the handlers. A feature that gave `serving` `axum` would have saved those, and enforced nothing.
  Grounds are numbered as HTTP's statuses are, since the ledger already stores a change's result under that number. The OpenAPI document is unchanged.
- **A supervisor is passed as an argument.** One that tasks inherited would have needed no new arguments. But a sweep that a leader's task began, and that others have joined, would then have been cancelled with the term.
  Hunts, heartbeats and the lookups of relays' names end with the term. A monitor's webhook call does not, since a call that is made and not recorded is made again.
  The leader's other loops still ask `is_leader` at each turn, and 14 places still call `tokio::spawn`, for tasks that end by themselves.
- **Circles are judged between the parts of one folder.** The services' stricter rule, which counts a folder's `mod.rs` too, finds one in most libraries, since that file holds what its parts share.
  The new rule found 28, of which 10 were broken. `.ci/allowed-circles` lists the other 18. The largest are the ledger's 31 modules and the 24 of the evaluator in `question`, and each needs a new design.

## What it costs

The compiler no longer reports an unused `pub` function in a layer. Log lines name the new crates. The effect on the time of a build was not measured.
