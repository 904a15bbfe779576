//! What hashes cover, and the programs that run.

use std::fs;

use super::{HASH, Host, RULE};

/// Starts a copy of `sleep` that holds a skimmer's mark, in the scan's own namespaces, and waits until
/// it runs. The scanner sees their `/proc`.
macro_rules! running {
    ($start:literal, $then:literal) => {
        concat!(
            "mkdir -p proc tmp dev/shm; mount --rbind /proc proc; rm -f tmp/x; cp program tmp/x; ",
            $start,
            " & for _ in $(seq 3000); do grep -q -e tmp/x -e memfd:x /proc/$!/maps && break; ",
            "sleep 0.01; done; ",
            $then
        )
    };
}

/// `None` if this machine does not allow that. Also gives the program's hash.
fn with_program(limits: &str, original: &str, set_up: &'static str) -> Option<(Host, String)> {
    let host = Host::new(&format!("cpu_percent = 100\nexclude = ['/program']\n{limits}"));
    let program = host.path("program");
    // A child writes it, since a file that another test's fork holds open for writing cannot run.
    let script = format!(r#"cp "{original}" "$0"; echo track2= >>"$0"; sha256sum <"$0""#);
    let printed = std::process::Command::new("sh").args(["-ec", &script]).arg(program).output();
    let hash = String::from_utf8(printed.unwrap().stdout).unwrap()[..64].to_owned();
    Some((host.after(set_up)?, hash))
}

#[test]
fn a_hash_is_looked_for_on_the_whole_disk_and_a_rule_is_not() {
    let host = Host::new("");
    assert_eq!(host.scan(&["--hash", HASH]), "clean");
    for path in ["usr/lib64/security/pam_x.so", "root/.ssh/rc", "srv/a/b/c", "top"] {
        host.plant(path, "abc");
        assert_eq!(host.scan(&["--hash", HASH]), format!("found /{path}"));
        assert_eq!(host.scan_with(r#"rule Abc { condition: uint16be(0) == 0x6162 }"#), "clean");
        fs::remove_file(host.path(path)).unwrap();
    }
}

#[test]
fn hashes_keep_to_a_hosts_own_limits() {
    let defaults = "'/tmp', '/var/tmp', '/dev/shm', '/usr/local', '/opt'";
    for (limits, verdict) in [
        (format!("paths = [{defaults}, '/srv']"), "found /home/ann/x"),
        ("paths = ['/opt']".into(), "clean"),
        ("paths = ['/opt']\nhash_paths = ['/']".into(), "found /home/ann/x"),
        ("hash_paths = ['/opt', '/usr']".into(), "clean"),
        ("exclude = ['/home/*']".into(), "clean"),
    ] {
        let host = Host::new(&limits);
        host.plant("home/ann/x", "abc");
        assert_eq!(host.scan(&["--hash", HASH]), verdict, "{limits}");
    }
}

#[test]
fn every_local_file_system_is_hashed_and_no_other_is_entered() {
    for (set_up, verdict) in [
        ("mkdir -p 'a b'; mount -t tmpfs none 'a b'; printf abc >'a b/x'", "found /a b/x"),
        ("mkdir -p share; mount -t mqueue none share || mount -t devpts none share", "clean"),
        (
            "mkdir -p share hidden/disk; bindfs --no-allow-other hidden share; \
             mount -t tmpfs none share/disk; printf abc >share/disk/x",
            "found /share/disk/x",
        ),
        (
            "mkdir -p share hidden; printf abc >hidden/x; bindfs --no-allow-other hidden share",
            "clean",
        ),
    ] {
        let Some(host) = Host::new("exclude = ['/hidden']").after(set_up) else { continue };
        assert_eq!(host.scan(&["--hash", HASH]), verdict, "{set_up}");
    }
}

#[test]
fn a_file_that_cannot_be_hashed_in_time_is_named() {
    let host = Host::new("time_limit_s = 4");
    host.plant_sparse("var/log/lastlog", 1 << 40, &[]);
    let said = host.scan(&["--hash", HASH]);
    assert!(
        said.contains("/var/log/lastlog is too large") || said.contains("out of time"),
        "{said}"
    );
    host.plant("var/z", "abc");
    assert_eq!(host.scan(&["--hash", HASH]), "found /var/z");
}

#[test]
fn a_program_that_runs_is_found_after_its_file_has_gone() {
    const MEMFD: &str = running!(
        "python3 -c 'import os; f = os.memfd_create(\"x\"); os.write(f, open(\"program\", \"rb\").read()); os.execve(f, [\"x\", \"600\"], {})'",
        "rm tmp/x"
    );
    for (set_up, place) in [
        (running!("tmp/x 600", "rm tmp/x"), "/tmp/x (deleted)"),
        (running!("tmp/x 600", "echo new >tmp/y; mv tmp/y tmp/x"), "/tmp/x (deleted)"),
        (MEMFD, "/memfd:x (deleted)"),
    ] {
        let Some((host, hash)) = with_program("", "/bin/sleep", set_up) else { continue };
        let said = host.scan(&["--hash", &hash]);
        assert!(said.starts_with("found /proc/") && said.ends_with(place), "{said}");
        if set_up == MEMFD {
            assert!(host.scan_with(RULE).ends_with(place));
        }
        let host = Host { limits: format!("{}\nrunning_programs = false", host.limits), ..host };
        assert_eq!(host.scan(&["--hash", &hash]), "clean");
    }
}

#[test]
fn a_script_that_deletes_itself_is_found_while_it_runs() {
    let set_up = "mkdir -p tmp; echo 'rm tmp/s; sleep 600; echo track2=' >tmp/s; sh tmp/s & \
        for _ in $(seq 3000); do [ -e tmp/s ] || break; sleep 0.01; done";
    let Some(host) = Host::new("").after(set_up) else { return };
    let mut host = Host { root: "/", ..host };
    host.limits = "paths = ['tmp']".into();
    let said = host.scan_with(RULE);
    assert!(said.starts_with("found /proc/") && said.ends_with("/tmp/s (deleted)"), "{said}");
}

#[test]
fn a_rule_reads_a_deleted_program_only_if_it_lay_within_the_rules_paths() {
    let Some((host, _)) = with_program("", "/bin/sleep", running!("tmp/x 600", "rm tmp/x")) else {
        return;
    };
    let mut host = Host { root: "/", ..host };
    for (path, verdict) in [("tmp", "found /proc/"), ("opt", "clean")] {
        host.limits = format!("paths = ['{path}']");
        assert!(host.scan_with(RULE).starts_with(verdict), "{path}");
    }
}

#[test]
fn a_host_is_not_clean_of_a_program_or_a_deleted_library_that_it_may_not_read() {
    const MAPPED: &str = running!(
        "python3 -c 'import mmap, os, time; f = os.open(\"tmp/x\", 0); m = mmap.mmap(f, 0, prot=5); \
         os.closerange(3, 20); os.remove(\"tmp/x\"); time.sleep(600)'",
        "for _ in $(seq 3000); do [ -e tmp/x ] || break; sleep 0.01; done"
    );
    // Only the first user namespace's root may follow a mapping, and here nobody is that.
    if let Some((host, hash)) = with_program("", "/bin/sleep", MAPPED) {
        let said = host.scan(&["--hash", &hash]);
        assert!(said.contains("cannot read /proc/") && said.contains("/map_files/"), "{said}");
    }
    // A process may not trace one that has capabilities which it lacks.
    let set_up = running!("tmp/x 600", "rm tmp/x; exec setpriv --bounding-set -all \"$0\" \"$@\"");
    if let Some((host, hash)) = with_program("", "/bin/sleep", set_up) {
        let said = host.scan(&["--hash", &hash]);
        assert!(said.contains("cannot read /proc/") && said.ends_with("/exe"), "{said}");
    }
}
