//! Time switched off is a gap, unless the system's lists of boots show that the machine did not run.

use std::fs;
use std::process::Command;

use tallyproof_history::Occasion::WithTheMachine;
use tallyproof_history::{Cause, Kind, Log, Moment};

use crate::rig::Rig;

const HOUR_MS: i64 = 3_600_000;
const RECORDED_BOOT: u128 = 0xa1;
const GAP: Option<Cause> = Some(Cause::Stopped);
/// Types of entry in `wtmp`.
const BOOT: u8 = 2;
const SHUTDOWN: u8 = 1;

/// Starts a recorder with the machine. It had run from 48 to 40 hours before this boot. The journal
/// gives the `previous` boot, and `wtmp` has entries from so many hours before this one.
fn gap(previous: Option<u128>, wtmp: &[(u8, i64)]) -> Option<Option<Cause>> {
    let (mut rig, now) = (Rig::new()?, Moment::now().unwrap());
    ["record", "log", "bin"].iter().for_each(|it| fs::create_dir(rig.path(it)).unwrap());
    let start =
        Moment { boot: RECORDED_BOOT, booted_at: now.booted_at - 48 * HOUR_MS, since_boot_ms: 0 };
    for kind in Kind::ALL {
        let log = Log::open(&rig.path("record"), (kind, 9999), WithTheMachine, start).unwrap();
        log.close(WithTheMachine, Moment { since_boot_ms: 8 * HOUR_MS, ..start }).unwrap();
    }
    let entry = |&(kind, hours): &(u8, i64)| {
        let (size, at) = if cfg!(target_arch = "aarch64") { (400, 344) } else { (384, 340) };
        let (mut entry, time_s) = (vec![0; size], (now.booted_at - hours * HOUR_MS) / 1000);
        entry[0] = kind;
        entry[at..at + 4].copy_from_slice(&(time_s as u32).to_ne_bytes());
        entry
    };
    fs::write(rig.path("log/wtmp"), Vec::from_iter(wtmp.iter().flat_map(entry))).unwrap();
    let said = previous.map_or("exit 1".into(), |it| format!("echo _BOOT_ID={it:032x}"));
    let journal = format!("case $* in *--boot={:032x}-1) {said};; esac", now.boot);
    for (name, script) in [("systemctl", "echo initializing"), ("journalctl", &journal)] {
        fs::write(rig.path("bin").join(name), format!("#!/bin/sh\n{script}\n")).unwrap();
    }
    let script = r#"chmod +x bin/*; mount --bind log /var/log; PATH=$PWD/bin:$PATH exec "$@""#;
    let (mut command, recorder) = (Command::new("unshare"), rig.recorder());
    command.args(["--mount", "sh", "-ec", script, "-"]).current_dir(rig.path(""));
    command.arg(recorder.get_program()).args(recorder.get_args());
    rig.start_by(command);
    Some(rig.read(Kind::Domains, |_, _| None::<()>).1)
}

fn check(previous: Option<u128>, wtmp: &[(u8, i64)], expected: Option<Cause>) {
    gap(previous, wtmp).inspect(|it| assert_eq!(*it, expected, "{previous:?}, {wtmp:?}"));
}

#[test]
fn a_night_switched_off_is_no_gap_if_the_journal_or_wtmp_shows_no_boot_in_it() {
    check(Some(RECORDED_BOOT), &[], None);
    check(Some(RECORDED_BOOT), &[(BOOT, 900)], None);
    check(None, &[(BOOT, 48), (SHUTDOWN, 40)], None);
    check(None, &[(SHUTDOWN, 40), (BOOT, 0)], None);
}

#[test]
fn a_boot_without_the_recorder_is_a_gap_if_either_list_has_it() {
    check(Some(0xb2), &[], GAP);
    check(Some(0xb2), &[(BOOT, 48), (SHUTDOWN, 40)], GAP);
    check(Some(RECORDED_BOOT), &[(BOOT, 48), (SHUTDOWN, 40), (BOOT, 24), (BOOT, 0)], GAP);
    // That boot began with its clock far behind.
    check(None, &[(BOOT, 48), (SHUTDOWN, 40), (BOOT, 9000), (SHUTDOWN, 20)], GAP);
}

#[test]
fn time_switched_off_is_a_gap_on_a_system_that_keeps_no_list_of_boots() {
    check(None, &[], GAP);
    check(None, &[(BOOT, 900), (SHUTDOWN, 800)], GAP);
}
