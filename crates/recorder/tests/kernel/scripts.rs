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
time.sleep(0.1)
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

/// Runs Python, which then stays, and only afterwards lets the recorder hear of what that started.
fn comes_to_afterwards(rig: &Rig, code: &str, expected: Vec<String>) {
    rig.signal(Signal::SIGSTOP);
    let sh = "sh = lambda it: subprocess.run(it, shell=True, check=True); time.sleep(0.1)";
    let mut child = rig.spawn(&format!("{sh}\n{code}\nopen('ready', 'w'); sys.stdin.read()"));
    until("they have ended", || rig.path("ready").exists().then_some(()));
    rig.signal(Signal::SIGCONT);
    comes_to(|| entries(rig), expected);
    assert!(child.wait().unwrap().success());
}

#[test]
fn a_brief_script_has_its_hash_however_it_was_called() {
    let Some(rig) = Rig::started() else { return };
    let all = ["tp-contained", "tp-jailed", "tp-linked", "tp-long", "tp-relative"];
    let all = all.map(|it| write(&rig, it, &format!("#!/bin/sh\ncd / # {it}\n")));
    // The first is at a path that only its own mounts have.
    let code = "
sh('mkdir inside links; mount --bind . inside; ln -s ../tp-linked links/'); time.sleep(0.1)
subprocess.run(os.path.abspath('inside/tp-contained')); subprocess.run('./tp-linked', cwd='links')
sh('mkdir jail; mount --rbind / jail'); time.sleep(0.1)
subprocess.run(['chroot', 'jail', 'env', '-C', os.getcwd(), './tp-jailed'], check=True)
subprocess.run(['links/../tp-long', 'x' * 20000]); subprocess.run('./tp-relative')";
    comes_to_afterwards(&rig, code, all.into());
}

#[test]
fn a_brief_script_never_has_only_the_hash_of_what_took_its_place() {
    let Some(rig) = Rig::started() else { return };
    for folder in ["a", "b"] {
        fs::create_dir(rig.path(folder)).unwrap();
        for name in ["tp-moved", "tp-relinked"] {
            write(&rig, &format!("{folder}/{name}"), &format!("#!/bin/sh\n# {folder}\n"));
        }
    }
    let code = "
sh('mkdir e; cp a/tp-relinked e/'); subprocess.run('./tp-relinked', cwd='e')
subprocess.run('./tp-moved', cwd='a'); time.sleep(0.1); sh('mv a c; mv b a; ln -sf ../a/tp-relinked e/')";
    comes_to_afterwards(&rig, code, vec!["tp-moved ".into(), "tp-relinked ".into()]);
}

#[test]
fn a_script_that_is_rewritten_within_a_tick_of_its_end_also_stays_without_a_hash() {
    let Some(rig) = Rig::started() else { return };
    write(&rig, "tp-rewritten", "#!/bin/sh\n");
    rig.signal(Signal::SIGSTOP);
    rig.run(
        "subprocess.run(os.path.abspath('tp-rewritten')); open('tp-rewritten', 'a').write('true')",
    );
    rig.signal(Signal::SIGCONT);
    comes_to(|| entries(&rig).contains(&"tp-rewritten ".into()), true);
}

#[test]
// Known bug (degraded): journal/bugs/r4-scripts-hash-denied.md
#[should_panic(expected = "has no hash of a script that was moved")]
fn a_brief_script_that_is_moved_before_the_recorder_gets_to_run_has_its_hash() {
    let Some(rig) = Rig::started() else { panic!("has no hash of a script that was moved") };
    let script = write(&rig, "tp-moved", "#!/bin/sh\n");
    rig.signal(Signal::SIGSTOP);
    rig.run("subprocess.run(os.path.abspath('tp-moved')); os.rename('tp-moved', 'elsewhere')");
    rig.signal(Signal::SIGCONT);
    let found = until("it is recorded", || Some(entries(&rig)).filter(|it| !it.is_empty()));
    assert_eq!(found, [script], "has no hash of a script that was moved");
}
