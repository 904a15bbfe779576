//! What a clone does in place of answering: it reports itself to the queriers, and greets the
//! agent whose key it has, until it is given an identity.

use std::sync::mpsc;
use std::time::{Duration, Instant, SystemTime};
use std::{fs, thread};

use anyhow::{Context, Result};
use tallyproof_api::client::Client;
use tallyproof_api::clones::{ADVICE, CloneNoted, CloneReport, REPORT_EVERY_S, Sign};
use tallyproof_api::identity::{CheckIn, Identity, READMISSION};
use tallyproof_api::notice::longest_retry;
use tallyproof_daemon::background_fetch::{BackgroundFetch, Caller, Fetched, get_or_ask_back_in};
use tallyproof_daemon::stop::Stop;
use tallyproof_files as files;
use tallyproof_net::{Driver, Waker};
use tallyproof_protocol::{Agent, Leave, Silent};
use tallyproof_registry::SecretKey;

use crate::config::AgentConfig;
use crate::machine::Machine;
use crate::notices::Notices;
use crate::tunnels::HostLink;

const LOOK_EVERY: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_secs(REPORT_EVERY_S as u64);
/// The longest that withdrawing the report holds up a shutdown.
const WITHDRAW_WITHIN: Duration = Duration::from_secs(3);

/// An agent that has found that it is a clone.
pub struct Found {
    pub sign: Sign,
    pub agent: Agent,
    pub caller: Caller,
    pub notices: Notices,
}

enum News {
    Noted(CloneNoted),
    /// The host has been moved or renamed since this copy was made.
    Identity(Box<Identity>),
    /// No querier replied, or none could save the report.
    Unsaved(anyhow::Error),
}

/// Returns when the agent is stopped, or has reason to start afresh: it has been enrolled again, or
/// the agent that it gave way to has switched off. Also returns the host's identity, if that has
/// changed.
pub fn stand_by(
    Found { sign, mut agent, caller, notices }: Found,
    (identity, was_enrolled_at): (&Identity, Option<SystemTime>),
    config: &AgentConfig,
    driver: &mut Driver<HostLink>,
    (waker, stop): (&Waker, &Stop),
) -> Result<Option<Identity>> {
    let reason = sign.reason();
    tracing::error!("not answering, as this is a clone of {}: {reason}. {ADVICE}", identity.host);
    agent.set_leave(driver.now(), Leave::Lacking);
    agent.greet_at_once(driver.now());
    let machine = Machine::read(&config.facts.root).describe();
    let report = CloneReport { run: agent.run(), sign, machine, running: true };
    let mut fetcher = BackgroundFetch::new(caller, waker.clone(), Duration::ZERO);
    // A report that is on its way is waited for, or it could arrive after its withdrawal.
    let mut leave_by = None;
    // Until a report is noted, answers can call this machine's host clean.
    let (mut is_noted, mut was_urgent) = (false, false);
    while leave_by.is_none_or(|by| fetcher.due().is_none() && Instant::now() < by) {
        let request = |caller: &Caller| {
            let (report, identity, key) = (report.clone(), identity.clone(), caller.key.clone());
            move |client: &Client| -> Result<News> {
                let post = if is_noted { Client::post } else { Client::post_urgently };
                let reply = post(client, "/v1/clones", &report);
                let reply = match reply
                    .and_then(|it| if it.status == 503 { it.success() } else { Ok(it) })
                {
                    Ok(reply) => reply,
                    Err(error) => return Ok(News::Unsaved(error)),
                };
                if reply.status != 401 {
                    return Ok(News::Noted(reply.success()?.json()?));
                }
                let readmission = identity.readmission(&key).map(|it| (READMISSION, it));
                let (Fetched::Got(reply) | Fetched::Readmitted(reply)) =
                    get_or_ask_back_in(client, "/v1/card", readmission)?;
                Ok(News::Identity(reply.json::<CheckIn>()?.identity.into()))
            }
        };
        let mut should_leave = stop.requested() || enrolled_at(config) != was_enrolled_at;
        if let Some(news) = fetcher.poll(request) {
            // A querier that could not save the report doubts the host only until the next is due.
            let is_urgent = !is_noted && matches!(news, Ok(News::Unsaved(_)));
            let longest_retry = longest_retry(identity.credentials.agent.0);
            fetcher.back_off_up_to(if is_urgent { longest_retry } else { LONGEST_PAUSE });
            let is_repeat = std::mem::replace(&mut was_urgent, is_urgent) && is_urgent;
            match news {
                Ok(News::Identity(new)) if !new.is_same_agent(identity) => return Ok(Some(*new)),
                Ok(News::Identity(_)) => {}
                Ok(News::Noted(it)) => {
                    is_noted = true;
                    should_leave |= it.host_is_off && sign == Sign::HeardElsewhere
                }
                Ok(News::Unsaved(_)) if is_repeat => {}
                Ok(News::Unsaved(error)) | Err(error) => {
                    tracing::warn!("cannot report this clone: {error:#}")
                }
            }
        }
        leave_by = leave_by.or(should_leave.then(|| Instant::now() + Duration::from_secs(1)));
        agent.set_unreported_copy(!is_noted);
        let until = Some(Instant::now() + LOOK_EVERY);
        driver
            .run_once_until(&mut Silent(&mut agent), until)
            .context("the agent's socket failed")?;
    }
    if sign == Sign::HeardElsewhere && has_other_key(config, &fetcher.caller.key) {
        notices.depart();
    }
    withdraw(fetcher.caller, report);
    Ok(None)
}

/// When `tallyproof enrol` last wrote to the agent's directory.
pub fn enrolled_at(config: &AgentConfig) -> Option<SystemTime> {
    fs::metadata(&config.credentials_file).and_then(|it| it.modified()).ok()
}

/// Whether this machine has been given an identity of its own since it read `key`.
pub fn has_other_key(config: &AgentConfig, key: &SecretKey) -> bool {
    files::read_key(&config.key_file).is_ok_and(|it| it.public() != key.public())
}

/// If this fails, the report expires.
fn withdraw(caller: Caller, report: CloneReport) {
    let (sender, done) = mpsc::channel();
    let report = CloneReport { running: false, ..report };
    let post = move || sender.send(caller.client().and_then(|it| it.post("/v1/clones", &report)));
    if thread::Builder::new().spawn(move || drop(post())).is_ok() {
        done.recv_timeout(WITHDRAW_WITHIN).ok();
    }
}
