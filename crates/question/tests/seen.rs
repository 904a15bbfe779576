//! A question over a record gives what it would over the same entries as an ordinary fact.

use std::sync::Arc;

use serde_json::{Value, json};
use tallyproof_question::{Cell, Covered, EvalError, Host, Question, Record, Rows};

const MEMBERS: [&str; 7] =
    ["command", "last_seen", "name", "name_is_cut", "parent_name", "parent_name_is_cut", "times"];

struct Kept(Value, Covered);

impl Record for Kept {
    fn read(&self, list: &str, _: Option<u32>, rows: &mut Rows<'_>) -> Covered {
        for entry in self.0[list].as_array().into_iter().flatten() {
            rows.push(&MEMBERS.map(|it| (it, entry.get(it).map(Cell::Json))));
        }
        if list == "domains" && self.1 != Covered::Nothing { Covered::All } else { self.1.clone() }
    }
}

fn seen() -> Value {
    json!({
        "connections": [],
        "domains": [{"name": "c2.example", "times": 2}],
        "processes": [{"name": "sh", "command": "sh -c id", "times": 1}, {"name": "cc", "times": 9}],
    })
}

fn host(facts: Value) -> Host {
    Host::new("h", "s", "r", serde_json::from_value(facts).unwrap())
}

fn value(expression: &str, host: &Host) -> Result<String, EvalError> {
    let question = Question::compile(expression).unwrap();
    question.value_as_json(&question.during(host, Some(60)), 4096)
}

#[test]
fn leaving_out_the_members_that_a_question_does_not_read_changes_no_value() {
    let plain = host(json!({"seen": seen(), "a": 1, "z": [2]}));
    let recorded = host(json!({"seen": "hidden", "a": 1, "z": [2]}));
    let recorded = recorded.with_record(Arc::new(Kept(seen(), Covered::All)));
    let lists = [
        "seen.processes",
        "seen['processes']",
        "seen['proc' + 'esses']",
        "[seen][0].processes",
        "seen.processes.filter(q, q.times > 0)",
        "(seen.processes + seen.domains)",
    ];
    let uses = [
        "E",
        "1",
        "E.name",
        "E['na' + 'me']",
        "E.command",
        "has(E.command)",
        "'command' in E",
        "size(E)",
        "E.size()",
        "E.map(k, 1)",
        "E.exists(k, true)",
        "E == {}",
        "size([E][0])",
        "size({'k': E}.k)",
        "size(a == 1 ? E : {})",
        "[a, z, host]",
    ];
    for (list, used) in lists.into_iter().flat_map(|list| uses.map(|used| (list, used))) {
        let looped = format!("{list}.map(p, {})", used.replace('E', "p"));
        for expression in [looped, used.replace('E', &format!("{list}[0]"))] {
            assert_eq!(value(&expression, &recorded), value(&expression, &plain), "{expression}");
        }
    }
}

#[test]
fn a_gap_spoils_only_what_more_entries_of_that_list_could_change() {
    let facts = json!({"ports": [], "fact_gaps": {"ports": "hidden"}});
    let host = host(facts).with_record(Arc::new(Kept(seen(), Covered::Part("stopped".into()))));
    let fails = |reason: &str| Err(EvalError::Incomplete(reason.into()));
    for (expression, expected) in [
        ("seen.processes.exists(p, p.name == 'sh')", Ok("true")),
        ("seen.processes.exists(p, p.name == 'nc')", fails("stopped")),
        ("seen.exists(list, seen[list].exists(it, it.name == 'nc'))", fails("stopped")),
        ("size(seen.connections) == 0", fails("stopped")),
        ("seen.domains.exists(d, d.name == 'other.example')", Ok("false")),
        ("seen.domains.exists(d, d.name == 'C2.Example')", Ok("true")),
        ("size(seen.domains) == 0 || 22 in ports", fails("hidden")),
        ("'seen.processes' in fact_gaps && !('seen.domains' in fact_gaps)", Ok("true")),
    ] {
        assert_eq!(value(expression, &host), expected.map(String::from), "{expression}");
    }
}

#[test]
fn without_a_record_seen_is_missing_whatever_other_facts_say() {
    let host =
        host(json!({"seen": seen()})).with_record(Arc::new(Kept(json!({}), Covered::Nothing)));
    for expression in ["size(seen.domains)", "has(seen.domains)"] {
        assert_eq!(value(expression, &host), Err(EvalError::MissingFact("seen".into())));
    }
}

#[test]
fn a_question_may_go_through_a_long_record_but_not_through_its_square() {
    let entries = Value::from_iter((0..100_000).map(|n| json!({"name": format!("n{n}.example")})));
    let host =
        host(json!({})).with_record(Arc::new(Kept(json!({"domains": entries}), Covered::All)));
    let once = "seen.domains.exists(d, d.name == 'a.example' || d.name.endsWith('.b.example'))";
    assert_eq!(value(once, &host).unwrap(), "false");
    assert_eq!(value("size(seen.domains.filter(d, d.name != ''))", &host).unwrap(), "100000");
    let squared = "seen.domains.exists(d, seen.domains.exists(e, d.name == e.name + 'x'))";
    assert_eq!(value(squared, &host), Err(EvalError::OverBudget));
}

#[test]
fn a_comparison_that_no_entry_could_satisfy_is_refused() {
    for (expression, words) in [
        ("'c2.example' in seen.domains", "seen.domains.exists(it, it.name == ...)"),
        ("seen.domains.exists(d, d == 'c2.example')", "several members"),
        ("seen.connections.exists(c, c in ['192.0.2.1'])", "it.remote_address"),
        ("seen.connections.exists(c, c.remote_address == 'c2.example')", "neither an address"),
    ] {
        let refusal = tallyproof_question::refuse_slips(expression).unwrap_err();
        assert!(refusal.message.contains(words), "{expression}");
    }
}

#[test]
fn reading_deleted_libraries_keeps_long_names_cut_names_and_those_on_windows() {
    let question = "processes.exists(p, p.name == 'systemd-journald' && !has(p.deleted_libraries))";
    let question = Question::compile(question).unwrap();
    for (system, process) in [
        ("debian", json!({"name": "systemd-journald"})),
        ("debian", json!({"name": "systemd-journal", "name_is_cut": true})),
        ("windows", json!({"name": "Systemd-Journald.exe"})),
    ] {
        let facts = json!({"os": {"id": system}, "processes": [process]});
        let plain = Host::new("h", "s", "r", facts.as_object().unwrap().clone());
        let host = plain.with_record(Arc::new(Kept(json!({}), Covered::Nothing)));
        assert_eq!(question.evaluate(&question.during(&host, None)).ok(), Some(true), "{facts}");
    }
}

#[test]
fn a_cut_name_is_not_taken_for_the_whole_though_the_question_reads_only_the_name() {
    let process = json!({"name": "crypto-night-wo", "name_is_cut": true,
        "parent_name": "php-fpm-storefr", "parent_name_is_cut": true});
    let record = Kept(json!({"processes": [process]}), Covered::All);
    let host = host(json!({})).with_record(Arc::new(record));
    for (test, expected) in [
        ("p.name == 'crypto-night-worker'", Some("true")),
        ("p['parent_name'] == 'php-fpm-storefront'", Some("true")),
        ("p.parent_name.contains('storefront')", None),
        ("p.name == 'crypto' || p.parent_name == 'php-fpm'", Some("false")),
    ] {
        let found = value(&format!("seen.processes.exists(p, {test})"), &host);
        assert_eq!(found.ok().as_deref(), expected, "{test}");
    }
}

#[test]
fn the_records_domains_and_times_are_read_in_any_spelling() {
    let domain = json!({"name": "www.bad.pl", "last_seen": "2027-01-10T17:00:00Z"});
    let record = Kept(json!({"domains": [domain]}), Covered::All);
    let host = host(json!({})).with_record(Arc::new(record));
    let test = "d.name == 'www.bad.pl.' && d.last_seen > '2027-01-11T01:00:00+09:00'";
    assert_eq!(value(&format!("seen.domains.exists(d, {test})"), &host).unwrap(), "true");
}
