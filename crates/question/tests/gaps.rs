//! Questions about lists that a host knows only in part.

use serde_json::{Value, json};
use tallyproof_question::{EvalError, Host, Question};

fn host(facts: &Value) -> Host {
    Host::new("h", "s", "r", facts.as_object().unwrap().clone())
}

/// `None` stands for a failure that has `cause` in its reason.
fn check(facts: Value, cause: &str, expected: Option<bool>, questions: &[&str]) {
    for question in questions {
        match Question::compile(question).unwrap().evaluate(&host(&facts)) {
            Err(EvalError::Incomplete(reason)) if expected.is_none() => {
                assert!(reason.contains(cause), "{question}: {reason}");
            }
            verdict => assert_eq!(Some(verdict), expected.map(Ok), "{question}"),
        }
    }
}

fn with_gaps() -> Value {
    json!({
        "osquery": {"a.b": [{"n": 1}, {"n": 2}], "whole": [{"n": 1}], "none": []},
        "ports": [22],
        "fact_gaps": {"osquery.a.b": "lost", "osquery.none": "lost", "ports": "lost", "gone": ""},
    })
}

#[test]
fn what_the_known_items_settle_is_answered() {
    let yes = [
        "22 in ports && ports != [] && has(osquery.none)",
        "osquery['a.b'].exists(r, r.n == 2) && osquery.whole[0].n == 1",
        "size(ports) > 0 && ports.size() >= 1 && 1 <= size(ports) && size(ports) != 0",
        "size(osquery['a.b'].filter(r, r.n > 1)) > 0 && 3 in osquery['a.b'].map(r, r.n + 1)",
        "osquery.exists(name, osquery[name].exists(r, r.n == 2))",
        "23 in ports || size(osquery.whole) == 1",
    ];
    check(with_gaps(), "", Some(true), &yes);
    let no = ["ports.all(p, p > 1000)", "size(ports) == 0", "osquery.whole.exists(r, r.n == 2)"];
    check(with_gaps(), "", Some(false), &no);
}

#[test]
fn what_a_further_item_could_change_fails() {
    let questions = [
        "23 in ports",
        "!(23 in ports)",
        "has(osquery.none) && osquery.none.exists(r, r.n == 1)",
        "ports.all(p, p == 22)",
        "ports.exists_one(p, p == 22)",
        "size(ports) > 1",
        "size(ports) == 1",
        "1 >= size(ports)",
        "size(ports) - 1 > 0",
        "size(ports) > size(osquery.none)",
        "ports == [22]",
        "ports[0] == 21",
        "osquery['a.b'][0].n == 1",
        "osquery['a.b'].filter(r, r.n > 1)[0].n == 3",
        "23 in ports + [24]",
        "23 in (true ? ports : [])",
        "[ports].exists(l, 23 in l)",
        "size(ports.filter(p, p == 23)) > 0",
        "osquery.exists(name, osquery[name].exists(r, r.n == 3))",
    ];
    check(with_gaps(), "lost", None, &questions);
    let value = |it| Question::compile(it).unwrap().value_as_json(&host(&with_gaps()), 99).ok();
    assert_eq!([value("size(ports)"), value("size(osquery.whole)")], [None, Some("1".into())]);
    let lists = ["ports.filter(p, p == 22).map(p, p + 1)", "ports.filter(p, p == 23)", "[ports]"];
    assert_eq!(lists.map(value), [Some("[23".into()), Some("[".into()), None]);
}

#[test]
fn a_signature_is_denied_only_by_a_host_that_has_its_source() {
    let with = |sources| json!({"signatures": ["Miner", "sid:7"], "signature_sources": sources});
    let alerts = [
        "'sid:8' in signatures",
        "'ET MALWARE Beacon' in signatures",
        "['sid:8', 'sid:9'].exists(s, s in signatures)",
        "['sid:8'].exists(wanted, signatures.exists(s, s == wanted))",
        "'et malware beacon' in signatures.map(s, s.lowerAscii()) + ['other']",
        "signatures.exists(s, s.startsWith('ET MALWARE'))",
        "signatures.exists(s, s.matches('^sid:8[0-9]*$'))",
        "size(signatures.filter(s, s.startsWith('sid:8'))) > 0",
    ];
    let rules = ["'Stealer_v2' in signatures", "signatures.exists(s, s in ['Stealer', 'Worm'])"];
    let either = [
        "'CVE-2031-4000' in signatures",
        "signatures.exists(s, s.startsWith('CVE-2031-') || s.contains('Stealer'))",
        "size(signatures) > 2",
        "'zeek' in signature_sources && 'sid:8' in signatures",
    ];
    check(with(json!(["yara"])), "Suricata", None, &alerts);
    check(with(json!(["yara"])), "", Some(false), &[&rules[..], &either].concat());
    check(with(json!(["suricata"])), "YARA", None, &rules);
    check(with(json!(["suricata"])), "", Some(false), &[&alerts[..], &either].concat());
    check(with(json!(["suricata", "yara"])), "", Some(false), &[&alerts[..], &rules].concat());
    check(
        with(json!(["yara"])),
        "",
        Some(true),
        &["'sid:8' in signatures || 'Miner' in signatures"],
    );
}

#[test]
fn a_value_that_holds_a_list_with_a_gap_is_not_given_as_whole() {
    let value = |it| Question::compile(it).unwrap().known_as_json(&host(&with_gaps()), &[], 99);
    for holder in
        ["osquery", "[osquery]", "{'a': [osquery]}", "[1].map(n, osquery)", "[osquery][0]"]
    {
        assert_eq!(value(holder), Err(EvalError::Incomplete("lost".into())), "{holder}");
    }
    for (part, json) in [("[osquery][0].whole", r#"[{"n":1}]"#), ("size(osquery)", "3")] {
        assert_eq!(value(part), Ok((json.into(), false)), "{part}");
    }
    check(with_gaps(), "lost", None, &["osquery == {}", "[osquery] != [{}]"]);
}
