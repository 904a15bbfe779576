//! Questions that look right get the right verdict, a failure, a refusal or a warning.

use serde_json::{Value, json};
use tallyproof_question::{Host, Question, lint, refuse_slips};

const YES: Option<bool> = Some(true);
const NO: Option<bool> = Some(false);
const FAILS: Option<bool> = None;

#[track_caller]
fn check(facts: Value, cases: &[(&str, Option<bool>)]) {
    let host = Host::new("h", "s", "r", serde_json::from_value(facts).unwrap());
    for (question, verdict) in cases {
        assert_eq!(
            refuse_slips(question).and(Question::compile(question)).unwrap().evaluate(&host).ok(),
            *verdict,
            "{question}"
        );
    }
}

#[test]
fn a_slip_is_refused_or_warned_of_in_every_list_and_behind_filter_and_map() {
    for refused in [
        "'203.0.113.7' in connections",
        "processes.exists(p, p == 'sleep')",
        "4443 in listeners.filter(l, true)",
        "'root' in osquery['users']",
        "osquery.exists(q, 'root' in osquery[q])",
        "sockets.exists(s, s['remote_address'] == 'bad.example')",
        "connections.filter(c, true).exists(c, c.remote_address == '203.0.113.1-20')",
        "'bad.example' in connections.map(c, c.remote_address)",
        "'22' in ports",
        "'4443' in connections.map(c, c.remote_port)",
        "sockets.exists(s, s.remote_port == '4443')",
        "local_users.exists(u, u.uid == '0')",
        "processes.exists(p, p.uid in [1, '0'])",
        "os.version == 12",
        "packages.systemd in [252]",
        "store == 7",
        "os == 'debian'",
        "autostarts.exists(a, a.enabled == 'true')",
        "local_users.exists(u, u.groups == 'sudo')",
        "processes.exists(p, p.sha256 == '0cc175b9c0f1b6a831c399e269772661')",
        "sockets.exists(s, s.protocol == 'TCP')",
        "sockets.exists(s, s.protocol == 'unix')",
        "sockets.exists(s, s.state != 'LISTEN')",
        "seen.connections.exists(c, c.direction in ['inbound', 'outgoing'])",
        "seen.connections.exists(c, c.protocol == 'gre')",
        "'crontab' in autostarts.map(a, a.kind)",
        "arch == 'amd64' || package_manager == 'dpkg'",
        "other_packages.exists(p, p.manager == 'npm')",
        "indicator_scans.exists(n, indicator_scans[n].state == 'matched')",
    ] {
        assert!(refuse_slips(refused).unwrap_err().message.contains("never equals"), "{refused}");
    }
    for (question, warnings) in [
        ("patch == 7.2 || osquery.q.exists(r, r.uid == 0)", 1),
        ("processes.exists(p, p.uid in [0, 'S-1-5-18'] || p.sha256 == '' || p.name == '0')", 0),
        ("'users' in osquery && processes.exists(p, 'sha256' in p)", 0),
        ("local_users.exists(u, 'sudo' in u.groups) && kernel_upstream < '6.1.80'", 0),
        ("osquery.q.exists(r, r.uid == '0' && r.address == 'any') && lanes == 2", 0),
    ] {
        assert!(Question::compile(question).and(refuse_slips(question)).is_ok(), "{question}");
        assert_eq!(lint(question).warnings.len(), warnings, "{question}");
    }
}

#[test]
fn a_search_keeps_the_edges_of_its_text() {
    let facts = json!({"a": "ssh 192.0.2.15 larkspurt.co Lark::Socket CVE-2021-40346 sid:20275011",
        "site": "paypal.com", "path": r"C:\ProgramData\x"});
    check(
        facts,
        &[
            ("a.contains(' 192.0.2.1 ') || a.contains(' t.co ') || a.contains('[::]')", NO),
            ("a.contains('CVE-2021-4034 ') || a.contains('sid:2027501;')", NO),
            (r"site.startsWith('paypal.com.') || path.startsWith(r'C:\Program ')", NO),
            ("a.contains(' 192.0.2[.]15 ') && a.contains(' cve-2021-40346 ')", YES),
            ("site.endsWith('PayPal.com.') && site.contains(' paypal.com ')", YES),
            ("a.contains('[1:20275011:3]')", YES),
        ],
    );
}

#[test]
fn a_search_finds_each_documented_spelling_in_a_longer_text() {
    let facts = json!({"quoted": r#""C:\Users\ann\AppData\x.exe" -k"#, "peer": "2001:db8::a7",
        "lease": "lease 00:1a:2b:3c:4d:5e till"});
    check(
        facts,
        &[
            (r"quoted.contains(r'\appdata\X')", YES),
            ("peer.startsWith('2001:0db8:0000:') && peer.startsWith('2001:db8:0:0:')", YES),
            ("peer.startsWith('2001:0db8:0001:')", NO),
            ("lease.contains('00-1A-2B-3C-4D-5E') && lease.contains('001a.2b3c.4d5e')", YES),
        ],
    );
}

#[test]
fn the_part_of_a_name_that_was_cut_is_not_denied() {
    check(
        json!({"processes": [{"name": "till-agent-upda", "name_is_cut": true}]}),
        &[
            ("processes[0].name.contains('skimmer')", FAILS),
            ("processes[0].name.contains('bad.com')", FAILS),
            ("processes[0].name.endsWith('skimmer')", FAILS),
            ("processes[0].name.matches('^till.*skimmer$')", FAILS),
            ("processes[0].name.contains('agent') && processes[0].name.matches('agent')", YES),
            ("processes[0].name.startsWith('x') || processes[0].name.matches('^xmrig')", NO),
        ],
    );
}

#[test]
fn a_version_that_cannot_be_read_is_not_just_unequal() {
    check(
        json!({"package_manager": "rpm", "packages": {"xz": "5.6.0-2.fc40"}}),
        &[
            ("packages.xz == 'xz-5.6.0-2.fc40.x86_64'", FAILS),
            ("packages.xz == '5.6.0\u{2011}2.fc40'", FAILS),
            ("packages.xz == '5.6*'", FAILS),
            ("packages.xz == '5.x.0'", FAILS),
            ("packages.xz == '5.6.1,5.6.0'", FAILS),
            ("packages.xz in ['5.6.1', ' 5.6.0'] && packages.xz == '5.x.x'", YES),
            ("packages.xz in ['5.6*', '5.6.0']", YES),
            ("packages.xz in ['', 'unknown', '4.*.*']", NO),
        ],
    );
}

#[test]
fn a_sentences_full_stop_is_no_part_of_a_version() {
    for manager in ["dpkg", "rpm", "apk", "windows"] {
        let packages = json!({"xz": "5.6.1-1", "jre": "8u392-ga-1", "odd": "2.-1"});
        check(
            json!({"package_manager": manager, "packages": packages, "app": "7.2"}),
            &[
                ("packages.xz == '5.6.1.' && packages.xz in ['5.6.0', '5.6.1-1.']", YES),
                ("packages.xz == '5.6.x.' && packages.jre == '1.8.0_392.'", YES),
                ("version(app) == '7.2.' && packages.odd == '2.'", YES),
                ("packages.xz < '5.6.1.' || '5.6.1.' != packages.xz", NO),
                ("packages.xz == '5.6.0.'", NO),
                ("packages.xz == '5.6.1:'", FAILS),
                ("packages.xz == '5.6.1-'", FAILS),
            ],
        );
    }
}

#[test]
fn a_kernel_is_as_old_as_the_package_that_it_came_from() {
    let kernel = |name, upstream, revision| json!({"kernel": name, "kernel_upstream": upstream, "kernel_revision": revision});
    for name in ["6.1.0-18-amd64", "6.1.76+deb13-amd64", "6.1.76-amd64"] {
        check(
            kernel(name, "6.1.76", "1"),
            &[
                ("kernel == '6.1.76-1' && kernel < '6.1.76-2' && kernel > '6.1.76-1~bpo11+1'", YES),
                ("kernel > '6.1.69-3' && kernel < '6.1.85-1'", YES),
            ],
        );
    }
    check(kernel("6.1.0-18-amd64", "6.1.76", ""), &[("kernel < '6.1.76-1'", FAILS)]);
    check(
        kernel("5.14.21-150500.55.39-default", "5.14.21", ""),
        &[("kernel == '5.14.21-150500.55.39.1' && kernel < '5.14.21-150500.55.44.1'", YES)],
    );
}

#[test]
fn a_respin_of_java_is_newer_than_its_release_and_a_downgrade_starts_as_it_really_is() {
    let packages = json!({"jre": "11.0.20.1+1-0ubuntu1", "xz": "5.6.1+really5.4.5-1"});
    check(
        json!({"package_manager": "dpkg", "packages": packages}),
        &[
            ("packages.jre > '11.0.20+8' && packages.jre < '11.0.20.1+2'", YES),
            ("packages.xz.startsWith('5.4.')", YES),
        ],
    );
}

#[test]
fn a_version_in_an_osquery_row_is_numbered_as_its_products_advisories_are() {
    let rows = json!([
        {"name": "imagemagick", "version": "7.1.1.29-1"},
        {"name": "openssh-server", "version": "1:9.7p1-7"},
        {"name": "openjdk-8-jre", "version": "8u392-ga-1"},
        {"name": "ca-certificates", "version": "20230311"},
    ]);
    check(
        json!({"osquery": {"debs": rows}, "till": {"runtime": rows[2]}}),
        &[
            ("version(osquery.debs[0].version) < '7.1.1-36'", YES),
            ("version(osquery.debs[0].version) < '7.1.1-28'", NO),
            ("version(osquery.debs[1].version) > '9.7'", NO),
            ("version(osquery.debs[2].version) < '1.8.0_401'", YES),
            ("version(osquery.debs[3].version) < '2023-12-01'", YES),
            ("version(till.runtime.version) < '1.8.0_401'", YES),
            ("osquery.debs.exists(p, p.version == '7.1.1.29-1')", YES),
            ("osquery.debs.exists(p, p.version in ['5.6.0-1', 'unknown'])", NO),
        ],
    );
}

#[test]
fn a_vendors_own_number_says_nothing_of_which_update_of_java_it_is() {
    let packages = json!({"zulu-17": "17.46.19-1", "zulu-8": "8.74.0.17-1", "zulu21-jre": "21.0.1-1",
        "ibm-java80-jre": "8.0.8.15-1", "java-1.8.0-ibm": "1:1.8.0.8.15-1"});
    check(
        json!({"package_manager": "dpkg", "packages": packages}),
        &[
            ("packages['zulu-17'] < '17.0.10'", FAILS),
            ("packages['zulu-8'] < '8u402'", FAILS),
            ("packages['ibm-java80-jre'] < '8u381'", FAILS),
            ("packages['java-1.8.0-ibm'] < '1.8.0_381'", FAILS),
            ("packages['zulu-17'] < '17.48' && packages['zulu-8'] < '8.76.0.17'", YES),
            ("packages['zulu-17'] < '21.0.2' && packages['zulu-17'] >= '17'", YES),
            (
                "packages['ibm-java80-jre'] < '8.0.8.20' && packages['java-1.8.0-ibm'] < '8.0.8.20'",
                YES,
            ),
            ("packages['zulu21-jre'] < '21.0.2'", YES),
            ("packages['ibm-java80-jre'] == '8.0.8.x' && packages['zulu-8'] == '8.74.x'", YES),
            ("packages['java-1.8.0-ibm'] == '1.8.0.8.*'", YES),
            ("packages['java-1.8.0-ibm'] == '8.0.8' && packages['ibm-java80-jre'] < '8.0.9'", YES),
            ("packages['ibm-java80-jre'] == '8.0.7.x'", NO),
            ("packages['ibm-java80-jre'] < '8u11'", FAILS),
            ("packages['ibm-java80-jre'] == '8.0.391.x'", FAILS),
        ],
    );
}

#[test]
fn no_pattern_or_outer_list_denies_the_other_sources_signature() {
    check(
        json!({"signatures": [], "signature_sources": ["yara"]}),
        &[
            ("signatures.exists(s, s.matches('Skimmer|sid:2027501'))", FAILS),
            (r"signatures.exists(s, s.matches(r'^(Skimmer_v\d|CVE-2030-\d+)$'))", NO),
        ],
    );
    check(
        json!({"signatures": [], "signature_sources": ["suricata"]}),
        &[
            ("signatures.exists(s, s.matches('^Skimmer_v[23]$'))", FAILS),
            ("['Skimmer_v2'].exists(rule, signatures.exists(s, s == rule))", FAILS),
            ("['Skimmer'].exists(part, signatures.exists(s, s.contains(part)))", NO),
            (r"signatures.exists(s, s.matches(r'^ET.*$|^CVE-2030-\d+$'))", NO),
        ],
    );
}

#[test]
fn what_a_packager_adds_is_not_compared_unless_the_question_has_it() {
    let packages = json!({"docker-ce": "5:20.10.24~3-0~ubuntu-jammy", "snapd": "2.58+22.04.1",
        "bash": "5.2.15-2+b2", "firefox": "130.0+linuxmint1+wilma", "xz": "5.6.1-1"});
    check(
        json!({"package_manager": "dpkg", "packages": packages}),
        &[
            ("packages['docker-ce'] < '20.10.24'", NO),
            ("packages['docker-ce'] < '20.10.25'", YES),
            ("packages.snapd <= '2.58' && packages.snapd < '2.58+22.04.2'", YES),
            ("packages.bash <= '5.2.15-2' && packages.bash > '5.2.15-2+b1'", YES),
            ("packages.firefox <= '130.0'", YES),
        ],
    );
}

#[test]
fn a_path_keeps_its_case_in_a_fact_that_is_named_for_a_host() {
    check(json!({"hostPath": "/Data"}), &[("hostPath == '/data'", NO)]);
    for text in ["Root", "Ann.Smith", "SHA256:aBcD", "/Data/a.zip", "Ann@example.com"] {
        let question = format!("'{}' in host_users", text.to_lowercase());
        check(json!({"host_users": [text]}), &[(&question, NO)]);
    }
    check(
        json!({"source_host": "TILL-1", "dns_queries": ["WPAD"], "domain_list": ["Bad.zip"]}),
        &[("source_host == 'till-1' && 'wpad' in dns_queries && 'bad.zip' in domain_list", YES)],
    );
}

#[test]
fn a_host_with_no_gaps_denies_having_one() {
    check(json!({}), &[("'ports' in fact_gaps", NO), ("size(fact_gaps) == 0", YES)]);
}

#[test]
fn a_member_that_no_built_in_fact_has_is_refused_however_it_is_reached() {
    for (question, hint) in [
        (
            "seen.connections.exists(c, c.remote_port == 1 && c.remote_adress == '')",
            "remote_address",
        ),
        ("processes.exists(p, has(p.nmae))", "did you mean `name`"),
        ("processes.exists(p, 'cmdline' in p)", "it has `name`"),
        ("processes.filter(p, true).map(q, q)[0]['sha265'] == ''", "sha256"),
        ("(processes + processes).exists(p, p.exists(key, key == 'nmae'))", "`name`"),
        ("has(seen.proceses) || true", "`processes`"),
        ("os.versoin == '9'", "`version`"),
        ("indicator_scans['a.b'].status == ''", "`state`"),
        ("has(processes.name)", "it is a list"),
        ("has(packages.curl.version)", "single value"),
        ("autostarts.exists(a, a.kind.startsWith('Cron'))", "`cron`"),
    ] {
        let refusal = refuse_slips(question).expect_err(question).message;
        assert!(refusal.contains(hint), "{question}: {refusal}");
        assert!(Question::compile(question).is_ok(), "stored answers to {question} must open");
    }
    for question in [
        "till.exists(processes, processes.nmae == 1) && till.os.versoin == 1",
        "osquery.processes.exists(p, p.cmdline == '') && has(packages.anything)",
    ] {
        assert_eq!(refuse_slips(question), Ok(()), "{question}");
    }
}

#[test]
fn a_systems_release_covers_its_point_releases() {
    check(
        json!({"os": {"id": "rhel", "version": "9.4"}}),
        &[
            ("os.id == 'RHEL' && os.version == '9' && '9' == os.version", YES),
            ("os.version in ['8', '9'] && os.version <= '9' && os.version >= '9'", YES),
            ("version(os.version) == version('9') && {'9': true}[os.version]", YES),
            ("os.version != '9' || os.version > '9' || os.version < '9'", NO),
            ("os.version in ['9.0', '9.40', '94', '8']", NO),
        ],
    );
    check(json!({"os": {"version": "9.4~beta"}}), &[("os.version < '9.4'", YES)]);
    check(
        json!({"os": {"version": "12"}}),
        &[
            ("os.version == '12.5'", FAILS),
            ("os.version < '12.5'", FAILS),
            ("os.version == '12.0' && os.version < '13.1' && os.version > '11.9'", YES),
        ],
    );
}

#[test]
fn a_short_version_is_not_denied_of_a_release_in_its_series() {
    check(
        json!({"kernel": "5.15.9-91-generic", "packages": {"openssl": "1:3.0.11-1", "a": "3.0.0-1"}}),
        &[
            ("packages.openssl == '3.0'", FAILS),
            ("packages.openssl in ['1', '3']", FAILS),
            ("'3.0' >= packages.openssl", FAILS),
            ("kernel == '5.15'", FAILS),
            ("packages.openssl == '3.0.x' && packages.openssl > '3.0' && packages.a == '3.0'", YES),
            ("packages.openssl in ['3.0.0', '3.1', '30'] || packages.openssl < '3.0'", NO),
        ],
    );
}

#[test]
fn a_sources_name_is_not_denied_where_a_package_built_from_it_would_match() {
    check(
        json!({
            "package_manager": "dpkg", "newer_packages": {},
            "packages": {"libc6": "2.36-9", "openssl": "3.0.15-1", "libssl3": "3.0.11-1"},
            "source_packages": {"glibc": "2.36-9", "openssl": "3.0.11-1"},
            "newer_source_packages": {"openssl": ["3.0.15-1"]},
        }),
        &[
            ("'glibc' in packages && packages['glibc'] < '2.36-10'", FAILS),
            ("has(packages.glibc) && 'libssl3' in packages", FAILS),
            ("packages.exists(p, p in ['a', 'glibc'])", FAILS),
            ("packages.openssl < '3.0.13'", FAILS),
            ("source_packages.openssl == '3.0.15'", FAILS),
            ("source_packages.glibc < '2.36-10' && source_packages.openssl < '3.0.13'", YES),
            ("'glibc' in packages && packages['glibc'] < '2.36-9'", NO),
            ("string('glibc') in packages && packages.glibc < '3'", NO),
            ("'nginx' in packages || size(packages) > 3 || packages.openssl < '3.0.2'", NO),
        ],
    );
}

#[test]
fn a_built_packages_name_is_not_denied_among_the_sources() {
    check(
        json!({
            "package_manager": "dpkg", "packages": {"libc6": "2.36-9", "bash": "5.2-2+b2"},
            "source_packages": {"glibc": "2.36-9", "bash": "5.2-2"},
        }),
        &[
            ("'libc6' in source_packages && source_packages.libc6 < '2.36-10'", FAILS),
            ("has(source_packages.libc6) && 'glibc' in source_packages", FAILS),
            ("source_packages.exists(p, p in ['a', 'libc6'])", FAILS),
            ("'libc6' in source_packages && source_packages.libc6 < '2.36-9'", NO),
            ("string('libc6') in source_packages", NO),
            ("'nginx' in source_packages || source_packages.bash > '5.2-2+b1'", NO),
        ],
    );
}

#[test]
fn texts_that_differ_only_in_case_and_may_be_domains_are_not_unequal() {
    check(
        json!({"peer": "bad.zip", "peers": ["a.Bad.zip"], "seen_at": {"bad.zip": 1}, "path": "/bad.zip"}),
        &[
            ("peer == 'Bad.zip'", FAILS),
            ("peers.exists(p, p.endsWith('bad.zip'))", FAILS),
            ("'BAD.zip' in seen_at", FAILS),
            ("peer == 'bad.zip' && peer == 'Bad[.]zip'", YES),
            ("peer == string('Bad.zip') || peer == 'Sad.zip' || path.endsWith('Bad.zip')", NO),
        ],
    );
}

#[test]
fn a_bare_version_fails_where_its_order_depends_on_its_product() {
    check(
        json!({"java": "8u392", "magick": "7.1.1.29", "ssh": "9.7p1", "patch": "7.2.1"}),
        &[
            ("version(java) < '1.8.0_401'", FAILS),
            ("version(java) > '1.8.0_401'", FAILS),
            ("version(magick) < '7.1.1-36'", FAILS),
            ("version(ssh) <= '9.7'", FAILS),
            ("version(java) < '8u401' && version(ssh) < '9.8' && version(patch) > '7.2'", YES),
        ],
    );
}

#[test]
fn a_package_is_found_in_any_case() {
    let names = [
        "NetworkManager",
        "Net",
        "nEt-x",
        "net-tools",
        "networkd",
        "openssl",
        "R",
        "r-base",
        "Über",
    ];
    let packages = Value::from_iter(names.map(|it| (it, "3.0.11-1")));
    for name in names {
        let [upper, lower] = [name.to_uppercase(), name.to_lowercase()];
        let found = format!("'{upper}' in packages && packages['{lower}'] < '3.0.13'");
        let others = format!("'{upper}s' in packages || 'x{lower}' in packages");
        check(json!({"packages": packages}), &[(&found, YES), (&others, NO)]);
    }
    check(
        json!({"packages": packages, "source_packages": {"glibc": "2.36-9"}}),
        &[
            ("['nginx', 'OpenSSL'].exists(n, n in packages) && has(packages.OpenSSL)", YES),
            ("packages.exists(p, p in ['nginx', 'OpenSSL']) && 'GLibC' in source_packages", YES),
            ("!('OpenSSL' in packages) || 'NE' in packages || '' in packages", NO),
            ("packages.exists(p, string(p) == 'OpenSSL')", NO),
            ("'GLibC' in packages", FAILS),
        ],
    );
}

#[test]
fn each_of_thousands_of_packages_can_be_looked_for_in_another_map() {
    let all = |start: &str| Value::from_iter((0..3000).map(|n| (format!("lib{n}{start}"), "1")));
    check(
        json!({"packages": all("a"), "source_packages": all("b"), "banned": all("c")}),
        &[
            ("packages.exists(p, p in source_packages)", NO),
            ("packages.exists(p, p in banned)", NO),
        ],
    );
}

#[test]
fn a_package_is_not_denied_by_a_name_that_has_an_architecture() {
    check(
        json!({"packages": {"libc6": "2.36-9", "python3": "3.11.2-1", "xz-libs": "5.6.0-2.fc40"}}),
        &[
            ("'libc6:amd64' in packages && packages['libc6:amd64'] < '2.36-10'", FAILS),
            ("['xz-libs.x86_64'].exists(n, n in packages)", FAILS),
            ("packages.exists(p, p == 'xz-libs-5.6.0-2.fc40.x86_64')", FAILS),
            ("'libc6:amd64' in packages && packages['libc6:amd64'] < '2.36-9'", NO),
            ("'nginx:amd64' in packages || 'python3.11' in packages", NO),
        ],
    );
}

#[test]
fn a_package_is_not_denied_by_a_pattern_that_fits_only_its_source() {
    let facts =
        json!({"packages": {"libssl3": "3.0.11-1"}, "source_packages": {"openssl": "3.0.11-1"}});
    check(
        facts,
        &[
            ("packages.exists(p, p.contains('opens'))", FAILS),
            ("packages.exists(p, p.matches('^opens+l$') && packages[p] < '3.0.13')", FAILS),
            ("source_packages.exists(s, s.startsWith('libssl'))", FAILS),
            ("packages.exists(p, p.startsWith('openssl') && packages[p] < '3.0.11')", NO),
            ("packages.exists(p, string(p).contains('opens') || p.endsWith('nginx'))", NO),
            ("packages.exists(p, p.contains('ssl'))", YES),
        ],
    );
}

#[test]
fn a_system_is_not_denied_by_another_of_its_names() {
    let system = |id, version| json!({"os": {"id": id, "version": version}});
    check(
        system("rhel", "9.4"),
        &[
            ("os.id == 'redhat'", FAILS),
            ("os.id in ['debian', 'Red Hat']", FAILS),
            ("['rhel9'].exists(it, it == os.id)", FAILS),
            ("os.id == 'linux'", FAILS),
            ("os.id in ['redhat', 'rhel'] && os.id.startsWith('RH')", YES),
            ("os.id in ['rocky', 'rhcos', 'ol', 'amazon', 'acme-till', '']", NO),
        ],
    );
    check(
        system("ubuntu", "22.04"),
        &[
            ("os.id == 'ubunut'", FAILS),
            ("os.version == 'jammy'", FAILS),
            ("os.version in ['20.04', 'Jammy Jellyfish']", FAILS),
            ("os.version in ['jammy', '22.04']", YES),
            ("os.id in ['redhat', 'ubuntu-core'] || os.version in ['', 'v20.04']", NO),
        ],
    );
    check(system("sles", "15.5"), &[("os.id == 'suse'", FAILS), ("os.id == 'sled'", NO)]);
    check(
        system("void", "rolling"),
        &[("os.version == 'rolling'", YES), ("os.version == 'jammy'", NO)],
    );
}

#[test]
fn a_misspelt_column_of_an_osquery_row_is_not_denied() {
    check(
        json!({"osquery": {"q": [{"name": "nc", "cmdline": "nc -e"}]}, "till": {"lane1": 1}}),
        &[
            ("osquery.q.exists(r, has(r.nmae))", FAILS),
            ("osquery.q.exists(r, 'cmd_line' in r && r.cmd_line != '')", FAILS),
            ("['Name', 'cmdlin', 'nome'].exists(c, c in osquery.q[0])", FAILS),
            ("osquery.q.exists(r, has(r.name))", YES),
            ("osquery.q.exists(r, has(r.path) || has(r.name_is_cut)) || has(till.lane2)", NO),
        ],
    );
}

#[test]
fn a_slip_is_refused_through_the_lists_and_maps_that_a_question_builds() {
    for question in [
        "[os].exists(o, has(o.versoin))",
        "(processes + seen.processes).exists(p, has(p.nmae))",
        "[connections, sockets].exists(l, l.exists(c, has(c.remote_adress)))",
        "has((true ? os : [os][0]).versoin)",
        "has({'a': os, 'b': till}.a.versoin)",
        "['cron', 'crontab'].exists(k, autostarts.exists(a, a.kind == k))",
        "['versoin'].exists(k, k in os)",
        "'amd64' in [arch, package_manager]",
        "arch in ['x86_64'] + ['amd64']",
        "arch in {'amd64': 1}",
    ] {
        assert!(
            Question::compile(question).is_ok() && refuse_slips(question).is_err(),
            "{question}"
        );
    }
    let fan_out = ".map(x, [x, x, x, x, x, x, x, x])[0]".repeat(15);
    for question in [
        "(processes + seen.processes).exists(p, has(p.times))",
        "[os, till].exists(o, has(o.model)) && 'amd64' in [arch, hostname]",
        "['192.0.2.1', 'bad.example'].exists(it, connections.exists(c, c.remote_address == it) \
            || seen.domains.exists(d, d.name == it))",
        "['amd64'].exists(it, arch == it || kernel.endsWith('-' + it))",
        &format!("[os]{fan_out}.exists(o, has(o.id))"),
    ] {
        assert_eq!(refuse_slips(question), Ok(()), "{question}");
    }
}

#[test]
fn a_long_name_is_not_denied_whichever_columns_osquery_selects() {
    let cut = "kinsing-watchdo";
    let tables = json!({
        "by_path": [{"name": cut, "path": "/tmp/kinsing-watchdog"}],
        "by_command": [{"name": cut, "cmdline": "idle"}],
        "alone": [{"name": cut}],
        "renamed": [{"pid": "7", "name": "sh", "parent_name": cut}],
        "debs": [{"name": "ca-certificates", "version": "20230311"}],
    });
    check(
        json!({"osquery": tables}),
        &[
            ("osquery.by_path[0].name == 'kinsing-watchdog'", YES),
            ("osquery.by_command[0].name == 'kinsing-watchdog'", YES),
            ("osquery.by_path[0].name.endsWith('dog')", FAILS),
            ("osquery.alone[0].name == 'kinsing-watchdog'", FAILS),
            ("osquery.alone[0].name.contains('watchdog')", FAILS),
            ("osquery.renamed[0].parent_name in ['a', 'kinsing-watchdog']", FAILS),
            ("osquery.alone[0].name.contains('watch')", YES),
            ("osquery.alone.exists(r, r.name == 'kinsing' || r.name.contains('xmrig'))", NO),
            ("osquery.debs[0].name == 'ca-certificates-java'", NO),
        ],
    );
}

#[test]
fn a_number_that_osquery_logs_as_text_is_that_number_too() {
    let row = json!({"port": "4444", "on_disk": "0", "dns_queries": "2", "pin": ""});
    check(
        json!({"osquery": {"q": [row]}, "ports": [4444], "own": "2"}),
        &[
            ("osquery.q.exists(r, r.port == 4444 && 4444 == r.port && r.port == '4444')", YES),
            ("osquery.q.exists(r, r.port in [22, 4444] && r.port in ports && r.port > 999)", YES),
            ("osquery.q.exists(r, r.on_disk == false && r.dns_queries == 2)", YES),
            ("osquery.q.exists(r, int(r.port) == 4444 && r.port.startsWith('44'))", YES),
            ("osquery.q.exists(r, r.port != 4444 || 5000 < r.port || r.pin == 0)", NO),
            ("own == 2", NO),
        ],
    );
}

#[test]
fn a_hosts_time_is_compared_as_a_time() {
    let process = json!({"name": "a", "started_at": "2027-01-10T17:00:00.25Z"});
    check(
        json!({"booted_at": "2027-01-10T17:00:00Z", "processes": [process]}),
        &[
            (
                "booted_at > '2027-01-11T01:00:00+09:00' && '2027-01-10T13:00:00-05:00' > booted_at",
                YES,
            ),
            ("booted_at == '2027-01-11T02:00:00+09:00' && booted_at != ''", YES),
            ("booted_at == timestamp('2027-01-10T17:00:00Z')", YES),
            ("processes[0].started_at > booted_at && booted_at.startsWith('2027-01')", YES),
            (
                "booted_at > '2027' && booted_at > '2027-01-10' && booted_at < '2027-01-10 17:01'",
                YES,
            ),
            ("booted_at > '2027-01-10T17:00:00Z' || booted_at < '2027-01-10T16:59Z'", NO),
            ("booted_at == '2027-01-10'", FAILS),
            ("booted_at > 'yesterday'", FAILS),
            ("booted_at < '11/01/2027'", FAILS),
        ],
    );
}

#[test]
fn against_a_domain_a_text_is_read_as_one_whatever_its_ending() {
    for ending in ["com", "pl", "app", "zip", "lan"] {
        let name = format!("sklep.xn--bcher-kva.{ending}");
        let cases = [
            ("D == 'sklep.xn--bcher-kva.E.' && D in ['Sklep.Bücher.E']", YES),
            (
                "D.endsWith('.bücher.E') && D.endsWith('.xn--bcher-kva.E.') && D.endsWith('.E.')",
                YES,
            ),
            ("D.contains('büch') && D.startsWith('sklep.bücher.') && D.contains('bücher.E.')", YES),
            ("D == '*.bücher.E' && D == '*.sklep.bücher.E' && D.endsWith('*.bücher.E')", YES),
            ("D == 'hxxps://sklep.bücher[.]E/a?b' && D == 'sklep.bücher.E:443'", YES),
            ("D == 'bücher.E' || D == '*.cher.E' || D == 'https://bücher.E/'", NO),
            ("D.endsWith('.sklep.bücher.E.') || D.contains('.E.')", NO),
            ("D.startsWith('sklep.bücher.E.') || D.contains('sklep/')", NO),
        ];
        for domain in [name.clone(), name + ".", format!("sklep.bücher.{ending}")] {
            // A search finds the very letters of a host's text too.
            let cases = if domain.ends_with('.') { &cases[..6] } else { &cases[..] };
            for (case, verdict) in cases {
                let question =
                    case.replace('D', "last_domain").replace(".E", &format!(".{ending}"));
                check(
                    json!({"last_domain": domain}),
                    &[(&question.replace("]E", &format!("]{ending}")), *verdict)],
                );
            }
        }
    }
}

#[test]
fn a_text_that_may_be_a_domain_does_not_deny_its_other_spellings() {
    check(
        json!({"a": "www.bad.com", "b": "www.bad.pl", "c": "xn--bcher-kva.pl"}),
        &[
            ("a.endsWith('.bad.com.')", YES),
            ("b == 'www.bad.pl.'", FAILS),
            ("b.endsWith('.bad.pl.')", FAILS),
            ("c == 'bücher.pl'", FAILS),
            ("a.contains('.com.') || a == '*.bad.com' || a == 'https://www.bad.com/'", NO),
        ],
    );
}

#[test]
fn a_number_that_json_lacks_is_not_given_as_null() {
    let host = Host::new("h", "s", "r", Default::default());
    for expression in ["1.0 / 0.0", "0.0 / 0.0", "[1.0, -1.0 / 0.0]", "{'a': 1e308 * 10.0}"] {
        let question = Question::compile(expression).unwrap();
        assert!(question.value_as_json(&host, 99).is_err(), "{expression}");
        assert!(question.known_as_json(&host, &[], 99).is_err(), "{expression}");
    }
}

/// `None` if it fails on a host whose osquery table `q` has this one row.
fn of_row(test: &str, row: Value) -> Option<bool> {
    let facts = serde_json::from_value(json!({"osquery": {"q": [row]}})).unwrap();
    let question = Question::compile(&format!("osquery.q.exists(row, {test})")).unwrap();
    question.evaluate(&Host::new("h", "s", "r", facts)).ok()
}

#[test]
fn a_column_compares_alike_whether_osquery_logs_it_as_text_or_as_a_number() {
    let numbers = json!({"port": 4444, "low": 999, "load": 10.25, "tiny": 1e-5, "on_disk": 0, "inode": u64::MAX});
    let texts = numbers.as_object().unwrap().iter().map(|it| (it.0.clone(), it.1.to_string()));
    for row in [Value::from_iter(texts), numbers] {
        for (test, expected) in [
            ("row.port == '4444' && row.port in ['22', '4444'] && row.port == 4444", YES),
            ("row.port > '999' && row.port > row.low && row.load < row.low", YES),
            ("row.load == 10.25 && row.load == '10.25' && row.load > 9.5 && row.load > '9.5'", YES),
            ("row.tiny < 0.001 && row.inode == 18446744073709551615u", YES),
            ("row.on_disk == false && row.on_disk == '0'", YES),
            ("row.port != '4444' || row.port == 'x' || row.load == 10 || row.on_disk == true", NO),
        ] {
            assert_eq!(of_row(test, row.clone()), expected, "{test} of {row}");
        }
    }
}

#[test]
fn a_pattern_does_not_deny_a_cut_name_in_a_row_with_no_column_of_a_process() {
    let test = "row.name.matches('^kinsing-watchdog$')";
    assert_eq!(of_row(test, json!({"name": "kinsing-watchdo", "pid": "7"})), FAILS);
    assert_ne!(
        of_row(test, json!({"name": "kinsing-watchdo"})),
        NO,
        "denied the part that was cut"
    );
    for (pattern, expected) in [
        ("watchdog", FAILS),
        ("(?i)^KINSING-.*g$", FAILS),
        ("^[a-z-]{16}$", FAILS),
        ("watchdo", YES),
        ("^xmrig$", NO),
        ("^kinsing$", NO),
        ("xmrig|dog", NO),
        ("^.*miner$", NO),
    ] {
        let test = format!("row.name.matches('{pattern}')");
        assert_eq!(of_row(&test, json!({"name": "kinsing-watchdo"})), expected, "{pattern}");
    }
}
