//! Sending a change, with one ID for all its attempts.

use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use ureq::http::Method;

use super::{CHANGE_TIMEOUT, Client, Reply};
use crate::changes::{CHANGE_HEADER, CHANGE_ID_PATH, NewChangeId};

/// How often every querier is asked what became of a change. That outlasts an election.
const ROUNDS: u32 = 3;
const BETWEEN_ROUNDS: Duration = Duration::from_secs(1);
/// A change that is overtaken this soon, at its first querier, only ran at the same time as the other.
const SAME_TIME: Duration = Duration::from_secs(5);
const UNKNOWN: &str = "the change may have been made, or may yet be";

/// The ID of the change that a client is making, once it has one.
pub(super) type HeldId = Arc<Mutex<Option<String>>>;

pub(super) fn send(client: &Client, method: Method, path: &str, body: &[u8]) -> Result<Reply> {
    let held = client.change.clone().unwrap_or_default();
    let mut held = held.lock().expect("no panic under this lock");
    let (began, mut rounds) = (Instant::now(), 0);
    let mut tried = began;
    loop {
        let id = match &*held {
            Some(id) => id,
            None => match client.get(CHANGE_ID_PATH)? {
                reply if reply.status == 200 => held.insert(reply.json::<NewChangeId>()?.id),
                // Queriers are upgraded one at a time.
                reply if reply.status == 404 => {
                    return client.send_in_turn(method, path, body, None);
                }
                refusal => return Ok(refusal),
            },
        };
        let first = client.in_order().next();
        match client.send_in_turn(method.clone(), path, body, Some((CHANGE_HEADER, id))) {
            // Nothing will ever be made under that ID. If this change was held up, the later one stands.
            Ok(Reply { status: 412, .. })
                if tried.elapsed() < SAME_TIME && client.in_order().next() == first =>
            {
                *held = None;
                let waited = began.elapsed();
                ensure!(waited < CHANGE_TIMEOUT, "others keep changing this: try again");
                thread::sleep(waited.min(BETWEEN_ROUNDS).mul_f64(rand::random()));
                tried = Instant::now();
            }
            Ok(reply) if reply.is_final() => return Ok(reply),
            outcome if rounds + 1 == ROUNDS => return outcome.context(UNKNOWN).map(with_doubt),
            _ => {
                rounds += 1;
                thread::sleep(BETWEEN_ROUNDS);
            }
        }
    }
}

fn with_doubt(reply: Reply) -> Reply {
    let refusal: Value = reply.json().unwrap_or_default();
    let reason = format!("{UNKNOWN}: {}", refusal["reason"].as_str().unwrap_or("no reply"));
    let body = serde_json::json!({ "status": "refused", "reason": reason }).to_string().into();
    Reply { body, ..reply }
}
