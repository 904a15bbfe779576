//! Libraries and lists of packages: names, versions, releases, and what a host may not deny.

use proptest::prelude::*;
use serde_json::{Value, json};
use tallyproof_question::list::{List, ListKind, encode};
use tallyproof_question::{Covered, Ecosystem, Host, Question, Record, Rows, lint};

const LOG4J: &str = "org.apache.logging.log4j:log4j-core";
const ANY_LISTED: &str =
    "libraries.exists(l, l in lists.a) || system_packages.exists(p, p in lists.a)";

fn host(facts: Value) -> Host {
    Host::new("h", "s", "r", facts.as_object().unwrap().clone())
}

fn with_library(ecosystem: &str, name: &str, version: Option<&str>) -> Host {
    let mut library = json!({"ecosystem": ecosystem, "name": name, "path": "/opt/a"});
    version.inspect(|it| library["version"] = (*it).into());
    host(json!({"libraries": [library], "os": {"id": "debian", "version": "12"}, "packages": {}}))
}

fn with_source(release: (&str, &str), manager: &str, name: &str, version: &str) -> Host {
    host(json!({
        "libraries": [], "os": {"id": release.0, "version": release.1}, "package_manager": manager,
        "packages": {format!("{name}-server"): version}, "source_packages": {name: version},
    }))
}

/// `None` if it fails.
fn verdict(expression: &str, host: &Host, kind: ListKind, entries: &[&str]) -> Option<bool> {
    let (question, bytes) =
        (Question::compile(expression).unwrap(), encode(kind, entries).unwrap().bytes);
    question.evaluate_with(&question.during(host, None), &[("a", List::open(&bytes).unwrap())]).ok()
}

fn is_listed(host: &Host, entries: &[&str]) -> Option<bool> {
    verdict(ANY_LISTED, host, ListKind::Packages, entries)
}

fn holds(test: &str, host: &Host) -> Option<bool> {
    verdict(&format!("libraries.exists(l, {test})"), host, ListKind::Text, &["x"])
}

#[test]
fn a_librarys_version_compares_in_its_ecosystems_order() {
    for (ecosystem, ascending) in [
        (
            "Maven",
            &[
                "2.0-alpha1",
                "2.0-beta9",
                "2.0.0.M1",
                "2.0-rc1",
                "2.0.0",
                "2.0-sp1",
                "2.9.1",
                "2.14.1",
            ][..],
        ),
        ("npm", &["1.0.0-2", "1.0.0-10", "1.0.0-beta.2", "1.0.0-beta.11", "1.0.0", "1.10.0"]),
        ("PyPI", &["1.0.dev1", "1.0a1", "1.0rc1", "1.0.0", "1.0.post1", "1.10.0"]),
        ("Go", &["0.0.0-20200101000000-abcdefabcdef", "0.1.0", "1.21.0-rc.2", "1.21.0"]),
    ] {
        for (at, own) in ascending.iter().enumerate() {
            for (other, asked) in ascending.iter().enumerate() {
                let host = with_library(ecosystem, "a", Some(own));
                let found =
                    ["<", "=="].map(|it| holds(&format!("l.version {it} '{asked}'"), &host));
                assert_eq!(found, [Some(at < other), Some(at == other)], "{own} {asked}");
            }
        }
    }
    assert_eq!(
        holds("l.version == '2.1.0'", &with_library("PyPI", "a", Some("2.1.0+cpu"))),
        Some(true)
    );
    assert_eq!(
        holds("l.version == '2.x'", &with_library("Maven", "a", Some("2.14.1"))),
        Some(true)
    );
    assert_eq!(holds("l.version == '2.14'", &with_library("Maven", "a", Some("2.14.1"))), None);
    assert!(lint("libraries.exists(l, l.version < '2.17.1')").warnings.is_empty());
}

#[test]
fn a_library_is_found_by_any_spelling_of_its_name() {
    for (ecosystem, own, asked, is_same) in [
        ("Maven", LOG4J, "log4j-core", true),
        ("Maven", "log4j-core", LOG4J, true),
        ("Maven", LOG4J, "other.group:log4j-core", false),
        ("PyPI", "ruamel-yaml", "Ruamel.YAML", true),
        ("npm", "left-pad", "left_pad", false),
    ] {
        let host = with_library(ecosystem, own, Some("1.0.0"));
        let in_texts =
            verdict("libraries.exists(l, l.name in lists.a)", &host, ListKind::Text, &[asked]);
        let found = [
            holds(&format!("l.name == '{asked}'"), &host),
            in_texts,
            is_listed(&host, &[&format!("{asked}@1.0.0")]),
        ];
        assert_eq!(found, [Some(is_same); 3], "{own} {asked}");
    }
}

#[test]
fn a_library_of_unknown_version_fails_only_the_questions_that_name_it() {
    let (unknown, range) =
        (with_library("Maven", LOG4J, None), format!("Maven {LOG4J} >=2.4 <2.15.0"));
    assert_eq!(is_listed(&unknown, &[&range]), None);
    assert_eq!(is_listed(&unknown, &[&format!("Maven {LOG4J}")]), Some(true));
    assert_eq!(is_listed(&unknown, &["Maven a:b <2", "npm log4j-core <3"]), Some(false));
    for (version, is_affected) in [("2.3", false), ("2.4", true), ("2.14.1", true), ("2.15", false)]
    {
        assert_eq!(
            is_listed(&with_library("Maven", LOG4J, Some(version)), &[&range]),
            Some(is_affected)
        );
    }
}

#[test]
fn a_system_package_is_judged_by_the_entries_for_its_hosts_own_release() {
    let entries = [
        "debian:12 openssh <1:9.2p1-2+deb12u3",
        "debian:13 xz-utils <5.6.1+really5.4.5-1",
        "ubuntu:22.04 openssh <1:8.9p1-3ubuntu0.10",
        "rhel:9 openssh-server <0:8.7p1-38.el9_4.1",
        "rhel:9.2 openssh-server <0:8.7p1-30.el9_2.4",
        "rhel:9 openssh <0:8.7p1-38.el9_4.1",
        "rhel:9.2 openssh <0:8.7p1-30.el9_2.4",
        "sles:15.0 bash <4.4-9.1",
        "* zlib =1.2.13",
    ];
    for (release, manager, name, version, expected) in [
        (("debian", "12"), "dpkg", "openssh", "1:9.2p1-2+deb12u2", Some(true)),
        (("debian", "12"), "dpkg", "openssh", "1:9.2p1-2+deb12u3", Some(false)),
        (("debian", "11"), "dpkg", "openssh", "1:8.4p1-5", None),
        (("debian", ""), "dpkg", "openssh", "1:9.2p1-1", None),
        (("debian", "13"), "dpkg", "xz-utils", "5.6.0-0.2", Some(true)),
        (("debian", "13"), "dpkg", "xz-utils", "5.6.1+really5.4.5-1", Some(false)),
        (("ubuntu", "22.04"), "dpkg", "openssh", "1:8.9p1-3ubuntu0.7", Some(true)),
        (("ubuntu", "22.04"), "dpkg", "openssh", "1:8.9p1-3ubuntu0.11", Some(false)),
        (("rhel", "9.4"), "rpm", "openssh", "8.7p1-38.el9", Some(true)),
        (("rhel", "9.2"), "rpm", "openssh", "8.7p1-30.el9_2.3", Some(true)),
        (("rhel", "9.2"), "rpm", "openssh", "8.7p1-30.el9_2.4", None),
        (("rhel", "9.2"), "rpm", "openssh", "8.7p1-38.el9_4.1", Some(false)),
        (("sles", "15"), "rpm", "bash", "2:4.4-8.1", Some(true)),
        (("debian", "12"), "dpkg", "zlib", "1:1.2.13.dfsg-1", Some(true)),
    ] {
        assert_eq!(
            is_listed(&with_source(release, manager, name, version), &entries),
            expected,
            "{release:?} {version}"
        );
    }
}

#[test]
fn a_host_fails_if_the_list_names_its_package_only_for_other_releases() {
    let host = with_source(("debian", "11"), "dpkg", "fetch", "7.0-1");
    for (entries, expected) in [
        (&["debian:12 fetch <8-1"][..], None),
        (&["debian:12 fetch <8-1", "debian:11 other <2-1", "* third =1"], None),
        (&["ubuntu:22.04 fetch <8-1", "debian:11 other <2-1"], None),
        (&["rhel:9 fetch-server <8-1"], None),
        (&["debian:12 fetch <8-1", "debian:11 fetch <0"], Some(false)),
        (&["debian:12 fetch-server <8-1", "debian:11 fetch <6-1"], None),
        (&["rhel:9 fetch-server <8-1", "debian:11 fetch <6-1"], Some(false)),
        (&["debian:12 fetch <8-1", "debian:* fetch <6-1"], Some(false)),
        (&["debian:12 other <8-1", "npm fetch"], Some(false)),
        (&["debian:12 fetch-server <8-1", "debian:11 fetch <8-1"], Some(true)),
    ] {
        assert_eq!(is_listed(&host, entries), expected, "{entries:?}");
    }
}

#[test]
fn a_list_reads_a_series_and_a_short_version_as_a_question_does() {
    for (ecosystem, version, bounds, expected) in [
        ("Maven", "2.0-beta9", "=2.x", Some(true)),
        ("Maven", "3.0-beta1", "=2.x", Some(false)),
        ("Maven", "5.3.0.RC1", ">=5.3.x <5.3.18", Some(true)),
        ("Maven", "5.3.18", ">=5.3.x <5.3.18", Some(false)),
        ("npm", "1.4.2", ">=1.0.x <=1.4.x", Some(true)),
        ("npm", "1.10.0", "<=1.4.x", Some(false)),
        ("PyPI", "2.0rc1", "=2.x", Some(true)),
        ("PyPI", "1.4.2", "<=1.4", None),
        ("PyPI", "1.4.2", "=1.4", None),
        ("PyPI", "1.4.2", "<1.4", Some(false)),
        ("PyPI", "1.4.2", "<=1.4.0", Some(false)),
        ("PyPI", "1.4.0", "=1.4", Some(true)),
    ] {
        let host = with_library(ecosystem, "a", Some(version));
        assert_eq!(is_listed(&host, &[&format!("* a {bounds}")]), expected, "{version} {bounds}");
    }
}

#[test]
fn a_host_that_lists_no_libraries_or_only_some_never_denies_one() {
    let facts = json!({"os": {"id": "debian", "version": "12"}, "packages": {}});
    assert_eq!(is_listed(&host(facts.clone()), &["a@1.0.0"]), None);
    let mut partial = facts;
    partial["libraries"] =
        json!([{"ecosystem": "npm", "name": "a", "version": "1.0.0", "path": "/a"}]);
    partial["fact_gaps"] = json!({"libraries": "an archive is damaged"});
    assert_eq!(
        ["a@1.0.0", "b@1.0.0"].map(|it| is_listed(&host(partial.clone()), &[it])),
        [Some(true), None]
    );
}

#[test]
fn an_entry_that_could_match_nothing_is_refused_from_a_list_of_packages() {
    let names = ["npm libc6:amd64", "PyPI a[b]", "* [a](b)", "Maven g:a:jar", "debian:12 a/b"];
    let others =
        ["left-pad", "crates.io a =1", "npm a 1.0", "npm a >=", "npm a ^1.0", "npm a =1,2"];
    for entry in names.into_iter().chain(others) {
        assert!(encode(ListKind::Packages, &[entry]).is_err(), "{entry}");
    }
}

proptest! {
    #[test]
    fn any_two_library_versions_compare_without_a_panic(one in "[0-9a-cr.+_!-]{0,12}", other in "\\PC{0,6}|[0-9a.-]{0,30}") {
        for ecosystem in Ecosystem::ALL {
            ecosystem.order(&one, &other);
            prop_assert!(ecosystem.order(&other, &other).is_none_or(|it| it.is_eq()));
        }
    }
}

#[test]
fn a_package_is_not_denied_by_a_list_that_gives_its_architecture() {
    let names = ["libc6", "grub-efi-amd64", "xz-libs"].map(|it| (it, "5.6.0-2"));
    let debian = host(json!({
        "libraries": [], "os": {"id": "debian", "version": "12"}, "package_manager": "dpkg",
        "packages": Value::from_iter(names), "source_packages": {},
    }));
    for entry in [
        "debian:12 libc6:all",
        "* libc6:any",
        "* grub-efi-amd64:amd64 <6",
        "xz-libs.x86_64@5.6.0-2",
    ] {
        assert_eq!(is_listed(&debian, &[entry]), Some(true), "{entry}");
    }
    let others = ["* libc6:amd64 <5", "* grub-efi", "* grub-efi-arm64:amd64", "npm libc6"];
    assert_eq!(is_listed(&debian, &others), Some(false));
    assert_eq!(
        is_listed(&with_library("Maven", "a.b:native", None), &["Maven native"]),
        Some(true)
    );
    assert_eq!(is_listed(&with_library("PyPI", "a-arm64", None), &["* A.arm64"]), Some(true));

    let in_text = |it| verdict("packages.exists(p, p in lists.a)", &debian, ListKind::Text, it);
    for entry in [&["libc6:amd64"], &["XZ-libs.x86_64"], &["xz-libs-5.6.0-2.fc40.x86_64"]] {
        assert_eq!(in_text(entry), None, "{entry:?}");
    }
    assert_eq!(in_text(&["libc6-dev:amd64", "libc6.1", "xz-libs2.x86_64"]), Some(false));
}

#[test]
fn a_search_of_a_librarys_name_tries_each_spelling_and_fails_if_a_missing_group_may_matter() {
    const BARE: &str = "coil-web\0org.coilframework.web";
    for (ecosystem, own, search, expected) in [
        ("Maven", LOG4J, "startsWith('log4j')", Some(true)),
        ("Maven", LOG4J, "matches('^log4j-')", Some(true)),
        ("Maven", LOG4J, "startsWith('org.coilframework:')", Some(false)),
        ("Maven", BARE, "startsWith('org.coilframework:')", None),
        ("Maven", BARE, "contains('coilframework')", None),
        ("Maven", BARE, "matches('^org[.]coilframework:')", None),
        ("Maven", BARE, "endsWith(':coil-web')", Some(true)),
        ("Maven", BARE, "startsWith('org.apache.logging')", Some(false)),
        ("Maven", BARE, "startsWith('org.coilframework:coil-jdbc')", Some(false)),
        ("Maven", BARE, "size() == 8", Some(true)),
        ("PyPI", "django\0Django", "matches('^Django')", Some(true)),
    ] {
        let host = with_library(ecosystem, own, Some("1.0.0"));
        assert_eq!(holds(&format!("l.name.{search}"), &host), expected, "{own} {search}");
    }
}

#[test]
fn a_list_finds_a_library_by_any_reading_and_fails_where_readings_disagree() {
    const JOINED: &str = "org.shop.tilldb\0org.shop";
    for (ecosystem, own, version, entry, expected) in [
        ("Maven", JOINED, "1.0", "Maven org.shop:tilldb <2", Some(true)),
        ("Maven", JOINED, "1.0", "Maven com.other:tilldb <2", None),
        ("Maven", JOINED, "2.0", "Maven com.other:tilldb <2", Some(false)),
        ("Maven", LOG4J, "160 or 1.60", "Maven log4j-core <1.67", None),
        ("Maven", LOG4J, "160 or 1.60", "Maven log4j-core >=1.2 <1.5", Some(false)),
        ("Maven", LOG4J, "160 or 1.60", "Maven log4j-core >=1.2", Some(true)),
        ("Go", "x.io/net", "0.0.0 or unknown", "Go x.io/net >=9", None),
        ("Go", "x.io/net", "0.0.0 or unknown", "Go x.io/net", Some(true)),
        ("Go", "x.io/net", "0.1.0", "Go x.io/net/http2 <0.2.0", None),
        ("Go", "x.io/net", "0.1.0", "Go x.io/network <0.2.0", Some(false)),
        ("Go", "stdlib", "1.21.0", "Go net/http <1.22.0", None),
    ] {
        let host = with_library(ecosystem, own, Some(version));
        assert_eq!(is_listed(&host, &[entry]), expected, "{own} {version} {entry}");
    }
    let host = with_library("Maven", LOG4J, Some("160 or 1.60"));
    for test in [
        "version(l.version) < '1.67.0'",
        "l.version == '1.60.0'",
        "l.version.startsWith('1.')",
        "l.version.matches('^160')",
    ] {
        assert_eq!(holds(test, &host), None, "{test}");
    }
}

#[test]
fn a_gap_in_one_ecosystem_spoils_only_the_lists_that_may_name_one_of_its_libraries() {
    struct CutJar;
    impl Record for CutJar {
        fn read(&self, _: &str, _: Option<u32>, _: &mut Rows<'_>) -> Covered {
            Covered::Nothing
        }

        fn libraries(&self, _: Option<&mut Rows<'_>>) -> Covered {
            Covered::AllBut([("Maven".into(), "a jar is damaged".into())].into())
        }
    }
    let host = host(json!({"os": {"id": "debian", "version": "12"}, "packages": {}}));
    let host = host.with_record(std::sync::Arc::new(CutJar));
    assert_eq!(is_listed(&host, &["npm a", "* @a/b", "debian:12 a"]), Some(false));
    assert_eq!(
        [["npm a", "Maven a:b"], ["npm a", "* b"]].map(|it| is_listed(&host, &it)),
        [None; 2]
    );
}

#[test]
fn a_source_rpm_is_not_judged_by_an_epoch_that_was_guessed() {
    for (version, fixed, expected) in [
        ("2.03.24-2.el9", "9:2.03.21-3.el9", Some(false)),
        ("2.03.24-2.el9", "9:2.03.28-6.el9", Some(true)),
        ("32:2.03.24-2.el9", "9:2.03.28-6.el9", None),
    ] {
        let host = with_source(("rocky", "9.5"), "rpm", "volumes", version);
        assert_eq!(
            is_listed(&host, &[&format!("rocky:9 volumes <{fixed}")]),
            expected,
            "{version}"
        );
    }
}

#[test]
fn many_programs_with_one_much_listed_library_are_judged_within_the_budget() {
    let program = |version: &str| json!({"ecosystem": "Go", "name": "stdlib", "version": version, "path": "/a"});
    let entries = Vec::from_iter((0..300).map(|it| format!("Go stdlib >=1.0.0 <1.20.{it}")));
    let entries = Vec::from_iter(entries.iter().map(String::as_str));
    for (last, is_affected) in [("1.21.0", false), ("1.19.0", true)] {
        let libraries = [vec![program("1.21.0"); 100], vec![program(last)]].concat();
        let host = host(json!({"libraries": libraries, "os": {"id": "debian"}, "packages": {}}));
        assert_eq!(is_listed(&host, &entries), Some(is_affected));
    }
}
