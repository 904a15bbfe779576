//! Versions order as their own managers have it, and a literal means what an advisory means by it.

use std::cmp::Ordering::{self, Equal, Greater, Less};
use std::io::Write;
use std::process::{Command, Stdio};

use proptest::prelude::*;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;
use serde_json::{Value, json};
use tallyproof_question::{EvalError, Host, Question};

fn host(facts: Value) -> Host {
    Host::new("h", "s", "r", facts.as_object().unwrap().clone())
}

fn with_package(manager: &str, version: &str) -> Host {
    host(json!({"package_manager": manager, "packages": {"p": version}}))
}

fn ask(host: &Host, question: &str) -> Result<bool, EvalError> {
    Question::compile(question).unwrap().evaluate(host)
}

/// Tries every operator, on either side, with `version(...)` in each place.
fn check(host: &Host, sides: &[[&str; 2]], literal: &str, order: Ordering) {
    for [fact, asked] in sides {
        let asked = asked.replace("LITERAL", &format!("'{literal}'"));
        for (question, verdict) in [
            (format!("{fact} < {asked}"), order.is_lt()),
            (format!("{fact} <= {asked}"), order.is_le()),
            (format!("{asked} < {fact}"), order.is_gt()),
            (format!("{asked} <= {fact}"), order.is_ge()),
            (format!("{fact} == {asked}"), order.is_eq()),
            (format!("{asked} != {fact}"), order.is_ne()),
            (format!("{fact} in ['99999', {asked}]"), order.is_eq()),
            (format!("[{asked}].exists(it, {fact} > it)"), order.is_gt()),
        ] {
            let has = Question::compile(fact).unwrap().value_as_json(host, 99).unwrap();
            assert_eq!(ask(host, &question), Ok(verdict), "{question}, of {has}");
        }
    }
}

fn check_packages(manager: &str, cases: &[(&str, Ordering, &str)]) {
    let sides = [
        ["version(packages.p)", "LITERAL"],
        ["packages['p']", "version(LITERAL)"],
        ["packages.p", "LITERAL"],
        ["packages.map(name, packages[name])[0]", "LITERAL"],
    ];
    for (installed, order, literal) in cases {
        check(&with_package(manager, installed), &sides, literal, *order);
    }
}

#[test]
fn a_debian_package_is_compared_by_what_the_literal_gives() {
    check_packages(
        "dpkg",
        &[
            ("2:8.2.3995-1ubuntu2.15", Less, "9.0.1"),
            ("2:8.2.3995-1ubuntu2.15", Equal, "8.2.3995"),
            ("2:8.2.3995-1ubuntu2.15", Equal, "2:8.2.3995"),
            ("2:8.2.3995-1ubuntu2.15", Less, "8.2.3995-1ubuntu2.16"),
            ("2:8.2.3995-1ubuntu2.15", Greater, "1:9.0-1"),
            ("9.0-1", Less, "1:1.0"),
            ("1.9.5p2-3", Less, "1.9.12p2"),
            ("1.1.1w-0+deb11u1", Greater, "1.1.1"),
            ("1:1.2.13.dfsg-1", Equal, "1.2.13"),
            ("2.9.14+dfsg-1.3~deb12u1", Equal, "2.9.14"),
            ("2.9.14+dfsg-1.3~deb12u1", Less, "2.9.14+dfsg-1.3"),
            ("2.9.14+dfsg2-1", Greater, "2.9.14+dfsg"),
            ("1.13.4~dfsg+~1.11.4-3", Equal, "1.13.4"),
            ("5.6.1+really5.4.5-1", Equal, "5.4.5"),
            ("5.6.1+really5.4.5-1", Less, "5.6.0"),
            ("5.6.1+really5.4.5-1", Greater, "5.6.1-1"),
            ("2.4+git20151223-1", Greater, "2.4"),
            ("12.4+deb12u11", Equal, "12.4"),
            ("12.4+deb12u11", Greater, "12.4+deb12u2"),
            ("2.1.12-stable-8", Equal, "2.1.12-stable"),
            ("2.0-1", Greater, "2.0-beta9"),
            ("2.0~beta9-1", Equal, "2.0-beta9"),
            ("2.0~rc1-1", Less, "2.0"),
            ("3.0.11-1", Equal, "3.0.x"),
            ("3.10.1-1", Greater, "3.1.*"),
            ("1.1.1w-1", Equal, "1.1.1.x"),
            ("1.2.3.4-1", Equal, "1.2.3.4"),
            ("1.27.3-1", Less, "v1.27.10"),
        ],
    );
}

#[test]
fn an_rpm_package_is_ordered_as_rpm_would() {
    check_packages(
        "rpm",
        &[
            ("5.14.0-362.el9", Less, "5.14.0-362.8.1.el9_3"),
            ("1:3.0.7-27.el9", Equal, "3.0.7-27.el9.x86_64"),
            ("2-7.1", Greater, "2-7.a"),
            ("32:9.16.23-14.el9_3", Equal, "9.16.23"),
            ("32:9.16.23-14.el9_3", Less, "32:9.16.23-14.el9_3.4"),
            ("1.0^20240101-1", Less, "1.0.1"),
            ("1.0^20240101-1", Greater, "1.0"),
            ("1_2-1", Equal, "1.2-1"),
        ],
    );
}

#[test]
fn an_upstream_version_is_read_as_its_authors_spell_it() {
    let cases = [
        ("115.6.0esr-1", Equal, "115.6.0"),
        ("115.6.0-1", Equal, "115.6.0esr"),
        ("5.4.32.Final-2", Less, "5.4.33.Final"),
        ("5.4.32-2", Equal, "5.4.32.Final"),
        ("1:9.11.5.P4-5.1", Equal, "9.11.5-P4"),
        ("1:9.11.5.P4-5.1", Less, "9.11.5-P10"),
        ("1:9.11.5.P4-5.1", Greater, "9.11.5"),
        ("1:9.11.5.P4-5.1", Less, "9.11.6"),
        ("9.11.5-5", Less, "9.11.5-P1"),
        ("3.13.0-1", Greater, "3.13.0rc1"),
        ("3.13.0-1", Greater, "3.13.0a1"),
        ("9.0.0-1", Greater, "9.0.0.M1"),
        ("3.13.0~rc1-1", Equal, "3.13.0rc1"),
        ("3.13.0~rc1-1", Greater, "3.13.0b4"),
        ("3.13.0~rc1-1", Equal, "3.13.0-rc.1"),
        ("3.13.0~rc2-1", Greater, "3.13.0-rc.1"),
        ("1.0.2b-1", Greater, "1.0.2"),
        ("1.20-1", Equal, "1.20.0"),
        ("1.20.0-1", Equal, "1.20"),
        ("1.20-1", Less, "1.20.0-1"),
        ("16.7.0-ce.0", Equal, "16.7.0-ce.0"),
        ("16.7.0-ce.0", Less, "16.7.0-ce.1"),
    ];
    check_packages("dpkg", &cases);
    check_packages("rpm", &cases);
    check_packages("rpm", &[("3.0.7-27.el9", Equal, "3.0.7-27.el9.x86_64.rpm")]);
    check_packages(
        "dpkg",
        &[
            ("17.0.9+9-1~deb12u1", Equal, "17.0.9"),
            ("17.0.9+9-1~deb12u1", Less, "17.0.9+11"),
            ("8u392-ga-1~22.04", Equal, "8u392"),
            ("1:10.11.6+maria~deb12", Equal, "10.11.6"),
            ("1.2.5+~cs5.3.1-1", Equal, "1.2.5"),
            ("1.2.5+git20240101-1", Greater, "1.2.5"),
            ("1.2.5+20240101-1", Greater, "1.2.5"),
            ("4.4.3-P1-2", Less, "4.4.3-P2"),
            ("1:9.11.5.P4+dfsg-5.1", Less, "9.11.5-P5"),
        ],
    );
}

/// Each line is an installed version, and then comparisons that hold of it.
fn check_product(manager: &str, name: &str, lines: &str) {
    let fact = format!("packages['{name}']");
    let sides = [
        [&fact, "LITERAL"],
        [&format!("version({fact})"), "version(LITERAL)"],
        ["packages.map(name, packages[name])[0]", "LITERAL"],
    ];
    for mut words in lines.lines().map(str::split_whitespace) {
        let host = host(json!({"package_manager": manager, "packages": {name: words.next()}}));
        for (sign, literal) in words.map(|it| it.split_at(1)) {
            check(&host, &sides, literal, sign.cmp("="));
        }
    }
}

#[test]
fn a_number_after_upstreams_own_hyphen_is_no_revision() {
    let holds = "<7.1.1-36 =7.1.1-29 >7.1.1-9 =7.1.1 >6.9.13-40 <7.1.2-0 =7.1.1.29 <7.1.1.30";
    for (manager, name, installed) in [
        ("dpkg", "imagemagick-7.q16", "8:7.1.1.29+dfsg1-1 <8:7.1.1.29+dfsg1-2"),
        ("dpkg", "libmagickcore-7.q16-10", "8:7.1.1.29+dfsg1-1"),
        ("rpm", "ImageMagick-libs", "1:7.1.1.29-2.fc40 <7.1.1.29-3.fc40 >7.1.1.29-1"),
        ("apk", "imagemagick", "7.1.1.29-r0 <7.1.1.29-r1"),
        ("windows", "ImageMagick 7.1.1-29 Q16-HDRI (64-bit)", "7.1.1.29"),
    ] {
        check_product(manager, name, &format!("{installed} {holds}"));
    }
    check_product("dpkg", "graphicsmagick", "7.1.1.29-1 >7.1.1-36");
}

#[test]
fn openbsds_release_covers_its_portable_ones_and_sudos_does_not() {
    let holds = "=9.7 <9.8 >9.6 =9.7p1 <9.7p2";
    check_product("dpkg", "openssh-server", &format!("1:9.7p1-7 <1:9.7p1-8 {holds}"));
    check_product("rpm", "openssh", &format!("9.7p1-1.el10 {holds}"));
    check_product("apk", "openssh-client", &format!("9.7_p1-r4 {holds}"));
    check_product("dpkg", "opensmtpd", "6.6.1p1-5 =6.6.1 <6.6.2");
    check_product("dpkg", "sudo", "1.9.5p1-1 >1.9.5");
}

#[test]
fn a_java_release_is_the_same_in_each_vendors_numbering() {
    let of_8 = "=8u392 =1.8.0_392 =8.0.392 =8u392-b08 =8u392-ga =1.8.x =8.x <8u401 <1.8.0_401 \
        <1.8.0_401-b10 >8u381 >8u91 >1.7.0_401 >7u401 >1.8 <9 <11.0.21 <17.0.9+9";
    let of_17 = "=17.0.9 =17.0.9+9 =17.x <17.0.10 <17.0.10+7 >17.0.8.1 >17 >8u401 >1.8.0_401 <21";
    for (manager, name, installed, holds) in [
        ("dpkg", "openjdk-8-jre-headless", "8u392-ga-1~22.04 <8u392-ga-2", of_8),
        ("rpm", "java-1.8.0-openjdk", "1:1.8.0.392.b08-4.el8 <1.8.0.392.b08-5.el8", of_8),
        ("rpm", "java-1.8.0-amazon-corretto", "1:1.8.0_392.b08-1.amzn2", of_8),
        ("rpm", "jdk1.8", "2000:1.8.0_392-fcs", of_8),
        ("apk", "openjdk8-jre", "8.392.08-r0", of_8),
        ("dpkg", "temurin-8-jdk", "8.0.392.0.0+8", of_8),
        ("windows", "Java 8 Update 392 (64-bit)", "8.0.3920.13", of_8),
        (
            "windows",
            "Java 8 Update 91",
            "8.0.910.14",
            "=8u91 <8u101 =8.0.910.14 <8.0.1010 >8.0.770",
        ),
        ("windows", "Eclipse Temurin JDK with Hotspot 8u392-b08 (x64)", "8.0.392.8", of_8),
        ("rpm", "java-17-openjdk", "1:17.0.9.0.9-2.el9 <17.0.9.1 =17.0.9.0.9", of_17),
        ("dpkg", "openjdk-17-jre", "17.0.9+9-1~deb12u1 <17.0.9+11 <17.0.9+9-2", of_17),
        ("apk", "openjdk17", "17.0.9_p9-r0", of_17),
        ("windows", "Java(TM) SE Development Kit 17.0.9 (64-bit)", "17.0.9.0", of_17),
        ("dpkg", "openjdk-21-jdk", "21~35ea-1", "<21 >20.0.2"),
        ("dpkg", "openjdk-11-jre", "11.0.20.1+1-0ubuntu1", "=11.0.20.1 =11.0.20 <11.0.21"),
        ("dpkg", "default-jre", "2:1.17-74", "=1.17 <1.17-75"),
    ] {
        check_product(manager, name, &format!("{installed} {holds}"));
    }
}

#[test]
fn a_date_is_the_same_however_it_is_joined_on() {
    let holds = "<6.4-20231001 =6.4-20230625 >6.4-20230408 <6.5-20200101 >6.3-20240101";
    check_product("dpkg", "libtinfo6", &format!("6.4+20230625-2 {holds}\n6.4-4 <6.4-20230408"));
    check_product(
        "rpm",
        "ncurses",
        &format!("6.4-7.20230625.fc39 {holds}\n6.4.20230625-1 {holds}"),
    );
    check_product("apk", "ncurses", &format!("6.4_p20230625-r0 {holds}"));
    check_product("dpkg", "libedit2", "3.1-20221030-2 =3.1-20221030 <3.1-20230828 >3.1-20210910");
    let holds = "<2023-12-01 =2023-03-11 >2022-12-31 =2023.03.11 =20230311 <20230706";
    for installed in ["20230311", "20230311ubuntu0.22.04.1", "2023.03.11-1"] {
        check_product("dpkg", "p", &format!("{installed} {holds}"));
    }
}

#[test]
fn a_kernel_that_hides_its_upstream_release_is_ordered_by_it() {
    let host = host(json!({"kernel": "6.1.0-18-amd64", "kernel_upstream": "6.1.76"}));
    for word in ">6.1.50 =6.1.76 <6.1.77 <6.2 >5.15.300 =6.1.x =6.1.0-18 <6.1.0-20".split(' ') {
        check(&host, &[["kernel", "LITERAL"]], &word[1..], word[..1].cmp("="));
    }
    assert_eq!(ask(&host, "string(kernel) == '6.1.0-18-amd64' && size(kernel) == 14"), Ok(true));
    assert_eq!(ask(&host, "kernel_upstream < '6.1.100'"), Ok(true));
}

#[test]
fn an_alpine_package_is_ordered_as_apk_would() {
    let ascending = "1.0_alpha2-r0 1.0_beta-r0 1.0_pre1-r0 1.0_rc1-r0 1.0_rc10-r0 1.0-r0 1.0-r2 1.0-r10 \
        1.0_cvs1-r0 1.0_git2024-r0 1.0_p1_rc1-r0 1.0_p1-r0 1.0a-r0 1.0a_p1-r0 1.0b-r0 1.0.9-r0 1.005-r0 \
        1.01-r0 1.1-r0 1.10-r0";
    let ascending = Vec::from_iter(ascending.split_whitespace());
    for (place, installed) in ascending.iter().enumerate() {
        for (other, literal) in ascending.iter().enumerate() {
            let sides = [["packages.p", "LITERAL"]];
            check(&with_package("apk", installed), &sides, literal, place.cmp(&other));
        }
    }
    check_packages(
        "apk",
        &[
            ("3.1.4-r5", Equal, "3.1.4"),
            ("9.7_p1-r4", Less, "9.8p1"),
            ("9.8_p1-r0", Equal, "9.8p1"),
            ("3.0.0_rc1-r0", Equal, "3.0.0-rc.1"),
        ],
    );
}

#[test]
fn text_in_any_other_fact_is_ordered_as_its_authors_mean_it() {
    let semver =
        "1.0.0-alpha 1.0.0-alpha.1 1.0.0-alpha.beta 1.0.0-beta.2 1.0.0-beta.11 1.0.0-rc.1 1.0.0";
    let steps = Vec::from_iter(semver.split(' '));
    let steps = steps.windows(2).flat_map(|it| [(it[0], Less, it[1]), (it[1], Greater, it[0])]);
    for (fact, order, literal) in steps.chain([
        ("7.10", Greater, "7.2"),
        ("23.01.00.0", Equal, "23.01"),
        ("7.2", Equal, "7.2.0"),
        ("v1.28.0+k3s1", Equal, "1.28.0"),
        ("3.12.0b2", Less, "3.12.0rc1"),
        ("3.12.0rc1", Less, "3.12"),
        ("5.0.0.RC1", Less, "5.0.0"),
        ("5.0.0-M1", Less, "5.0.0-RC1"),
        ("2.1-SNAPSHOT", Less, "2.1"),
        ("1.0.2b", Greater, "1.0.2"),
        ("5.17.11 (34827)", Less, "5.17.12"),
        ("1:2.39.5-0+deb12u3", Less, "2.45.1"),
        ("5.6.1-1", Equal, "5.6.1"),
        ("5.6.1", Less, "5.6.1-1"),
        ("4.18.0-513.el8", Less, "4.18.0-513.5.1.el8_9"),
    ]) {
        let sides = [["version(app)", "LITERAL"], ["app", "version(LITERAL)"]];
        check(&host(json!({"app": fact})), &sides, literal, order);
        check_packages("windows", &[(fact, order, literal)]);
    }
}

#[test]
fn the_running_kernel_is_compared_without_its_flavour() {
    for (kernel, order, literal) in [
        ("5.15.0-91-generic", Less, "5.15.0-101"),
        ("5.15.0-91-generic", Less, "5.15.0-101-generic"),
        ("5.15.0-91-generic", Equal, "5.15.0-91"),
        ("5.15.0-101-generic", Equal, "5.15.0-101.111"),
        ("5.15.0-91-generic", Less, "5.15.0-101.111"),
        ("5.14.21-150500.55.31-default", Less, "5.14.21-150500.55.39"),
        ("6.1.0-18-cloud-amd64", Equal, "6.1"),
        ("6.1.0-18-cloud-amd64", Greater, "6.1.0-18-amd64"),
        ("4.18.0-513.el8.x86_64", Equal, "4.18.0-513.el8"),
        ("4.18.0-513.el8.x86_64", Less, "4.18.0-513.5.1.el8_9"),
        ("6.6.31+rpt-rpi-v8", Equal, "6.6.31"),
        ("6.9.0-rc3", Less, "6.9"),
        ("5.4.0", Less, "5.10"),
        ("10.0.19045.4529", Greater, "10.0.19045.999"),
    ] {
        let sides = [["version(kernel)", "LITERAL"], ["kernel", "LITERAL"]];
        check(&host(json!({"kernel": kernel})), &sides, literal, order);
    }
}

#[test]
fn the_systems_version_is_ordered_by_number() {
    let host = host(json!({"os": {"id": "rhel", "version": "9.3"}}));
    for (order, literal) in [(Less, "10"), (Less, "9.10"), (Equal, "9.x"), (Greater, "9.0")] {
        check(&host, &[["os.version", "LITERAL"]], literal, order);
    }
}

#[test]
fn a_large_host_can_compare_every_package_with_a_few_versions() {
    let package = |n| (format!("libexample-{n}"), json!(format!("1:{}.36.1-8+deb12u1", n % 9)));
    let host = host(json!({"packages": serde_json::Map::from_iter((0..3000).map(package))}));
    let question = "packages.exists(it, packages[it] in ['5.6.0', '5.6.1', '2.4', '1.0.1f'])";
    assert_eq!(ask(&host, question), Ok(false));
}

#[test]
fn each_package_of_a_host_with_two_managers_has_its_own_order() {
    let host = host(json!({
        "package_manager": "dpkg",
        "packages": {"deb": "1-5.a", "rpm": "1-5.a", "both": "1:0.9-1", "blank": ""},
        "newer_packages": {"both": ["1:1-5.a"]},
        "other_packages": [
            {"name": "rpm", "version": "1-5.a", "manager": "rpm"},
            {"name": "both", "version": "1:1-5.a", "manager": "rpm"},
        ],
        "policy": {"least": "1.0"},
    }));
    for (question, verdict) in [
        ("packages.deb > '1-5.1' && packages.rpm < '1-5.1'", Ok(true)),
        ("packages.both > '1-5.1'", Ok(false)),
        ("packages.both == '1'", Err(EvalError::SeveralVersions)),
        ("'1' in newer_packages.both && packages.both < policy.least", Ok(true)),
        ("packages.both.startsWith('0.9') && packages.both.matches('^0[.]9')", Ok(true)),
        (
            "string(packages.deb) == '1' || packages.deb == 'none' || packages.blank == '1'",
            Ok(false),
        ),
        ("packages.blank < '1'", Err(EvalError::OutOfRange("version"))),
    ] {
        assert_eq!(ask(&host, question), verdict, "{question}");
    }
}

/// An epoch, an upstream version and a revision, from few enough pieces that pairs often agree in part.
fn random_pairs(part: &'static str) -> Vec<[[String; 3]; 2]> {
    let version = || ["(0:|1:|10:)?", part, part];
    let pair = (version(), version(), any::<[bool; 3]>()).prop_map(|(ours, theirs, shared)| {
        let theirs = [0, 1, 2].map(|at| if shared[at] { &ours[at] } else { &theirs[at] }.clone());
        [ours, theirs]
    });
    let mut runner = TestRunner::deterministic();
    (0..1500).map(|_| pair.new_tree(&mut runner).unwrap().current()).collect()
}

/// Gives `script` lines of two versions, and expects -1, 0 or 1 for each. Every pair is tried whole,
/// and with a literal that lacks its epoch, its revision, and both.
fn agrees_with(manager: &str, part: &'static str, arguments: [&str; 3]) {
    if Command::new(manager).arg("--version").output().is_err() {
        return eprintln!("skipped: there is no {manager} here");
    }
    let spell = |[epoch, upstream, revision]: &[String; 3], kept: [bool; 2]| {
        let epoch = if !kept[0] {
            ""
        } else if epoch.is_empty() {
            "0:"
        } else {
            epoch
        };
        format!("{epoch}{upstream}{}", if kept[1] { format!("-{revision}") } else { String::new() })
    };
    let (mut cases, mut lines) = (Vec::new(), String::new());
    for [ours, theirs] in random_pairs(part) {
        for kept in [[true, true], [false, true], [true, false], [false, false]] {
            cases.push((format!("{}{}-{}", ours[0], ours[1], ours[2]), spell(&theirs, kept)));
            // A final dot is a sentence's, unless the installed version has one too.
            let ends = if ours.iter().any(|it| it.ends_with('.')) { &[][..] } else { &['.'] };
            let meant = spell(&theirs, kept);
            lines += &format!("{} {}\n", spell(&ours, kept), meant.trim_end_matches(ends));
        }
    }
    let mut oracle = Command::new(arguments[0]);
    oracle.args(&arguments[1..]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut oracle = oracle.spawn().unwrap();
    oracle.stdin.take().unwrap().write_all(lines.as_bytes()).unwrap();
    let output = String::from_utf8(oracle.wait_with_output().unwrap().stdout).unwrap();
    let orders =
        Vec::from_iter(output.split_whitespace().map(|it| it.parse::<i8>().unwrap().cmp(&0)));
    assert_eq!(orders.len(), cases.len());
    for ((installed, literal), order) in cases.iter().zip(orders) {
        let host = with_package(manager, installed);
        let given = ["<", "==", ">"].map(|it| ask(&host, &format!("packages.p {it} '{literal}'")));
        let mut wanted = [Less, Equal, Greater].map(|it| Ok(it == order));
        // One or two numbers may also mean their series. `<` and `>` still show the order.
        let numbers = Vec::from_iter(literal.trim_end_matches('.').split('.'));
        if matches!(given[1], Err(EvalError::Incomplete(_)))
            && order.is_gt()
            && numbers.len() < 3
            && ask(&host, &format!("packages.p == '{}.x'", numbers.join("."))) == Ok(true)
        {
            wanted[1] = given[1].clone();
        }
        assert_eq!(given, wanted, "{installed} and {literal}");
    }
}

#[test]
fn thousands_of_pairs_order_as_the_real_dpkg_has_them() {
    let script = "while read a b; do if dpkg --compare-versions $a lt $b; then echo -1; \
        elif dpkg --compare-versions $a eq $b; then echo 0; else echo 1; fi; done";
    agrees_with("dpkg", r"[012](0|1|2|10|\.|\.|\.|~|\+|a|p|rc|Z|git){0,5}", ["sh", "-c", script]);
}

#[test]
fn thousands_of_pairs_order_as_the_real_rpm_has_them() {
    let script = "%{lua: for line in io.lines() do \
        print(rpm.vercmp(line:match('(.*) (.*)')) .. ' ') end}";
    agrees_with(
        "rpm",
        r"[012](0|1|2|10|\.|\.|_|~|\^|\+|a|el|rc|Z){0,5}",
        ["rpm", "--eval", script],
    );
}
