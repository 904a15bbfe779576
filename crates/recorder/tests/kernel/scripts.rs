//! A script has an entry of its own, beside its interpreter's.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use nix::sys::signal::Signal;
use sha2::{Digest, Sha256};
use tallyproof_history::Process;

use crate::processes;
use crate::rig::{Rig, comes_to, until};

/// Returns how [`entries`] shows it.
fn write(rig: &Rig, name: &str, code: &str) -> String {
    fs::write(rig.path(name), code).unwrap();
    fs::set_permissions(rig.path(name), fs::Permissions::from_mode(0o755)).unwrap();
    format!("{name} {}", hex::encode(Sha256::digest(code)))
}

/// The name and any hash of each entry that is not an interpreter's.
fn entries(rig: &Rig) -> Vec<String> {
    let show = |it: Process<'_>| match it.path {
        Some(path) if !path.ends_with(it.name) => String::new(),
        _ => format!("{} {}", it.name, it.sha256.map(hex::encode).unwrap_or_default()),
    };
    processes(rig, show).0.into_iter().filter(|it| !it.is_empty()).collect()
}

#[test]
fn a_script_is_recorded_with_its_own_hash_or_else_with_none() {
    let Some(rig) = Rig::started() else { return };
    let brief = write(&rig, "tp-brief", "#!/bin/sh\n");
    let deleted = write(&rig, "tp-deleted", "#!/bin/sh -e\nrm $0; cd /; read line || true\n");
    let through_env = write(&rig, "tp-env", "#!/usr/bin/env python3\nopen(0).read()\n");
    write(&rig, "tp-swapped", "#!/bin/sh\n");
    rig.signal(Signal::SIGSTOP);
    let mut child = rig.spawn(
        "
for name in 'tp-brief', 'tp-swapped': subprocess.run(os.path.abspath(name))
time.sleep(0.05); open('tp-swapped', 'a').write('true')
running = [subprocess.Popen(it) for it in ('./tp-deleted', './tp-env')]
while os.path.exists('tp-deleted'): time.sleep(0.01)
open('ready', 'w'); [it.wait() for it in running]",
    );
    until("they have run", || rig.path("ready").exists().then_some(()));
    rig.signal(Signal::SIGCONT);
    // What has been deleted may have been changed first.
    let expected = [&brief, "tp-deleted ", &deleted, &through_env, "tp-swapped "];
    comes_to(|| entries(&rig), expected.map(String::from).into());
    assert!(child.wait().unwrap().success());
}

#[test]
fn a_script_that_was_already_running_is_found_and_hashed() {
    let Some(mut rig) = Rig::new() else { return };
    let script = write(&rig, "tp-a-script-with-a-long-name", "#!/bin/sh\n: >ready; read line\n");
    let mut child = rig.spawn("subprocess.run('./tp-a-script-with-a-long-name')");
    until("it runs", || rig.path("ready").exists().then_some(()));
    rig.start();
    comes_to(|| entries(&rig), vec![script]);
    child.wait().unwrap();
}
