//! Whether what this querier knows of the fleet is what the ledger knows.
//!
//! A sweeper catches up when its epoch begins, and a sync beside each sweep shows what it has missed
//! since. Any other querier that sweeps catches up meanwhile, and its answer is held against what it
//! then knows.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::{OptionFuture, join};
use tallyproof_api::notice::{START_ANYWAY_AFTER, longest_retry};
use tallyproof_ledger::{Change, Ledger};
use tallyproof_presence::State;
use tallyproof_protocol::{Collected, Prompt};
use tallyproof_registry::AgentId;
<<<<<<< HEAD
use tallyproof_sketch::{Doubt, Warning};
||||||| 9816bd34
use tallyproof_sketch::{Answer, CANNOT_RULE_OUT, OUT_OF_TOUCH, Status};
=======
use tallyproof_sketch::{Answer, CANNOT_RULE_OUT, OUT_OF_TOUCH, Status};
use tokio::sync::watch;
>>>>>>> draft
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

/// After an outage, the others get this long to tell the sweeper who asked them for leave to start.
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
    /// The epoch in which this querier caught up as the sweeper.
    epoch: Option<u32>,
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
    /// Those that give notice during the sweep count as switched off too.
    off_by_the_end: Option<watch::Receiver<Arc<Vec<AgentId>>>>,
    is_settling: bool,
    /// `None` if it is out of touch.
    pub outsiders: Option<outsiders::Known>,
}

impl Known {
    /// Whether the sweep went by an older registry than another querier may have used.
    pub fn outdates(&self, collected: &Collected) -> bool {
        collected.registry_version() < self.least_version
    }

    /// For a sweep that the last sweeper began, under the version that was then in force.
    pub fn accept_version(&mut self) {
        self.least_version = 0;
    }

    /// Counts a host as unheard unless it is known to be absent, and returns any warning.
    pub fn apply(self, collected: &mut Collected) -> Option<Warning> {
        let is_outdated = self.outdates(collected);
        let later = self.off_by_the_end.map(|it| it.borrow().clone()).unwrap_or_default();
        let has_doubted = self
            .absent
            .is_some_and(|[off, away]| collected.keep_absent(&[&off[..], &later].concat(), &away));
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

<<<<<<< HEAD
/// The warning on an answer whose querier could not confirm what it knows of the fleet.
pub fn out_of_touch() -> Warning {
    Doubt::NoMajority.saying(
        "This querier was out of touch with the others. Hosts may have enrolled or switched on \
         without its knowing, so the answer is not saved. Ask another querier.",
    )
||||||| 9816bd34
/// For an answer that was made out of touch. Its matches stand, but any other host may have a clone
/// or new labels that only the others know of. Its evidence does not show that, and is never given out.
pub fn rule_nothing_out(answer: &mut Answer) {
    answer.allow_for_every_host();
    if answer.count == Some(0) {
        answer.likely_interval = answer.interval;
        if answer.status == Status::Verified {
            (answer.status, answer.reason) = (Status::Incomplete, Some(CANNOT_RULE_OUT.into()));
        }
    }
=======
/// For an answer that was made out of touch. Its matches stand, but any other host may have a clone
/// or new labels that only the others know of, and any number may have enrolled. Its evidence does not
/// show that, and is never given out.
pub fn rule_nothing_out(answer: &mut Answer) {
    answer.allow_for_any_number();
    if answer.count == Some(0) {
        answer.likely_interval = answer.interval;
        if answer.status == Status::Verified {
            (answer.status, answer.reason) = (Status::Incomplete, Some(CANNOT_RULE_OUT.into()));
        }
    }
>>>>>>> draft
}

impl Standing {
    /// Catches up on becoming the sweeper, so that questions need not wait for that.
    pub async fn follow(self: Arc<Self>) {
        self.fleet.settled().await;
        let (mut leaders, mut saved) = (self.ledger.watch_leader(), None);
<<<<<<< HEAD
        let mut restores = self.ledger.watch(RESTORES);
||||||| 9816bd34
=======
        let mut sweepers = self.overlay.role.watch();
>>>>>>> draft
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
            if works && (self.epoch_led().is_some() || !self.overlay.role.is_mine()) {
                self.note_working();
            }
            if works && self.epoch_led().is_some() {
                let settling = self.reign().settling;
                if settling != saved && self.save_settling(settling).await.is_ok() {
                    saved = settling;
                }
                self.clones.tidy().await.ok();
            }
            tokio::select! {
                _ = timeout(LOOK_EVERY, leaders.changed()) => {}
                Ok(()) = sweepers.changed() => {}
            }
        }
    }

<<<<<<< HEAD
    /// Has a new leader catch up, and tells the protocol who is in doubt. Returns the term if this
    /// querier leads, and has caught up.
    pub async fn prepare(&self, by: Instant) -> Option<u64> {
        if self.ledger.is_leader() && self.term_led().is_none() {
||||||| 9816bd34
    /// Has a new leader catch up. Returns its term if it leads, and has done so.
    pub async fn prepare(&self, by: Instant) -> Option<u64> {
        if self.ledger.is_leader() && self.term_led().is_none() {
=======
    /// Has a new sweeper catch up. Returns its epoch if this querier is the sweeper, and has done so.
    pub async fn prepare(&self, by: Instant) -> Option<u32> {
        if self.overlay.role.is_mine() && self.epoch_led().is_none() {
>>>>>>> draft
            timeout_at(by.into(), self.catch_up(by)).await.ok();
        }
<<<<<<< HEAD
        let doubted = self.clones.doubts(Instant::now()).hosts().collect();
        self.overlay.tell(|querier, _, _| querier.set_doubted(doubted)).await;
        self.term_led()
||||||| 9816bd34
        self.term_led()
=======
        self.epoch_led()
>>>>>>> draft
    }

    /// Run it beside a sweep. `led` is what [`Self::prepare`] returned before that began.
    pub async fn confirm(&self, led: Option<u32>, by: Instant) -> Known {
        let confirm = async {
            let off_before = self.leases.switched_off().borrow().clone();
            if led.is_some() {
                self.ledger.sync(by).await?;
            }
            let mut known = match led.is_some() && led == self.epoch_led() {
                true => self.known_since(&off_before).await?,
                false => self.catch_up(by).await?,
            };
            let settling = self.reign().settling.filter(|(_, until)| Instant::now() < *until);
            if let Some((since, _)) = settling {
                let off = self.leases.switched_off_since(since);
                known.off_by_the_end = None;
                (known.absent, known.is_settling) = (Some([off.into(), self.away()]), true);
            }
            known.outsiders = Some(self.outsiders.refresh().await?);
            Ok::<_, Refusal>(known)
        };
        if let Ok(Ok(known)) = timeout_at(by.into(), confirm).await {
            let back_at = self.reign().back_at;
            if let Some(back_at) = back_at {
                sleep_until(by.min(back_at + NEWCOMERS_PASSED_ON).into()).await;
            }
            return known;
        }
        Known { is_out_of_touch: true, absent: Some(<_>::default()), ..Known::default() }
    }

<<<<<<< HEAD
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
||||||| 9816bd34
    /// Gives the protocol all that the ledger has. The last leader may have
=======
    /// Unless the sweeper leads the ledger too, hosts may have switched on just before its copy showed that.
    async fn known_since(&self, off_before: &Arc<Vec<AgentId>>) -> Result<Known, Refusal> {
        if self.ledger.is_leader() {
            return Ok(Known::default());
        }
        self.leases.refresh().await?;
        let off = self.leases.switched_off().borrow().clone();
        let absent = (!Arc::ptr_eq(&off, off_before)).then(|| [off, self.away()]);
        Ok(Known { absent, off_by_the_end: Some(self.leases.switched_off()), ..Known::default() })
    }

    /// Gives the protocol all that the ledger has. The last sweeper may have
>>>>>>> draft
    /// used any version of the registry, so none waits out its grace.
    async fn catch_up(&self, by: Instant) -> Result<Known, Refusal> {
        let epoch = self.overlay.role.own_epoch();
        self.ledger.sync(by).await?;
        let least_version = self.rollout.hurry().await;
        self.leases.refresh().await?;
        self.leases.tell_runs(&self.overlay).await;
        self.allow_for_lost_leave().await?;
        self.presence.refresh().await?;
        self.clones.take_over().await?;
<<<<<<< HEAD
        self.matches.catch_up().await?;
        let leads = self.ledger.is_leader() && self.ledger.status().term == term;
||||||| 9816bd34
        let leads = self.ledger.is_leader() && self.ledger.status().term == term;
=======
>>>>>>> draft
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
        if epoch.is_some() && epoch == self.overlay.role.own_epoch() {
            self.reign().epoch = epoch;
        }
        let off_by_the_end = Some(self.leases.switched_off());
        Ok(Known { least_version, absent, off_by_the_end, ..Known::default() })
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

    /// Tells the next sweeper, which may have started too late to know of the outage.
    async fn save_settling(&self, settling: Option<(Instant, Instant)>) -> Result<(), Refusal> {
        let left = settling.and_then(|(_, until)| until.checked_duration_since(Instant::now()));
        let Some(left) = left else { return Ok(()) };
        let until_ms = tables::encode(&(unix_ms() + left.as_millis() as u64));
        tables::commit(&self.ledger, Change::new().put(SETTLING, ROW, until_ms), "try again").await
    }

    fn note_working(&self) {
        // With no lease in force, there is none to doubt.
        let has_leases = !self.leases.switched_off().borrow().is_empty();
        let (longest_retry, leads) = (
            has_leases.then(|| self.longest_retry()),
            self.ledger.is_leader() || self.overlay.role.is_mine(),
        );
        self.reign().note_working(leads, Instant::now(), longest_retry);
    }

    fn longest_retry(&self) -> Duration {
        longest_retry(self.fleet.registry().agents.len() as u32)
    }

    fn away(&self) -> Arc<Vec<AgentId>> {
        Arc::new(self.presence.silences().in_state(State::Away).collect())
    }

    fn epoch_led(&self) -> Option<u32> {
        self.overlay.role.own_epoch().filter(|&it| Some(it) == self.reign().epoch)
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
<<<<<<< HEAD
||||||| 9816bd34
    use tallyproof_sketch::OtherGroups;

=======
    use tallyproof_sketch::{NO_UPPER_END, OtherGroups};

>>>>>>> draft
    use super::*;

    #[test]
<<<<<<< HEAD
||||||| 9816bd34
    fn any_host_that_was_ruled_out_may_be_in_any_group() {
        let group = serde_json::json!([{ "value": "a", "count": 3, "interval": [3, 4] }]);
        let mut answer = Answer {
            status: Status::Verified,
            count: Some(5),
            interval: Some([5, 6]),
            registered: 100,
            groups: serde_json::from_value(group).unwrap(),
            other_groups: Some(OtherGroups { values: 1, count: 2, interval: [2, 3] }),
            ..Answer::default()
        };
        rule_nothing_out(&mut answer);
        assert_eq!((answer.status, answer.interval), (Status::Verified, Some([5, 100])));
        let groups = [answer.groups.unwrap()[0].interval, answer.other_groups.unwrap().interval];
        assert_eq!(groups, [[3, 98], [2, 97]]);
    }

    #[test]
=======
    fn any_host_that_was_ruled_out_may_be_in_any_group() {
        let group = serde_json::json!([{ "value": "a", "count": 3, "interval": [3, 4] }]);
        let mut answer = Answer {
            status: Status::Verified,
            count: Some(5),
            interval: Some([5, 6]),
            registered: 100,
            groups: serde_json::from_value(group).unwrap(),
            other_groups: Some(OtherGroups { values: 1, count: 2, interval: [2, 3] }),
            ..Answer::default()
        };
        rule_nothing_out(&mut answer);
        assert_eq!((answer.status, answer.interval), (Status::Verified, Some([5, NO_UPPER_END])));
        let groups = [answer.groups.unwrap()[0].interval, answer.other_groups.unwrap().interval];
        assert_eq!(groups, [[3, NO_UPPER_END], [2, NO_UPPER_END]]);
    }

    #[test]
>>>>>>> draft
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
