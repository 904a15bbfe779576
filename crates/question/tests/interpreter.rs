//! Our evaluator against the `cel` crate's interpreter, on random expressions.

use std::sync::{Arc, LazyLock};

use cel::{Context, Env};
use proptest::prelude::*;
use proptest::sample::select;
use serde_json::{Value, json};
use tallyproof_question::{Fact, Host, Question};

static FACTS: LazyLock<Value> = LazyLock::new(|| {
    json!({
        "x": -2, "n": -7, "d": 2.5, "s": "abc", "t": true, "z": null, "e": [],
        "l": [-1, -2, 2.5], "w": ["a", "abc", ""], "m": {"a": -1, "abc": [-2], "s": {"a": "b"}},
    })
});

#[rustfmt::skip]
const LEAVES: &[&str] = &[
    "x", "x", "x", "n", "d", "s", "t", "z", "e", "l", "w", "m", "missing", "true", "false", "null",
    "0", "1", "2", "(-1)", "(-2)", "2u", "2.0", "2.5", "9223372036854775807", "1e300", "(0.0/0.0)",
    "(-9223372036854775808)", "18446744073709551615u", "''", "'a'", "'abc'", "'12'", "b'a'", "[]",
    "{}", "timestamp('9999-12-31T23:59:59Z')", "duration('-2562047h')", "'+23:59'",
];

/// Forms whose operands `A`, `B` and `C` can be anything.
#[rustfmt::skip]
const FORMS: &[&str] = &[
    "(A == B)", "(A != B)", "(A < B)", "(A <= B)", "(A > B)", "(A >= B)", "(A in B)", "(A + B)",
    "(A - B)", "(A * B)", "(A / B)", "(A % B)", "(A && B)", "(A || B)", "(A ? B : C)", "(!A)",
    "(-(A))", "(A)[B]", "(A).a", "has((A).abc)", "[A, B]", "{'a': A, 1: B}", "size(A)",
    "(A).contains(B)", "(A).startsWith(B)", "(A).endsWith(B)", "(A).matches('^a.?c')",
    "(A).all(x, B)", "(A).exists(x, B)", "(A).exists_one(x, B)", "l.filter(x, A)", "w.map(x, A)",
    "l.map(x, A, B)", "l.exists(x, A == x)", "int(A)", "uint(A)", "double(A)", "string(A)",
    "bytes(A)", "timestamp(A)", "duration(A)", "(A).getHours(B)", "(type(A) == type(B))",
];

fn expression() -> impl Strategy<Value = String> {
    select(LEAVES).prop_map(String::from).prop_recursive(4, 16, 3, |inner| {
        (select(FORMS), [inner.clone(), inner.clone(), inner]).prop_map(|(form, operands)| {
            let fill = |letter| match letter {
                'A'..='C' => operands[letter as usize - 'A' as usize].clone(),
                other => other.to_string(),
            };
            form.chars().map(fill).collect()
        })
    })
}

fn ours(expression: &str) -> Option<Option<bool>> {
    let host = Host::new("h", "s", "r", FACTS.as_object().unwrap().clone());
    Some(Question::compile(expression).ok()?.evaluate(&host).ok())
}

fn theirs(expression: &str) -> Option<bool> {
    static ENVIRONMENT: LazyLock<Arc<Env>> = LazyLock::new(|| Arc::new(Env::stdlib()));
    let mut context = Context::with_env(Arc::clone(&ENVIRONMENT));
    for (name, fact) in FACTS.as_object().unwrap() {
        context.add_variable(name, fact).unwrap();
    }
    match ENVIRONMENT.compile(expression).unwrap().execute(&context) {
        Ok(cel::Value::Bool(truth)) => Some(truth),
        _ => None,
    }
}

#[test]
fn facts_packed_one_by_one_make_the_same_host_and_unpack_unchanged() {
    let json = FACTS.as_object().unwrap();
    let facts = json.iter().map(|(name, fact)| (name.clone(), Fact::from(fact.clone())));
    assert_eq!(
        Host::from_facts("h", "s", "r", facts.collect()),
        Host::new("h", "s", "r", json.clone())
    );
    assert_eq!(
        Fact::from_iter([FACTS.clone(), json!(u64::MAX)]).to_json(),
        json!([*FACTS, u64::MAX])
    );
}

proptest! {
    #![proptest_config(ProptestConfig { cases: cases(), ..ProptestConfig::default() })]

    #[test]
    fn verdicts_agree_with_the_interpreter(left in expression(), right in expression()) {
        // The last form is true for any value, so it compares which expressions fail.
        for question in [left.clone(), format!("{left} == {right}"), format!("size([{left}]) == 1")] {
            if let Some(verdict) = ours(&question) {
                prop_assert_eq!(verdict, theirs(&question), "{}", question);
            }
        }
    }

    #[test]
    fn no_damaged_expression_panics(
        whole in expression(),
        edits in prop::collection::vec((any::<usize>(), 0..4usize, DAMAGE), 1..4),
    ) {
        let mut letters: Vec<char> = whole.chars().collect();
        for (place, removed, inserted) in edits {
            let start = place % (letters.len() + 1);
            letters.splice(start..letters.len().min(start + removed), inserted.chars());
        }
        let damaged = String::from_iter(letters);
        if let Err(error) = Question::compile(&damaged) {
            prop_assert!(error.caret(&damaged).ends_with('^'));
        }
        ours(&damaged);
    }

    #[test]
    fn no_text_makes_a_conversion_panic(
        function in select(["duration", "timestamp", "int", "double", "version"].as_slice()),
        text in "[-+]?([0-9]{1,25}[.e]?[0-9]{0,3}(h|m|s|ns|µs|é|:|-|T|Z|~)?){1,6}|inf|nan",
    ) {
        let value = format!("{function}('{text}')");
        ours(&format!("string({value}) == '' || {value} + {value} < {value} || {value} < '1'"));
        ours(&format!("timestamp('0001-01-01T00:00:00Z').getDate('{text}') == 1"));
    }
}

const DAMAGE: &str =
    r#"([ -~\n\r\x00é😀'"`\\]|\\[uUx0-7][0-9a-fD]{0,8}|'''|[rb]'|0x|//|\.\?){0,3}"#;

/// Set `PROPTEST_CASES` for a longer search.
fn cases() -> u32 {
    ProptestConfig::default().cases.max(10_000)
}
