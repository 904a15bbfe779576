//! Queriers that have all started afresh cannot tell from their disks that those are the latest.
//!
//! So each waits until most of the keepers have shown it nothing that its ledger lacks. Keepers may be
//! down, so it serves after a short wait all the same. But until the ledger is [vouched](super::vouched)
//! for, it verifies no answer, deletes none, and lets in only an admin who can put that right.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tallyproof_api::restore::AWAITS_A_KEEPER;
use tallyproof_ledger::{Change, Ledger, Revision};
use tallyproof_registry::RelayId;

use super::keepsake::keepers;
use super::mark::Mark;
use super::vouched::{self, Vouched};
use crate::deadlines::ledger_deadline;
use crate::fleet::registry::Fleet;
use crate::refusal::Refusal;

/// A keeper that is running calls four times a second until it is answered.
const SERVE_AFTER: Duration = Duration::from_secs(3);
const DELETE_AFTER: Duration = Duration::from_secs(3600);
const LOOK_EVERY: Duration = Duration::from_millis(200);
const LOOK_AT_FIRST_EVERY: Duration = Duration::from_millis(20);
const WHO_GETS_IN: &str =
    "Until then only the first admin token works, or any admin's if that one has ended.";

pub struct RollCall {
    ledger: Ledger,
    present: Mutex<HashSet<RelayId>>,
    /// Whether this process has seen the ledger vouched for. No rollback of every disk has happened since.
    was_answered: AtomicBool,
    writing: tokio::sync::Mutex<()>,
}

impl RollCall {
    /// `on_disk` is where the last term began that this querier's disk had at its start.
    pub fn start(ledger: Ledger, fleet: Arc<Fleet>, on_disk: Revision) -> Arc<Self> {
        let (present, was_answered, writing) = Default::default();
        let roll_call = Arc::new(Self { ledger, present, was_answered, writing });
        tokio::spawn(roll_call.clone().follow(fleet, on_disk));
        roll_call
    }

    /// The keeper holds nothing that the ledger lacks, or the ledger has been marked for it.
    pub async fn note(&self, keeper: RelayId, has_keepsake: bool) -> Result<(), Refusal> {
        let is_news = |it: Vouched| match has_keepsake {
            true => !it.holds || !it.by_a_keepsake,
            // It may have lost the one that would show a rollback.
            false => !it.holds && (!it.by_a_keepsake || it.is_loss_accepted),
        };
        self.vouch_if(is_news, has_keepsake).await?;
        self.present().insert(keeper);
        Ok(())
    }

    pub fn has(&self, keeper: RelayId) -> bool {
        self.present().contains(&keeper)
    }

    /// Whether nobody has vouched for the ledger since the queriers all started.
    pub fn is_unanswered(&self) -> Result<bool, Refusal> {
        Ok(!self.was_answered.load(SeqCst) && !Vouched::read(&self.ledger)?.holds)
    }

    /// Refuses a token that a keepsake may yet show to be revoked, unless no other could put that right.
    pub fn admit(&self, is_last_resort: impl Fn() -> Result<bool, Refusal>) -> Result<(), Refusal> {
        if self.is_unanswered()? && Vouched::read(&self.ledger)?.by_a_keepsake && !is_last_resort()?
        {
            let reason = format!("{AWAITS_A_KEEPER} {WHO_GETS_IN}");
            return Err(Refusal::unavailable(reason));
        }
        Ok(())
    }

    async fn vouch_if(
        &self,
        is_news: impl Fn(Vouched) -> bool,
        by_a_keepsake: bool,
    ) -> Result<(), Refusal> {
        if is_news(Vouched::read(&self.ledger)?) {
            let (deadline, _turn) = (ledger_deadline(), self.writing.lock().await);
            if is_news(Vouched::read(&self.ledger)?) {
                self.ledger.change(vouched::write(Change::new(), by_a_keepsake), deadline).await?;
            }
        }
        Ok(())
    }

    async fn follow(self: Arc<Self>, fleet: Arc<Fleet>, on_disk: Revision) {
        fleet.settled().await;
        let ledger = &self.ledger;
        let has_joined_others = vouched::last_fresh_start(ledger).is_ok_and(|it| it <= on_disk);
        let (mut began, mut have_most_called) = (Instant::now(), false);
        loop {
            // Keepers are refused meanwhile.
            if fleet.check_repeated().is_err() {
                began = Instant::now();
            }
            let keepers = keepers(&fleet.registry()).count();
            if keepers == 0 {
                self.vouch_if(|it| !it.holds || it.by_a_keepsake, false).await.ok();
            }
            if let Ok(Some(change)) = vouched::first_word(ledger, has_joined_others) {
                ledger.change(change, ledger_deadline()).await.ok();
            }
            have_most_called |= keepers == 0 || 2 * self.present().len() > keepers;
            match Vouched::read(ledger) {
                Ok(Vouched { holds: true, .. }) => self.was_answered.store(true, SeqCst),
                // A querier that had only just started has won an election, but this one ran on.
                Ok(Vouched { by_a_keepsake, .. }) if self.was_answered.load(SeqCst) => {
                    self.vouch_if(|it| !it.holds, by_a_keepsake).await.ok();
                }
                _ => {}
            }
            let is_answered = self.was_answered.load(SeqCst);
            let is_marked = Mark::read(ledger).ok().map(|it| it.is_some());
            let serves = (is_answered && (has_joined_others || have_most_called))
                || began.elapsed() > SERVE_AFTER;
            if serves || is_marked == Some(true) {
                fleet.end_roll_call();
            }
            let is_sure = is_answered && (have_most_called || began.elapsed() > DELETE_AFTER);
            ledger.hold_answers(!is_sure || is_marked != Some(false));
            tokio::time::sleep(if serves { LOOK_EVERY } else { LOOK_AT_FIRST_EVERY }).await;
        }
    }

    fn present(&self) -> MutexGuard<'_, HashSet<RelayId>> {
        self.present.lock().expect("nothing panics while holding the roll")
    }
}
