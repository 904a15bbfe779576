//! A small read that must end by a deadline, so that there is no time to try the queriers in turn.

use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use ureq::http::Method;

use super::{Client, Reply, worth};

/// The preferred querier has this long to itself. Then all the others are asked too.
const HEAD_START: Duration = Duration::from_millis(150);
/// After this long a reply that may be out of date will do, so that there is still time to ask.
const SETTLE_AFTER: Duration = Duration::from_millis(1200);

pub fn race(
    client: &Client,
    (method, path, body): (Method, &str, &[u8]),
    deadline: Instant,
) -> Result<Reply> {
    let (began, (sender, outcomes)) = (Instant::now(), mpsc::channel());
    let start = |querier| {
        let (client, sender) = (client.clone(), sender.clone());
        let (method, path, body) = (method.clone(), path.to_owned(), body.to_vec());
        let left = deadline.saturating_duration_since(Instant::now());
        let send = move || client.send(querier, method, &path, &body, None, left);
        thread::spawn(move || sender.send((querier, send())).ok());
    };
    let mut best = Err(anyhow!("no querier replied within 5 s"));
    let (mut idle, mut open, mut limit) = (client.in_order(), 0, deadline.min(began + HEAD_START));
    let mut starting = 1;
    while Instant::now() < deadline {
        open += idle.by_ref().take(starting).map(&start).count();
        if open == 0 {
            break;
        }
        match outcomes.recv_timeout(limit.saturating_duration_since(Instant::now())) {
            Ok((querier, outcome)) if outcome.as_ref().is_ok_and(Reply::is_final) => {
                client.prefer(querier);
                return outcome;
            }
            Ok((querier, outcome)) => {
                open -= 1;
                if worth(&outcome) > worth(&best) {
                    client.prefer(querier);
                }
                if worth(&outcome) >= worth(&best) {
                    best = outcome;
                }
            }
            Err(_) if starting > 1 => break,
            Err(_) => {}
        }
        starting = usize::MAX;
        let will_do = best.as_ref().is_ok_and(|reply| reply.status != 503);
        limit = if will_do { deadline.min(began + SETTLE_AFTER) } else { deadline };
    }
    best
}
