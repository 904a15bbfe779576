//! Random questions about packages that are installed in several versions, against trying them all.

use proptest::prelude::*;
use proptest::sample::select;
use serde_json::{Value, json};
use tallyproof_question::{Host, Question};

#[rustfmt::skip]
const LEAVES: &[&str] = &[
    "true", "false", "packages.a == '1'", "packages.a == '3'", "packages.b == '2'", "packages.c != '1'",
    "packages.a == packages.b", "packages.missing == '1'", "packages[n] == '2'", "packages[n] < '4'",
    "packages[n] == packages.c", "n == 'b'", "[packages].exists(all, all[n] == '3')",
];

fn question() -> impl Strategy<Value = String> {
    let body = select(LEAVES).prop_map(String::from).prop_recursive(4, 12, 2, |inner| {
        (0..7, inner.clone(), inner).prop_map(|(form, a, b)| match form {
            0 => format!("({a} && {b})"),
            1 => format!("({a} || {b})"),
            2 => format!("!({a})"),
            3 => format!("['a', 'b', 'd'].all(n, {a})"),
            4 => format!("['c', 'b'].exists(n, {a})"),
            5 => format!("['a', 'b', 'c'].exists_one(n, {a})"),
            _ => format!("(({a}) == ({b}))"),
        })
    });
    body.prop_map(|it| format!("['a'].all(n, {it})"))
}

fn host([a, b, c]: [&str; 3], newer: Value) -> Host {
    let facts = json!({"packages": {"a": a, "b": b, "c": c, "d": "1"}, "newer_packages": newer});
    Host::new("h", "s", "r", facts.as_object().unwrap().clone())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn a_host_says_no_just_when_every_combination_of_its_versions_would(text in question()) {
        let Ok(question) = Question::compile(&text) else { return Ok(()) };
        let (three, two) = (["1", "2", "3"], ["1", "2"]);
        let each = (0..12).map(|n| host([three[n / 4], two[n / 2 % 2], two[n % 2]], json!({})));
        let all_deny = each.map(|it| question.evaluate(&it)).all(|it| it == Ok(false));
        let real = host(["1"; 3], json!({"a": ["2", "3"], "b": ["2"], "c": ["2"]}));
        prop_assert_eq!(question.evaluate(&real) == Ok(false), all_deny);
    }
}
