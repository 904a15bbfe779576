//! Sending a change, with one ID for all its attempts.

use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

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
/// A reply that takes longer was held up, as by a querier that is frozen.
const PROMPT: Duration = Duration::from_secs(1);
const UNKNOWN: &str = "the change may have been made, or may yet be";

pub(super) type SharedChange = Arc<Mutex<Change>>;

/// The change that a client is making.
pub(super) struct Change {
    start: Start,
    held: Option<Held>,
}

/// When and where a change began, which is before anything was read for it.
#[derive(Clone, Copy)]
pub(super) struct Start {
    /// By the clock that goes on while the machine sleeps, and by the one that cannot be set back.
    began: (SystemTime, Instant),
    first_querier: Option<usize>,
}

struct Held {
    id: String,
    /// `None` once the change has been held up between two replies, or has had to go elsewhere.
    replied_at: Option<Instant>,
}

impl Change {
    pub fn begin(client: &Client) -> Self {
        let of_command = client.command.as_deref().map(|it| *lock(it));
        Self { start: of_command.unwrap_or_else(|| Start::now(client)), held: None }
    }
}

impl Start {
    pub fn now(client: &Client) -> Self {
        let began = (SystemTime::now(), Instant::now());
        Self { began, first_querier: client.in_order().next() }
    }

    /// Its age, if it has been held up.
    fn delay(&self, client: &Client) -> Option<Duration> {
        let age = self.began.0.elapsed().unwrap_or_default().max(self.began.1.elapsed());
        let has_moved = client.in_order().next() != self.first_querier;
        (age >= if has_moved { PROMPT } else { SAME_TIME }).then_some(age)
    }

    /// An ID must date from when the change began, and this very request may be held up.
    fn ask_for_id(&self, client: &Client) -> Result<Reply> {
        let mut more_rounds = 1..ROUNDS;
        loop {
            let told = self.delay(client).unwrap_or_default();
            let reply = match told.as_millis() {
                0 => client.get(CHANGE_ID_PATH)?,
                age_ms => client.get(&format!("{CHANGE_ID_PATH}?age_ms={age_ms}"))?,
            };
            let is_prompt = self.delay(client).is_none_or(|it| it < told + PROMPT);
            if is_prompt || reply.status != 200 || more_rounds.next().is_none() {
                return Ok(reply);
            }
        }
    }
}

pub(super) fn send(client: &Client, method: Method, path: &str, body: &[u8]) -> Result<Reply> {
    let change = client.present_change();
    let mut change = lock(&change);
    let (began, mut rounds) = (Instant::now(), 0);
    loop {
        let tried_at = Some(Instant::now());
        let Held { id, replied_at } = match &mut change.held {
            Some(held) => held,
            None => match change.start.ask_for_id(client)? {
                reply if reply.status == 200 => {
                    let replied_at = tried_at.filter(|_| change.start.delay(client).is_none());
                    change.held.insert(Held { id: reply.json::<NewChangeId>()?.id, replied_at })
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
        if let Some(command) = &client.command
            && outcome.as_ref().is_ok_and(Reply::is_final)
        {
            *lock(command) = Start::now(client);
        }
        match outcome {
            // Nothing will ever be made under that ID. If this change was held up, the later one stands.
            Ok(Reply { status: 412, .. }) if replied_at.is_some() => {
                *change = Change::begin(client);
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

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("no panic under this lock")
}

fn with_doubt(reply: Reply) -> Reply {
    let refusal: Value = reply.json().unwrap_or_default();
    let reason = format!("{UNKNOWN}: {}", refusal["reason"].as_str().unwrap_or("no reply"));
    let body =
        serde_json::json!({ "status": "refused", "code": refusal["code"], "reason": reason })
            .to_string()
            .into();
    Reply { body, ..reply }
}
