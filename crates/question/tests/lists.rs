//! `VALUE in lists.NAME`, and `hits(CONDITION)`.

use std::net::Ipv4Addr;

use proptest::collection::vec;
use proptest::prelude::*;
use serde_json::{Value, json};
use tallyproof_question::list::ListKind::{self, Addresses, Domains, Hashes, Text};
use tallyproof_question::list::{List, ListError, MAX_ENTRIES, encode, written_name};
use tallyproof_question::{EvalError, Host, Question};

const SHA256: &str = "ca978112ca1bbdcafac231b39a23dc4da786eff8147c4e72b9807785afee48bb";

fn host(facts: Value) -> Host {
    Host::new("h1", "s1", "west", facts.as_object().unwrap().clone())
}

fn ask(
    kind: ListKind,
    entries: &[impl AsRef<str>],
    text: &str,
    facts: Value,
) -> Result<bool, EvalError> {
    let bytes = encode(kind, entries).unwrap().bytes;
    Question::compile(text)
        .unwrap()
        .evaluate_with(&host(facts), &[("l", List::open(&bytes).unwrap())])
}

#[track_caller]
fn check(kind: ListKind, entries: &[&str], inside: &[&str], outside: &[&str]) {
    for (values, expected) in [(inside, true), (outside, false)] {
        for value in values {
            assert_eq!(
                ask(kind, entries, "x in lists.l", json!({"x": value})),
                Ok(expected),
                "{value}"
            );
        }
    }
}

#[test]
fn an_address_is_found_in_any_spelling_and_within_any_prefix() {
    check(
        Addresses,
        &[
            "203.0.113[.]0/24",
            "203.0.113.0",
            "2001:DB8::/32",
            "192.0.2.7:443",
            "::ffff:198.51.100.9",
            "10.0.0.5-10.0.1.9",
            "hxxp://192.0.2[.]99/a",
            "255.255.255.255",
        ],
        &[
            "203.0.113.0",
            "203.0.113.255",
            "::ffff:203.0.113.9",
            "2001:db8:0::1",
            "[2001:db8::1]:53",
            "192.0.2.7",
            "198.51.100.9",
            "10.0.1.9",
            "10.0.0.77/24",
            "192.0.2.99",
            "http://192.0.2.7:80/x",
            "255.255.255.255",
        ],
        &[
            "203.0.112.255",
            "203.0.114.0",
            "2001:db9::",
            "::1",
            "192.0.2.70",
            "10.0.0.4",
            "10.0.1.10",
            "0.0.0.0",
            "",
            "example.com",
        ],
    );
}

#[test]
fn a_domain_holds_its_subdomains_in_any_case_and_alphabet() {
    check(
        Domains,
        &[
            "Evil[.]example",
            "a.evil.example",
            "*.bad.test.",
            "пример.рф",
            "xn--bcher-kva.example",
            "hxxps://me@cdn.test:8443/a?b",
        ],
        &[
            "evil.example",
            "B.EVIL.example.",
            "a+/b=@c.evil.example",
            "bad.test",
            "xn--e1afmkfd.xn--p1ai",
            "www.ПРИМЕР.рф",
            "a b.Bücher.example",
            "https://x.cdn.test/y",
            "cdn.test:443",
        ],
        &[
            "notevil.example",
            "https://a.example/?q=www.evil.example",
            "a-evil.example",
            "evil.example.org",
            "example",
            "test",
            "",
            "bucher.example",
        ],
    );
}

#[test]
fn a_hash_is_found_in_any_case_and_only_whole() {
    let upper = SHA256.to_uppercase();
    check(
        Hashes,
        &[&upper, &SHA256[32..]],
        &[SHA256, &upper[32..], &format!("sha256:{SHA256}")],
        &[&SHA256[..32], &SHA256[..40], &SHA256[32..].repeat(2), ""],
    );
}

#[test]
fn a_list_of_text_answers_as_the_same_list_in_the_question_would() {
    let texts = [
        "xmrig",
        "XMRig",
        "xmrig.exe",
        "till-skimmer-da",
        "till-skimmer-daemon",
        "CVE-2026-31337",
        "cve_2026_31337",
        "5.6.1",
        "5.6.1-1",
        "1:5.6.1-1",
        r"C:\Temp\A.exe",
        "c:/temp/a.exe",
        "evil[.]bar",
        "EVIL.bar.",
        "bücher.de",
        "xn--bcher-kva.de",
        "192.0.2.7",
        "192.0.2.7:443",
        "192.0.2.7/24",
        "hxxp://a[.]b/C",
        "http://a.b/C",
        "sid:2027501",
        "[1:2027501:3]",
        SHA256,
    ];
    let mut found = 0;
    for (entry, value) in
        texts.iter().filter(|it| !it.ends_with("/24")).flat_map(|a| texts.map(|b| (a, b)))
    {
        for (subject, facts) in [
            ("x", json!({"x": value})),
            ("hostname", json!({"hostname": value})),
            ("packages.xz", json!({"packages": {"xz": value}, "package_manager": "dpkg"})),
            (
                "processes[0].name",
                json!({"processes": [{"name": value, "name_is_cut": value.len() == 15}]}),
            ),
            ("processes[0].name", json!({"processes": [{"name": value}], "os": {"id": "windows"}})),
        ] {
            let [listed, written] = ["lists.l".into(), json!([entry]).to_string()].map(|list| {
                ask(Text, &[entry, "other"], &format!("{subject} in {list}"), facts.clone())
            });
            assert_eq!(listed, written, "{entry} in {facts}");
            found += usize::from(listed == Ok(true) && *entry != value);
        }
    }
    assert!(found > 50, "{found}");
    assert_eq!(ask(Text, &["4444"], "port in lists.l", json!({"port": 4444})), Ok(true));
    assert!(ask(Text, &["a"], "x in lists.l", json!({"x": ["a"]})).is_err());
}

#[test]
fn a_host_without_suricata_does_not_deny_a_listed_alert() {
    let ask = |entry| {
        let facts = json!({"signatures": [], "signature_sources": ["yara"]});
        ask(Text, &["CVE-2026-1234", entry], "signatures.exists(s, s in lists.l)", facts)
    };
    assert_eq!(ask("Skimmer"), Ok(false));
    assert!(matches!(ask("sid:2027501"), Err(EvalError::Incomplete(_))));
}

#[test]
fn a_host_that_lacks_a_list_never_says_no() {
    let ask = |text| ask(Text, &["a"], text, json!({"x": "a", "none": []}));
    for text in [
        "x in lists.m",
        "!(x in lists.m)",
        "none.exists(y, y in lists.m)",
        "false && x in lists.m",
        "y in lists['m']",
    ] {
        assert_eq!(ask(text), Err(EvalError::MissingList("m".into())), "{text}");
    }
    assert_eq!(ask("x in lists.m || x in lists.l"), Ok(true));
    let could_match = |text| Question::compile(text).unwrap().could_match("h1", "s1", "west");
    assert!(could_match("host in lists.m") && could_match("!('a' in lists.m)"));
    assert!(!could_match("store == 's2' && host in lists.m"));
}

#[test]
fn hits_are_all_the_entries_that_made_the_host_match_and_no_others() {
    let bytes = encode(Addresses, &["192.0.2.1", "192.0.2.2", "203.0.113.0/24"]).unwrap().bytes;
    let row = |(a, p)| json!({"a": a, "p": p});
    let rows = [
        ("192.0.2.1", 80),
        ("192.0.2.2", 443),
        ("192.0.2.3", 443),
        ("203.0.113.5", 443),
        ("203.0.113.6", 443),
    ];
    let host = host(json!({"c": rows.map(row)}));
    let (on_443, all) =
        (r#"["192.0.2.2","203.0.113.0/24"]"#, r#"["192.0.2.1","192.0.2.2","203.0.113.0/24"]"#);
    for (condition, expected) in [
        ("c.exists(c, c.a in lists.l)", all),
        ("!c.all(c, !(c.a in lists.l))", all),
        ("missing || c.exists(c, c.a in lists.l)", all),
        ("c.exists(c, c.a in lists.l && c.p == 443)", on_443),
        ("size(c.filter(c, c.a in lists.l && c.p == 443)) > 1", on_443),
        ("c[0].a in lists.l && false || c[1].a in lists.l || c[3].a in lists.l", on_443),
        ("c.exists(c, !(c.a in lists.l))", "[]"),
        ("c.all(c, c.a in lists.l)", "[]"),
    ] {
        let question = Question::compile(&format!("hits({condition})")).unwrap();
        let json = question.value_as_json_with(&host, &[("l", List::open(&bytes).unwrap())], 64);
        assert_eq!(json.as_deref(), Ok(expected), "{condition}");
        assert!(question.reads("c.a"));
    }
}

#[test]
fn any_other_use_of_a_list_is_refused() {
    for text in [
        "size(lists.l) > 0",
        "'l' in lists",
        "x in lists.a-b",
        "lists.l.exists(e, e == x)",
        "x in lists[y]",
        "size(hits(true)) > 0",
    ] {
        let message = Question::compile(text).unwrap_err().message;
        assert!(
            message.contains("in lists.NAME") || message.contains("hits(CONDITION)"),
            "{text}: {message}"
        );
    }
    assert!(Question::compile("all.exists(lists, x in lists.l)").unwrap().lists().is_empty());
    assert_eq!(
        ["aa27", "aa27-1", "a.b", "27"].map(written_name),
        ["lists.aa27", r#"lists["aa27-1"]"#, r#"lists["a.b"]"#, r#"lists["27"]"#]
    );
}

#[test]
fn an_entry_that_could_never_match_is_refused_with_its_place() {
    for (kind, good, bad) in [
        (
            Addresses,
            "::1",
            &["example.com", "10.0.0.0/33", "10.0.0.256", "", "10.0.0.9-10.0.0.1"][..],
        ),
        (
            Domains,
            "a.test",
            &["192.0.2.1", "a b.test", "a..test", "me@a.test", "", "*", "a*.test", SHA256],
        ),
        (Hashes, SHA256, &[&SHA256[1..], "001122334455", "a.test"]),
        (Text, "a", &[" ", "a\nb", "10.0.0.0/8", &"a".repeat(1025)]),
    ] {
        for entry in bad {
            let error = encode(kind, &[good, entry]).err();
            assert!(matches!(error, Some(ListError::BadEntry { position: 2, .. })), "{entry}");
        }
    }
    assert_eq!(encode(Text, &vec!["a"; MAX_ENTRIES + 1]).err(), Some(ListError::TooMany));
}

#[test]
fn the_same_entries_in_any_order_and_spelling_are_the_same_bytes_and_can_be_read_back() {
    for (kind, usual, other) in [
        (
            Addresses,
            &["10.0.0.0/8", "192.0.2.1-192.0.2.6", "2001:db8::1", "10.1.1.1"][..],
            &["10.1.1[.]1", "2001:0DB8::1", "192.0.2.1 - 192.0.2.6", "10.*.*.*", "10.1.1.1"][..],
        ),
        (Domains, &["a.test", "b.a.test"], &["B.a.test.", " *.a.test\r"]),
        (Text, &["a", "A", "Ünï"], &["Ünï", "A", "a "]),
    ] {
        let [one, two] = [usual, other].map(|it| encode(kind, it).unwrap());
        assert_eq!((&one.bytes, usual.len()), (&two.bytes, two.size));
        assert_eq!(Vec::from_iter(List::open(&two.bytes).unwrap().entries()), usual);
    }
}

#[test]
fn as_many_connections_as_a_host_reports_can_be_looked_up_in_the_largest_list() {
    let address = |n: u32| Ipv4Addr::from(n.wrapping_mul(2_654_435_761)).to_string();
    let entries = Vec::from_iter((0..MAX_ENTRIES as u32).map(address));
    for (last, expected) in [(199_999, true), (200_000, false)] {
        let rows =
            Vec::from_iter((300_000..310_000).chain([last]).map(|n| json!({"a": address(n)})));
        assert_eq!(
            ask(Addresses, &entries, "c.exists(c, c.a in lists.l)", json!({"c": rows})),
            Ok(expected)
        );
    }
}

proptest! {
    #[test]
    fn ranges_that_nest_and_overlap_hold_just_their_addresses(ranges in vec((0..600_u32, 0..12_u32), 0..60)) {
        let address = |n: u32| Ipv4Addr::from(0x0a00_0000 + n);
        let entries = Vec::from_iter(ranges.iter().map(|&(at, more)| format!("{}-{}", address(at), address(at + more))));
        let bytes = encode(Addresses, &entries).unwrap().bytes;
        let question = Question::compile("x in lists.l").unwrap();
        for n in 0..620 {
            let found = question.evaluate_with(&host(json!({"x": address(n)})), &[("l", List::open(&bytes).unwrap())]);
            prop_assert_eq!(found, Ok(ranges.iter().any(|&(at, more)| (at..=at + more).contains(&n))));
        }
    }

    #[test]
    fn domains_hold_just_themselves_and_their_subdomains(entries in vec("([ab-]{1,2}\\.){1,2}[ab]", 0..60), name in "([ab-]{1,2}\\.){0,3}[ab]") {
        let expected = entries.iter().any(|it| *it == name || name.ends_with(&format!(".{it}")));
        prop_assert_eq!(ask(Domains, &entries, "x in lists.l", json!({"x": name})), Ok(expected));
    }
}
