//! Known faults of access. Each test shows one, and is expected to fail.

use serde_json::{Value, json};

use crate::monitors::printed;
use crate::rig::{Rig, text};

#[test]
#[should_panic(expected = "the token that it made still works")]
fn revoking_a_stolen_admin_token_ends_the_tokens_that_it_made() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    let thief =
        rig.client_with(printed(&rig, &["token", "create", "old", "--role", "admin"]).trim());
    let made = thief.post("/v1/tokens", &json!({ "name": "made", "role": "admin" })).unwrap();
    let made = rig.client_with(text(&made.json::<Value>().unwrap()["token"]));
    assert!(rig.tallyproof(&["token", "revoke", "old"]).status.success());
    assert_eq!(made.get("/v1/tokens").unwrap().status, 401, "the token that it made still works");
}

#[test]
#[should_panic(expected = "it went with the other")]
fn withdrawing_a_list_spares_one_that_was_published_apart_under_its_name_and_a_kind() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    for (name, kind, entry) in
        [("c2", "addresses", "192.0.2.1"), ("c2_domains", "domains", "a.test")]
    {
        let body =
            json!({ "lists": [{ "name": name, "list": { "kind": kind, "entries": [entry] } }] });
        rig.client().put(&format!("/v1/lists/{name}/family"), &body).unwrap().success().unwrap();
    }
    printed(&rig, &["list", "withdraw", "c2"]);
    assert_eq!(
        rig.client().get("/v1/lists/c2_domains").unwrap().status,
        200,
        "it went with the other"
    );
}
