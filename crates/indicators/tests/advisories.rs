//! Advisories about packages, as they are published and as people save them.

use serde_json::json;
use tallyproof_indicators::feed::{FeedLists, Wanted};
use tallyproof_question::list::ListKind;

/// The entries and then the remarks, or the refusal.
fn read_as(kind: Option<ListKind>, text: &str) -> String {
    match FeedLists::read(text.as_bytes(), &Wanted { kind, ..Wanted::default() }) {
        Ok(it) => Vec::from_iter(it.lists.into_iter().flat_map(|it| it.entries).chain(it.remarks))
            .join("; "),
        Err(error) => format!("refused: {error:#}"),
    }
}

fn read(text: &str) -> String {
    read_as(Some(ListKind::Packages), text)
}

fn record(ecosystem: &str, events: serde_json::Value) -> String {
    let ranges = json!([{"type": "ECOSYSTEM", "events": events}]);
    json!({"id": "X-1", "affected": [{"package": {"ecosystem": ecosystem, "name": "a"}, "ranges": ranges}]}).to_string()
}

#[test]
fn an_osv_record_gives_its_ranges_in_any_order_and_the_versions_outside_them() {
    let events = json!([{"fixed": "2.10"}, {"introduced": "3.0"}, {"introduced": "2.9"}, {"introduced": "0"}, {"last_affected": "1.5"}]);
    let one =
        record("PyPI", events).replace(r#""ranges""#, r#""versions": ["1.0", "2.0"], "ranges""#);
    for text in [
        one.clone(),
        format!("[{one}]"),
        format!("{one}\n{one}"),
        format!(r#"{{"vulns": [{one}]}}"#),
    ] {
        assert_eq!(
            read_as(None, &text),
            "PyPI a <=1.5; PyPI a >=2.9 <2.10; PyPI a >=3.0; PyPI a =2.0"
        );
    }
    let yaml = "id: X-1\naffected:\n- package:\n    name: A_b\n    ecosystem: PyPI\n  ranges:\n  - type: ECOSYSTEM\n    events:\n    - introduced: 0\n    - fixed: 1.10\n";
    assert_eq!(read_as(None, yaml), "PyPI a-b <1.10");
}

#[test]
fn each_distributions_ecosystem_becomes_the_release_that_its_hosts_report() {
    for (ecosystem, release) in [
        ("Debian:12", "debian:12"),
        ("Ubuntu:Pro:18.04:LTS", "ubuntu:18.04"),
        ("Alpine:v3.19", "alpine:3.19"),
        ("Red Hat:enterprise_linux:9::appstream", "rhel:9"),
        ("Red Hat:rhel_eus:9.2::baseos", "rhel:9.2"),
        ("Rocky Linux:8", "rocky:8"),
        ("SUSE:Linux Enterprise Module for Basesystem 15 SP5", "sles:15.5"),
        ("SUSE:Linux Enterprise Server 12 SP5-LTSS", "sles:12.5"),
        ("openSUSE:Leap 15.5", "opensuse-leap:15.5"),
        ("Wolfi", "wolfi:*"),
    ] {
        assert_eq!(
            read(&record(ecosystem, json!([{"introduced": "0"}, {"fixed": "1-2"}]))),
            format!("{release} a <1-2")
        );
    }
}

#[test]
fn what_hosts_cannot_look_for_in_an_advisory_is_named_and_never_dropped_unsaid() {
    let of = |ecosystem| record(ecosystem, json!([{"introduced": "0"}]));
    let fips = of("Ubuntu:Pro:FIPS:20.04:LTS");
    assert!(
        read(&[of("npm"), fips].join("\n"))
            .starts_with("npm a; Not checked, since hosts list nothing of Ubuntu:Pro:FIPS")
    );
    let withdrawn = of("npm").replace(r#""id""#, r#""withdrawn": "2030-01-01T00:00:00Z", "id""#);
    for (text, why) in [
        (of("crates.io"), "crates.io"),
        (of("npm").replace("ECOSYSTEM", "GIT"), "commits"),
        (withdrawn, "withdrawn"),
    ] {
        assert!(read(&text).starts_with("refused") && read(&text).contains(why), "{}", read(&text));
    }
}

#[test]
fn a_table_of_packages_reads_the_same_however_it_is_laid_out() {
    for text in [
        "Package,Version\n@s/a,= 1.0.1 || = 1.0.2\n",
        "package_name,package_versions,sources\n@s/a,\"1.0.1, 1.0.2\",\"one, two\"",
        "Bad packages, 2030\n\nName;Affected versions;Fixed version\r\n@s/a;1.0.1;2.0.0\r\n;;\r\n@s/a;v1.0.2;2.0.0",
        "| Package | Versions |\n|---|---|\n| `@s/a` | 1.0.1, 1.0.2 |",
        "Ecosystem,Namespace,Name,Version\nnpm,s,a,1.0.1, 1.0.2",
        "# bad\n@s/a@1.0.1\n@s/a:1.0.2",
        "pkg:npm/%40s/a@1.0.1\nnpm @s/a =1.0.2",
        r#"{"packages": [{"name": "@s/a", "versions": ["1.0.1", "1.0.2"]}]}"#,
        r#"{"@s/a": ["1.0.1", "1.0.2"]}"#,
    ] {
        assert_eq!(read(text), "npm @s/a =1.0.1; npm @s/a =1.0.2", "{text}");
    }
    assert_eq!(read_as(None, "Package,Version\nsocket.io,3.4.0.12"), "* socket.io =3.4.0.12");
}

#[test]
fn a_cell_of_versions_is_read_as_its_ranges_or_refused_with_its_line() {
    let cell = |text: &str| read(&format!("name\tversions\na\t{text}"));
    for (text, expected) in [
        (">= 2.0, < 2.15", "* a >=2.0 <2.15"),
        ("[2.0,2.15)", "* a >=2.0 <2.15"),
        ("1.0 to 1.4; 2.x", "* a >=1.0 <=1.4; * a >=2 <3"),
        ("<1.0 || >=2.0", "* a <1.0; * a >=2.0"),
        ("all", "* a"),
    ] {
        assert_eq!(cell(text), expected);
    }
    for text in ["^1.2.0", "1.0.0-1.4.0", "1,5", "01/02/2030", "all but 1.0", "<2.x"] {
        assert!(cell(text).starts_with("refused: line 2"), "{text}: {}", cell(text));
    }
}

#[test]
fn versions_that_may_not_be_the_affected_ones_are_refused_and_not_taken_as_exact() {
    for (table, expected) in [
        ("Malicious package versions\na,2.0", "* a =2.0"),
        ("Patched versions\na,>= 2.15", "* a <2.15"),
        ("Introduced version,Fixed version\na,2.0,2.15", "* a <2.15"),
    ] {
        assert_eq!(read(&format!("Package,{table}")), expected);
    }
    for (table, cause) in [
        ("Fixed versions\na,\"2.3.1, 2.15.0\"", "not one fixed version"),
        ("Last affected version\na,2.14.1", "heading does not say"),
        ("Last unpatched version\na,2.14.1", "heading does not say"),
        ("Minimum required version\na,2.15.0", "heading does not say"),
        ("Version,Max version\na,2.0,2.14.1", "several columns"),
        ("Version,Status\na,2.15.0,Fixed", "it says \"Fixed\""),
        ("Version\na,2.14+", "neither versions nor a range"),
        ("Version\na,2.0-2.14.1", "neither versions nor a range"),
        ("Version\na,2.0-beta9-2.14.1", "neither versions nor a range"),
    ] {
        let said = read(&format!("Package,{table}"));
        assert!(said.starts_with("refused: line 2") && said.contains(cause), "{said}");
    }
}
