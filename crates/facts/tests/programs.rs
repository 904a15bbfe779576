//! Facts about real programs: their names, and their sockets in other network namespaces.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::{fs, os};

use serde_json::{Value, json};
use tallyproof_facts::{Config, collect};

/// It ends when its input closes. `None` if it prints no line.
fn start(command: &mut Command) -> Option<(Child, String)> {
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().ok()?;
    let mut line = String::new();
    BufReader::new(child.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
    (!line.is_empty()).then_some((child, line))
}

#[test]
fn a_name_is_as_its_file_has_it() {
    let dir = tempfile::tempdir().unwrap();
    for name in ["Lane 4 Card Reader Helper", r"a\\n\b", "two\nlines", r"DOMAIN\long service name"]
    {
        os::unix::fs::symlink("/bin/sh", dir.path().join(name)).unwrap();
        let mut command = Command::new(dir.path().join(name));
        let (mut child, _) = start(command.args(["-c", "echo; read line"])).unwrap();
        let facts = collect(&Config::default());
        child.wait().unwrap();
        let all = facts["processes"].as_array().unwrap();
        let process = all.iter().find(|it| it["pid"] == child.id()).unwrap();
        assert_eq!((&process["name"], process.get("name_is_cut")), (&json!(name), None));
    }
}

#[test]
fn sockets_in_another_network_namespace_are_listed() {
    // The addresses are this test's own. The request brings `lo` up.
    let script = "import fcntl, socket, struct, sys
udp = socket.socket(type=socket.SOCK_DGRAM)
fcntl.ioctl(udp, 0x8914, struct.pack('16sH22x', b'lo', 1))
udp.bind(('127.82.0.1', 53))
server = socket.create_server(('127.82.0.2', 23))
client = socket.create_connection(('127.82.0.2', 23))
print(flush=True)
sys.stdin.read()";
    let mut command = Command::new("unshare");
    let Some((mut child, _)) = start(command.args(["-rn", "python3", "-c", script])) else {
        return eprintln!("skipped: this user may make no namespace");
    };
    let facts = collect(&Config::default());
    child.wait().unwrap();
    let has = |fact: &str, test: &dyn Fn(&Value) -> bool| {
        facts[fact].as_array().unwrap().iter().any(test)
    };
    for (protocol, address, port) in [("udp", "127.82.0.1", 53), ("tcp", "127.82.0.2", 23)] {
        let wanted = json!({"protocol": protocol, "address": address, "port": port});
        assert!(has("listeners", &|it| *it == wanted), "{wanted}");
    }
    assert!(has("ports", &|it| it == 23));
    assert!(has("connections", &|it| it["remote_address"] == "127.82.0.2"));
}

#[test]
fn sockets_are_known_only_in_part_where_other_users_processes_are_hidden() {
    let root = tempfile::tempdir().unwrap();
    fs::create_dir(root.path().join("proc")).unwrap();
    os::unix::fs::symlink("/proc/net", root.path().join("proc/net")).unwrap();
    let facts = collect(&Config { root: root.path().into(), ..Config::default() });
    for list in ["ports", "listeners", "connections"] {
        assert!(facts[list].is_array() && facts["fact_gaps"][list].is_string(), "{list}");
    }
}

#[test]
// Known bug (wrong answer): journal/bugs/r3-081-cut-part-of-a-name.md
#[should_panic(expected = "it passes for cut")]
fn a_name_of_just_15_bytes_that_a_program_gives_itself_is_whole() {
    let script = "printf 'lane 4 receipts' >/proc/$$/comm; echo; read line";
    let (mut child, _) = start(Command::new("sh").args(["-c", script])).unwrap();
    let facts = collect(&Config::default());
    child.wait().unwrap();
    let all = facts["processes"].as_array().unwrap();
    let process = all.iter().find(|it| it["pid"] == child.id()).unwrap();
    assert_eq!(process.get("name_is_cut"), None, "it passes for cut");
}
