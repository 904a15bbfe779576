//! Keys, sudoers, preloads and modules, and where a process comes from.
#![cfg(target_os = "linux")]

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::{Map, Value, json};
use tallyproof_facts::{Config, collect, record};
use tallyproof_question::{Host, Question};

/// With what `ssh-keygen -l` prints for it.
const KEY: &str =
    "ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAIF9Kl9Ut94+ilnsrU3V0ihHIC9shuxNoqX4Elvet4mgm";
const FINGERPRINT: &str = "SHA256:rcNeWD5qsGCbWOh6kx+EA5OIBQUWBKEHmgZuqGQ6Qko";

fn facts_of(files: &[(&str, &str)]) -> Map<String, Value> {
    let root = tempfile::tempdir().unwrap();
    let accounts =
        [("etc/passwd", "ann:x:1000:1000::/srv/ann:\nroot:x:0:0::/root:"), ("etc/group", "")];
    for (path, text) in accounts.iter().chain(files) {
        fs::create_dir_all(root.path().join(path).parent().unwrap()).unwrap();
        fs::write(root.path().join(path), text).unwrap();
    }
    collect(&Config { root: root.path().into(), ..Config::default() })
}

fn verdict(expression: &str, facts: &Map<String, Value>) -> Option<bool> {
    let host =
        Host::new("h", "s", "r", facts.clone()).with_record(record(&Config::default(), None));
    let question = Question::compile(expression).unwrap();
    question.evaluate(&question.during(&host, None)).ok()
}

#[test]
fn authorized_keys_are_listed_from_every_home_and_every_file_that_sshd_names() {
    let facts = facts_of(&[
        (
            "root/.ssh/authorized_keys",
            &format!(
                "# {KEY}\n\ncommand=\"echo \\\" ssh-rsa AAAAB3NzaC1yc2E= \",no-pty {KEY} me\r\n"
            ),
        ),
        ("home/guest/.ssh/authorized_keys2", KEY),
        ("etc/ssh/sshd_config", "Include sshd_config.d/*.conf"),
        ("etc/ssh/sshd_config.d/a.conf", "Match User ann\n  authorizedkeysfile /var/keys/%u"),
        ("var/keys/ann", KEY),
    ]);
    let key = |user, path| json!({"user": user, "fingerprint": FINGERPRINT, "path": path});
    let expected = [
        key("root", "/root/.ssh/authorized_keys"),
        key("ann", "/var/keys/ann"),
        key("guest", "/home/guest/.ssh/authorized_keys2"),
    ];
    assert_eq!(facts["ssh_keys"], json!(expected));
}

#[test]
fn a_file_of_keys_that_is_too_large_to_read_is_a_gap() {
    let facts =
        facts_of(&[("root/.ssh/authorized_keys", &format!("{}{KEY}", "\n".repeat(2 << 20)))]);
    assert_eq!(verdict("size(ssh_keys) > 0", &facts), None);
}

#[test]
fn sudoers_preloads_and_modules_are_listed_as_their_own_readers_take_them() {
    let facts = facts_of(&[
        (
            "etc/sudoers",
            "# a remark \\\nroot\tALL=(ALL) \\\n  ALL\n#1000 ALL=/bin/ls\n#includedir /etc/sudoers.d\n@include sudoers\n",
        ),
        ("etc/sudoers.d/README", "ann ALL=NOPASSWD: ALL"),
        ("etc/sudoers.d/old.bak", "bob ALL=ALL"),
        ("etc/ld.so.preload", "/lib/a.so:/lib/b.so # /lib/c.so\n /lib/d.so"),
        ("proc/modules", "usb_storage 1 0 - Live 0x0\ndiamorphine 1 0 - Live 0x0 (OE)\n"),
    ]);
    assert_eq!(
        facts["sudoers"],
        json!(["root ALL=(ALL) ALL", "#1000 ALL=/bin/ls", "ann ALL=NOPASSWD: ALL"])
    );
    assert_eq!(facts["preloads"], json!(["/lib/a.so", "/lib/b.so", "/lib/d.so"]));
    assert_eq!(
        verdict("'usb-storage' in kernel_modules && size(kernel_modules) == 2", &facts),
        Some(true)
    );
    assert_eq!(verdict("'a' in kernel_modules", &facts_of(&[])), None);
}

#[test]
fn a_process_has_its_parents_name_its_start_and_the_libraries_that_were_deleted_under_it() {
    let dir = tempfile::tempdir().unwrap();
    let (parent, library) = (dir.path().join("tp-java"), dir.path().join("libc.so.6"));
    let maps = fs::read_to_string("/proc/self/maps").unwrap();
    std::os::unix::fs::symlink("/bin/sh", &parent).unwrap();
    fs::copy(maps.split_whitespace().find(|it| it.ends_with("/libc.so.6")).unwrap(), &library)
        .unwrap();
    let mut command = Command::new(parent);
    command.args(["-c", "LD_LIBRARY_PATH=$0 sh -c 'echo $$; read x'; true"]).arg(dir.path());
    let (mut child, mut pid) =
        (command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap(), String::new());
    BufReader::new(child.stdout.as_mut().unwrap()).read_line(&mut pid).unwrap();
    let facts = collect(&Config::default());
    let holds =
        |test: &str| verdict(&format!("processes.exists(p, p.pid == {pid} && {test})"), &facts);
    let age = format!("timestamp('{}') - timestamp(p.started_at)", jiff::Timestamp::now());
    assert_eq!(
        holds(&format!(
            "p.parent_name == 'tp-java' && {age} < duration('5m') && {age} > duration('-3s')"
        )),
        Some(true)
    );
    assert_eq!(holds("size(p.deleted_libraries) > 0"), Some(false));
    fs::remove_file(&library).unwrap();
    assert_eq!(holds(&format!("p.deleted_libraries == [{library:?}]")), Some(true));
    child.wait().unwrap();
}

#[test]
fn the_keys_of_a_directory_services_users_are_found_and_never_denied() {
    let facts = facts_of(&[
        ("etc/nsswitch.conf", "passwd: files winbind"),
        ("etc/ssh/sshd_config", "AuthorizedKeysFile '/var/all keys/%u.pub'"),
        ("home/SHOPS/clerk/.ssh/authorized_keys", KEY),
        ("var/all keys/porter.pub", KEY),
    ]);
    let users = facts["ssh_keys"].as_array().unwrap().iter().map(|it| &it["user"]);
    assert_eq!(Vec::from_iter(users), ["porter", "clerk"]);
    assert_eq!(verdict("size(ssh_keys) > 2", &facts), None);
    let unused =
        facts_of(&[("etc/nsswitch.conf", "passwd: sss [NOTFOUND=continue] files systemd")]);
    assert_eq!(verdict("size(ssh_keys) > 0", &unused), Some(false));
}

#[test]
fn a_folder_in_home_is_taken_for_a_domain_only_where_there_is_a_directory_service() {
    let (local, with_nis) = ("root:x:0:0::/root:", "root:x:0:0::/root:\n+::::::");
    for (config, services, users, is_joined) in [
        ("etc/nsswitch.conf", "passwd: compat [ NOTFOUND = return ] files", local, false),
        ("etc/nsswitch.conf", "passwd: compat", with_nis, true),
        ("usr/etc/nsswitch.conf", "passwd : files ldap", local, true),
    ] {
        let key = ("home/old/clerk/.ssh/authorized_keys", KEY);
        let facts = facts_of(&[(config, services), ("etc/passwd", users), key]);
        assert_eq!(verdict("size(ssh_keys) > 0", &facts), Some(is_joined), "{services}");
        let gaps = facts.get("fact_gaps").map(Value::to_string).unwrap_or_default();
        assert_eq!(gaps.contains("directory service"), is_joined, "{services}: {gaps}");
    }
}
