//! A domain in another alphabet is the same as its `xn--` form.

use serde_json::json;
use tallyproof_question::{Host, Question};

fn holds(name: &str, question: &str) -> bool {
    let facts = json!({"name": name, "names": [name], "by_name": {name: 1}, "url": format!("curl https://www.{name}/x")});
    let host = Host::new("h", "s", "r", facts.as_object().unwrap().clone());
    Question::compile(question).unwrap().evaluate(&host).unwrap()
}

#[test]
fn each_spelling_finds_every_other_and_no_lookalike() {
    let domains: [&[&str]; 7] = [
        &["bücher.de", "BÜCHER.de.", "bu\u{308}cher.de", "xn--bcher-kva.de", "XN--BCHER-KVA.DE"],
        &["bucher.de"],
        &["пример.рф", "ПРИМЕР[.]РФ", "xn--e1afmkfd.xn--p1ai", "пример.xn--p1ai"],
        &["例え.jp", "例え。jp", "xn--r8jz45g.jp"],
        &["faß.de", "xn--fa-hia.de"],
        &["аpple.com", "xn--pple-43d.com"],
        &["apple.com"],
    ];
    let all = || (0..).zip(domains).flat_map(|(n, names)| names.iter().map(move |it| (n, it)));
    for ((ours, name), (theirs, asked)) in all().flat_map(|it| all().map(move |other| (it, other)))
    {
        for question in ["name == '_'", "'_' in names", "'_' in by_name", "name in ['a', '_']"] {
            let question = question.replacen("'_'", &format!("'{asked}'"), 1);
            assert_eq!(holds(name, &question), ours == theirs, "{question}, of {name}");
        }
    }
}

#[test]
fn either_form_is_found_inside_a_longer_text() {
    for name in ["пример.рф", "xn--e1afmkfd.xn--p1ai"] {
        for question in [
            "url.contains('Пример.рф')",
            "url.contains('xn--e1afmkfd[.]xn--p1ai')",
            "name.endsWith('.рф')",
            "name.endsWith('.xn--p1ai')",
        ] {
            assert!(
                holds(name, question) && !holds("example.ru", question),
                "{question}, of {name}"
            );
        }
    }
}
