//! What a querier's own trouble or a caller's hurry spoils is never saved as `suspect`.

use std::thread;
use std::time::Duration;

use serde_json::{Value, json};

use crate::forwarding::sweeper;
use crate::rig::Rig;

#[track_caller]
fn assert_blames_nobody(reply: &[u8]) {
    let reply: Value = serde_json::from_slice(reply).unwrap();
    assert!(reply["status"] != "suspect" || reply["saved"] != true, "{reply}");
}

#[test]
fn a_short_timeout_saves_no_suspect_answer() {
    let rig = Rig::with_inventory(&["--loss", "0", "--delay-ms", "100"]);
    (0..3).for_each(|_| _ = rig.ask("n < 7"));
    for timeout_ms in [500, 800, 1100, 1400] {
        let question = json!({ "where": "n < 7", "timeout_ms": timeout_ms });
        assert_blames_nobody(&rig.client().post("/v1/queries", &question).unwrap().body);
    }
}

/// The cut outlasts the querier's lone sweep, but not the question.
#[test]
fn a_querier_that_is_briefly_cut_off_saves_no_suspect_answer() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    let (follower, client) = (sweeper(&rig).1[0], rig.client());
    rig.fault(&["isolate", &format!("q{}", follower + 1)]);
    let asking = thread::spawn(move || client.ask_at(follower, "n < 7", None).unwrap());
    thread::sleep(Duration::from_millis(2900));
    rig.fault(&["heal"]);
    assert_blames_nobody(&asking.join().unwrap().body);
}
