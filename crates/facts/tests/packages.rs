//! A host lists the packages of every database that it has, or of none.
#![cfg(target_os = "linux")]

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::{Map, Value, json};
use tallyproof_facts::{Config, collect};
use tallyproof_question::{Host, Question};

const STATUS: &str = "var/lib/dpkg/status";
const CURL: &str = "Package: curl\nStatus: install ok installed\nVersion: 7.88.1-10\n\n";
const APK: &str = "lib/apk/db/installed";
const SNAP: &str = "snap/firefox/current/meta/snap.yaml";

fn write(root: &Path, files: &[(&str, &str)]) {
    for (path, text) in files {
        fs::create_dir_all(root.join(path).parent().unwrap()).unwrap();
        fs::write(root.join(path), text).unwrap();
    }
}

fn facts_in(root: &Path) -> Map<String, Value> {
    collect(&Config { root: root.into(), ..Config::default() })
}

fn facts_of(files: &[(&str, &str)]) -> Map<String, Value> {
    let root = tempfile::tempdir().unwrap();
    write(root.path(), files);
    facts_in(root.path())
}

fn holds(question: &str, facts: Map<String, Value>) -> bool {
    Question::compile(question).unwrap().evaluate(&Host::new("h", "s", "r", facts)).unwrap()
}

#[test]
fn every_database_counts_and_each_package_keeps_its_managers_order() {
    let facts = facts_of(&[
        (STATUS, CURL),
        (APK, "C:Q1=\nP:musl\nV:1.2.4_rc1-r2\nF:lib\n\nP:busybox\nV:1.36.1-r5\n\n"),
        (
            "usr/lib/opkg/status",
            "Package: dropbear\nVersion: 2022.82-6\nStatus: install user installed\n",
        ),
        (SNAP, "name: firefox\nversion: '131.0.2-1'\napps:\n  name: other\n"),
        ("snap/README", "not a snap"),
        ("var/lib/pacman/local/ALPM_DB_VERSION", "9"),
    ]);
    assert_eq!(
        facts["packages"],
        json!({
            "curl": "7.88.1-10", "musl": "1.2.4_rc1-r2", "busybox": "1.36.1-r5", "dropbear": "2022.82-6",
            "firefox": "131.0.2-1",
        })
    );
    assert_eq!(facts["package_manager"], "apk");
    assert!(holds("packages.musl < '1.2.4' && packages.curl == '7.88.1'", facts));
}

#[test]
fn dpkgs_fields_are_read_in_any_form_that_dpkg_takes() {
    let status = "package:curl\r\nSTATUS:  install ok installed \r\nVersion: 1.0\r\n\r\n\r\n";
    assert_eq!(facts_of(&[(STATUS, status)])["packages"], json!({"curl": "1.0"}));
}

#[test]
fn no_package_is_denied_from_a_database_that_is_empty_damaged_or_unknown() {
    let (apk, list) = ((APK, "P:musl\nV:1-r0\n\n"), ("var/lib/dpkg/info/curl.list", "/usr\n"));
    let hosts: [&[_]; 14] = [
        &[],
        &[(STATUS, "")],
        &[(APK, "")],
        &[(STATUS, ""), (SNAP, "name: firefox\nversion: 1\n")],
        &[(STATUS, ""), list, apk],
        &[list, apk],
        &[(STATUS, &format!("{CURL}Package: xz\nStatus: install ok installed\nVersion: 5."))],
        &[(STATUS, &format!("{CURL}Package: xz\n"))],
        &[(STATUS, &format!("{CURL}\0\0\0\0: \n\n{CURL}"))],
        &[(STATUS, &format!("{CURL}binary rubbish\n\n"))],
        &[(STATUS, CURL), (APK, "P:musl\nV:1-r0\n\nP:cut\n")],
        &[(STATUS, CURL), ("var/lib/pacman/local/xz-5.6.1-1/desc", "%NAME%\nxz\n")],
        &[(STATUS, CURL), ("var/db/pkg/app-arch/xz-utils-5.6.1/PF", "xz-utils-5.6.1\n")],
        &[(STATUS, CURL), ("var/lib/rpm/Packages.db", "RpmP and then nothing that rpm can read")],
    ];
    for files in hosts {
        assert_eq!(facts_of(files).get("packages"), None, "{files:?}");
    }
    assert_eq!(facts_of(&[(STATUS, ""), apk])["packages"], json!({"musl": "1-r0"}));
}

#[test]
fn nothing_is_written_beside_rpms_database() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("var/lib/rpm");
    let Ok(made) = Command::new("rpm").arg("--dbpath").arg(&directory).arg("--initdb").status()
    else {
        return eprintln!("skipped: there is no rpm here");
    };
    assert!(made.success());
    let contents = || {
        let paths = fs::read_dir(&directory).unwrap().map(|it| it.unwrap().path());
        BTreeMap::from_iter(paths.map(|it| (it.clone(), fs::read(it).unwrap())))
    };
    let is_database = |path: &Path| path.ends_with("rpmdb.sqlite") || path.ends_with("Packages");
    contents()
        .into_keys()
        .filter(|it| !is_database(it))
        .for_each(|it| fs::remove_file(it).unwrap());
    write(root.path(), &[(STATUS, CURL)]);
    let before = contents();
    // Debian's hosts that have rpm have such an empty database.
    assert_eq!(facts_in(root.path())["packages"], json!({"curl": "7.88.1-10"}));
    assert!(contents() == before, "{:?}", contents().keys());
}

#[test]
fn a_snap_that_is_disabled_or_not_mounted_is_not_denied() {
    let disabled =
        [(STATUS, CURL), ("snap/README", ""), ("snap/lxd/27/meta/snap.yaml", "name: lxd")];
    assert!(holds("'lxd' in packages", facts_of(&disabled)));
    assert!(!facts_of(&[(STATUS, CURL), ("snap/lxd/27/.empty", "")]).contains_key("packages"));
}

#[test]
fn an_empty_folder_is_a_snap_only_while_its_image_is_there() {
    let root = tempfile::tempdir().unwrap();
    write(root.path(), &[(STATUS, CURL)]);
    fs::create_dir_all(root.path().join("snap/lxd/27")).unwrap();
    assert!(holds("'curl' in packages && !('lxd' in packages)", facts_in(root.path())));
    write(root.path(), &[("var/lib/snapd/snaps/lxd_27.snap", "")]);
    assert!(!facts_in(root.path()).contains_key("packages"));
}

#[test]
fn each_package_is_listed_under_its_source_too() {
    let package = |name, more| format!("Package: {name}\nStatus: install ok installed\n{more}\n\n");
    let status = package("libc6", "Source: glibc\nVersion: 2.36-9")
        + &package("libc-bin", "Source: glibc\nVersion: 2.36-10")
        + &package("bsdutils", "Source: util-linux (2.38.1-5)\nVersion: 1:2.38.1-5+b1")
        + CURL;
    let facts = facts_of(&[(STATUS, &status), (APK, "P:libcrypto3\nV:3.1.4-r5\no:openssl\n\n")]);
    assert_eq!(
        facts["source_packages"],
        json!({"glibc": "2.36-9", "util-linux": "2.38.1-5", "curl": "7.88.1-10", "openssl": "3.1.4-r5"})
    );
    assert_eq!(facts["newer_source_packages"], json!({"glibc": ["2.36-10"]}));
}

#[test]
fn a_signed_kernel_is_also_listed_under_the_source_that_advisories_name() {
    for (signed, source) in [
        ("linux-signed-amd64 (6.1.76+1)", "linux"),
        ("linux-signed-6.1-arm64 (6.1.76+1)", "linux-6.1"),
        ("linux-signed", "linux"),
        ("linux-signed-hwe-6.5", "linux-hwe-6.5"),
    ] {
        let record = format!(
            "Package: linux-image\nStatus: install ok installed\nSource: {signed}\nVersion: 6.1.76-1\n\n"
        );
        let sources = &facts_of(&[(STATUS, &record)])["source_packages"];
        assert_eq!(sources[source], "6.1.76-1", "{sources}");
        assert_eq!(sources.as_object().unwrap().len(), 2);
    }
}
