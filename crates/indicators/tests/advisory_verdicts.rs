//! What a host says to the list that is read from advisories.

use serde_json::{Value, json};
use tallyproof_indicators::feed::{FeedLists, Wanted};
use tallyproof_question::list::{List, ListKind, encode};
use tallyproof_question::{Host, Question};

/// Whether a host with these facts is affected by the records. `None` if it fails.
fn is_affected(facts: &Value, records: &[&str]) -> Option<bool> {
    let feed = FeedLists::read(records.join("\n").as_bytes(), &Wanted::default()).unwrap();
    let entries = Vec::from_iter(feed.lists.iter().flat_map(|it| &it.entries).map(String::as_str));
    let bytes = encode(ListKind::Packages, &entries).unwrap().bytes;
    let text = "libraries.exists(l, l in lists.a) || system_packages.exists(p, p in lists.a)";
    let question = Question::compile(text).unwrap();
    let host = Host::new("h", "s", "r", facts.as_object().unwrap().clone());
    question
        .evaluate_with(&question.during(&host, None), &[("a", List::open(&bytes).unwrap())])
        .ok()
}

/// A host with the package `liba1`, which is built from the source `a`.
fn with_package(id: &str, release: &str, manager: &str, version: &str) -> Value {
    json!({
        "libraries": [], "os": {"id": id, "version": release}, "package_manager": manager,
        "packages": {"liba1": version}, "source_packages": {"a": version},
    })
}

fn fixed_in(ecosystem: &str, version: &str) -> String {
    let ranges =
        json!([{"type": "ECOSYSTEM", "events": [{"introduced": "0"}, {"fixed": version}]}]);
    let item = json!({"package": {"ecosystem": ecosystem, "name": "a"}, "ranges": ranges});
    json!({"id": "X-1", "affected": [item]}).to_string()
}

#[test]
// Known bug (wrong answer): journal/bugs/r4-one-flaw-hides-a-left-out-release.md
#[should_panic(expected = "denied a flaw that was never judged for its release")]
fn an_entry_for_one_flaw_does_not_hide_that_another_left_the_release_out() {
    let host = with_package("debian", "11", "dpkg", "7.0-1");
    let (old, new) =
        (fixed_in("Debian:11", "6.0-1"), fixed_in("Debian:12", "8.0-1").replace("X-1", "X-2"));
    assert_eq!([&old, &new].map(|it| is_affected(&host, &[it])), [Some(false), None]);
    assert_eq!(
        is_affected(&host, &[&old, &new]),
        None,
        "denied a flaw that was never judged for its release"
    );
}

#[test]
// Known bug (wrong answer): journal/bugs/r4-module-streams.md
#[should_panic(expected = "matched the fix of another stream")]
fn a_mended_host_does_not_match_the_record_for_another_module_stream() {
    let fixes =
        ["18.20.4-1.module+el9.4.0+22195+c221878e", "20.16.0-1.module+el9.4.0+22197+9e60f127"];
    let [older, newer] =
        fixes.map(|it| fixed_in("Red Hat:enterprise_linux:9::appstream", &format!("0:{it}")));
    let host = with_package("rhel", "9.4", "rpm", fixes[0]);
    assert_eq!(is_affected(&host, &[&older]), Some(false));
    assert_ne!(
        is_affected(&host, &[&older, &newer]),
        Some(true),
        "matched the fix of another stream"
    );
}

#[test]
// Known bug (wrong answer): journal/bugs/r4-go-custom-ranges.md
#[should_panic(expected = "matched though it is past the fix")]
fn a_go_module_past_the_fix_in_its_records_custom_ranges_does_not_match() {
    let library = json!({"ecosystem": "Go", "name": "x.io/a", "version": "1.5.0", "path": "/a"});
    let host =
        json!({"libraries": [library], "os": {"id": "debian", "version": "12"}, "packages": {}});
    let ranges =
        json!([{"type": "ECOSYSTEM", "events": [{"introduced": "0"}, {"fixed": "1.4.0"}]}]);
    let mut item = json!({"package": {"ecosystem": "Go", "name": "x.io/a"}, "ranges": ranges});
    let verdict =
        |item: &Value| is_affected(&host, &[&json!({"id": "X-1", "affected": [item]}).to_string()]);
    assert_eq!(verdict(&item), Some(false));
    item["ranges"] = json!([{"type": "SEMVER", "events": [{"introduced": "0"}]}]);
    item["ecosystem_specific"] = json!({"custom_ranges": ranges});
    assert_ne!(verdict(&item), Some(true), "matched though it is past the fix");
}

#[test]
// Known bug (degraded): journal/bugs/r4-another-vendors-name.md
#[should_panic(expected = "failed over another vendor's name")]
fn a_mended_host_denies_records_in_which_another_vendor_names_its_package_differently() {
    let host = with_package("debian", "12", "dpkg", "7.0-1");
    let own = fixed_in("Debian:12", "7.0-1");
    let other = fixed_in("Ubuntu:22.04:LTS", "7.0-1ubuntu1");
    assert_eq!(is_affected(&host, &[&own, &other]), Some(false));
    let other = other.replace(r#""a""#, r#""liba1""#);
    assert_eq!(
        is_affected(&host, &[&own, &other]),
        Some(false),
        "failed over another vendor's name"
    );
}
