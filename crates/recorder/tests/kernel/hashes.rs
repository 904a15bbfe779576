//! A run is never recorded with the hash of other bytes alone.

use std::fs;

use nix::sys::signal::Signal;
use sha2::{Digest, Sha256};
use tallyproof_history::Process;

use crate::processes;
use crate::rig::{Rig, comes_to, until};

/// Of `/bin/cat` with this byte after it.
fn hash_with(last: u8) -> String {
    hex::encode(Sha256::digest([fs::read("/bin/cat").unwrap(), vec![last]].concat()))
}

fn hashes(rig: &Rig) -> Vec<String> {
    processes(rig, |it: Process<'_>| it.sha256.map(hex::encode).unwrap_or_default()).0
}

/// `install` is Python that makes `app/tp-cat` end in the byte `last`.
fn runs_two_versions(rig: &Rig, install: &str) {
    let mut child = rig.spawn(&format!(
        "
import mmap
os.mkdir('app'); sh = lambda it: subprocess.run(it, shell=True, check=True)
for last in '12':
    {install}
    with subprocess.Popen('app/tp-cat', stdin=subprocess.PIPE):
        while not os.path.exists('hashed' + last): time.sleep(0.01)"
    ));
    for last in ['1', '2'] {
        comes_to(|| hashes(rig).contains(&hash_with(last as u8)), true);
        fs::write(rig.path(&format!("hashed{last}")), "").unwrap();
    }
    assert!(child.wait().unwrap().success());
}

#[test]
fn a_program_that_was_changed_through_a_memory_map_gets_its_new_hash() {
    let Some(rig) = Rig::started() else { return };
    let install =
        "if last == '1': sh('mount -t tmpfs x app; cp /bin/cat app/tp-cat; printf 0 >>app/tp-cat')
    with open('app/tp-cat', 'r+b') as file, mmap.mmap(file.fileno(), 0) as view: view[-1] += 1";
    runs_two_versions(&rig, install);
}

#[test]
fn a_new_images_program_gets_its_own_hash() {
    let Some(rig) = Rig::started() else { return };
    if !["/usr/bin/mksquashfs", "/dev/loop-control"].iter().all(|it| fs::exists(it).unwrap()) {
        return eprintln!("skipped: it takes a loop device and mksquashfs");
    }
    let install = "if last == '1':
        import atexit
        disk = subprocess.getoutput('mkdir tree; truncate -s 4M image; losetup --find --show image')
        atexit.register(sh, 'losetup -d ' + disk)
    else: sh('until umount app; do sleep 0.1; done')
    sh(f'cp /bin/cat tree/tp-cat; printf {last} >>tree/tp-cat')
    sh(f'mksquashfs tree {disk} -noappend -all-time 0 >/dev/null; mount -r {disk} app')";
    runs_two_versions(&rig, install);
}

#[test]
fn a_program_that_may_have_changed_before_it_was_read_also_stays_without_a_hash() {
    let Some(rig) = Rig::started() else { return };
    // A lease holds up the recorder's opening of the file, until this has been wiped.
    rig.signal(Signal::SIGSTOP);
    let mut child = rig.spawn(
        "
import fcntl, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
shutil.copy('/bin/true', 'tp-wiped'); subprocess.run('./tp-wiped'); before = os.stat('tp-wiped')
file = os.open('tp-wiped', os.O_WRONLY); fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
open('ready', 'w'); signal.sigwait([signal.SIGIO]); time.sleep(0.05)
os.write(file, b'gone'); os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns)); os.remove('tp-wiped')",
    );
    until("it has run", || rig.path("ready").exists().then_some(()));
    rig.signal(Signal::SIGCONT);
    assert!(child.wait().unwrap().success());
    let wiped = Sha256::digest([b"gone", &fs::read("/bin/true").unwrap()[4..]].concat());
    comes_to(|| hashes(&rig), vec![String::new(), hex::encode(wiped)]);
}
