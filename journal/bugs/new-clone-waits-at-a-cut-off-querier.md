# A clone waits at a querier that is cut off, and that querier says no

**State:** fixed by [a key for each run](../runs.md). A copy greets its original through the relays while it waits, and a withdrawn report cannot begin again. The rest of this entry is from before that.

**How it showed.** In a fault run, a matching clone on other hardware started while two of five queriers were cut off from the rest. 3.0 s later a saved answer was a `verified` 0, with the interval [0, 0]. In the next run, a querier that was cut off gave seven such answers, unsaved and with a warning, after the majority had noted the clone.

**Cause.** Such a clone sends nothing to the relays, so only its report puts its host in doubt. It tried the queriers in turn, and waited 2 s or more at each that was cut off or frozen. A querier that could not save the report forgot it, and the clone's next try was up to two minutes later. And a querier that was out of touch still took its own lists of hosts and clones for complete.

**Fix.** Three rules.

1. A querier that is out of touch rules nothing out (`rule_nothing_out` in `asking/standing.rs`). Its intervals run up to all the hosts that it knows of, and what would be a `verified` 0 is `incomplete`, with a reason and a headline that say why. That covers hosts that were enrolled or moved without its knowing too. A count above 0 stays `verified`, since its matches signed, and a count is promised without a majority. Such an answer is never saved, so no evidence changes.
2. A querier that cannot save a report doubts the host, and tells the next leader, as it does for an agent that asks to start (`clones/unjudged.rs`).
3. Until one of its reports has been noted, a clone gives each querier half a second before it calls the next as well (`Client::post_urgently`), and tries again as often as a notice would. Renewals still go in turn. So do notices, since every agent gives those, and slow queriers would get several times as many.

**Test.** `a_querier_that_missed_a_clones_report_does_not_rule_its_match_out`, `a_clones_report_that_could_not_be_saved_keeps_its_host_in_doubt_after_the_outage`, `a_clone_reports_to_the_next_querier_while_the_first_keeps_it_waiting` and `a_clone_whose_report_has_never_been_taken_keeps_trying_without_long_pauses` in `crates/tallyproof/tests/fleet/clones.rs`, and `a_querier_that_is_out_of_touch_verifies_matches_but_rules_none_out` in `out_of_touch.rs` beside it. Three are expected to fail: `the_match_of_a_copy_on_other_hardware_that_reaches_no_querier_is_not_missed`, `an_exact_copy_asks_the_next_querier_while_the_first_keeps_it_waiting` and `a_report_that_arrives_after_its_withdrawal_is_ignored`.
`a_copy_that_started_in_an_outage_is_found_after_it_and_hosts_that_restarted_are_counted` required a `verified` [0, 0] of a lone querier, which is this very bug: that querier cannot tell dead peers from ones that have noted a clone. It now requires the reason that replaces only such an answer, and that neither host is failed, unheard or off.

**Cost.** Without a majority there is no "no": `ask` exits with 4 where it exited with 6, and every interval is as wide as the fleet. A report that is never saved doubts its host, unlisted, for 31 to 105 s by the size of the fleet, and dismissing does not end that. A clone's first report can be in the audit log more than once. While queriers are slow or down, each clone not yet noted calls all of them every 1 to 60 s. That load was not measured.

**Why no fix is possible.** Until a report arrives, the leader receives exactly what it would if the copy were switched off, and there the right answer is "no". That argument does not cover the waits before it arrives, which are a trade against load. Nor can a querier that is cut off bound how many hosts have enrolled since, so its interval holds only those that it knows of.

**Checked.** Somebody else found three faults in rule 1, and mended each with a test in `crates/api`. The warning had been reworded, but queriers know such an answer by its words, so during an upgrade one could have saved another's. `ask` and the console no longer preferred a querier that had heard the fleet to one that had not. And the headline said "no match among the hosts that it knows of", of which some may be unheard or cloned.
The audit then played the scene six times, with 99 answers that were out of touch. None was saved, none was a `verified` 0, and no cloned host was called clean. Sixty unsaved reports under one key doubted only that key's host, which was clear 18 s after the outage. In the author's six runs with a real clone that started in an outage, none of the 944 answers after it was `verified`. A second checker read the three mends and ran their tests, and found no fault.

**Still open.** The match of a copy of a disk on other hardware is missed until its report reaches the leader, which takes half a second longer for each cut-off or frozen querier that it tries first. An exact copy still tries the queriers in turn, and can wait seconds at each of those. A report that arrives after its withdrawal keeps a healthy host in doubt for ten minutes, or until it is dismissed.
