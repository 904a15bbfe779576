//! The facts of the machine that runs the tests, against the system's own tools.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs;
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use serde_json::{Value, json};
use tallyproof_facts::{Config, KNOWN, collect};
use tallyproof_question::{Host, Question, Scheme, compare_versions};

type Facts = serde_json::Map<String, Value>;

fn holds(expression: &str, facts: Facts) -> bool {
    Question::compile(expression).unwrap().evaluate(&Host::new("h", "s", "r", facts)).unwrap()
}

/// What a tool prints, or `None` on a system that does not have it.
fn output(program: &str, arguments: &[&str]) -> Option<String> {
    let Ok(output) = Command::new(program).args(arguments).output() else {
        eprintln!("skipped: there is no {program} here");
        return None;
    };
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Some(String::from_utf8(output.stdout).unwrap())
}

fn dpkg_query() -> Option<BTreeMap<String, String>> {
    let listing = output("dpkg-query", &["-Wf", "${db:Status-Status} ${Package} ${Version}\n"])?;
    let rows = listing.lines().filter_map(|line| line.strip_prefix("installed ")?.split_once(' '));
    Some(rows.map(|(name, version)| (name.into(), version.into())).collect())
}

#[test]
fn packages_agree_with_dpkg_query() {
    let Some(installed) = dpkg_query() else { return };
    assert_eq!(collect(&Config::default())["packages"], json!(installed));
}

#[test]
fn every_installed_version_orders_as_dpkg_orders_it() {
    const AWKWARD: &str = "7.2 7.10 7.02 1.0~rc1 1.0~~ 1.0 1.0-0 0:1.0 1.0a 1.0+b1 1.0. 1.0-1-1 \
        1.0-1~bpo1 1:0 10:0 2:1:1 1.0A 1.0a~ 1.0a0 99999999999999999999998 99999999999999999999999";
    let Some(installed) = dpkg_query() else { return };
    let versions = installed.values().map(String::as_str).chain(AWKWARD.split_whitespace());
    let mut versions = Vec::from_iter(BTreeSet::from_iter(versions));
    versions.sort_by(|left, right| compare_versions(Scheme::Dpkg, left, right).unwrap());
    // If dpkg agrees about each pair of neighbours, it agrees with the whole order.
    for pair in versions.windows(2) {
        let facts = json!({"package_manager": "dpkg", "packages": {"a": pair[0], "b": pair[1]}});
        let facts = facts.as_object().unwrap().clone();
        let relation = if holds("version(packages.a) < packages.b", facts) { "lt" } else { "eq" };
        let mut dpkg = Command::new("dpkg");
        dpkg.args(["--compare-versions", pair[0], relation, pair[1]]);
        assert!(dpkg.status().unwrap().success(), "{dpkg:?}");
    }
}

#[test]
fn a_removed_package_is_gone_and_the_older_of_two_is_kept() {
    let root = tempfile::tempdir().unwrap();
    let stanza = |name, status, version| {
        format!(
            "Package: {name}\nStatus: {status}\nVersion: {version}\nDescription: x\n Version: 0"
        )
    };
    let stanzas = [
        stanza("libc6", "install ok installed", "2.10"),
        stanza("removed", "deinstall ok config-files", "1"),
        stanza("libc6", "hold ok installed", "2.9"),
        stanza("unpacked", "install ok unpacked", "1:3"),
    ];
    fs::create_dir_all(root.path().join("var/lib/dpkg")).unwrap();
    fs::write(root.path().join("var/lib/dpkg/status"), stanzas.join("\n\n") + "\n").unwrap();
    let facts = collect(&Config { root: root.path().into(), ..Config::default() });
    assert_eq!(facts["packages"], json!({"libc6": "2.9", "unpacked": "1:3"}));
}

#[test]
fn a_package_installed_with_rpm_is_listed() {
    const SPEC: &str = "Name: demo\nEpoch: 2\nVersion: 7.10\nRelease: 1.el9\nSummary: x\n\
        License: x\nBuildArch: noarch\n%description\n%files\n";
    let root = tempfile::tempdir().unwrap();
    let path = |name: &str| root.path().join(name).to_str().unwrap().to_owned();
    let (database, top) = (path("var/lib/rpm"), format!("_topdir {}", path("build")));
    fs::write(path("spec"), SPEC).unwrap();
    let build = ["-bb", "--dbpath", &database, "--define", &top, &path("spec")];
    let Some(_) = output("rpmbuild", &build) else { return };
    let package = path("build/RPMS/noarch/demo-7.10-1.el9.noarch.rpm");
    output("rpm", &["--dbpath", &database, "--install", "--justdb", "--nodeps", &package]);
    let facts = collect(&Config { root: root.path().into(), ..Config::default() });
    assert_eq!(facts["packages"], json!({"demo": "2:7.10-1.el9"}));

    // A record starts with its count of tags and its length, and its first tag is number 63.
    let Ok(mut bytes) = fs::read(path("var/lib/rpm/rpmdb.sqlite")) else { return };
    let first_tag = bytes.windows(8).position(|it| it == [0, 0, 0, 63, 0, 0, 0, 7]).unwrap();
    bytes[first_tag - 5] += 1;
    fs::write(path("var/lib/rpm/rpmdb.sqlite"), bytes).unwrap();
    let facts = collect(&Config { root: root.path().into(), ..Config::default() });
    assert_eq!(facts.get("packages"), None, "a damaged record passed for no package");
}

#[test]
fn a_process_is_listed_even_if_its_command_is_not_utf8() {
    let mut command = Command::new("sh");
    command.arg0(OsStr::from_bytes(b"sh\xff")).args(["-c", "echo; read line"]);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    std::io::Read::read_exact(child.stdout.as_mut().unwrap(), &mut [0]).unwrap();
    let facts = collect(&Config::default());
    child.wait().unwrap();
    let (pid, parent) = (child.id(), std::process::id());
    let question = format!(
        "processes.exists(p, p.pid == {pid} && p.parent == {parent} && p.name == 'sh' \
         && p.uid >= 0 && p.command.endsWith(' -c echo; read line'))"
    );
    assert!(holds(&question, facts));
}

#[test]
fn padding_a_command_never_makes_a_search_of_it_say_no() {
    for (padding, verdict) in [(20_000, Some(true)), (100_000, None)] {
        let mut command = Command::new("sh");
        command.args(["-c", "echo; read line", &"x".repeat(padding), "--skim"]);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        std::io::Read::read_exact(child.stdout.as_mut().unwrap(), &mut [0]).unwrap();
        let host = Host::new("h", "s", "r", collect(&Config::default()));
        child.wait().unwrap();
        let search = format!("p.pid == {} && p.command.contains('--skim')", child.id());
        let question = Question::compile(&format!("processes.exists(p, {search})")).unwrap();
        assert_eq!(question.evaluate(&host).ok(), verdict, "{padding}");
    }
}

#[test]
fn listening_sockets_are_listed_and_connections_are_not() {
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = TcpStream::connect(server.local_addr().unwrap()).unwrap();
    let udp = UdpSocket::bind("[::1]:0").or_else(|_| UdpSocket::bind("127.0.0.1:0")).unwrap();
    let facts = collect(&Config::default());
    let lists = |protocol: &str, at: std::net::SocketAddr| {
        let listener = json!({"protocol": protocol, "address": at.ip(), "port": at.port()});
        facts["listeners"].as_array().unwrap().contains(&listener)
    };
    assert!(lists("tcp", server.local_addr().unwrap()) && lists("udp", udp.local_addr().unwrap()));
    assert!(!lists("tcp", client.local_addr().unwrap()));
    assert!(holds(&format!("{} in ports", server.local_addr().unwrap().port()), facts));
}

#[test]
fn a_connection_is_listed_from_both_ends_until_it_closes() {
    let server = TcpListener::bind("[::]:0").or_else(|_| TcpListener::bind("0.0.0.0:0")).unwrap();
    let client = TcpStream::connect(("127.0.0.1", server.local_addr().unwrap().port())).unwrap();
    let ports = [client.local_addr(), client.peer_addr()].map(|at| at.unwrap().port());
    let is_listed = |local, remote| {
        let connection = json!({
            "local_address": "127.0.0.1", "local_port": local,
            "remote_address": "127.0.0.1", "remote_port": remote,
        });
        collect(&Config::default())["connections"].as_array().unwrap().contains(&connection)
    };
    assert!(is_listed(ports[0], ports[1]) && is_listed(ports[1], ports[0]));
    client.shutdown(std::net::Shutdown::Both).unwrap();
    assert!(!is_listed(ports[0], ports[1]));
}

#[test]
fn the_system_agrees_with_uname_and_every_fact_is_described() {
    let facts = collect(&Config { directory: "/nonexistent".into(), ..Config::default() });
    assert_eq!(facts["kernel"], Value::from(output("uname", &["-r"]).unwrap().trim()));
    assert!(facts.keys().all(|name| KNOWN.iter().any(|known| known.0 == name)));
    assert!(holds("timestamp(booted_at).getFullYear() > 2000 && os.id != ''", facts));
}

#[test]
fn a_long_name_is_whole_for_a_program_and_for_a_script() {
    let dir = tempfile::tempdir().unwrap();
    let (program, script) = ("tp-till-skimmer-daemon", "tp-till-skimmer-script.sh");
    // Another process writes them, since a file that any of our threads has open cannot be run.
    let make = format!(
        "cp /bin/sh {program}; printf '#!/bin/sh -e\necho; read line' >{script}; chmod +x *"
    );
    assert!(Command::new("sh").args(["-c", &make]).current_dir(&dir).status().unwrap().success());
    for name in [program, script] {
        let mut command = Command::new(dir.path().join(name));
        command.args(["-c", "echo; read line"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn().unwrap();
        std::io::Read::read_exact(child.stdout.as_mut().unwrap(), &mut [0]).unwrap();
        let facts = collect(&Config::default());
        child.wait().unwrap();
        let question =
            format!("processes.exists(p, p.pid == {} && p.name == '{name}')", child.id());
        assert!(holds(&question, facts), "{name}");
    }
}

/// The facts of a host with these files in dpkg's directory, each a list of records.
fn with_dpkg_files(files: &[(&str, &[[&str; 4]])]) -> Facts {
    let root = tempfile::tempdir().unwrap();
    fs::create_dir_all(root.path().join("var/lib/dpkg/updates")).unwrap();
    for (file, records) in files {
        let text = records.iter().map(|[name, architecture, state, version]| {
            let kind = if name.starts_with("lib") { "same" } else { "no" };
            format!(
                "Package: {name}\nStatus: install ok {state}\nArchitecture: {architecture}\n\
                 Multi-Arch: {kind}\nVersion: {version}\n\n"
            )
        });
        fs::write(root.path().join("var/lib/dpkg").join(file), String::from_iter(text)).unwrap();
    }
    collect(&Config { root: root.path().into(), ..Config::default() })
}

#[test]
fn the_changes_of_an_unfinished_dpkg_run_count() {
    let before = [
        ["upgraded", "all", "installed", "1"],
        ["removed", "all", "installed", "1"],
        ["libc6", "i386", "installed", "1"],
        ["libc6", "amd64", "installed", "1"],
    ];
    let facts = with_dpkg_files(&[
        ("status", &before),
        ("updates/0000", &[["new", "all", "unpacked", "1"]]),
        ("updates/0001", &[["upgraded", "all", "unpacked", "2"]]),
        ("updates/0002", &[["upgraded", "amd64", "installed", "3"]]),
        ("updates/0003", &[["removed", "all", "config-files", "1"]]),
        ("updates/0004", &[["libc6", "i386", "installed", "2"]]),
        ("updates/tmp.i", &[["unwritten", "all", "installed", "1"]]),
    ]);
    assert_eq!(facts["packages"], json!({"new": "1", "upgraded": "3", "libc6": "1"}));
    assert_eq!(facts["newer_packages"], json!({"libc6": ["2"]}));
}

fn with_several_versions() -> Host {
    let records = [("i386", "5.6"), ("amd64", "5.4"), ("x32", "5.8")]
        .map(|it| ["libxz", it.0, "installed", it.1]);
    let others = [("i386", "1.1"), ("amd64", "3.0")].map(|it| ["libssl", it.0, "installed", it.1]);
    let records = [&records[..], &others].concat();
    Host::new("h", "s", "r", with_dpkg_files(&[("status", &records)]))
}

#[test]
fn a_loop_denies_no_combination_of_installed_versions() {
    let question = "['libxz', 'libssl'].all(name, packages[name] in ['5.6', '1.1'])";
    let verdict = Question::compile(question).unwrap().evaluate(&with_several_versions());
    assert_ne!(verdict.ok(), Some(false), "installed versions were denied");
}

#[test]
fn a_host_with_a_few_kernels_answers_loops_over_all_its_packages_or_fails_them() {
    let kernels = (0..8).flat_map(|n| ["5.1", "5.2", "5.3"].map(|it| (format!("kernel-{n}"), it)));
    let installed = Vec::from_iter(kernels.chain((0..1500).map(|n| (format!("p{n}"), "1"))));
    let records = Vec::from_iter(installed.iter().map(|it| [&*it.0, it.1, "installed", it.1]));
    let host = Host::new("h", "s", "r", with_dpkg_files(&[("status", &records)]));
    for (question, verdict) in [
        ("packages.exists(it, packages[it] == '6')", Some(false)),
        ("!packages.all(it, packages[it] != '6')", Some(false)),
        ("packages.exists_one(it, packages[it] == '6')", Some(false)),
        ("size(packages.filter(it, packages[it].startsWith('5'))) > 8", Some(false)),
        ("packages.exists(it, packages[it] == '5.3') && packages.p1 == '2'", Some(false)),
        ("packages.p1 == '2' && packages.exists(it, packages[it] == '5.3')", Some(false)),
        ("packages.exists(it, packages[it] == '5.1')", Some(true)),
        ("packages.exists(it, packages[it] == '5.3')", None),
        ("packages.exists_one(it, packages[it] == '5.3')", None),
        ("[packages].exists(all, all['kernel-3'] == '5.2')", None),
        // One combination of 6,561 makes it true, and there is no time to try them all.
        ("size(packages.filter(it, packages[it] == '5.3')) == 8", None),
    ] {
        let given = Question::compile(question).unwrap().evaluate(&host);
        assert_eq!(given.clone().ok(), verdict, "{question}: {given:?}");
    }
}

#[test]
fn no_installed_version_of_a_package_is_denied() {
    let host = with_several_versions();
    for (question, verdict) in [
        ("packages.libxz == '5.6' && packages.libssl == '1.1'", None),
        ("packages['libssl'] == '3.0' && packages['libxz'] == '5.4'", None),
        ("packages.libssl == '3.0' && packages.libxz == '5.5'", Some(false)),
        ("packages.libxz == '5.4' && packages['libxz'] == '5.6'", Some(false)),
        ("packages.libxz == '5.6'", None),
        ("version(packages['libxz']) > '5.7'", None),
        ("packages.exists(name, packages[name] == '5.6')", None),
        ("version(packages.libxz) < '5.5'", Some(true)),
        ("packages.libxz == '5.5'", Some(false)),
        ("packages.libxz == '5.6' || '5.6' in newer_packages.libxz", Some(true)),
    ] {
        assert_eq!(
            Question::compile(question).unwrap().evaluate(&host).ok(),
            verdict,
            "{question}"
        );
    }
}
