//! A listing, or a check of a family of lists, leaves nothing out unsaid.

use serde_json::json;

use crate::monitors::printed;
use crate::rig::Rig;

#[test]
fn the_latest_answers_include_one_for_each_grouping_and_period() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    for by in ["store", "region", "store"] {
        printed(&rig, &["ask", "n < 9", "--by", by]);
    }
    for since in ["1h", "7d", "7d"] {
        printed(&rig, &["ask", "true || size(seen.domains) > 0", "--since", since]);
    }
    let latest = printed(&rig, &["answer", "list", "--latest", "--json"]);
    assert_eq!(latest.lines().count(), 4, "{latest}");
}

#[test]
fn a_check_names_the_list_of_text_that_it_cannot_look_up() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    for (kind, entry) in [("addresses", "192.0.2.1"), ("text", "xmrig")] {
        let body = json!({"kind": kind, "entries": [entry]});
        rig.client().put(&format!("/v1/lists/feed_{kind}"), &body).unwrap().success().unwrap();
    }
    let output = rig.tallyproof(&["list", "check", "feed", "--wait", "1s"]);
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(said.contains("Not checked: lists.feed_text"), "{said}");
}
