//! What a host says to the list that is read from advisories.

use serde_json::{Value, json};
use tallyproof_indicators::feed::{FeedLists, Wanted};
use tallyproof_question::list::{List, ListKind, encode};
use tallyproof_question::{Host, Question};

/// Whether a host with these facts is affected by the records. `None` if it fails.
fn is_affected(facts: &Value, records: &[&str]) -> Option<bool> {
    let feed = FeedLists::read(records.join("\n").as_bytes(), &Wanted::default()).unwrap();
    let entries = Vec::from_iter(feed.lists.iter().flat_map(|it| &it.entries).map(String::as_str));
    let bytes = encode(ListKind::Packages, &entries).unwrap().bytes;
    let text = "libraries.exists(l, l in lists.a) || system_packages.exists(p, p in lists.a)";
    let question = Question::compile(text).unwrap();
    let host = Host::new("h", "s", "r", facts.as_object().unwrap().clone());
    question
        .evaluate_with(&question.during(&host, None), &[("a", List::open(&bytes).unwrap())])
        .ok()
}

/// A host with the package `liba1`, which is built from the source `a`.
fn with_package(id: &str, release: &str, manager: &str, version: &str) -> Value {
    json!({
        "libraries": [], "os": {"id": id, "version": release}, "package_manager": manager,
        "packages": {"liba1": version}, "source_packages": {"a": version},
    })
}

fn fixed_in(ecosystem: &str, version: &str) -> String {
    let ranges =
        json!([{"type": "ECOSYSTEM", "events": [{"introduced": "0"}, {"fixed": version}]}]);
    let item = json!({"package": {"ecosystem": ecosystem, "name": "a"}, "ranges": ranges});
    json!({"id": "X-1", "affected": [item]}).to_string()
}

#[test]
fn an_entry_for_one_flaw_does_not_hide_that_another_left_the_release_out() {
    let host = with_package("debian", "11", "dpkg", "7.0-1");
    let (old, new) =
        (fixed_in("Debian:11", "6.0-1"), fixed_in("Debian:12", "8.0-1").replace("X-1", "X-2"));
    assert_eq!([&old, &new].map(|it| is_affected(&host, &[it])), [Some(false), None]);
    assert_eq!(
        is_affected(&host, &[&old, &new]),
        None,
        "denied a flaw that was never judged for its release"
    );
}

#[test]
fn records_are_about_one_flaw_if_they_share_a_cve_or_nothing_tells_them_apart() {
    let host = with_package("debian", "11", "dpkg", "7.0-1");
    let record = |(id, cves, release): (&str, &[&str], &str)| {
        let names = format!(r#""{id}","upstream":{}"#, json!(cves));
        fixed_in(release, "6.0-1").replace(r#""X-1""#, &names)
    };
    let own = record(("DLA-1", &["CVE-2030-1"], "Debian:11"));
    for (other, expected) in [
        (("DSA-1", &["CVE-2030-1", "CVE-2030-2"][..], "Debian:12"), Some(false)),
        (("DSA-1", &["CVE-2030-2"], "Debian:12"), None),
        (("USN-1", &["CVE-2030-2"], "Ubuntu:22.04:LTS"), None),
        (("USN-1", &[], "Ubuntu:22.04:LTS"), Some(false)),
    ] {
        assert_eq!(is_affected(&host, &[&own, &record(other)]), expected, "{other:?}");
    }
    let table = "Package,Ecosystem,Affected versions,CVE\n\
        a,Debian:11,<6.0-1,CVE-2030-1\na,Debian:12,<8.0-1,CVE-2030-2";
    assert_eq!(is_affected(&host, &[table]), None);
    assert_eq!(is_affected(&with_package("debian", "11", "dpkg", "5.0-1"), &[table]), Some(true));
    assert_eq!(is_affected(&host, &[table, "a,Debian:11,<0,"]), Some(false));
}

#[test]
fn a_host_is_judged_by_the_record_for_its_own_module_stream() {
    let built = |version: &str, number| format!("{version}-1.module+el9.4.0+{number}+c221878e");
    for (fixes, cases) in [
        (
            ["1:18.20.4", "1:20.16.0"],
            &[
                ("1:18.20.2", Some(true)),
                ("1:18.20.4", Some(false)),
                ("1:18.20.8", Some(false)),
                ("1:19.0.0", None),
                ("1:20.11.1", Some(true)),
                ("1:20.18.0", Some(false)),
            ][..],
        ),
        (["0:8.1.27", "0:8.2.13"], &[("8.1.30", None), ("8.2.0", Some(true))]),
        // These are one stream's, and nothing tells them from the two above.
        (["1:18.19.1", "1:18.20.4"], &[("1:18.19.1", None), ("1:18.20.1", Some(true))]),
        (["0:13.16", "0:15.8"], &[("13.18", Some(false)), ("15.6", Some(true))]),
        (["0:3.0.1", "0:3.0.1"], &[("3.0.1", Some(false)), ("2.0.20", Some(true))]),
        (["0:3.0.1", "0:3.0.2"], &[("3.0.1", None)]),
    ] {
        let [older, newer] = [0, 1].map(|at| {
            fixed_in("Red Hat:enterprise_linux:9::appstream", &built(fixes[at], 22195 + at))
        });
        for &(version, expected) in cases {
            let mut host = with_package("rhel", "9.4", "rpm", &built(version, 22195));
            host["packages"] = host["source_packages"].clone();
            assert_eq!(is_affected(&host, &[&newer, &older]), expected, "{version}");
            if expected == Some(false) && version != "1:20.18.0" {
                let of_another_flaw = newer.replace("X-1", "X-2");
                assert_ne!(is_affected(&host, &[&of_another_flaw, &older]), expected, "{version}");
            }
        }
    }
}

#[test]
fn a_go_module_is_judged_by_its_records_custom_ranges() {
    let events = json!([{"introduced": "8.0.0"}, {"fixed": "8.5.3"}, {"introduced": "9.0.0"}, {"fixed": "9.1.2"}]);
    let item = json!({
        "package": {"ecosystem": "Go", "name": "x.io/a"},
        "ranges": [{"type": "SEMVER", "events": [{"introduced": "0"}]}],
        "ecosystem_specific": {"custom_ranges": [{"type": "ECOSYSTEM", "events": events}]},
    });
    let record = json!({"id": "X-1", "affected": [item]}).to_string();
    for (version, expected) in [
        ("0.0.0-20250301101500-0123456789ab", None),
        ("8.2.0", Some(true)),
        ("8.5.4", Some(false)),
        ("8.6.0", None),
        ("9.1.1+incompatible", Some(true)),
        ("10.0.0", Some(false)),
    ] {
        let library =
            json!({"ecosystem": "Go", "name": "x.io/a", "version": version, "path": "/a"});
        let host = json!({"libraries": [library], "os": {"id": "debian", "version": "12"}, "packages": {}});
        assert_eq!(is_affected(&host, &[&record]), expected, "{version}");
    }
}

#[test]
fn a_package_that_is_called_as_a_note_is_taken_or_else_named() {
    let read = |text: &str| FeedLists::of_packages(text.as_bytes(), None, false).unwrap();
    for text in [
        r#"{"url": {"version": "0.11.0"}}"#,
        r#"{"title": "x", "a": {"version": "1.0.0"}, "url": {"version": "0.11.0"}}"#,
        r#"{"title": "x", "date": "y", "a": "1.0.0", "url": ["0.11.0"]}"#,
        r#"{"cvss": {"version": "3.1"}, "packages": {"url": {"version": "0.11.0"}}}"#,
    ] {
        let entries = read(text).claims.entries();
        assert!(entries.contains(&"* url =0.11.0".into()), "{text}: {entries:?}");
        assert!(entries.iter().all(|it| !it.contains("cvss")), "{text}: {entries:?}");
    }
    assert_eq!(
        read(r#"{"packages": ["a@1.0.0"], "link": {"version": "1.0.0"}}"#).left_out,
        ["link"]
    );
}

#[test]
fn an_entry_for_unknown_versions_is_read_as_it_is_shown() {
    let shown = ["debian:11 a =unknown", "rhel:9 a >=1:18.21-0 <1:20-0 =unknown"];
    let read = FeedLists::of_packages(shown.join("\n").as_bytes(), None, false).unwrap();
    assert_eq!(read.lists[0].entries, shown);
}

#[test]
// Known bug (degraded): journal/bugs/r4-another-vendors-name.md
#[should_panic(expected = "failed over another vendor's name")]
fn a_mended_host_denies_records_in_which_another_vendor_names_its_package_differently() {
    let host = with_package("debian", "12", "dpkg", "7.0-1");
    let own = fixed_in("Debian:12", "7.0-1");
    let other = fixed_in("Ubuntu:22.04:LTS", "7.0-1ubuntu1");
    assert_eq!(is_affected(&host, &[&own, &other]), Some(false));
    let other = other.replace(r#""a""#, r#""liba1""#);
    assert_eq!(
        is_affected(&host, &[&own, &other]),
        Some(false),
        "failed over another vendor's name"
    );
}

#[test]
// Known bug (wrong answer): journal/bugs/r4-module-streams.md
#[should_panic(expected = "matched a record for another stream alone")]
fn a_host_does_not_match_a_flaw_that_has_a_record_only_for_a_newer_module_stream() {
    let host = with_package("rhel", "9.4", "rpm", "18.20.4-1.module+el9.4.0+22195+c221878e");
    let fix = "0:20.16.0-1.module+el9.4.0+22197+9e60f127";
    let verdict = is_affected(&host, &[&fixed_in("Red Hat:enterprise_linux:9::appstream", fix)]);
    assert_ne!(verdict, Some(true), "matched a record for another stream alone");
}

#[test]
// Known bug (wrong answer): journal/bugs/r4-module-streams.md
#[should_panic(expected = "denied the second fix")]
fn a_flaw_that_one_stream_mends_again_in_a_new_major_version_is_not_denied() {
    let fixes = ["4.9.4", "5.2.2"].map(|it| format!("{it}-1.module+el9.4.0+22195+c221878e"));
    let host = with_package("rhel", "9.4", "rpm", &fixes[0]);
    let [first, second] = fixes.map(|it| fixed_in("Red Hat:enterprise_linux:9::appstream", &it));
    assert_eq!(is_affected(&host, &[&second]), Some(true));
    assert_ne!(is_affected(&host, &[&first, &second]), Some(false), "denied the second fix");
}
