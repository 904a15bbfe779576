# A restarted host says no beside its copy

**State:** fixed

**Found by** a model tracing tests that fail now and then.

**How it showed.** A matching copy reached the relays but no querier. Its original was restarted, and for up to 20 s every answer was a `verified` 0 with the interval [0, 0].

**Cause.** The twin was kept only in the run, and lapsed by the clock, so a restart, a freeze or a long cut ended the doubt. A run that got leave at once never greeted. And a relay forgot the copy's address when the original's changed.

**Fix.** The doubt ends only on evidence: 100 s of greeting over a working link with no reply. It is saved in the replay window, with the start of the key, so a copy that gets its own key does not inherit it. Every run greets when a link comes up, and a relay keeps two other addresses.

**Test.** `a_host_doubts_itself_through_restarts_until_its_copy_has_missed_its_greetings`, `a_host_that_was_cut_off_does_not_take_its_copy_to_be_gone` and `a_host_that_starts_beside_a_copy_that_it_has_never_met_does_not_wait_to_be_greeted` in `crates/protocol/tests/fleet/runs.rs`. `a_host_that_has_met_its_copy_does_not_say_no_after_a_restart` has real processes.

**Cost.** Two greetings to each relay when an agent starts or comes back, which is 18 small datagrams. A host that restarts just after its copy has gone fails questions for another 100 s. The replay window has a new kind of slot, which earlier programs pass over.

**Checked.** A tester started the copy while the original was unplugged for 16 s, and got a false no for 15 s after that. A copy that nobody knows of now greets every 2 s: `a_copy_that_starts_during_a_short_cut_of_its_original_is_found_soon_after_it`.
