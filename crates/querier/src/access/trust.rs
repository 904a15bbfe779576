//! How long a querier that is cut off goes on believing its own copy of the tokens and webhooks.
//!
//! It cannot tell whether the others are down, or are carrying on and have revoked something. So
//! its copy serves for a limited time, unless the operator says that they are down.

use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tallyproof_ledger::Ledger;

use crate::blocking::run_blocking;
use crate::config::QuerierConfig;
use crate::deadlines::ledger_deadline;
use crate::refusal::Refusal;

/// The operator's word is a file of this name in `data_dir`. It is no setting, because a querier
/// that restarts cannot serve without the others.
const WORD_FILE: &str = "others-are-down";
/// From when the file was last touched. The others may come back and leave this querier cut off.
const WORD_LASTS: Duration = Duration::from_secs(3600);
const LOOK_EVERY: Duration = Duration::from_secs(1);

pub struct Trust {
    lasts: Duration,
    word_file: PathBuf,
    /// When it ends, by [`since_boot`].
    until: Mutex<Duration>,
}

impl Trust {
    /// A querier serves nothing until it has all that was committed before it started, so its trust
    /// runs from then.
    pub fn start(ledger: Ledger, config: &QuerierConfig) -> Arc<Self> {
        let lasts = Duration::from_secs(config.trust_cut_off_s.into());
        let (word_file, until) = (config.data_dir.join(WORD_FILE), (since_boot() + lasts).into());
        let trust = Arc::new(Self { lasts, word_file, until });
        tokio::spawn(trust.clone().renew(ledger));
        trust
    }

    pub fn time_left(&self) -> Duration {
        self.until().saturating_sub(since_boot())
    }

    pub fn check(&self) -> Result<(), Refusal> {
        if !self.time_left().is_zero() {
            return Ok(());
        }
        Err(Refusal::unavailable(format!(
            "this querier has been out of touch with the others for over {} s, so it cannot tell \
             which tokens are revoked: ask another. If most are down, an operator can create the \
             file `{WORD_FILE}` in its `data_dir`",
            self.lasts.as_secs()
        )))
    }

    async fn renew(self: Arc<Self>, ledger: Ledger) {
        let mut confirmed = since_boot();
        loop {
            // A sync brings only what was committed before it began.
            let (began, file) = (since_boot(), self.word_file.clone());
            if ledger.sync(ledger_deadline()).await.is_ok() {
                confirmed = began;
                *self.until() = confirmed + self.lasts;
                run_blocking(move || fs::remove_file(file)).await.ok();
            } else {
                let age = run_blocking(move || age_of(file)).await;
                let by_word = age.and_then(|age| Some(began + WORD_LASTS.checked_sub(age)?));
                *self.until() = by_word.unwrap_or_default().max(confirmed + self.lasts);
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    fn until(&self) -> MutexGuard<'_, Duration> {
        self.until.lock().expect("nothing panics under this lock")
    }
}

/// A date in the future counts as that far in the past, so that no date makes a file last for ever.
fn age_of(file: PathBuf) -> Option<Duration> {
    let touched = fs::metadata(file).ok()?.modified().ok()?;
    Some(touched.elapsed().unwrap_or_else(|ahead| ahead.duration()))
}

/// Unlike `Instant`, it runs on while the machine is suspended. Setting the date does not move it.
fn since_boot() -> Duration {
    Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default()
}
