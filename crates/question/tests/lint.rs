use tallyproof_question::{Host, Lint, Question, lint};

#[test]
fn a_version_that_is_compared_as_text_gets_a_fix_that_orders_it_properly() {
    let facts = serde_json::from_str(r#"{"apps": {"openssl": "3.0.19"}}"#).unwrap();
    let host = Host::new("h", "s", "r", facts);
    let matches = |expression| Question::compile(expression).unwrap().evaluate(&host).unwrap();
    let expression = r#"apps.openssl < "3.0.9""#;
    let Lint { warnings, fixed } = lint(expression);
    let fixed = fixed.unwrap();
    assert!(matches(expression) && !matches(&fixed));
    assert!(warnings.len() == 1 && warnings[0].contains(&fixed), "{warnings:?}");
}

#[test]
fn every_such_comparison_is_fixed_wherever_it_stands() {
    for fixed in [
        r#"version("7.2") >= patch"#,
        r#"till.version < version('12')"#,
        r#"host != "é😀" && apps["a-b"] <= version(r"1:2.4-1~rc") // "1.0""#,
        "patch > version('7.2') &&\n  !(patch >= (version('7.10')))",
        r#"apps.filter(p, apps[p] < version("2.0")).size() > 0"#,
        r#"apps.exists_one(p, {"old": [apps[p] < version("2.0")]}.old[0])"#,
    ] {
        let mut expression = fixed.to_owned();
        while let Some(start) = expression.find("version(") {
            expression.replace_range(start..start + "version(".len(), "");
            expression.remove(start + expression[start..].find(')').unwrap());
        }
        assert_eq!(lint(&expression).fixed.as_deref(), Some(fixed));
        assert!(Question::compile(fixed).is_ok() && lint(fixed) == Lint::default(), "{fixed}");
    }
}

#[test]
fn what_already_orders_well_gets_no_warning() {
    for expression in [
        r#"version(patch) < "7.10""#,
        r#"patch == "7.2" || patch != "7.3" || patch in ["7.4"]"#,
        r#"booted_at < "2026-06-01T00:00:00.5Z" && day > "2026-06-01" && opens < "09:30""#,
        r#"store < "s0100" && lane < "007" && load < 1.5"#,
        r#"kernels.map(k, version(k)).exists(v, v < "6.1")"#,
        r#"packages.openssl < "3.0.9" && newer_packages["a"][0] > "1.2" && kernel < "6.1" && os.version < "10""#,
        r#"patch < "7.2" &&"#,
    ] {
        assert_eq!(lint(expression), Lint::default(), "{expression}");
    }
}

#[test]
fn a_comparison_that_says_no_where_it_was_meant_to_match_gets_a_warning() {
    for (mistake, meant) in [
        ("patch == 7.2", "patch == '7.2'"),
        ("'22' in ports", "22 in ports"),
        ("processes.exists(p, '0' == p.uid)", "processes.exists(p, p.uid == 0 && p.name == '0')"),
        (
            "processes.exists(p, p.uid in [1, '0'])",
            "processes.exists(p, p.name in ['systemd-journal'])",
        ),
        ("tills.exists(t, t.load == 0.5)", "osquery.u.exists(r, r.uid == 0 || r.load == 0.5)"),
        ("indicator_scans['x'].state == 'found'", "indicator_scans.x.state == 'pending'"),
    ] {
        assert_eq!(lint(mistake).warnings.len(), 1, "{mistake}");
        assert_eq!(lint(meant), Lint::default(), "{meant}");
    }
}
