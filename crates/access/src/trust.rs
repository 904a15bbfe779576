//! Whether a querier may believe its own copy of the tokens.
//!
//! One that is cut off cannot tell whether the others are down, or are carrying on and have revoked
//! something. So it serves a token only once a majority has confirmed its copy since the request
//! came, or if an operator says that the others are down.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyproof_api::refusal::RefusalCode;
use tallyproof_ledger::{Ledger, Status};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::config::QuerierConfig;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_serving::supervisor::Supervisor;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout, timeout_at};

/// The operator's word is a file of this name in `data_dir`. It is no setting, because a querier
/// that restarts cannot serve without the others.
const WORD_FILE: &str = "others-are-down";
/// From when the file was last touched. The others may come back and leave this querier cut off.
const WORD_LASTS: Duration = Duration::from_secs(3600);
const LOOK_EVERY: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(50);
/// After so long with no majority, the querier is not just waiting for an election.
const CUT_OFF_AFTER: Duration = Duration::from_secs(5);
/// A request then waits only this long for one, so that its client can soon ask another querier.
const LAST_LOOK: Duration = Duration::from_millis(300);

pub struct Trust {
    word_file: PathBuf,
    /// When the last sync that succeeded began. Requests share syncs, or a burst would open a
    /// connection to the leader for each.
    synced: watch::Sender<Instant>,
    is_wanted: Notify,
}

/// Why a querier believes its copy.
#[derive(Clone, Copy, PartialEq)]
pub enum Grounds {
    Majority,
    OperatorsWord,
}

impl Trust {
    /// A querier serves nothing until it has all that was committed before it started.
    pub fn start(tasks: &Supervisor, ledger: Ledger, config: &QuerierConfig) -> Arc<Self> {
        let trust = Arc::new(Self {
            word_file: config.data_dir.join(WORD_FILE),
            synced: watch::Sender::new(Instant::now()),
            is_wanted: Notify::new(),
        });
        tasks.spawn(trust.clone().sync(ledger));
        tasks.spawn(trust.clone().end_words());
        trust
    }

    pub fn seems_cut_off(&self) -> bool {
        self.synced.borrow().elapsed() > CUT_OFF_AFTER
    }

    /// A querier that hears a leader is still not ready if it cannot call that.
    pub fn correct(&self, status: Status) -> Status {
        let reason = "this querier hears a leader, but its calls to the others get no reply";
        match status.ready && self.seems_cut_off() {
            true => Status { ready: false, reason: Some(reason.into()), ..status },
            false => status,
        }
    }

    /// Whether this querier has, by the deadline, all that was committed before `since`.
    pub async fn catches_up(&self, since: Instant, deadline: Instant) -> bool {
        let mut synced = self.synced.subscribe();
        if *synced.borrow() < since {
            self.is_wanted.notify_one();
        }
        timeout_at(deadline.into(), synced.wait_for(|it| *it >= since)).await.is_ok()
    }

    /// For a request that came at `received`, and can wait for an election until `deadline`.
    pub async fn confirm(&self, received: Instant, deadline: Instant) -> Result<Grounds, Refusal> {
        let deadline = if self.seems_cut_off() { received + LAST_LOOK } else { deadline };
        if self.catches_up(received, deadline.min(received + LAST_LOOK)).await {
            return Ok(Grounds::Majority);
        }
        let file = self.word_file.clone();
        if run_blocking(move || age_of(file)).await.is_some_and(|age| age < WORD_LASTS) {
            return Ok(Grounds::OperatorsWord);
        }
        if self.catches_up(received, deadline).await {
            return Ok(Grounds::Majority);
        }
        if !self.seems_cut_off() {
            let reason = "the leader did not reply in time, or this querier has just been cut off: ask \
                again, or ask another querier";
            return Err(Refusal::unavailable(reason).coded(RefusalCode::LeaderLost));
        }
        let reason = format!(
            "this querier is out of touch with the others, so it cannot tell which tokens are \
             revoked or which hosts there are: ask another querier. If most are down, an operator \
             can create the file `{WORD_FILE}` in its `data_dir`"
        );
        Err(Refusal::unavailable(reason).coded(RefusalCode::NoMajority))
    }

    async fn sync(self: Arc<Self>, ledger: Ledger) {
        loop {
            // A sync brings only what was committed before it began.
            let began = Instant::now();
            if ledger.sync(ledger_deadline()).await.is_ok() {
                self.synced.send_replace(began);
                timeout(LOOK_EVERY, self.is_wanted.notified()).await.ok();
            } else {
                sleep(RETRY_AFTER).await;
            }
        }
    }

    /// The operator's word is about one outage. This is a task of its own, so that a slow disk delays
    /// no request.
    async fn end_words(self: Arc<Self>) {
        let mut synced = self.synced.subscribe();
        while synced.changed().await.is_ok() {
            let (age, file) = (synced.borrow_and_update().elapsed(), self.word_file.clone());
            let is_older = |file: &PathBuf, age| age_of(file.clone()).is_some_and(|it| it > age);
            run_blocking(move || is_older(&file, age).then(|| fs::remove_file(file))).await;
            sleep(LOOK_EVERY).await;
        }
    }
}

/// A date in the future counts as that far in the past, so that no date makes a file last for ever.
fn age_of(file: PathBuf) -> Option<Duration> {
    let touched = fs::metadata(file).ok()?.modified().ok()?;
    Some(touched.elapsed().unwrap_or_else(|ahead| ahead.duration()))
}
