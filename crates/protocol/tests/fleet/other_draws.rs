//! Tests that pass on their own draw of losses, and that the system fails on others.

use std::{env, process::Command};

/// Plays a test of this program with each `RESEED`, and stops at the first that fails. Each of those
/// below fails on about one draw in ten or more, so that no change of the draws alone can make all pass.
fn assert_passes_on_other_draws(test: &str) {
    for draw in 1..=100 {
        let mut command = Command::new(env::current_exe().unwrap());
        let output = command.args(["--exact", test]).env("RESEED", draw.to_string()).output();
        let printed = String::from_utf8(output.unwrap().stdout).unwrap();
        assert!(
            !printed.contains(" 1 failed;"),
            "it fails on another draw, RESEED={draw}:\n{printed}"
        );
        assert!(printed.contains(" 1 passed;"), "{test} was not played:\n{printed}");
    }
}

#[test]
// Known bug (degraded): journal/bugs/failures-on-other-draws.md
#[should_panic(expected = "it fails on another draw")]
fn a_link_that_narrows_is_overrun_on_no_draw() {
    assert_passes_on_other_draws(
        "congestion::a_link_that_narrows_is_not_overrun_and_is_used_in_full_once_it_widens",
    );
}

#[test]
// Known bug (degraded): journal/bugs/failures-on-other-draws.md
#[should_panic(expected = "it fails on another draw")]
fn false_echoes_slow_their_store_on_no_draw() {
    assert_passes_on_other_draws("congestion::a_stolen_agents_false_echoes_do_not_slow_its_store");
}

#[test]
// Known bug (degraded): journal/bugs/failures-on-other-draws.md
#[should_panic(expected = "it fails on another draw")]
fn a_relay_that_dies_delays_a_second_sweep_on_no_draw() {
    assert_passes_on_other_draws("paths::a_relay_that_dies_in_any_layer_delays_one_sweep_at_most");
}

#[test]
// Known bug (degraded): journal/bugs/failures-on-other-draws.md
#[should_panic(expected = "it fails on another draw")]
fn a_host_that_runs_alone_is_found_on_every_draw() {
    assert_passes_on_other_draws(
        "overload::a_host_that_runs_alone_in_a_store_that_has_just_died_is_still_found",
    );
}
