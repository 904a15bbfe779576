//! A preloaded library hides nothing from an agent or from its scanner.

use std::process::Command;

use super::{HASH, Host, RULE};

/// Denies every name that has `skim` in it, and the process with that name.
const FILTER: &str = r#"
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#define NEXT(call) ((typeof(&call))dlsym(RTLD_NEXT, #call))
struct dirent64 *readdir64(DIR *directory) {
    struct dirent64 *it;
    while ((it = NEXT(readdir64)(directory)) && (strstr(it->d_name, "skim") || !strcmp(it->d_name, "4001")));
    return it;
}
int statx(int at, const char *path, int flags, unsigned mask, struct statx *out) {
    return at == AT_FDCWD && strstr(path, "skim") ? (errno = ENOENT, -1) : NEXT(statx)(at, path, flags, mask, out);
}"#;

const RUNS: &str = "mkdir -p proc; mount --rbind /proc proc; cp /bin/sleep skim.$$; mv skim.$$ skim
    echo 4000 >/proc/sys/kernel/ns_last_pid; ./skim 600 & until grep -q skim /proc/4001/comm; do :; done";
/// The machine's own /etc is covered first, in the test's mount namespace.
const WAYS: [&str; 2] = [
    "export LD_PRELOAD=$PWD/filter.so",
    "mount -t tmpfs x /etc; echo $PWD/filter.so >/etc/ld.so.preload",
];

fn filtered(way: &str) -> Option<Host> {
    let host = Host::new("exclude = ['/skim']");
    host.plant("filter.c", FILTER);
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "filter.c", "-o", "filter.so"]).current_dir(&host.dir);
    assert!(compiler.status().unwrap().success());
    host.after(format!("{RUNS}; {way}").leak())
}

/// What the agent says of the question, or its complaint.
fn test(host: &Host, question: &str) -> String {
    host.plant("agent.toml", "[facts]\nroot = '.'");
    let mut command = host.command(env!("CARGO_BIN_EXE_tallyproof"));
    let output =
        command.args(["facts", "--config", "agent.toml", "--test", question]).output().unwrap();
    let said = if output.stdout.is_empty() { output.stderr } else { output.stdout };
    String::from_utf8(said).unwrap().trim().into()
}

#[test]
fn a_preloaded_library_hides_no_process_and_no_crontab() {
    for host in WAYS.into_iter().filter_map(filtered) {
        host.plant("etc/passwd", "root:x:0:0::/root:/bin/sh");
        host.plant("etc/group", "root:x:0:");
        host.plant("etc/cron.d/skim", "@reboot root /tmp/x");
        assert_eq!(test(&host, r#"processes.exists(p, p.name == "skim")"#), "true");
        assert_eq!(test(&host, r#"autostarts.exists(a, a.name == "skim")"#), "true");
    }
}

#[test]
fn a_preloaded_library_hides_no_file_from_a_scan() {
    for host in WAYS.into_iter().filter_map(filtered) {
        host.plant("tmp/skim-a", "abc");
        host.plant("tmp/skim-b", "track2=");
        assert_eq!(host.scan(&["--path", "/tmp/skim-a"]), "found /tmp/skim-a");
        assert_eq!(host.scan(&["--hash", HASH]), "found /tmp/skim-a");
        assert_eq!(host.scan_with(RULE), "found /tmp/skim-b");
    }
}

#[test]
fn an_agent_that_cannot_get_ahead_of_a_preloaded_library_says_nothing() {
    let way = "export TALLYPROOF_PRELOAD=libc.so.6 LD_PRELOAD=$PWD/filter.so:libc.so.6";
    let Some(host) = filtered(way) else { return };
    let said = test(&host, r#"processes.exists(p, p.name == "skim")"#);
    assert!(said.contains("a preloaded library could hide things"), "{said}");
}
