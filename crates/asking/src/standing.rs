//! Whether what this querier knows of the fleet is what the ledger knows.
//!
//! The sweeper need not be the ledger's leader, so its copy may be behind. Every sweep, at any querier,
//! is therefore held against a sync that began after its question was asked, and that can only widen
//! its answer. `journal/what-a-sweeper-must-know.md` lists what must come that way.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::{OptionFuture, join};
use tallyproof_api::notice::{START_ANYWAY_AFTER, longest_retry};
use tallyproof_ledger::{Change, Ledger, Revision};
use tallyproof_membership::builds::Builds;
use tallyproof_membership::clones::Clones;
use tallyproof_membership::leases::Leases;
use tallyproof_membership::outsiders::{self, Outsiders};
use tallyproof_membership::presence::Presence;
use tallyproof_membership::registry::Fleet;
use tallyproof_membership::restore::mark::Mark;
use tallyproof_membership::rollout::Rollout;
use tallyproof_overlay::{Overlay, unix_ms};
use tallyproof_presence::{Silences, State};
use tallyproof_protocol::{Collected, Prompt};
use tallyproof_published::indicators;
use tallyproof_registry::AgentId;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::{Doubt, Warning};
use tallyproof_tables::{
    self as tables, DORMANT, HANDED_IN_MATCHES, INDICATOR_VERSION, RESTORES, SETTLING, SILENCES,
};
use tokio::sync::watch;
use tokio::time::{sleep, sleep_until, timeout, timeout_at};

use super::earlier_matches::SavedMatches;

const JUST_BACK: &str = "The queriers have just come back from an outage. Hosts may have switched \
    on during it, so those that were off before it count as unheard for up to 80 seconds.";

const ROW: &str = "until";
/// Two queriers' words for the end of one settling differ by less than this.
const SAME_END: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// After an outage, the others get this long to tell the sweeper of it, and of who asked them for leave.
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
    pub builds: Arc<Builds>,
    pub outsiders: Arc<Outsiders>,
    pub matches: Arc<SavedMatches>,
    pub indicators_told: watch::Receiver<Revision>,
    pub tenure: Mutex<Tenure>,
}

#[derive(Default)]
pub struct Tenure {
    /// When this querier last took up the sweeper's work.
    since: Option<Period>,
    /// The revisions of the hosts' states that the protocol has been given.
    states: Option<[Revision; 2]>,
    /// When this querier last saw the ledger at work.
    worked_at: Option<Instant>,
    /// When the last outage ended, and by when every agent has repeated its notice.
    settling: Option<(Instant, Instant)>,
    /// When the last outage ended, even if there was no lease to doubt, or this querier started.
    back_at: Option<Instant>,
}

/// The sweeper's epoch, and the ledger's term. Agents may have been turned away when either changed.
type Period = (u32, u64);

/// What this querier went by when a sweep began.
pub struct Prepared {
    /// `None` unless it was the sweeper, and had caught up.
    period: Option<Period>,
    matches_news: u64,
    indicators: Revision,
}

/// What a sweep is held against.
#[derive(Default)]
pub struct Known {
    is_out_of_touch: bool,
    least_version: u32,
    has_new_indicators: bool,
    /// The hosts that were switched off at the sync, and those that were away.
    off: Arc<Vec<AgentId>>,
    silences: Arc<Silences>,
    /// Those that gave notice during the sweep count as switched off too.
    off_by_the_end: Option<Arc<Vec<AgentId>>>,
    /// By agent ID, the runs that had leave at the sync, and at the sweep's end.
    runs: [Arc<Vec<u32>>; 2],
    is_settling: bool,
    /// `None` if it is out of touch.
    pub outsiders: Option<outsiders::Known>,
}

impl Prepared {
    pub fn is_caught_up(&self) -> bool {
        self.period.is_some()
    }

    /// The revision of the indicators that a sweep for this prompt would ask about, if any.
    pub fn indicators_of(&self, prompt: &Prompt) -> Option<Revision> {
        indicators::are_read_by(prompt).then_some(self.indicators)
    }
}

impl Known {
    /// Whether the sweep went by an older registry than another querier may have used, or asked about
    /// an indicator that may already have been replaced.
    pub fn outdates(&self, collected: &Collected) -> bool {
        collected.registry_version() < self.least_version || self.has_new_indicators
    }

    /// Call it once the sweep has ended.
    pub fn add_later_notices(&mut self, leases: &Leases) {
        self.runs[1] = leases.runs();
        if !self.is_out_of_touch && !self.is_settling {
            self.off_by_the_end = Some(leases.switched_off().borrow().clone());
        }
    }

    /// For a sweep that the last sweeper began, under the version that was then in force.
    pub fn accept_version(&mut self) {
        self.least_version = 0;
    }

    /// Counts a host as unheard unless it is known to be absent, and returns any warning.
    pub fn apply(self, collected: &mut Collected) -> Option<Warning> {
        let is_outdated = self.outdates(collected);
        let off = match self.off_by_the_end.as_ref().filter(|it| !Arc::ptr_eq(it, &self.off)) {
            Some(later) => Arc::new([&self.off[..], later].concat()),
            None => self.off.clone(),
        };
        let away = Vec::from_iter(self.silences.in_state(State::Away));
        let has_doubted = collected.keep_absent(&off, &away);
        let replaced =
            replaced(&collected.runs_with_leave(), &self.runs, |it| collected.run_of(it));
        collected.take_no_denial_from(&replaced);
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

/// The hosts that were `heard` from a run which a sweep had `taken` to have leave, after it had lost that.
fn replaced(
    taken: &Arc<Vec<u32>>,
    [synced, latest]: &[Arc<Vec<u32>>; 2],
    heard: impl Fn(AgentId) -> u32,
) -> Vec<AgentId> {
    if Arc::ptr_eq(taken, synced) {
        return Vec::new();
    }
    let is_replaced = |&(agent, &run): &(AgentId, &u32)| {
        let old = taken.get(agent.index()).copied().unwrap_or(0);
        old != run && latest.get(agent.index()) != Some(&old) && heard(agent) == old
    };
    (0..).map(AgentId).zip(&**synced).filter(is_replaced).map(|it| it.0).collect()
}

/// The warning on an answer whose querier could not confirm what it knows of the fleet.
pub fn out_of_touch() -> Warning {
    Doubt::NoMajority.saying(
        "This querier was out of touch with the others. Hosts may have enrolled or switched on \
         without its knowing, so the answer is not saved. Ask another querier.",
    )
}

impl Standing {
    /// Catches up on becoming the sweeper, so that questions need not wait for that.
    pub async fn follow(self: Arc<Self>) {
        self.fleet.settled().await;
        let (mut leaders, mut sweepers) = (self.ledger.watch_leader(), self.overlay.role.watch());
        let mut restores = self.ledger.watch(RESTORES);
        loop {
            let (leader, is_sweeper) = (*leaders.borrow_and_update(), self.overlay.role.is_mine());
            // A ledger may find out at any time that it was rolled back.
            if restores.borrow_and_update().has_changed() && is_sweeper {
                self.allow_for_lost_leave().await.ok();
            }
            let is_caught_up = self.prepare(ledger_deadline()).await.is_caught_up();
            // After a pause, the leader that this querier knows of may be long gone.
            let is_recent =
                self.tenure().worked_at.is_some_and(|at| at.elapsed() < START_ANYWAY_AFTER);
            if leader.is_some() && (is_recent || self.ledger.sync(ledger_deadline()).await.is_ok())
            {
                self.note_working();
                if self.is_in_charge() {
                    self.save_settling().await.ok();
                }
                if is_caught_up {
                    self.clones.tidy().await.ok();
                }
            }
            tokio::select! {
                _ = timeout(LOOK_EVERY, leaders.changed()) => {}
                Ok(()) = sweepers.changed() => {}
            }
        }
    }

    /// Has a new sweeper catch up, and tells the protocol who is in doubt.
    pub async fn prepare(&self, by: Instant) -> Prepared {
        if self.overlay.role.is_mine() && self.period_held().is_none() {
            let catch_up = async {
                self.ledger.sync(by).await?;
                self.take_up().await
            };
            timeout_at(by.into(), catch_up).await.ok();
        }
        let matches_news = self.matches.news();
        let indicators = *self.indicators_told.borrow();
        self.tell_doubts().await;
        Prepared { period: self.period_held(), matches_news, indicators }
    }

    /// Run it beside a sweep, which began after `prepared`.
    pub async fn confirm(&self, prompt: &Prompt, prepared: &Prepared, by: Instant) -> Known {
        let confirm = async {
            self.ledger.sync(by).await?;
            let least_version = match prepared.period {
                Some(period) if Some(period) == self.period_held() => {
                    self.read_news().await.map(|()| 0)
                }
                _ => self.take_up().await,
            }?;
            self.tell_doubts().await;
            let indicators = *self.ledger.watch(INDICATOR_VERSION).borrow();
            let has_new_indicators =
                prepared.indicators_of(prompt).is_some_and(|it| it < indicators);
            if has_new_indicators {
                self.indicators_told.clone().wait_for(|&it| it >= indicators).await.ok();
            }
            let off = self.leases.switched_off().borrow().clone();
            Ok::<_, Refusal>(Known {
                least_version,
                has_new_indicators,
                off,
                silences: self.presence.silences(),
                runs: [self.leases.runs(), self.leases.runs()],
                outsiders: Some(self.outsiders.refresh().await?),
                ..Known::default()
            })
        };
        if let Ok(Ok(known)) = timeout_at(by.into(), confirm).await
            && let Ok(known) = self.allow_for_an_outage(known, by).await
        {
            return known;
        }
        Known { is_out_of_touch: true, ..Known::default() }
    }

    /// Whether earlier matches have come from other queriers, perhaps too late for a sweep.
    pub fn has_new_matches_since(&self, prepared: &Prepared) -> bool {
        self.matches.news() != prepared.matches_news
    }

    async fn allow_for_an_outage(&self, known: Known, by: Instant) -> Result<Known, Refusal> {
        let back_at = self.tenure().back_at;
        if let Some(back_at) = back_at {
            sleep_until(by.min(back_at + NEWCOMERS_PASSED_ON).into()).await;
        }
        let left = self.saved_settling()?.min(retried_within(self.longest_retry()));
        if left > self.own_settling() + SAME_END || self.own_settling().is_zero() {
            self.tenure().settle(Instant::now(), left);
        }
        let settling = self.tenure().settling.filter(|(_, until)| Instant::now() < *until);
        let Some((since, _)) = settling else { return Ok(known) };
        let off = self.leases.switched_off_since(since).into();
        Ok(Known { off, is_settling: true, ..known })
    }

    async fn tell_doubts(&self) {
        let doubted = self.clones.doubts(Instant::now()).hosts().collect();
        self.overlay.tell(|querier, _, _| querier.set_doubted(doubted)).await;
    }

    /// Begins to save what this querier's sweeps have shown of each host. The future resolves once
    /// the next sweeper would know that, or the ledger has proved slow. Any other querier hands it in.
    pub fn pass_on(
        self: &Arc<Self>,
        prompt: &Prompt,
        known: &Known,
        by: Instant,
    ) -> impl Future<Output = ()> + use<> {
        let handed_in = (known.is_out_of_touch || self.period_held().is_none())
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

    /// Goes on from where any other querier may have been, as this one's copy of the ledger has it. That
    /// may have used any version of the registry, so none waits out its grace. Returns the newest.
    async fn take_up(&self) -> Result<u32, Refusal> {
        let period = self.period();
        let least_version = self.rollout.hurry().await;
        self.read_news().await?;
        self.allow_for_lost_leave().await?;
        self.clones.take_over().await?;
        let off = self.leases.switched_off();
        self.overlay
            .tell(move |querier, _, _| querier.set_switched_off(off.borrow().clone()))
            .await;
        self.tenure().since = period;
        Ok(least_version)
    }

    /// Gives the protocol what a sync has brought. Each step is skipped unless its table has changed.
    async fn read_news(&self) -> Result<(), Refusal> {
        self.leases.refresh().await?;
        self.leases.tell_runs(&self.overlay).await;
        let states = Some([SILENCES, DORMANT].map(|it| *self.ledger.watch(it).borrow()));
        if self.tenure().states != states {
            self.presence.refresh().await?;
            self.tenure().states = states;
        }
        self.matches.take_news().await?;
        self.note_working();
        Ok(())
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

    /// Tells every sweeper, since one may have started too late to know of the outage.
    async fn save_settling(&self) -> Result<(), Refusal> {
        let left = self.own_settling();
        if left.is_zero() || left < self.saved_settling()? + SAME_END {
            return Ok(());
        }
        let until_ms = tables::encode(&(unix_ms() + left.as_millis() as u64));
        tables::commit(&self.ledger, Change::new().put(SETTLING, ROW, until_ms), "try again").await
    }

    /// For how much longer leases are in doubt, by the ledger.
    fn saved_settling(&self) -> Result<Duration, Refusal> {
        let until_ms: Option<u64> = tables::get(&self.ledger, SETTLING, ROW)?;
        Ok(Duration::from_millis(until_ms.unwrap_or(0).saturating_sub(unix_ms())))
    }

    fn own_settling(&self) -> Duration {
        let until = self.tenure().settling.map(|it| it.1);
        until.map_or(Duration::ZERO, |it| it.saturating_duration_since(Instant::now()))
    }

    fn note_working(&self) {
        // With no lease in force, there is none to doubt.
        let has_leases = !self.leases.switched_off().borrow().is_empty();
        let (longest_retry, leads) =
            (has_leases.then(|| self.longest_retry()), self.is_in_charge());
        self.tenure().note_working(leads, Instant::now(), longest_retry);
    }

    /// Whether the others rely on this querier to know of an outage.
    fn is_in_charge(&self) -> bool {
        self.ledger.is_leader() || self.overlay.role.is_mine()
    }

    fn longest_retry(&self) -> Duration {
        longest_retry(self.fleet.registry().agents.len() as u32)
    }

    /// `None` unless this querier is the sweeper.
    fn period(&self) -> Option<Period> {
        Some((self.overlay.role.own_epoch()?, self.ledger.status().term))
    }

    fn period_held(&self) -> Option<Period> {
        self.period().filter(|&it| Some(it) == self.tenure().since)
    }

    fn tenure(&self) -> MutexGuard<'_, Tenure> {
        self.tenure.lock().expect("nothing panics while holding this")
    }
}

impl Tenure {
    /// An agent that started during an outage runs with its lease in force, until it tries again.
    /// A querier that starts and has to lead cannot tell how long there was no leader.
    fn note_working(&mut self, leads: bool, now: Instant, longest_retry: Option<Duration>) {
        let unknown = if leads { Duration::MAX } else { Duration::ZERO };
        let worked_at = self.worked_at.replace(now);
        let outage = worked_at.map_or(unknown, |at| now - at);
        if outage >= START_ANYWAY_AFTER || worked_at.is_none() {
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

    /// Host 0 was replaced before the sync, and so was host 1, whose new run was heard. Host 2 was
    /// replaced only after it, and host 3 after it but before its sweep began.
    #[test]
    fn a_run_is_doubted_only_if_it_had_lost_its_leave_before_its_sweep_knew() {
        let [taken, synced, latest] =
            [[1, 1, 1, 2], [2, 2, 1, 1], [2, 2, 2, 2]].map(|it| Arc::new(it.to_vec()));
        let heard = |agent: AgentId| [1, 2, 1, 2][agent.index()];
        assert_eq!(replaced(&taken, &[synced, latest], heard), [AgentId(0)]);
    }

    #[test]
    fn leases_are_in_doubt_after_an_outage_and_not_after_an_election() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let in_doubt_for = |worked_at, outage_s| {
            let mut tenure = Tenure { worked_at, ..Tenure::default() };
            tenure.note_working(true, start + second * outage_s, Some(second * 60));
            tenure.settling.map(|(since, until)| (until - since).as_secs())
        };
        assert_eq!(
            [2, 20, 3600].map(|it| in_doubt_for(Some(start), it)),
            [None, Some(26), Some(76)]
        );
        assert_eq!(in_doubt_for(None, 0), Some(76));
    }
}
