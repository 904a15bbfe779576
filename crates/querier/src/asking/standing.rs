//! Whether what this querier knows of the fleet is what the ledger knows.
//!
//! A leader's copy is the truth once it has caught up in its term, and a sync beside each sweep shows
//! that the term still runs. Any other querier that sweeps catches up meanwhile, and its answer is
//! held against what it then knows.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::{OptionFuture, join};
use tallyproof_api::notice::{START_ANYWAY_AFTER, longest_retry};
use tallyproof_ledger::{Change, Ledger};
use tallyproof_presence::State;
use tallyproof_protocol::{Collected, Prompt};
use tallyproof_registry::AgentId;
use tallyproof_sketch::{Doubt, Warning};
use tokio::time::{sleep, sleep_until, timeout, timeout_at};

use super::earlier_matches::SavedMatches;
use crate::deadlines::ledger_deadline;
use crate::fleet::clones::Clones;
use crate::fleet::leases::Leases;
use crate::fleet::outsiders::{self, Outsiders};
use crate::fleet::presence::Presence;
use crate::fleet::registry::Fleet;
use crate::fleet::restore::mark::Mark;
use crate::fleet::rollout::Rollout;
use crate::overlay::{Overlay, unix_ms};
use crate::refusal::Refusal;
use crate::tables::{self, HANDED_IN_MATCHES, RESTORES, SETTLING};

const JUST_BACK: &str = "The queriers have just come back from an outage. Hosts may have switched \
    on during it, so those that were off before it count as unheard for up to 80 seconds.";

const ROW: &str = "until";
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// How long a querier that has lost the lead tries to catch up. Its disk may be the reason.
const ONCE_DEPOSED: Duration = Duration::from_millis(300);

/// After an outage, the others get this long to tell the leader who asked them for leave to start.
const NEWCOMERS_PASSED_ON: Duration = Duration::from_millis(500);

/// A slower write goes on beside the saving of the answer, which needs the time.
const PASSED_ON_WITHIN: Duration = Duration::from_millis(250);

/// After a restore, by when every run that a sweep hears has asked for leave again.
const LEAVE_REGAINED_WITHIN: Duration = Duration::from_secs(300);

pub struct Standing {
    pub ledger: Ledger,
    pub fleet: Arc<Fleet>,
    pub overlay: Arc<Overlay>,
    pub rollout: Arc<Rollout>,
    pub leases: Arc<Leases>,
    pub presence: Arc<Presence>,
    pub clones: Arc<Clones>,
    pub outsiders: Arc<Outsiders>,
    pub matches: Arc<SavedMatches>,
    pub reign: Mutex<Reign>,
}

#[derive(Default)]
pub struct Reign {
    /// The term in which this querier caught up as the leader.
    term: Option<u64>,
    /// When this querier last saw the ledger at work.
    worked_at: Option<Instant>,
    /// When the last outage ended, and by when every agent has repeated its notice.
    settling: Option<(Instant, Instant)>,
    /// When the last outage ended, even if there was no lease to doubt.
    back_at: Option<Instant>,
}

/// What a sweep is held against.
#[derive(Default)]
pub struct Known {
    is_out_of_touch: bool,
    least_version: u32,
    /// The hosts that are switched off, and those that are away, if the sweep may have had others.
    absent: Option<[Arc<Vec<AgentId>>; 2]>,
    is_settling: bool,
    /// `None` if it is out of touch.
    pub outsiders: Option<outsiders::Known>,
}

impl Known {
    /// Whether the sweep went by an older registry than another querier may have used.
    pub fn outdates(&self, collected: &Collected) -> bool {
        collected.registry_version() < self.least_version
    }

    /// Counts a host as unheard unless it is known to be absent, and returns any warning.
    pub fn apply(self, collected: &mut Collected) -> Option<Warning> {
        let is_outdated = self.outdates(collected);
        let has_doubted = self.absent.is_some_and(|[off, away]| collected.keep_absent(&off, &away));
        if is_outdated {
            collected.cut_short();
        }
        match self.is_out_of_touch || is_outdated {
            true => Some(out_of_touch()),
            false => {
                (has_doubted && self.is_settling).then(|| Doubt::AfterOutage.saying(JUST_BACK))
            }
        }
    }
}

/// The warning on an answer whose querier could not confirm what it knows of the fleet.
pub fn out_of_touch() -> Warning {
    Doubt::NoMajority.saying(
        "This querier was out of touch with the others. Hosts may have enrolled or switched on \
         without its knowing, so the answer is not saved. Ask another querier.",
    )
}

impl Standing {
    /// Catches up on taking the lead, so that questions need not wait for that.
    pub async fn follow(self: Arc<Self>) {
        self.fleet.settled().await;
        let (mut leaders, mut saved) = (self.ledger.watch_leader(), None);
        let mut restores = self.ledger.watch(RESTORES);
        loop {
            let leader = *leaders.borrow_and_update();
            // A ledger may find out at any time that it was rolled back.
            if restores.borrow_and_update().has_changed() && self.ledger.is_leader() {
                self.allow_for_lost_leave().await.ok();
            }
            self.prepare(ledger_deadline()).await;
            // After a pause, the leader that this querier knows of may be long gone.
            let is_recent =
                self.reign().worked_at.is_some_and(|at| at.elapsed() < START_ANYWAY_AFTER);
            let works = leader.is_some()
                && (is_recent || self.ledger.sync(ledger_deadline()).await.is_ok());
            if works && (self.term_led().is_some() || !self.ledger.is_leader()) {
                self.note_working();
            }
            if works && self.term_led().is_some() {
                let settling = self.reign().settling;
                if settling != saved && self.save_settling(settling).await.is_ok() {
                    saved = settling;
                }
                self.clones.tidy().await.ok();
            }
            timeout(LOOK_EVERY, leaders.changed()).await.ok();
        }
    }

    /// Has a new leader catch up, and tells the protocol who is in doubt. Returns the term if this
    /// querier leads, and has caught up.
    pub async fn prepare(&self, by: Instant) -> Option<u64> {
        if self.ledger.is_leader() && self.term_led().is_none() {
            timeout_at(by.into(), self.catch_up(by)).await.ok();
        }
        let doubted = self.clones.doubts(Instant::now()).hosts().collect();
        self.overlay.tell(|querier, _, _| querier.set_doubted(doubted)).await;
        self.term_led()
    }

    /// Run it beside a sweep. `led` is what [`Self::prepare`] returned before that began.
    pub async fn confirm(&self, led: Option<u64>, by: Instant) -> Known {
        let confirm = async {
            if led.is_some() {
                self.ledger.sync(by).await?;
            }
            let mut known = match led.is_some() && led == self.term_led() {
                true => Known::default(),
                false => self.catch_up(by).await?,
            };
            let settling = self.reign().settling.filter(|(_, until)| Instant::now() < *until);
            if let Some((since, _)) = settling {
                let off = self.leases.switched_off_since(since);
                (known.absent, known.is_settling) = (Some([off.into(), self.away()]), true);
            }
            known.outsiders = Some(self.outsiders.refresh().await?);
            Ok::<_, Refusal>(known)
        };
        let (own, mut leaders) = (self.ledger.id(), self.ledger.watch_leader());
        let deposed = async {
            leaders.wait_for(|it| led.is_some() && it.is_some_and(|it| it != own)).await.ok();
            sleep(ONCE_DEPOSED).await;
        };
        tokio::select! {
            outcome = timeout_at(by.into(), confirm) => if let Ok(Ok(known)) = outcome {
                let back_at = self.reign().back_at;
                if let Some(back_at) = back_at {
                    sleep_until(by.min(back_at + NEWCOMERS_PASSED_ON).into()).await;
                }
                return known;
            },
            () = deposed => {}
        }
        Known { is_out_of_touch: true, absent: Some(<_>::default()), ..Known::default() }
    }

    /// Begins to save what this querier's sweeps have shown of each host. The future resolves once
    /// the next leader would know that, or the ledger has proved slow. Any other querier hands it in.
    pub fn pass_on(
        self: &Arc<Self>,
        prompt: &Prompt,
        known: &Known,
        by: Instant,
    ) -> impl Future<Output = ()> + use<> {
        let handed_in = (known.is_out_of_touch || self.term_led().is_none())
            .then(|| tokio::spawn(self.clone().hand_in(prompt.clone())));
        let saved = join(self.clones.strays.saves.flush(), self.matches.saves.flush());
        let both = join(saved, OptionFuture::from(handed_in));
        timeout_at(by.min(Instant::now() + PASSED_ON_WITHIN).into(), both).map(drop)
    }

    async fn hand_in(self: Arc<Self>, prompt: Prompt) {
        if let Some(row) = self.matches.to_hand_in(prompt).await {
            let change = Change::new().append(HANDED_IN_MATCHES, row);
            self.ledger.change(change, ledger_deadline()).await.ok();
        }
    }

    /// Gives the protocol all that the ledger has. The last leader may have
    /// used any version of the registry, so none waits out its grace.
    async fn catch_up(&self, by: Instant) -> Result<Known, Refusal> {
        let term = self.ledger.status().term;
        self.ledger.sync(by).await?;
        let least_version = self.rollout.hurry().await;
        self.leases.refresh().await?;
        self.leases.tell_runs(&self.overlay).await;
        self.allow_for_lost_leave().await?;
        self.presence.refresh().await?;
        self.clones.take_over().await?;
        self.matches.catch_up().await?;
        let leads = self.ledger.is_leader() && self.ledger.status().term == term;
        self.note_working();
        let until_ms: Option<u64> = tables::get(&self.ledger, SETTLING, ROW)?;
        let left = Duration::from_millis(until_ms.unwrap_or(0).saturating_sub(unix_ms()));
        self.reign().settle(Instant::now(), left.min(retried_within(self.longest_retry())));
        // Leases end at any moment, so the list is read only after deciding whether to doubt it.
        let off = self.leases.switched_off();
        let absent = Some([off.borrow().clone(), self.away()]);
        self.overlay
            .tell(move |querier, _, _| querier.set_switched_off(off.borrow().clone()))
            .await;
        if leads {
            self.overlay.tell(move |querier, _, _| querier.set_term(term)).await;
            self.reign().term = Some(term);
        }
        Ok(Known { least_version, absent, ..Known::default() })
    }

    /// After a restore, a host that has started since the backup would fail what it does not match,
    /// until it had found that out and asked for leave again.
    async fn allow_for_lost_leave(&self) -> Result<(), Refusal> {
        let Some((Mark { since, .. }, _)) = Mark::read(&self.ledger)? else { return Ok(()) };
        let left = (since + LEAVE_REGAINED_WITHIN).duration_since(tables::now());
        let Ok(left) = Duration::try_from(left) else { return Ok(()) };
        let of_backup = |agent| match self.leases.latest(AgentId(agent)) {
            Some(notice) => (notice.at_s < since.as_second()).then_some(notice.run),
            None => Some(0),
        };
        let runs = (0..self.fleet.registry().agents.len() as u32).map(of_backup).collect();
        let overlay = self.overlay.clone();
        tokio::spawn(async move {
            sleep(left.min(LEAVE_REGAINED_WITHIN) + LOOK_EVERY).await;
            overlay.tell(|querier, _, _| querier.set_runs_of_backup(None)).await;
        });
        self.overlay.tell(|querier, _, _| querier.set_runs_of_backup(Some(runs))).await;
        Ok(())
    }

    /// Tells the next leader, which may have started too late to know of the outage.
    async fn save_settling(&self, settling: Option<(Instant, Instant)>) -> Result<(), Refusal> {
        let left = settling.and_then(|(_, until)| until.checked_duration_since(Instant::now()));
        let Some(left) = left else { return Ok(()) };
        let until_ms = tables::encode(&(unix_ms() + left.as_millis() as u64));
        tables::commit(&self.ledger, Change::new().put(SETTLING, ROW, until_ms), "try again").await
    }

    fn note_working(&self) {
        // With no lease in force, there is none to doubt.
        let has_leases = !self.leases.switched_off().borrow().is_empty();
        let (longest_retry, leads) =
            (has_leases.then(|| self.longest_retry()), self.ledger.is_leader());
        self.reign().note_working(leads, Instant::now(), longest_retry);
    }

    fn longest_retry(&self) -> Duration {
        longest_retry(self.fleet.registry().agents.len() as u32)
    }

    fn away(&self) -> Arc<Vec<AgentId>> {
        Arc::new(self.presence.silences().in_state(State::Away).collect())
    }

    fn term_led(&self) -> Option<u64> {
        let term = self.reign().term;
        term.filter(|&term| self.ledger.is_leader() && self.ledger.status().term == term)
    }

    fn reign(&self) -> MutexGuard<'_, Reign> {
        self.reign.lock().expect("nothing panics while holding this")
    }
}

impl Reign {
    /// An agent that started during an outage runs with its lease in force, until it tries again.
    /// A querier that starts and has to lead cannot tell how long there was no leader.
    fn note_working(&mut self, leads: bool, now: Instant, longest_retry: Option<Duration>) {
        let unknown = if leads { Duration::MAX } else { Duration::ZERO };
        let outage = self.worked_at.replace(now).map_or(unknown, |at| now - at);
        if outage >= START_ANYWAY_AFTER {
            self.back_at = Some(now);
        }
        if let Some(longest_retry) = longest_retry.filter(|_| outage >= START_ANYWAY_AFTER) {
            self.settle(now, retried_within(outage.min(longest_retry)));
        }
    }

    fn settle(&mut self, now: Instant, span: Duration) {
        if !span.is_zero() && self.settling.is_none_or(|(_, until)| until < now + span) {
            self.settling = Some((now, now + span));
        }
    }
}

/// An agent's pause has jitter, and its notice must then be saved.
fn retried_within(pause: Duration) -> Duration {
    pause.mul_f64(1.25) + Duration::from_secs(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leases_are_in_doubt_after_an_outage_and_not_after_an_election() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let in_doubt_for = |worked_at, outage_s| {
            let mut reign = Reign { worked_at, ..Reign::default() };
            reign.note_working(true, start + second * outage_s, Some(second * 60));
            reign.settling.map(|(since, until)| (until - since).as_secs())
        };
        assert_eq!(
            [2, 20, 3600].map(|it| in_doubt_for(Some(start), it)),
            [None, Some(26), Some(76)]
        );
        assert_eq!(in_doubt_for(None, 0), Some(76));
    }
}
