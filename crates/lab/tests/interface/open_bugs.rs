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
