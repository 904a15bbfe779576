//! What can be told about a host from its labels alone.

use proptest::prelude::*;
use proptest::sample::select;
use serde_json::{Value, json};
use tallyproof_question::{Host, Prospect, Question};

fn could_match(expression: &str) -> bool {
    Question::compile(expression).unwrap().could_match("s1-pos-04", "s1", "west")
}

#[test]
fn a_question_says_which_labels_and_whether_any_facts_are_read() {
    let reads = |expression| {
        let question = Question::compile(expression).unwrap();
        (question.reads_facts(), Host::LABELS.map(|label| question.reads_label(label)))
    };
    assert_eq!(reads("true"), (false, [false; 3]));
    assert_eq!(reads("[1].all(x, store != region)"), (false, [false, true, true]));
    assert_eq!(
        reads("ports.exists(store, store == 1) || host == ''"),
        (true, [true, false, false])
    );
    assert!(!Question::compile("patch == 1").unwrap().reads_label("patch"));
}

#[test]
fn labels_rule_a_host_out_wherever_they_stand_in_the_question() {
    for expression in [
        "store == 's2'",
        "patch == '7.2' && region == 'east'",
        "!(has(os.id) || host.startsWith('s1-'))",
        "encrypted ? store == 's2' : store == 's3'",
        "region == 'west' ? false : encrypted",
        "['s2', 's3'].exists(s, s == store && encrypted)",
        "processes.exists(p, p.uid == 0 && store == 's2')",
        "!ports.all(port, port > 1024 || store == 's1')",
        "(encrypted && store == 's2') == true",
        "int(store) > 3 && encrypted",
        "store",
    ] {
        assert!(!could_match(expression), "{expression}");
    }
}

#[test]
fn unknown_facts_never_rule_a_host_out() {
    for expression in [
        "patch == '7.2' && region == 'west'",
        "has(os.id) && !has(os.name)",
        "!(encrypted && store == 's2')",
        "encrypted ? store == 's2' : store == 's1'",
        "ports.all(port, store == 's2')",
        "ports.exists(store, store == 22)",
        "ports.exists(port, port != null)",
        "[int(store) > 3 || encrypted][0]",
    ] {
        assert!(could_match(expression), "{expression}");
    }
}

#[test]
fn a_costly_branch_that_facts_could_skip_does_not_rule_a_host_out() {
    let question = Question::compile("(skip || host.contains('z')) && store == 's1'").unwrap();
    let host = "a".repeat(1 << 20);
    let facts = json!({"skip": true}).as_object().unwrap().clone();
    assert_eq!(question.evaluate(&Host::new(&host, "s1", "west", facts)), Ok(true));
    assert!(question.could_match(&host, "s1", "west"));
}

#[test]
fn the_part_of_a_question_that_reads_no_label_is_not_paid_for_by_each_host() {
    let names = Vec::from_iter((0..50).map(|n| format!("tool{n}")));
    let facts = format!("{names:?}.exists(n, ['/bin/', '/tmp/'].exists(d, (d + n) in files))");
    let question = Question::compile(&format!("host.startsWith('s1-') && {facts}")).unwrap();
    for (host, prospect) in [("s1-pos-04", Prospect::Open), ("s2-pos-04", Prospect::RuledOut)] {
        let mut steps = 1000;
        assert_eq!(question.prospect([host, "s1", "west"], &mut steps), prospect);
        assert!(steps > 980, "{steps}");
    }
}

#[rustfmt::skip]
const LEAVES: &[&str] = &[
    "a", "b", "x", "x", "true", "false", "store", "(store == 's1')", "(region == 'east')",
    "(int(host) > 0)", "(x == store)", "(x != null)", "(a == store)", "has(m.k)", "m.k", "(store in l)",
];

#[rustfmt::skip]
const FORMS: &[&str] = &[
    "(A && B)", "(A || B)", "(!A)", "(A ? B : C)", "(A == B)", "(A != B)", "[A, B][0]", "(A in [B])",
    "has({'k': A}.k)", "l.all(x, A)", "l.exists(x, A)", "l.exists_one(x, A)", "m.exists(store, A)",
    "[A, B].all(x, C)", "[A, store].exists(x, B)", "[true, false].exists_one(x, A)",
    "(l.filter(x, A) == [])", "l.map(x, A).exists(x, B)",
];

fn expression() -> impl Strategy<Value = String> {
    select(LEAVES).prop_map(String::from).prop_recursive(4, 16, 3, |inner| {
        let operands = [inner.clone(), inner.clone(), inner];
        (select(FORMS), operands).prop_map(|(form, operands)| {
            let fill = |letter| match letter {
                'A'..='C' => operands[letter as usize - 'A' as usize].clone(),
                other => other.to_string(),
            };
            form.chars().map(fill).collect()
        })
    })
}

/// Every combination of some values for each fact, where null stands for a missing one.
fn hosts() -> Vec<Host> {
    let choices = [
        ("a", json!([true, false, "s1", null])),
        ("b", json!([true, false, null])),
        ("x", json!([true, false, "s1"])),
        ("l", json!([[], [true], [false, "s1"], [true, false], null])),
        ("m", json!([{}, {"k": true}, {"k": false, "s1": 1}])),
    ];
    let mut all = vec![serde_json::Map::<String, Value>::new()];
    for (name, values) in choices {
        let mut longer = Vec::new();
        for (facts, value) in all.iter().flat_map(|facts| {
            values.as_array().unwrap().iter().map(move |value| (facts.clone(), value))
        }) {
            let fact = (!value.is_null()).then(|| (name.into(), value.clone()));
            longer.push(facts.into_iter().chain(fact).collect());
        }
        all = longer;
    }
    all.into_iter().map(|facts| Host::new("h", "s1", "west", facts)).collect()
}

#[test]
fn no_facts_make_a_host_match_once_it_is_ruled_out() {
    let hosts = hosts();
    let config = ProptestConfig::with_cases(ProptestConfig::default().cases.max(5_000));
    proptest!(config, |(expression in expression())| {
        for expression in [format!("!{expression}"), expression] {
            let Ok(question) = Question::compile(&expression) else { continue };
            let could_match = question.could_match("h", "s1", "west");
            let matches = || hosts.iter().any(|host| question.evaluate(host) == Ok(true));
            prop_assert!(could_match || !matches(), "{}", expression);
            // A question that reads no facts must be predicted exactly.
            prop_assert!(question.reads_facts() || could_match == matches(), "{}", expression);
        }
    });
}
