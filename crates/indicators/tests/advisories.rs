//! Advisories about packages, as they are published and as people save them.

use proptest::prelude::*;
use serde_json::json;
use tallyproof_indicators::feed::{FeedLists, Wanted, origin_named};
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
            "PyPI a <=1.5.0; PyPI a >=2.9 <2.10; PyPI a >=3.0; PyPI a =2.0.0"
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
        ("SUSE:Linux Enterprise Module for Python 3 15 SP5", "sles:15.5"),
        ("SUSE:Linux Enterprise Module for Web and Scripting 12", "sles:12"),
        ("Azure Linux:2", "mariner:2"),
        ("Red Hat:enterprise_linux:10.1", "rhel:10"),
        ("Red Hat:enterprise_linux_eus:10.0", "rhel:10.0"),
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
        ("1.0 to 1.4; 2.x", "* a >=1.0 <=1.4; * a =2.x"),
        ("<1.0 || >=2.0", "* a <1.0; * a >=2.0"),
        ("all", "* a"),
    ] {
        assert_eq!(cell(text), expected);
    }
    for text in ["^1.2.0", "1.0.0-1.4.0", "1,5", "01/02/2030", "all but 1.0", "<2.x.1"] {
        assert!(cell(text).starts_with("refused: line 2"), "{text}: {}", cell(text));
    }
}

#[test]
fn versions_that_may_not_be_the_affected_ones_are_refused_and_not_taken_as_exact() {
    for (table, expected) in [
        ("Malicious package versions\na,2.0", "* a =2.0"),
        ("Patched versions\na,>= 2.15", "* a <2.15"),
        ("Introduced version,Fixed version\na,2.0,2.15", "* a >=2.0 <2.15"),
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

fn cell_of(ecosystem: &str, versions: &str) -> String {
    read(&format!(
        "name\tecosystem\tversions\na\t{ecosystem}\t\"{}\"",
        versions.replace('"', "\"\"")
    ))
}

#[test]
fn a_cell_is_read_to_its_last_character() {
    let two = "Maven a >=2.0-beta9 <2.3.1; Maven a >=2.13.0 <2.15.0";
    for (text, expected) in [
        ("[2.0-beta9,2.3.1), [2.13.0 , 2.15.0[", two),
        (r#"["[2.0-beta9,2.3.1)", "[2.13.0,2.15.0)"]"#, two),
        ("<2.3.1,>=2.0-beta9; <2.15.0,>=2.13.0", two),
        ("2.0-beta9 before 2.3.1, 2.13.0 to <2.15.0", two),
        ("5.3.x before 5.3.18", "Maven a >=5.3.x <5.3.18"),
        ("(,1.0],[1.2],[1.4,)", "Maven a <=1.0; Maven a =1.2; Maven a >=1.4"),
    ] {
        assert_eq!(cell_of("maven", text), expected, "{text}");
    }
    for text in [
        "[2.0,2.3.1",
        "1.2.3 (1.2.4)",
        "(1.2.3, 1.2.4)",
        "<2.3.1, <2.12.2",
        "5.3.x, <5.3.18",
        "<2.0 || >=2.0",
        ">=2.0 <1.0",
        "2.0 to 1.0",
        "1.0..1.4",
        "1.0.0-2.0.0-beta",
        "2030-01-02",
    ] {
        assert!(cell_of("maven", text).starts_with("refused: line 2"), "{text}");
    }
    assert_eq!(cell_of("npm", "1.0 to 1.4; 2.1"), "npm a >=1.0.x <=1.4.x; npm a =2.1.x");
    assert!(cell_of("npm", "1.2.3.4").starts_with("refused"));
    assert_eq!(cell_of("Debian 12", "<1.1.1x-1"), "debian:12 a <1.1.1x-1");
}

#[test]
fn a_cell_gives_each_release_that_it_names_or_is_not_checked() {
    assert_eq!(cell_of("RHEL 9.x", "all"), "rhel:9 a");
    assert_eq!(
        cell_of("Debian 11, 12 (bookworm) and Ubuntu 22.04 LTS", "all"),
        "debian:11 a; debian:12 a; ubuntu:22.04 a"
    );
    for text in ["Debian 10 to 12", "Debian 11 12", "npm, NuGet"] {
        assert!(cell_of(text, "all").contains("Not checked"), "{text}");
    }
}

#[test]
fn a_name_is_one_that_a_package_can_have_or_its_row_is_damaged() {
    let row = |heading, cells| format!("{heading},Version\n{cells},1.0.1");
    for (text, expected) in [
        ("|Package|Version|\n|[my\\_a](https://example.org/a)|1.0.1|".into(), "* my_a"),
        ("pypi:a:1.0.1".into(), "PyPI a"),
        ("npm:@s/a@1.0.1".into(), "npm @s/a"),
        ("a[extra]==1.0.1".into(), "* a"),
        ("org.x:3d:jar:jdk8:1.0.1:compile".into(), "Maven org.x:3d"),
        ("debian:12 a:all =1.0.1".into(), "debian:12 a"),
        ("liba2.0-0:all 1.0.1".into(), "* liba2.0-0"),
        (row("Package,Ecosystem,Scope", "a,npm,runtime"), "npm a"),
        (row("Package,Ecosystem,Namespace", "scan-node,npm,scan"), "npm @scan/scan-node"),
        (row("Package,Ecosystem,Group", "a,maven,a"), "Maven a:a"),
    ] {
        assert_eq!(read(&text), format!("{expected} =1.0.1"), "{text}");
    }
    for text in [
        row("Package", "a (the fork)"),
        row("Package", "https://example.org/a"),
        row("Package,Ecosystem", "g:a,npm"),
        row("Package", "a-1.0.1.jar"),
        "a-1.0.1".into(),
    ] {
        assert!(read(&text).starts_with("refused: line"), "{text}: {}", read(&text));
    }
    let debian = origin_named("Debian:12").ok();
    let given = FeedLists::of_packages(b"liba.so:amd64 <2", debian, false).unwrap();
    assert_eq!(given.lists[0].entries, ["debian:12 liba.so <2"]);
}

#[test]
fn every_row_of_a_file_is_taken_or_makes_the_check_incomplete() {
    let (other, ours) =
        (json!({"name": "b", "version": "9.9.9"}), json!({"name": "a", "version": "1.2.3"}));
    for (text, is_taken) in [
        (
            json!({"name": "list", "version": "2.0.0", "compromised": [other, ours]}).to_string(),
            true,
        ),
        (json!({"packages": [other], "second_wave": [ours]}).to_string(), true),
        (json!({"packages": [other], "second_wave": ["a@1.2.3"]}).to_string(), true),
        (json!([other, {"name": "a"}]).to_string(), true),
        (json!([["Package", "Version"], ["b", "9.9.9"], ours]).to_string(), true),
        (json!({"b": "9.9.9", "a": {"versions": ["1.2.3"]}}).to_string(), true),
        (r#"{"a": [], "b": ["9.9.9"]}"#.into(), true),
        (r#"{"a": "1.2.3", "a": "1.2.4"}"#.into(), true),
        (format!("{other}\n{ours}"), true),
        ("a,1.2.3\nPackage,Version\nb,9.9.9".into(), true),
        ("No,Package,Version\n#1,a,1.2.3\n2,b,9.9.9".into(), true),
        (r#"{"a": "All versions", "b": "9.9.9"}"#.into(), true),
        (json!({"packages": [other], "sources": [{"packages": ["a@1.2.3"]}]}).to_string(), true),
        (json!([{"name": "b", "version": "9.9.9", "packages": ["a@1.2.3"]}]).to_string(), true),
        (r#"{"a": "latest", "b": "9.9.9"}"#.into(), false),
        ("a 1.2.3\nPackage,Version\nb,9.9.9".into(), false),
        (json!({"packages": [other], "second_wave": ["a"]}).to_string(), false),
        (json!([other, {"name": "a", "bad": "1.2.3"}]).to_string(), false),
        (json!({"packages": [other], "cargo": ["a@1.2.3"]}).to_string(), false),
    ] {
        let read = FeedLists::of_packages(text.as_bytes(), None, false).unwrap();
        let has = read.lists[0].entries.iter().any(|it| it == "* a" || it == "* a =1.2.3");
        assert!(has == is_taken && (has || read.lacks_part), "{text}: {read:?}");
    }
    let with_notes = json!({"title": "A list", "tags": ["worm"], "authors": [{"name": "Ann"}], "packages": [ours]});
    assert_eq!(read(&with_notes.to_string()), "* a =1.2.3");
}

#[test]
fn a_record_with_nothing_to_look_for_is_no_failure_among_others() {
    let of = |ecosystem| record(ecosystem, json!([{"introduced": "0"}]));
    let withdrawn = r#""withdrawn": "2030-01-01", "modified": "2030-01-01", "id""#;
    for (text, is_whole) in [
        (of("npm").replace(r#""id""#, withdrawn), true),
        (format!(r#"{{{withdrawn}: "X-1"}}"#), true),
        (of("crates.io"), false),
        (of("Debian:10").replace(r#""a""#, r#""*""#), false),
        (record("npm", json!([{"introduced": "1.0.0"}, {"fixed": "1.0.0"}])), false),
    ] {
        let read = FeedLists::of_packages(text.as_bytes(), None, false).unwrap();
        assert!(read.lists.is_empty() && read.lacks_part != is_whole, "{text}: {read:?}");
    }
}

#[test]
fn rows_with_the_fixes_of_several_branches_are_refused_unless_each_says_where_it_begins() {
    assert!(read("Package,Fixed\na,2.3.1\na,2.12.2").starts_with("refused: line 3"));
    assert_eq!(
        read("Package,Fixed,CVE\na,2.3.1,CVE-2030-1\na,2.12.2,CVE-2030-2"),
        "* a <2.3.1; * a <2.12.2"
    );
    assert_eq!(
        read("Package,Fixed,Introduced\na,2.3.1,2.0\na,2.12.2,2.4"),
        "* a >=2.0 <2.3.1; * a >=2.4 <2.12.2"
    );
}

#[test]
fn a_flaw_that_was_introduced_at_zero_has_no_lower_bound() {
    for zero in ["0", "0.0.0", "v0.0.0"] {
        let table = format!("Ecosystem,Package,Introduced,Fixed\nGo,example.org/a,{zero},0.17.0");
        assert_eq!(read(&table), "Go example.org/a <0.17.0");
    }
}

#[test]
fn a_table_of_indicators_gives_its_packages_as_a_further_list() {
    let table = "type,indicator\ndomain,bad-one[.]com\nnpm package,a@1.2.3\npackage,b.io==2.0.1";
    let said = read_as(None, table);
    assert!(said.starts_with("bad-one.com; npm a =1.2.3; * b.io =2.0.1"), "{said}");
    assert!(!said.contains("line 3") && !said.contains("Not checked"), "{said}");
    let seen_in_npm = "type,ecosystem,value\ndomain,npm,bad-one.com\npackage,npm,a@1.2.3";
    assert!(read_as(None, seen_in_npm).starts_with("bad-one.com; npm a =1.2.3"));
    assert!(read(table).starts_with("npm a =1.2.3; * b.io =2.0.1; Not checked"));
}

proptest! {
    #[test]
    fn no_version_in_a_cell_is_dropped_unsaid(
        parts in prop::collection::vec((r"[\[(<>=, ;|)\]]{0,3}| to | before ", 1..9_u8), 1..5),
        end in r"[)\] ]?",
    ) {
        let cell = String::from_iter(parts.iter().map(|(before, it)| format!("{before} {it}.0.1")));
        let said = cell_of("maven", &(cell + &end));
        let has_all = parts.iter().all(|it| said.contains(&format!("{}.0.1", it.1)));
        prop_assert!(has_all || said.starts_with("refused"), "{said}");
    }
}

#[test]
fn a_version_or_a_sign_in_a_further_column_is_not_dropped_unsaid() {
    for (heading, cell) in [
        ("Up to", "4.17.20"),
        ("Last affected", "v4.17.20"),
        ("Also affected", "4.17.15"),
        ("Latest malicious version", "4.17.15"),
        ("The last one that has the flaw", "<=4.17"),
        ("Not safe", "4.17.15"),
        ("Also at risk", "4.17.15"),
        ("Max value", "4.17.20"),
        ("Operator", "<"),
        ("Comparison", "lte"),
        ("Notes", "and all earlier versions"),
        ("Notes", "and all previous"),
        ("Up to (not including)", "4.17.21"),
        ("Not after", "4.17.20"),
        ("Malicious update", "4.17.15"),
        ("Also affected at runtime", "4.17.15"),
        ("Up to", "5"),
        ("Up to", "*"),
        ("Through", "latest"),
    ] {
        for file in [
            format!("Package,Version,{heading}\na,4.0.0,{cell}"),
            format!(r#"[{{"package": "a", "version": "4.0.0", "{heading}": "{cell}"}}]"#),
        ] {
            let said = read(&file);
            assert!(said.starts_with("refused") && said.contains(cell), "{file}: {said}");
        }
    }
    for (heading, cell) in [
        ("CVSS", "9.8"),
        ("CVSS v3 base score", "9.8"),
        ("Last known good version", "3.9.0"),
        ("Not affected", "5.0.0"),
        ("Wanted", "4.17.21"),
        ("Weekly downloads", "2.6M"),
        ("Latest version", "4.17.21"),
        ("Upgrade to", "4.17.21"),
        ("C2 IP", "192.0.2.7"),
        ("Notes", "Removed before it spread"),
        ("Malicious IP", "192.0.2.7"),
        ("Discovered", "15.09.2025"),
        ("Date compromised", "2025.09.15"),
        ("Not affected", "4.17.21"),
        ("Resolved in", "4.17.21"),
        ("Until", "2025-09-15"),
    ] {
        let said = read(&format!("Package,Version,{heading}\na,4.0.0,{cell}"));
        assert_eq!(said, "* a =4.0.0", "{heading}");
    }
    assert_eq!(read("NAME,INSTALLED,FIXED-IN,TYPE\na,4.0.0,4.17.21,npm"), "npm a <4.17.21");
}

#[test]
fn spans_of_one_range_that_meet_or_overlap_are_both_kept() {
    let spans = |end: &str, start: &str| {
        let events =
            json!([{"introduced": "0"}, {end: "1.4.0"}, {"introduced": start}, {"fixed": "1.6.0"}]);
        read(&record("npm", events))
    };
    assert_eq!(spans("last_affected", "1.4.0"), "npm a <=1.4.0; npm a >=1.4.0 <1.6.0");
    assert_eq!(spans("fixed", "1.2.0"), "npm a <1.4.0; npm a >=1.2.0 <1.6.0");
}

#[test]
fn any_number_of_spans_of_one_range_may_meet_or_overlap() {
    for (events, spans) in [
        ("[0 1] [1", "<=1.0.0; >=1.0.0"),
        ("[0 1] [1 2] [2 3)", "<=1.0.0; >=1.0.0 <=2.0.0; >=2.0.0 <3.0.0"),
        ("[1 3) [2 5) [4 6)", ">=1.0.0 <3.0.0; >=2.0.0 <5.0.0; >=4.0.0 <6.0.0"),
        ("[0 1) [0 2) [0 3)", "<1.0.0; <2.0.0; <3.0.0"),
        ("[1 3) [2 5) [7", ">=1.0.0 <3.0.0; >=2.0.0 <5.0.0; >=7.0.0"),
        ("[0 [1 1]", "<=1.0.0"),
        ("[0 [1 2) [3 4)", "<2.0.0; >=3.0.0 <4.0.0"),
    ] {
        let event = |it: &str| match it.split_at(1) {
            ("[", "0") => json!({"introduced": "0"}),
            ("[", major) => json!({"introduced": format!("{major}.0.0")}),
            (major, "]") => json!({"last_affected": format!("{major}.0.0")}),
            (major, _) => json!({"fixed": format!("{major}.0.0")}),
        };
        let said = read(&record("npm", events.split(' ').map(event).collect()));
        assert_eq!(said.replace("npm a ", ""), spans, "{events}");
    }
}

#[test]
fn an_indicator_that_is_also_a_word_of_a_package_is_kept_if_it_stands_apart() {
    for domain in ["gocommunity[.]io", "gocommunity.io"] {
        let table = format!("type,value\ngo package,gocommunity.io/btree@1.0.0\ndomain,{domain}");
        assert!(read_as(None, &table).starts_with("gocommunity.io; "), "{domain}");
    }
    for row in [
        "domain,gocommunity.io.",
        "domain,*.gocommunity.io",
        "domain,gocommunity.io:443",
        "url,https://gocommunity.io/gate",
    ] {
        let table =
            format!("type,value\ngo package,gocommunity.io/btree@1.0.0\n{row}\ndomain,z.io");
        assert!(read_as(None, &table).starts_with("gocommunity.io; z.io; "), "{row}");
    }
    for heading in ["Package", "Name"] {
        for link in ["https://evil-host.io/a/x", "https://evil-host.io/advisories/1"] {
            let table = format!("{heading},Version,Reference\nevil-host.io/a/x,1.0.0,{link}");
            assert!(!read_as(None, &table).starts_with("evil-host.io; "), "{table}");
        }
    }
    assert_eq!(read_as(None, "Package,Version\nsocket.io,1.0.0"), "* socket.io =1.0.0");
    let said = read_as(None, "Name,Range\nBadnet,45.1.2.3");
    assert!(said.contains("not for addresses: 45.1.2.3"), "{said}");
}

#[test]
fn one_page_of_a_longer_feed_does_not_pass_for_the_whole() {
    let objects = json!([{"type": "indicator", "pattern": "[ipv4-addr:value = '45.1.2.3']"}]);
    for more in [true, false] {
        let page = json!({"more": more, "objects": objects}).to_string();
        assert_eq!(FeedLists::read(page.as_bytes(), &Wanted::default()).unwrap().lacks_part, more);
    }
}
