//! Each way to fail has its own cause, which names what to mend.

use serde_json::{Value, json};
use tallyproof_question::{Cause, Host, Question};

fn cause(expression: &str) -> Cause {
    let facts = json!({
        "patch": "unknown", "secret": "hunter2", "os": {"id": "debian", "name": "Debian"},
        "processes": Value::from_iter((0..2000).map(|pid| json!({"pid": pid, "name": "sh"}))),
        "osquery": {"users": [{"username": "root"}]},
        "indicators": {}, "indicator_scans": {"skimmer": {"state": "unreadable"}},
    });
    let host = Host::new("h", "s", "r", facts.as_object().unwrap().clone());
    Question::compile(expression).unwrap().explain(&host).expect_err(expression)
}

#[test]
fn a_cause_names_the_place_and_what_is_there_instead() {
    for (expression, words) in [
        ("pach == '1'", &["no fact named `pach`", "did you mean `patch`?"][..]),
        ("os.version == '12'", &["`os` has no key `version`", "it has `id`, `name`"]),
        (
            "processes.exists(p, p.nmae == 'nc')",
            &["`processes[]` has no key `nmae`", "mean `name`"],
        ),
        ("processes.filter(p, true).all(q, q['pdi'] > 0)", &["`processes[]` has no key `pdi`"]),
        ("osquery.user.size() > 0", &["`osquery` has no key `user`", "mean `users`"]),
        ("osquery.users.exists(r, r.name == os.name)", &["`osquery.users[]` has no key `name`"]),
        ("indicators.skimmer", &["indicator `skimmer`", "`unreadable`"]),
        ("indicators.other", &["yet to fetch"]),
        (
            "processes.all(a, processes.all(b, true))",
            &["200000 steps", "`processes` has 2000 items"],
        ),
        ("version(patch) < '7'", &["as a version"]),
        ("int(patch) < 7", &["`int`", "cannot convert"]),
        ("patch < 7", &["`<` does not apply to string and int"]),
    ] {
        let said = cause(expression).to_string();
        assert!(words.iter().all(|it| said.contains(it)), "{expression}: {said}");
    }
}

#[test]
fn only_the_detail_quotes_a_hosts_facts() {
    let Cause { what, detail, .. } = cause("os[secret] == 1");
    assert!(!what.contains("hunter2") && detail.unwrap().contains("hunter2"), "{what}");
}
