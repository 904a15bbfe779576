# One querier that is down or cut off silences the Prometheus alerts

**State:** fixed

**How it showed.** With one of three queriers down, a monitor fired, but `TallyproofMonitorFiring` did not. With one of five cut off, it went on reporting 0 silent stores while the others reported 1, so no rule that takes the least of them could fire. Those include the page for stores that are cut off.

**Cause.** The first rule counted only queriers with `tallyproof_ready`, which the fix of bug 8 made 0 on two of three. And `/metrics` is the one route that the fix of bug 32 does not mark as out of date.

**Fix.** A querier leaves out its gauges of missing hosts, stores and relays unless it knows them to be current. The rules for monitors go by the queriers that are ready, or by all if none is.

**Test.** `a_querier_that_is_out_of_touch_has_no_gauges_of_who_is_missing` in `crates/tallyproof/tests/fleet/out_of_touch.rs`, and `packaging/alerts.test.yml`, which `api-conformance.sh` runs before a release.

**Cost.** Those gauges have gaps while there is no leader, and some until a new one has swept. Installed copies of `alerts.yml` need replacing.

**Checked.** Somebody else read the rules and ran their test. One case is left to another rule: if no querier is ready, one that is cut off can keep `TallyproofMonitorBlind` quiet about suspect checks, but `TallyproofCannotSave` then pages.
