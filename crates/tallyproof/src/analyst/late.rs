//! The hosts that answered after their answer.

use std::io;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tallyproof_api::client::{Client, Reply};
use tallyproof_sketch::{Answer, LateRecord};

use super::display;
use super::terminal::{YELLOW, harmless, paint, print, print_json, with_progress};
use crate::arguments::escaped;

/// A record closes within 15 s. The rest allows for a change of leader.
const WAIT_AT_MOST: Duration = Duration::from_secs(25);
const ASK_EVERY: Duration = Duration::from_millis(200);

/// Waits until the answer's late record is closed, and returns it as the API gave it.
pub fn settle(client: &Client, id: &str) -> Result<Reply> {
    with_progress("Listening for late hosts", || settle_quietly(client, id))
}

pub fn settle_quietly(client: &Client, id: &str) -> Result<Reply> {
    let (path, began) = (format!("/v1/queries/{}/late", escaped(id)), Instant::now());
    loop {
        let has_time = began.elapsed() < WAIT_AT_MOST;
        let reply = client.get(&path);
        if !has_time || reply.as_ref().is_ok_and(|it| it.status < 500) {
            let reply = reply?.success()?;
            if reply.json::<LateRecord>()?.closed {
                return Ok(reply);
            }
            ensure!(
                has_time,
                "the late record is still open: try `tallyproof answer show {id} --settle`"
            );
        }
        std::thread::sleep(ASK_EVERY);
    }
}

pub fn settle_and_print(client: &Client, answer: &Answer, as_json: bool, all: bool) -> Result<()> {
    let reply = settle(client, &answer.id.to_string())?;
    match as_json {
        true => Ok(print_json(&reply.body)?),
        false => Ok(show(&reply.json()?, answer, all)?),
    }
}

pub fn show(record: &LateRecord, answer: &Answer, all: bool) -> io::Result<()> {
    print([String::new(), summary(record, answer)])?;
    print(gap(record).map(|gap| paint(YELLOW, harmless(&gap))))?;
    let names = |(title, hosts)| display::names(title, hosts, display::limit(all));
    print(lists(record).into_iter().flat_map(names))
}

pub fn summary(record: &LateRecord, answer: &Answer) -> String {
    let LateRecord { heard, matched, failed, not_matched, .. } = record;
    match answer.unheard_count + answer.dormant {
        0 if record.complete => "No host was unheard, so none is late.".into(),
        unheard => format!(
            "Late hosts: {heard} of {unheard} unheard. {} matched, {} did not, and {} failed.",
            matched.len(),
            not_matched.len(),
            failed.len()
        ),
    }
}

pub fn gap(record: &LateRecord) -> Option<String> {
    record.reason.as_ref().map(|reason| format!("Others may have answered too: {reason}."))
}

pub fn lists(record: &LateRecord) -> [(&'static str, &[String]); 3] {
    let LateRecord { matched, failed, not_matched, .. } = record;
    [("Matched late", matched), ("Failed late", failed), ("Said no late", not_matched)]
}
