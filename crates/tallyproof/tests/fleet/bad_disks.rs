//! Logs that block, disks that fill, and files that a power cut has emptied.

use std::fs;
use std::process::Command;

use rustix::process::Signal;
use serde_json::Value;

use crate::rig::{Rig, eventually};

fn shell(rig: &Rig, script: &str) -> bool {
    let mut shell = Command::new("sh");
    shell.env_clear().env("TALLYPROOF_CONFIG", "fleet/client.toml").current_dir(rig.path(""));
    shell.env("PATH", std::env::var_os("PATH").unwrap());
    shell.args(["-c", script, env!("CARGO_BIN_EXE_tallyproof")]).output().unwrap().status.success()
}

#[test]
fn a_querier_whose_log_is_blocked_still_answers_and_stops() {
    let mut rig = Rig::start(3, 1, 1);
    rig.stop("q1", Signal::TERM);
    assert!(shell(&rig, "mkfifo pipe"));
    rig.launch_under("q1", &["sh", "-c", r#"exec "$@" 2<>pipe"#, "sh"]);
    rig.await_ready(0);
    assert!(!shell(&rig, "dd if=/dev/zero of=pipe bs=1 oflag=nonblock"), "the pipe has filled");
    // More answers than the querier has threads.
    (0..8).for_each(|_| rig.await_hosts(0, 1));
    assert!(rig.stop("q1", Signal::TERM));
}

#[test]
fn a_follower_repeats_no_line_when_its_full_file_is_rotated_away() {
    let rig = Rig::start(3, 1, 1);
    (0..16).for_each(|_| rig.await_hosts(0, 1));
    let follow = r#"exec "$0" follow answers --once --output answers"#;
    assert!(!shell(&rig, &format!("trap '' XFSZ; ulimit -f 8; {follow}")), "the file has filled");
    fs::rename(rig.path("answers"), rig.path("answers.1")).unwrap();
    assert!(shell(&rig, follow));

    let whole =
        |lines: String| lines.lines().flat_map(serde_json::from_str).collect::<Vec<Value>>();
    let written =
        ["answers.1", "answers"].map(|it| whole(fs::read_to_string(rig.path(it)).unwrap()));
    assert!(!written[0].is_empty());
    assert!(written.concat() == whole(rig.run(&["follow", "answers", "--once"])));
}

#[test]
fn enrolling_again_mends_the_files_that_a_power_cut_emptied() {
    let mut rig = Rig::start(3, 1, 1);
    for file in ["h0/agent.toml", "h0/ca.pem", "r0/relay.toml", "r0/ca.pem"] {
        fs::write(rig.path(file), "").unwrap();
    }
    let address = rig.relay("r0")["address"].take();
    rig.run(&["enrol", "relay", "r0", address.as_str().unwrap(), "--dir", "r0"]);
    rig.run(&["enrol", "agent", "--host", "h0", "--store", "s0", "--dir", "h0"]);
    for (node, config) in [("r0", "r0/relay.toml"), ("h0", "h0/agent.toml")] {
        assert!(!fs::read(rig.path(config)).unwrap().is_empty(), "{config} is still empty");
        rig.stop(node, Signal::KILL);
        rig.launch(node);
    }
    rig.await_hosts(0, 1);
}

#[test]
fn enrolment_syncs_each_config_and_certificate() {
    let rig = Rig::start(3, 1, 1);
    let address = rig.relay("r0")["address"].take();
    let relay = ["enrol", "relay", "r0", address.as_str().unwrap(), "--dir", "r0"];
    let agent = ["enrol", "agent", "--host", "h0", "--store", "s0", "--dir", "h0"];
    for (enrol, files) in
        [(&relay[..], ["r0/relay.toml", "r0/ca.pem"]), (&agent, ["h0/agent.toml", "h0/ca.pem"])]
    {
        for file in files {
            fs::remove_file(rig.path(file)).unwrap();
            // It takes a write and can be renamed, and only a sync of it fails.
            let partial = rig.path(&format!("{file}.partial"));
            std::os::unix::fs::symlink("/dev/null", &partial).unwrap();
            let said = String::from_utf8(rig.command(enrol).output().unwrap().stderr).unwrap();
            assert!(
                said.contains(file) && said.contains("os error 22"),
                "{file} was not synced: {said}"
            );
            fs::remove_file(partial).unwrap();
            rig.run(enrol);
        }
    }
}

/// Opening a pipe that nobody reads never ends.
#[test]
fn a_relay_whose_writes_hang_still_relays_and_stops() {
    let mut rig = Rig::start(3, 1, 1);
    rig.stop("r0", Signal::TERM);
    assert!(shell(&rig, "cd r0/data && mkfifo contacts.bin.partial newest-chart.bin.partial"));
    rig.launch("r0");
    rig.add(&["h1".into()]);
    rig.await_hosts(0, 2);
    assert!(rig.stop("r0", Signal::TERM));
}

/// Nobody is left to tell it again: neither a querier, of the host, nor the host, of its address.
#[test]
fn a_relay_that_is_killed_reads_back_the_address_of_a_host_that_has_just_enrolled() {
    let mut rig = Rig::start(3, 1, 1);
    rig.add(&["h1".into()]);
    rig.await_hosts(0, 2);
    let (path, log) = (rig.path("r0/data/contacts.bin"), rig.path("r0.log"));
    // The file begins with their number.
    let addresses = || fs::read(&path).map_or(0, |it| it[0]);
    eventually("both addresses are saved", || addresses() == 2);
    for node in ["r0", "h0", "h1", "q1", "q2", "q3"] {
        rig.stop(node, Signal::KILL);
    }
    rig.launch("r0");
    eventually("it is back", || fs::read_to_string(&log).unwrap().matches("relaying").count() > 1);
    assert!(rig.stop("r0", Signal::TERM));
    assert_eq!(addresses(), 2, "it forgot a host");
}

#[test]
fn a_host_that_cannot_finish_saving_new_keys_is_counted() {
    let mut rig = Rig::start(3, 1, 1);
    rig.stop("h0", Signal::TERM);
    assert!(shell(&rig, "mkfifo h0/data/identity.json.partial"));
    rig.launch("h0");
    rig.run(&["keys", "rotate", "--no-wait"]);
    let log = rig.path("h0.log");
    eventually("it has the keys", || {
        fs::read_to_string(&log).unwrap().contains("keys have changed")
    });
    rig.await_hosts(0, 1);
    assert!(rig.stop("h0", Signal::TERM));
}

#[test]
fn a_querier_with_a_file_that_cannot_be_read_refills() {
    let mut rig = Rig::start(3, 0, 0);
    rig.stop("q1", Signal::TERM);
    // No process has memory at address 0, so reading this gives the error that a bad sector does.
    let file = rig.path("data/q1/ledger/format");
    fs::remove_file(&file).unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", &file).unwrap();
    rig.launch("q1");
    rig.await_ready(0);
}
