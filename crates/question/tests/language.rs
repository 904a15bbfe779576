//! What questions mean, and what is said about those that are refused.

use serde_json::json;
use tallyproof_question::{EvalError, Host, MAX_EXPRESSION_BYTES, Question, nearest};

fn ask(expression: &str) -> Result<bool, EvalError> {
    let facts = json!({
        "host": "a-lie", "patch": "7.10", "count": 3, "load": 1.5, "huge": u64::MAX, "note": null,
        "signatures": ["CVE-2026-31337", "ET-1"], "ports": [22, 443], "city": "Zürich",
        "packages": {"libssl3": "3.0.11-1~deb12u2", "libssl-dev": "3.0.11-1", "": "empty key"},
        "processes": [{"name": "sshd", "uid": 0}, {"name": "nc"}], "seen": "2026-03-01T12:00:00Z",
    });
    let host = Host::new("pos-04", "s0017", "west", facts.as_object().unwrap().clone());
    let question = tallyproof_question::refuse_slips(expression)
        .and(Question::compile(expression))
        .unwrap_or_else(|it| panic!("{expression}: {it}"));
    question.evaluate(&host)
}

fn assert_true(expressions: &[&str]) {
    for expression in expressions {
        assert_eq!(ask(expression), Ok(true), "{expression}");
    }
}

#[test]
fn ordinary_questions_are_answered() {
    assert_true(&[
        r#"patch == "7.10" && "CVE-2026-31337" in signatures"#,
        "store == 's0017' && region in ['east', 'west'] && !(23 in ports)",
        "signatures.exists(s, s.startsWith('CVE-')) && signatures.all(s, size(s) > 2)",
        "ports.exists_one(p, p > 100) && ports.filter(p, p < 100) == [22]",
        "ports.map(p, p + 1) == [23, 444] && ports.map(p, p > 100, -p) == [-443]",
        "ports.exists(p, ports.exists(p, p == 443) && p == 22)",
        "has(packages.libssl3) && !has(packages.curl) && 'libssl-dev' in packages",
        "packages.`libssl-dev` == packages['libssl-dev'] && packages[''] == 'empty key'",
        "packages.exists(name, name.contains('ssl') && packages[name].endsWith('u2'))",
        r#"host.matches(r'^pos-\d+$') && matches(region, '(?i)WEST') && city.matches('ü')"#,
        "size(city) == 6 && city.upperAscii().lowerAscii() == 'zürich'",
        "int(patch.split('.')[1]) == 10 && string(count) + '!' == '3!'",
        "type(patch) == string && type(ports) == list && note == null",
        "timestamp(seen) + duration('24h') > timestamp('2026-03-02T00:00:00Z')",
        "timestamp(seen).getHours() == 12 && timestamp(seen).getHours('+09:00') == 21",
        "{'a': 1, 2: 'b'}[2] == 'b' && processes[0] == {'uid': 0, 'name': 'sshd'}",
    ]);
}

#[test]
fn a_value_of_any_type_is_given_as_the_start_of_its_json() {
    let facts =
        json!({"long": "é".repeat(100_000), "ports": [22, 443], "map": {"b": 1, "a": null}});
    let host = Host::new("pos-04", "s0017", "west", facts.as_object().unwrap().clone());
    let value = |expression| Question::compile(expression).unwrap().value_as_json(&host, 24);
    for (expression, json) in [
        ("[store, 1.5, 2u, true]", r#"["s0017",1.5,2,true]"#),
        ("map", r#"{"a":null,"b":1}"#),
        ("{1: ports}", r#"{"1":[22,443]}"#),
        ("version('7.10')", r#""7.10""#),
        ("[duration('1m'), type(1)]", r#"["60s","int"]"#),
        ("timestamp('2026-03-01T12:00:00Z')", r#""2026-03-01T12:00:00+00:"#),
        ("long", "\"ééééééééééé"),
    ] {
        assert_eq!(value(expression).as_deref(), Ok(json), "{expression}");
    }
    assert!(value("missing").is_err());
}

#[test]
fn a_label_hides_a_fact_of_the_same_name() {
    assert_true(&["host == 'pos-04'"]);
}

#[test]
fn numbers_compare_by_value_whatever_their_types() {
    assert_true(&[
        "count == 3 && count == 3.0 && count == 3u && count < 3.5 && load > 1 && load != 1",
        "22.0 in ports && huge > 9223372036854775807 && huge > -1 && count != '3'",
    ]);
}

#[test]
fn a_decisive_operand_outweighs_an_error_on_either_side() {
    assert_true(&[
        "true || missing",
        "missing || true",
        "!(false && missing)",
        "!(missing && false)",
        "processes.exists(p, p.uid == 0) && !processes.all(p, p.uid == 1)",
        "[{}, {'a': 1}].exists(m, m.a == 1)",
    ]);
}

#[test]
fn a_failure_is_never_taken_for_no() {
    for (expression, message) in [
        ("missing == 1", "this host has no fact named `missing`"),
        ("!(missing == 1) || false", "this host has no fact named `missing`"),
        ("has(missing.field)", "this host has no fact named `missing`"),
        ("type == 'pos'", "this host has no fact named `type`"),
        ("processes.all(p, p.uid == 0)", "there is no key `uid`"),
        ("patch > 7", "`>` does not apply to string and int"),
        ("count + 0.5 > 1.0", "`+` does not apply to int and double"),
        ("'7' in patch", "`in` does not apply to string and string"),
        ("count / 0 == 1", "`/` was given a value outside its range"),
        ("ports[2] == 1", "`[]` was given a value outside its range"),
        ("int(patch) == 7", "`int` was given a value outside its range"),
        ("version(city) > '1'", "`version` was given a value outside its range"),
        ("patch", "the result has the type string"),
    ] {
        let error = ask(expression).expect_err(expression).to_string();
        assert!(error.starts_with(message), "{expression}: {error}");
    }
}

#[test]
fn versions_order_by_number_and_not_by_letter() {
    assert_true(&[
        "patch < '7.2' && version(patch) > version('7.2') && version(patch) > '7.2'",
        "version(packages.libssl3) < '3.0.11-1' && version('1:0.1') > '0:9'",
        "version('7.02') == '7.2' && string(version(patch)) == patch",
    ]);
}

#[test]
fn a_pattern_too_large_for_a_table_still_matches() {
    assert_true(&["signatures[0].matches('E.{0,40}3.{0,40}7$') && !patch.matches('7.{30}x')"]);
}

#[test]
fn a_refusal_points_at_the_mistake_and_says_what_to_do() {
    for (expression, line, column, advice) in [
        ("", 1, 1, "empty"),
        ("patch == ", 1, 10, "ends too soon"),
        ("patch = '7.2'", 1, 7, "`==`"),
        ("a == 1 AND b", 1, 8, "`&&`"),
        ("a ==\n  'é' b", 2, 7, "operator missing"),
        ("a == “b”", 1, 6, "straight quotes"),
        ("a == 'b", 1, 6, "unterminated"),
        ("has(patch)", 1, 5, "has(packages.curl)"),
        ("'é' == a &&\n host.startswith('x') // why", 2, 7, "did you mean `startsWith`?"),
        ("true && frobnicate(1)", 1, 9, "no function `frobnicate`"),
        ("contains(host, 'x')", 1, 1, "TEXT.contains(TEXT)"),
        ("ports.exists(22)", 1, 7, "LIST.exists(x, CONDITION)"),
        ("host.matches('(')", 1, 14, "unclosed group"),
        ("host.matches(patch)", 1, 14, "in quotes"),
        ("host.matches('(?iu)x')", 1, 14, "`u` flag"),
    ] {
        let error = Question::compile(expression).expect_err(expression);
        assert_eq!((error.line, error.column), (line, column), "{expression}: {error}");
        assert!(error.message.contains(advice), "{expression}: {error}");
    }
}

#[test]
fn the_caret_stands_under_the_mistake() {
    let expression = "true &&\n\t'é' = 1";
    let error = Question::compile(expression).unwrap_err();
    assert_eq!(error.caret(expression), " 'é' = 1\n     ^");
}

#[test]
fn the_length_limit_is_exact() {
    let padded = |bytes: usize| format!("{:bytes$}", "true");
    assert!(Question::compile(&padded(MAX_EXPRESSION_BYTES)).is_ok());
    assert!(Question::compile(&padded(MAX_EXPRESSION_BYTES + 1)).is_err());
}

#[test]
fn names_are_the_facts_read_and_not_loop_variables() {
    let question = Question::compile("ports.exists(p, p == port) && p.x && ports != []").unwrap();
    assert_eq!(question.names(), ["ports", "port", "p"]);
}

#[test]
fn only_a_near_name_is_suggested() {
    let known = ["patch", "packages", "signatures"];
    assert_eq!(nearest("pacth", known), Some("patch"));
    assert_eq!(nearest("Signature", known), Some("signatures"));
    assert_eq!(nearest("kernel", known), None);
}
