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
pub(super) type HeldId = Arc<Mutex<Option<Held>>>;

pub(super) struct Held {
    id: String,
    /// `None` once the change has been held up between two replies, or has had to go elsewhere.
    replied_at: Option<Instant>,
}

pub(super) fn send(client: &Client, method: Method, path: &str, body: &[u8]) -> Result<Reply> {
    let held = client.change.clone().unwrap_or_default();
    let mut held = held.lock().expect("no panic under this lock");
    let (began, mut rounds) = (Instant::now(), 0);
    loop {
        let tried_at = Some(Instant::now());
        let Held { id, replied_at } = match &mut *held {
            Some(held) => held,
            None => match client.get(CHANGE_ID_PATH)? {
                reply if reply.status == 200 => {
                    held.insert(Held { id: reply.json::<NewChangeId>()?.id, replied_at: tried_at })
                }
                // Queriers are upgraded one at a time.
                reply if reply.status == 404 => {
                    return client.send_in_turn(method, path, body, None);
                }
                refusal => return Ok(refusal),
            },
        };
        let first = client.in_order().next();
        let outcome = client.send_in_turn(method.clone(), path, body, Some((CHANGE_HEADER, id)));
        *replied_at =
            replied_at.filter(|it| it.elapsed() < SAME_TIME && client.in_order().next() == first);
        if outcome.as_ref().is_ok_and(|it| it.status == 202) {
            *replied_at = replied_at.map(|_| Instant::now());
        }
        match outcome {
            // Nothing will ever be made under that ID. If this change was held up, the later one stands.
            Ok(Reply { status: 412, .. }) if replied_at.is_some() => {
                *held = None;
                let waited = began.elapsed();
                ensure!(waited < CHANGE_TIMEOUT, "others keep changing this: try again");
                thread::sleep(waited.min(BETWEEN_ROUNDS).mul_f64(rand::random()));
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
