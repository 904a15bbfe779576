use serde_json::Value;

use super::bundle::{FORMAT, Packed, SavedAnswer};
use super::*;

fn saved(path: &str) -> Vec<u8> {
    std::fs::read(format!("{}/../sketch/tests/{path}.json", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

fn bundle(folder: &str, names: &[&str]) -> Bundle {
    let answer = |name| SavedAnswer {
        evidence: Packed::new(&saved(&format!("{folder}/{name}"))),
        registry: 0,
        late: None,
        notes: Vec::new(),
    };
    Bundle {
        format: FORMAT,
        answers: names.iter().map(answer).collect(),
        registries: vec![Packed::new(&saved(&format!("{folder}/fleet")))],
        ..Bundle::default()
    }
}

fn drawn(bundle: Bundle) -> String {
    page::draw(&Checked::new(bundle, None).unwrap()).unwrap()
}

fn complaint(outcome: Result<Checked>) -> String {
    format!("{:#}", outcome.err().expect("it is rejected"))
}

#[test]
fn evidence_of_every_version_is_reported_in_the_shared_words() {
    for (folder, names) in [
        ("round-1", &["proof", "suspect", "verified"][..]),
        ("round-2", &["census", "sampled", "suspect"]),
        ("round-3", &["grouped", "none"]),
        ("round-4", &["failing", "off"]),
    ] {
        let page = drawn(bundle(folder, names));
        let checked = check_page(&page, None).unwrap();
        assert_eq!(checked.answers.len(), names.len());
        for answer in checked.answers.iter().map(|it| &it.answer) {
            for words in [explain::headline(answer), explain::account(answer)] {
                assert!(page.contains(&words), "{folder} lacks {words:?}");
            }
        }
    }
}

#[test]
fn a_change_to_any_line_of_the_page_is_rejected() {
    let page = drawn(bundle("round-4", &["failing"]));
    let edited = page.replace("At least 5 hosts", "At least 4 hosts");
    assert!(complaint(check_page(&edited, None)).contains("is not what the evidence gives"));
    assert_eq!(page::draw(&check_evidence(&edited, None).unwrap()).unwrap(), page);

    for (at, _) in page.match_indices('\n') {
        let (before, after) = page.split_at(at);
        assert!(check_page(&format!("{before}0{after}"), None).is_err(), "byte {at}");
    }
    for other in [format!("{page}<style>b{{display:none}}</style>"), page.repeat(2)] {
        assert!(check_page(&other, None).is_err());
    }
    assert!(complaint(check_page(&page[..page.len() - 100], None)).contains("cut short"));
    assert!(check_page(&page.replace('\n', "\r\n"), None).is_ok());
}

#[test]
fn evidence_that_was_changed_or_mixed_is_rejected() {
    let mut changed = bundle("round-4", &["off", "failing"]);
    let mut evidence: Value = serde_json::from_slice(&saved("round-4/failing")).unwrap();
    evidence["count"] = 0.into();
    changed.answers[1].evidence = Packed::new(evidence.to_string().as_bytes());
    assert!(complaint(Checked::new(changed, None)).starts_with("answer 2"));

    let (mut mixed, other) = (bundle("round-4", &["off"]), bundle("round-3", &["none"]));
    mixed.answers.push(SavedAnswer { registry: 1, ..other.answers[0].clone() });
    mixed.registries.extend(other.registries);
    assert!(complaint(Checked::new(mixed, None)).contains("different fleets"));

    assert!(complaint(Checked::new(bundle("round-4", &["off"; 2]), None)).contains("twice"));
    assert!(complaint(Checked::new(bundle("round-4", &[]), None)).contains("no answer"));
    let with_other_key = Checked::new(bundle("round-4", &["off"]), Some(Bytes([7; 32])));
    assert!(complaint(with_other_key).contains("another fleet"));
}

#[test]
fn a_note_cannot_end_the_bundle_or_add_markup() {
    let mut bundle = bundle("round-4", &["off"]);
    bundle.answers[0].notes = vec!["</script>\n<img src=x>\u{202e}<!--".into()];
    let page = drawn(bundle);
    assert!(!page.contains("<img") && !page.contains("<!--") && page.contains(r"\u{202e}"));
    assert_eq!(page.matches("</script").count(), 1);
    assert!(check_page(&page, None).is_ok());
}
