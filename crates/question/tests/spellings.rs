//! A value matches in every usual spelling, wherever it is compared, and other text does not.

use serde_json::{Value, json};
use tallyproof_question::{Host, Question, refuse_slips};

const SHA: &str = "9f86d081884c7d659a2feaa0c55ad015a3bf4f1b2b0b822cd15d6c15b0f00a08";

/// Every way to ask whether the host's value is `LITERAL`.
const FORMS: [&str; 12] = [
    "value == LITERAL",
    "LITERAL == value",
    "!(value != LITERAL)",
    "value in ['other', '192.0.2.99', LITERAL]",
    "value in [host, LITERAL]",
    "LITERAL in values",
    "LITERAL in keyed",
    "LITERAL in keyed && keyed[LITERAL] == 1",
    "value in {LITERAL: 1}",
    "['x', LITERAL].exists(it, it == value)",
    "size(rows.filter(row, row.value == (true ? LITERAL : ''))) == 1",
    "rows.map(row, row.value) == [LITERAL]",
];

fn host(facts: Value) -> Host {
    Host::new("till.example.com", "s1", "west", facts.as_object().unwrap().clone())
}

fn check(host: &Host, cases: &[(&str, bool)]) {
    for (question, verdict) in cases {
        let given = Question::compile(question).unwrap().evaluate(host);
        assert_eq!(given, Ok(*verdict), "{question} on {host:?}");
    }
}

fn compare(value: &str, same: &[&str], different: &[&str]) {
    let host = host(json!({
        "value": value, "values": ["a", value], "keyed": {"a": 0, value: 1}, "rows": [{"value": value}],
    }));
    for (literals, verdict) in [(same, true), (different, false)] {
        for (literal, form) in literals.iter().flat_map(|it| FORMS.map(|form| (it, form))) {
            let question = form.replace("LITERAL", &json!(literal).to_string());
            let given = Question::compile(&question).unwrap().evaluate(&host);
            assert_eq!(given, Ok(verdict), "{question}, where the host has {value}");
        }
    }
}

/// Each of `all` equals each other, whichever the host has.
fn are_alike(all: &[&str], different: &[&str]) {
    all.iter().for_each(|value| compare(value, all, different));
}

#[test]
fn an_address_matches_in_any_spelling() {
    #[rustfmt::skip]
    are_alike(&[
        "198.51.100.23", "198.51.100[.]23", "198[.]51[.]100[.]23", "198(.)51(dot)100{.}23",
        "::ffff:198.51.100.23", "::FFFF:C633:6417", "[::ffff:198.51.100.23]", "198.051.100.023",
        "198.51.100.23/32", "198.51.100.23:443", "198.51.100[.]23[:]443", " 198.51.100.23\r",
    ], &["198.51.100.2", "198.51.100.230", "::198.51.100.23", "198.51.100", "198.51.100.023"]);
    #[rustfmt::skip]
    are_alike(&[
        "fe80::1c:a", "FE80::1C:A", "fe80:0000:0000:0000:0000:0000:001c:000a", "fe80:0:0:0:0:0:1c:a",
        "[fe80::1c:a]", "[FE80::1c:a]:8443", "fe80::1c:a%eth0", "fe80[::]1c[:]a", "[fe80::1c:a%eth0]",
    ], &["fe80::1c:b", "fe80::1c", "fe80:1c::a"]);
    compare("fe80::1%eth0", &[], &["fe80::1%eth1"]);
    compare("192.0.2.1:80", &[], &["192.0.2.1:81"]);
}

#[test]
fn a_range_matches_the_addresses_in_it() {
    #[rustfmt::skip]
    compare("172.20.9.200", &[
        "172.16.0.0/12", "172.20.9.128/25", "172.20.9.1/24", "172.20.9[.]0/24", "0.0.0.0/0", "172.20.*",
        "172.20.*.*", "172.20.9.0/255.255.255.0", "172.20.9.7-172.20.9.200", "::ffff:172.20.0.0/112",
    ], &["172.20.9.0/25", "172.32.0.0/12", "::/0", "172.2.*", "172.20.9.201 - 172.20.10.1"]);
    compare("2001:db8:7::1", &["2001:DB8::/32", "::/0"], &["2001:db8::/48", "0.0.0.0/0"]);
    compare(
        "10.1.2.3/24",
        &["10.1.2.3", "10.1.2.0/24", "10.0.0.0/8"],
        &["10.1.2.4", "10.1.2.4/24"],
    );
    compare("0.0.0.0/0", &["0.0.0.0/0.0.0.0"], &["8.8.8.8", "0.0.0.0/8"]);
    check(
        &host(json!({"to": "10.1.2.3"})),
        &[
            ("to in '10.0.0.0/8'", true),
            ("to in '11.0.0.0/8'", false),
            ("{'10.0.0.0/8': 'wide', '10.1.2.3': 'one'}[to] == 'one'", true),
        ],
    );
}

#[test]
fn hashes_and_hardware_addresses_match_in_any_case() {
    let upper = SHA.to_uppercase();
    let pairs = Vec::from_iter((0..32).map(|at| &upper[2 * at..][..2])).join(":");
    let other = SHA.replace("08", "09");
    are_alike(&[SHA, &upper, &format!("sha256:{SHA}"), &pairs], &[&other, &SHA[..40], &SHA[1..]]);
    are_alike(&[&SHA[..32], &upper[..32]], &[&SHA[32..]]);
    are_alike(&[&SHA[..40], &upper[..40]], &[&SHA[24..]]);
    let macs = ["00:1a:2b:3c:4d:5e", "00-1A-2B-3C-4D-5E", "001a.2b3c.4d5e", "001A2B3C4D5E"];
    are_alike(&macs, &["00:1a:2b:3c:4d:5f"]);
    let id = "6ba7b810-9dad-11d1-80b4-00c04fd430c8";
    are_alike(&[id, &format!("{{{}}}", id.to_uppercase())], &[&id.replace('6', "7")]);
}

#[test]
fn a_cve_matches_in_any_spelling() {
    #[rustfmt::skip]
    are_alike(&[
        "CVE-2031-44228", "cve-2031-44228", "CVE_2031_44228", "CVE 2031-44228", "2031-44228",
        "CVE\u{2011}2031\u{2011}44228", "CVE\u{2013}2031\u{2013}44228", "CVE2031-44228",
    ], &["CVE-2031-4422", "CVE-2031-442280", "CVE-2030-44228", "CVE-2031-144228"]);
}

#[test]
fn a_suricata_rules_id_matches_as_rules_and_logs_write_it() {
    let ids = ["sid:2027501", "SID:2027501", "sid: 2027501;", "1:2027501:3", "[1:2027501:4]"];
    are_alike(&ids, &["sid:202750", "sid:20275011", "2027501", "3:2027501:3"]);
    compare("sid:20", &[], &["1:20:30"]);
}

#[test]
fn domains_and_windows_paths_match_in_any_case() {
    let names =
        ["cdn.bad-site.com", "CDN.Bad-Site.COM", "cdn.bad-site.com.", "cdn[.]bad-site[.]com"];
    are_alike(&names, &["bad-site.com", "cdn.bad-site.co"]);
    compare("Bad.zip", &["bad[.]zip"], &["bad.zap"]);
    compare("https://bad.ru/A", &["hxxps://bad[.]ru/A"], &["hxxps://bad[.]ru/a"]);
    are_alike(
        &[r"C:\Users\Émile\A.exe", r"c:\users\émile\a.EXE", "C:/Users/Émile/A.exe"],
        &[r"D:\A"],
    );
}

#[test]
fn a_registry_key_or_a_path_matches_however_its_root_is_written() {
    let keys = [r"HKEY_LOCAL_MACHINE\SOFTWARE\Run", r"HKLM\Software\Run", r"HKLM:\software\run"];
    are_alike(&keys, &[r"HKCU\Software\Run", r"HKLM\Software"]);
    are_alike(&[r"C:\Windows\x.sys", r"\??\C:\WINDOWS\x.sys", r"\\?\c:\windows\x.sys"], &[]);
    for (key, root) in keys.iter().flat_map(|key| keys.map(|it| (key, &it[..it.len() - 4]))) {
        let host = host(json!({"key": key, "command": format!("reg add {key} /v x")}));
        let question = format!("key.startsWith(r'{root}') && command.contains(r'{root}')");
        check(&host, &[(&question, true)]);
    }
    check(
        &host(json!({"path": r"C:\Users\a\AppData\Evil.exe", "script": r"printf '\Evil'"})),
        &[
            (r"path.endsWith(r'\evil.EXE') && path.contains(r'\appdata\')", true),
            (r"path.endsWith(r'\vil.exe') || script.contains(r'\evil')", false),
        ],
    );
}

#[test]
fn defanged_text_that_looks_like_an_address_is_found_in_a_longer_one() {
    check(
        &host(json!({"command": "nc 203.0.113.7:4444 cafe.de:80 http://a.ru", "to": "cafe.de:80"})),
        &[
            ("command.contains('203.0.113[.]7:4444') && command.contains('113[.]7[:]44')", true),
            ("command.contains('cafe[.]de:80') && to == 'cafe[.]de:80'", true),
            ("command.endsWith('HXXP://a.ru')", true),
            ("command.contains('203.0.113[.]7:4445')", false),
        ],
    );
}

#[test]
fn ordinary_text_is_compared_letter_for_letter() {
    for [value, other] in [
        ["k9", "K9"],
        ["cafe", "CAFE"],
        ["deadbeef", "DEADBEEF"],
        ["./run.sh", "./RUN.sh"],
        ["till.exe", "Till.exe"],
        ["/tmp/a", "/tmp/A"],
        ["7.2", "7.2.0"],
        ["1.2.3.4", "1.02.3.4"],
        ["5.6.1-1", "5.6.1"],
        ["till-skimmer-daemon", "till-skimmer-da"],
        ["a b", "a b "],
    ] {
        compare(value, &[value], &[other]);
        compare(other, &[other], &[value]);
    }
    check(
        &host(json!({"word": "Facebook", "packages": {"docker.io": "1"}})),
        &[
            ("word.startsWith('face') || word.contains('ACE')", false),
            ("host == 'TILL.example.com' || 'docker[.]io' in packages", false),
            ("size('10.0.0[.]1') == 10 && 'CVE_2031_1000' + '' != 'x'", true),
            ("type('::1') == string && '::A' < '::a' && '1.2.3.4'.split('.')[3] == '4'", true),
            ("string('::A') == string('::a')", false),
        ],
    );
}

#[test]
fn a_part_of_a_text_is_found_in_any_spelling() {
    let facts = json!({
        "v6": "2001:db8:0:7::a7", "v4": "203.0.113.7", "sha": SHA, "cve": "CVE-2031-1000",
        "mac": "00:1a:2b:3c:4d:5e", "name": "WWW.Bad.com", "keyed": {"cve-2031-1000": 1},
        "command": format!("curl http://Bad.com/x 203.0.113.7 {SHA} c:\\temp\\x"),
    });
    check(
        &host(facts),
        &[
            ("v6.startsWith('2001:DB8:') && v6.startsWith('2001:0db8:0000:')", true),
            ("v6.endsWith(':A7') && v6.startsWith('2001:db8::/32')", true),
            ("v6.startsWith('2001:DB9:') || v4.startsWith('203.0.114[.]')", false),
            ("v4.startsWith('203.0.113[.]') && v4.startsWith('::ffff:203.0.')", true),
            ("sha.startsWith('9F86D081') && sha.contains('C55AD0') && sha.endsWith('0A08')", true),
            ("mac.startsWith('00:1A:2B') && name.endsWith('.bad.com')", true),
            ("cve.startsWith('cve-2031') && cve.startsWith('CVE_2031_')", true),
            ("cve.startsWith('cve-2030') || sha.startsWith('9F87')", false),
            ("command.contains('203.0.113[.]7') && command.contains('bad[.]com')", true),
            ("command.contains('hxxp://Bad[.]com/x') && command.contains(r'C:\\Temp')", true),
            (&format!("command.contains('{}')", SHA.to_uppercase()), true),
            ("command.contains('203.0.113[.]8') || command.contains('CURL')", false),
            ("has(keyed.CVE_2031_1000) && keyed.CVE_2031_1000 == 1", true),
        ],
    );
}

fn names(host: &Host, fact: &str, same: &[&str], different: &[&str]) {
    for (names, verdict) in [(same, true), (different, false)] {
        for name in names {
            for question in [
                format!("{fact}.exists(p, p.name == '{name}')"),
                format!("{fact}.exists(p, p['name'] in ['sh', '{name}'])"),
                format!("{fact}.exists(p, p.name in {{'{name}': 1}})"),
                format!("'{name}' in {fact}.map(p, p.name)"),
                format!("['{name}'].exists(bad, !{fact}.all(p, bad != p.name))"),
                format!("{fact}.exists(p, p.name.lowerAscii() == '{name}'.lowerAscii())"),
            ] {
                check(host, &[(&question, verdict)]);
            }
        }
    }
}

#[test]
fn a_process_is_found_by_its_whole_name_or_by_what_linux_keeps_of_it() {
    let host = host(json!({
        "processes": [
            {"name": "card-reader-helper"},
            {"name": "memory-scraper-", "name_is_cut": true},
            {"name": "exactly-fifteen"},
            {"name": "kassenprogrammé-x"},
        ],
        "osquery": {"running": [{"pid": "7", "name": "inventory-sync-"}]},
    }));
    #[rustfmt::skip]
    names(&host, "processes", &[
        "card-reader-helper", "card-reader-hel", "memory-scraper-", "memory-scraper-v2",
        "kassenprogramm", "kassenprogramm\u{fffd}",
    ], &["card-reader-he", "card-reader-help", "card-reader-helper2", "memory-scraper", "exactly-fifteen!"]);
    names(&host, "osquery.running", &["inventory-sync-agent"], &["inventory-sync"]);
    check(&host, &[("processes.exists(p, p.name.startsWith('memory-scraper-v'))", true)]);
}

#[test]
fn windows_ignores_the_case_of_names() {
    let facts = |system| {
        json!({
            "os": {"id": system}, "hostname": "TILL-04",
            "processes": [{"name": "PowerShell.EXE", "command": "PowerShell -Enc AAAA"}, {"name": "Überweisung.exe", "command": ""}],
            "packages": {"7-Zip 23.01": "23.01", "KB5039211": "1"}, "newer_packages": {},
        })
    };
    let windows = host(facts("windows"));
    names(&windows, "processes", &["powershell.exe", "powershell", "überweisung.exe"], &["power"]);
    for question in [
        "processes.exists(p, p.name == 'powershell.exe')",
        "processes.exists(p, p.name.startsWith('power') && p.command.contains('-enc '))",
    ] {
        check(
            &windows,
            &[(question, true), ("hostname == 'till-04' && size(packages) == 2", true)],
        );
        check(&host(facts("debian")), &[(question, false)]);
    }
    for question in [
        "'kb5039211' in packages && packages['7-zip 23.01'] < '24.07'",
        "packages.exists(name, name.contains('zip'))",
    ] {
        check(&windows, &[(question, true)]);
    }
}

#[test]
fn a_busy_host_can_compare_all_its_connections_with_a_list_of_addresses() {
    let to = |n: u32| json!({"remote_address": format!("10.9.{}.{}", n / 256, n % 256)});
    let host = host(json!({"connections": Value::from_iter((0..10_000).map(to))}));
    let list = json!(Vec::from_iter((0..10).map(|n| format!("203.0.113[.]{n}"))));
    check(&host, &[(&format!("connections.exists(c, c.remote_address in {list})"), false)]);
}

#[test]
fn what_is_no_address_is_not_looked_for_among_addresses() {
    for text in ["bad.example", "10.0.0.0/33", "10.0.0/24", "10.0.0.256", "10.0.0.1, 10.0.0.2"] {
        for form in ["c.remote_address == 'X'", "c.local_address in ['::1', 'X']"] {
            let question = format!("connections.exists(c, {})", form.replace('X', text));
            let error = refuse_slips(&question).expect_err(&question);
            assert!(error.message.contains("neither an address nor a prefix"), "{error}");
            assert!(question[error.column..].starts_with(text), "{error}");
        }
    }
    assert!(refuse_slips("listeners.all(l, l.address != '') && shop.address == 'Main St'").is_ok());
}

#[test]
fn a_domain_that_ends_like_a_file_has_no_case_in_a_fact_of_domains() {
    let name = "bad-update.zip";
    let host = host(json!({
        "domains": [name], "files": [name], "dns": [{"query": name, "program": name}],
        "proxy": {"remoteHost": name}, "peer": "bad-update.dev",
    }));
    check(
        &host,
        &[
            ("'Bad-Update.zip' in domains", true),
            ("domains.exists(d, d in ['a', 'Bad-Update.ZIP'] && d.endsWith('.Zip'))", true),
            ("dns.exists(d, d.query == 'Bad-Update.zip')", true),
            ("proxy.remoteHost == 'Bad-Update.zip'", true),
            ("peer == 'Bad-Update.dev'", true),
            ("string('Bad-Update.zip') in files", false),
        ],
    );
}
