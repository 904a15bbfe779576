//! Runs [`Succession`]: measures this querier's fitness, exchanges beats, and tells the protocol its role.

<<<<<<< HEAD
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
||||||| 9816bd34
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
=======
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
>>>>>>> draft
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

<<<<<<< HEAD
use tallyproof_ledger::{Ledger, NodeId};
use tallyproof_protocol::{Gaps, Querier, ReachDoubt};
use tallyproof_sketch::{Answer, Sketch, Status};
||||||| 9816bd34
use tallyproof_ledger::{Ledger, NodeId};
use tallyproof_protocol::{Gaps, Querier, ReachDoubt};
use tallyproof_sketch::{Answer, Status};
=======
use rustix::time::{ClockId, clock_gettime};
use tallyproof_ledger::{Ledger, NodeId, wire};
use tallyproof_protocol::succession::{Readiness, Roles, Succession, TICK};
use tallyproof_protocol::{Querier, Reach, Time};
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};
use tokio::time::{sleep, timeout};
>>>>>>> draft

use crate::fleet::registry::Fleet;
use crate::overlay::Overlay;

pub const PING_EVERY: Duration = Duration::from_millis(100);
<<<<<<< HEAD
/// Another querier must be ahead in this many reports in a row. Relays that fail or return for
/// everyone are noticed by each querier at a slightly different moment.
const REPORTS_AHEAD: u32 = 4;
/// An older report is forgotten.
const REPORT_LASTS: Duration = Duration::from_millis(500);
/// A querier that has given or taken the lead by a handover does not hand over again for this long.
const REST: Duration = Duration::from_secs(3);
/// The longest that questions wait for the next leader. Electing one takes about ten trips between queriers.
pub const ELECTION_WAIT: Duration = Duration::from_millis(600);
/// The pause between trials doubles while the leader goes on missing hosts.
const TRIAL_PAUSES: RangeInclusive<Duration> = Duration::from_secs(5)..=Duration::from_secs(120);
/// Enough for an offer of a trial to cross a lossy link.
const HEAD_START: Duration = Duration::from_secs(2);
/// For this long, a leader that has won a trial keeps the lead even if its links to the others lose packets.
const WIN_COUNTS_FOR: Duration = Duration::from_secs(300);
/// After this long with no offer of a trial, no other querier can take one.
const OFFER_LASTS: Duration = Duration::from_secs(8);
/// The longest that a poor answer is held back for a handover or a trial to begin.
const HOLD: Duration = Duration::from_millis(800);
/// A top relay that has been out of reach for this long is not so by chance.
const LONGEST_BURST: Duration = Duration::from_millis(800);
/// A trial that is ahead as an answer's time ends gets one part in this many more, from the time for
/// saving. It is too late to ask again, and the leader's own sweep may yet show that the answer stands.
const OVERTIME_PARTS: u32 = 8;
||||||| 9816bd34
/// Another querier must be ahead in this many reports in a row. Relays that fail or return for
/// everyone are noticed by each querier at a slightly different moment.
const REPORTS_AHEAD: u32 = 4;
/// An older report is forgotten.
const REPORT_LASTS: Duration = Duration::from_millis(500);
/// A querier that has given or taken the lead by a handover does not hand over again for this long.
const REST: Duration = Duration::from_secs(3);
/// The longest that questions wait for the next leader. Electing one takes about ten trips between queriers.
pub const ELECTION_WAIT: Duration = Duration::from_millis(600);
/// The pause between trials doubles while the leader goes on missing hosts.
const TRIAL_PAUSES: RangeInclusive<Duration> = Duration::from_secs(5)..=Duration::from_secs(120);
/// After this long with no offer of a trial, no other querier can take one.
const OFFER_LASTS: Duration = Duration::from_secs(8);
/// The longest that a poor answer is held back for a handover or a trial to begin.
const HOLD: Duration = Duration::from_millis(800);
/// A top relay that has been out of reach for this long is not so by chance.
const LONGEST_BURST: Duration = Duration::from_millis(800);
/// A trial that is ahead as an answer's time ends gets one part in this many more, from the time for
/// saving. It is too late to ask again, and the leader's own sweep may yet show that the answer stands.
const OVERTIME_PARTS: u32 = 8;
=======
/// A protocol's thread that is busy for longer than any question lasts is not merely overloaded.
const STUCK_AFTER: Duration = Duration::from_secs(6);
/// A busy thread's socket may have a backlog for this much longer, and the pings then need time to show that it is gone.
const BACKLOG_LASTS: Duration = Duration::from_secs(2);
const HANDED_OVER_WITHIN: Duration = Duration::from_secs(1);
>>>>>>> draft

pub struct Handover {
    ledger: Ledger,
    fleet: Arc<Fleet>,
    overlay: Arc<Overlay>,
<<<<<<< HEAD
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    own_stores: usize,
    /// The same by its pings alone, even if its sweeps hear nobody.
    routed_stores: usize,
    /// The queriers that reach more stores than this one.
    ahead: BTreeMap<NodeId, Report>,
    gave_at: Option<Instant>,
    took_at: Option<Instant>,
    /// When it won the trial by which it leads.
    won_at: Option<Instant>,
    /// When this querier last knew of a leader.
    led_at: Option<Instant>,
    last_trial: Option<Trial>,
    /// The queriers that have had a trial since the pause between trials was last at its shortest.
    tried: BTreeSet<NodeId>,
    spell: u32,
    /// What this querier misses, while it doubts its routes.
    gaps: Gaps,
    /// When another querier last offered a trial.
    offered_at: Option<Instant>,
    /// When the latest answer that was poor for lack of receipts was ready, and how many it lacked.
    last_poor: Option<(Instant, u32)>,
    /// How many receipts its own sweep lacks, once that has had its time after a trial that is ahead.
    still_lacking: Option<u32>,
    /// What the trial that is ahead lacked.
    trial_lacked: u32,
    /// Whether the last trial to end was for earlier trouble.
    was_outdated: bool,
}

/// Forgets a trial that has not ended when this is dropped. The call that reported it has then been
/// given up, and a trial that stayed ahead would have every poor answer refused.
pub struct Judging<'a>(&'a Mutex<State>, NodeId);

impl Drop for Judging<'_> {
    fn drop(&mut self) {
        if let Ok(mut state) = self.0.lock() {
            state.last_trial.take_if(|it| it.querier == self.1 && !it.has_ended);
        }
    }
}

struct Trial {
    querier: NodeId,
    at: Instant,
    pause: Duration,
    has_ended: bool,
    /// Whether it has heard far more, so that only the leader's own sweep is still awaited.
    is_ahead: bool,
    /// The spell of trouble that it was for, and the most that either querier then lacked.
    vouches_for: (u32, u32),
    /// What the querier on trial missed, if this one kept the lead.
    gaps: Option<Gaps>,
}

struct Report {
    stores: usize,
    in_a_row: u32,
    at: Instant,
||||||| 9816bd34
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    own_stores: usize,
    /// The same by its pings alone, even if its sweeps hear nobody.
    routed_stores: usize,
    /// The queriers that reach more stores than this one.
    ahead: BTreeMap<NodeId, Report>,
    gave_at: Option<Instant>,
    took_at: Option<Instant>,
    /// When this querier last knew of a leader.
    led_at: Option<Instant>,
    last_trial: Option<Trial>,
    spell: u32,
    /// What this querier misses, while it doubts its routes.
    gaps: Gaps,
    /// When another querier last offered a trial.
    offered_at: Option<Instant>,
    /// When the latest answer that was poor for lack of receipts was ready, and how many it lacked.
    last_poor: Option<(Instant, u32)>,
    /// How many receipts its own sweep lacks, once that has had its time after a trial that is ahead.
    still_lacking: Option<u32>,
    /// Whether the last trial to end was for earlier trouble.
    was_outdated: bool,
}

/// Forgets a trial that has not ended when this is dropped. The call that reported it has then been
/// given up, and a trial that stayed ahead would have every poor answer refused.
pub struct Judging<'a>(&'a Mutex<State>, NodeId);

impl Drop for Judging<'_> {
    fn drop(&mut self) {
        if let Ok(mut state) = self.0.lock() {
            state.last_trial.take_if(|it| it.querier == self.1 && !it.has_ended);
        }
    }
}

struct Trial {
    querier: NodeId,
    at: Instant,
    pause: Duration,
    has_ended: bool,
    /// Whether it has heard far more, so that only the leader's own sweep is still awaited.
    is_ahead: bool,
    /// The spell of trouble that it was for, and the most that either querier then lacked.
    vouches_for: (u32, u32),
    /// What the querier on trial missed, if this one kept the lead.
    gaps: Option<Gaps>,
}

struct Report {
    stores: usize,
    in_a_row: u32,
    at: Instant,
=======
    started: Instant,
    succession: Mutex<Succession<NodeId>>,
    roles: watch::Sender<Roles<NodeId>>,
    is_stopping: AtomicBool,
>>>>>>> draft
}

impl Handover {
<<<<<<< HEAD
    pub fn new(ledger: Ledger, overlay: Arc<Overlay>) -> Self {
        Self { ledger, overlay, state: Default::default() }
    }

    /// Whether this querier has handed over the lead since `then`, or was doing so at that time.
    pub fn has_given_way_since(&self, then: Instant) -> bool {
        self.state().gave_at.is_some_and(|at| then < at + ELECTION_WAIT)
    }

    /// Until when a new leader is worth waiting for.
    pub fn successor_due(&self) -> Option<Instant> {
        self.state().led_at.map(|at| at + ELECTION_WAIT)
    }

    /// How many stores this querier has a route to.
    pub fn own_stores(&self) -> usize {
        self.state().own_stores
    }

    /// Whether a trial here could hear anybody. Its last sweeps may have met a dark fleet.
    pub fn has_routes(&self) -> bool {
        self.state().routed_stores > 0
    }

    /// Records that the leader has given way to this querier.
    pub fn took_over(&self) {
        self.state().took_at = Some(Instant::now());
    }

    /// The same after a trial. Both queriers may be hidden from in turn, so the pause carries on.
    pub async fn won_trial(&self, pause: Duration) {
        self.overlay.tell(|querier, now, _| querier.inherit_spell(now)).await;
        if let Ok(spell) = self.overlay.read(Querier::spell).await {
            self.state().won_trial(Instant::now(), self.ledger.id(), (spell, pause));
        }
    }

    pub async fn ping(self: Arc<Self>) {
        let leaders = self.ledger.watch_leader();
        loop {
            let ping = |querier: &mut Querier, now, out: &mut _| {
                querier.note_awake(now);
                querier.ping(out);
            };
            self.overlay.tell(ping).await;
            tokio::time::sleep(PING_EVERY).await;
            let count = |it: &Querier| match it.stores_in_reach() {
                0 => (0, it.stores_with_a_route()),
                stores => (stores, stores),
            };
            let Ok(stores) = self.overlay.read(count).await else { return };
            let mut state = self.state();
            (state.own_stores, state.routed_stores) = stores;
            state.led_at = leaders.borrow().map(|_| Instant::now()).or(state.led_at);
            if !self.ledger.is_leader() && state.took_at.is_none_or(|at| at.elapsed() > REST) {
                (state.last_trial, state.won_at) = (None, None);
||||||| 9816bd34
    pub fn new(ledger: Ledger, overlay: Arc<Overlay>) -> Self {
        Self { ledger, overlay, state: Default::default() }
    }

    /// Whether this querier has handed over the lead since `then`, or was doing so at that time.
    pub fn has_given_way_since(&self, then: Instant) -> bool {
        self.state().gave_at.is_some_and(|at| then < at + ELECTION_WAIT)
    }

    /// Until when a new leader is worth waiting for.
    pub fn successor_due(&self) -> Option<Instant> {
        self.state().led_at.map(|at| at + ELECTION_WAIT)
    }

    /// How many stores this querier has a route to.
    pub fn own_stores(&self) -> usize {
        self.state().own_stores
    }

    /// Whether a trial here could hear anybody. Its last sweeps may have met a dark fleet.
    pub fn has_routes(&self) -> bool {
        self.state().routed_stores > 0
    }

    /// Records that the leader has given way to this querier.
    pub fn took_over(&self) {
        self.state().took_at = Some(Instant::now());
    }

    /// The same after a trial. Both queriers may be hidden from in turn, so the pause carries on.
    pub async fn won_trial(&self, pause: Duration) {
        self.overlay.tell(|querier, now, _| querier.inherit_spell(now)).await;
        if let Ok(spell) = self.overlay.read(Querier::spell).await {
            self.state().won_trial(Instant::now(), self.ledger.id(), (spell, pause));
        }
    }

    pub async fn ping(self: Arc<Self>) {
        let leaders = self.ledger.watch_leader();
        loop {
            self.overlay.tell(|querier, _, out| querier.ping(out)).await;
            tokio::time::sleep(PING_EVERY).await;
            let count = |it: &Querier| match it.stores_in_reach() {
                0 => (0, it.stores_with_a_route()),
                stores => (stores, stores),
            };
            let Ok(stores) = self.overlay.read(count).await else { return };
            let mut state = self.state();
            (state.own_stores, state.routed_stores) = stores;
            state.led_at = leaders.borrow().map(|_| Instant::now()).or(state.led_at);
            if !self.ledger.is_leader() && state.took_at.is_none_or(|at| at.elapsed() > REST) {
                state.last_trial = None;
=======
    /// The beats run on the `quiet` runtime, so that no load of questions delays them.
    pub fn start(
        ledger: Ledger,
        fleet: Arc<Fleet>,
        overlay: Arc<Overlay>,
        queriers: usize,
        quiet: &Handle,
    ) -> Arc<Self> {
        let succession =
            Succession::new(ledger.id(), 1..=queriers as NodeId, rand::random()).into();
        let (started, (roles, is_stopping)) = (Instant::now(), Default::default());
        let handover =
            Arc::new(Self { ledger, fleet, overlay, started, succession, roles, is_stopping });
        // Weak, since the ledger keeps the listener and this keeps the ledger.
        let weak = Arc::downgrade(&handover);
        handover.ledger.listen(move |from, beat| {
            if let (Some(handover), Ok(beat)) = (weak.upgrade(), wire::decode(&beat)) {
                handover.step(|succession, now| succession.hear(now, from, beat));
>>>>>>> draft
            }
<<<<<<< HEAD
            self.ledger.set_fitness(state.fitness(Instant::now()));
        }
||||||| 9816bd34
        }
=======
        });
        quiet.spawn(handover.clone().beat());
        tokio::spawn(handover.clone().gauge());
        tokio::spawn(handover.clone().tell_roles());
        handover
>>>>>>> draft
    }

<<<<<<< HEAD
    /// Handles a reach report at the leader. Returns whether the lead is handed to the querier `from`.
    pub async fn take_report(&self, from: NodeId, stores: usize) -> bool {
        let gives_way =
            self.ledger.is_leader() && self.state().take_report(Instant::now(), from, stores);
        if gives_way {
            let own_stores = self.state().own_stores;
            tracing::warn!(
                to = from,
                stores,
                own_stores,
                "another querier reaches more, and will lead"
            );
            self.give_way(from).await;
        }
        gives_way
    }

    /// Holds a poor answer while this querier may be about to give way: another reaches more, or a
    /// trial will show whose trouble it is. Returns false if, after overtime, the trial is still ahead
    /// with what the answer lacks.
    pub async fn settle(&self, answer: &Answer, began: Instant, until: Instant) -> bool {
        let since = Instant::now();
        let lacks_a_top_relay = self.overlay.read(Querier::lacks_a_top_relay).await;
        let doubt = self.doubt().await;
        let has_fault = doubt.is_some()
            && (answer.status != Status::Verified || lacks_a_top_relay.unwrap_or(false));
        let unheard = (answer.unheard_count - answer.away) as u32;
        if doubt.is_some_and(|(_, lacking)| !beats(unheard, lacking)) {
            self.state().last_poor = Some((since, unheard));
        }
        let is_at_stake = has_fault && is_refused_if_cut_short(answer);
        let has_time = || {
            let state = self.state();
            state.has_time(Instant::now(), (began, until), is_at_stake && state.refutes(answer))
        };
        while has_time() && !self.has_given_way_since(began) {
            // A trial that has just ended may have been for earlier trouble.
            self.doubt().await;
            let holds = {
                let state = self.state();
                state.holds(Instant::now(), since, has_fault && state.is_offered(Instant::now()))
            };
            if !holds {
                break;
            }
            tokio::time::sleep(PING_EVERY / 4).await;
        }
        !(has_fault && self.state().refutes(answer))
    }

    /// Keep it from the report of a trial until [`Self::end_trial`].
    pub fn judge(&self, from: NodeId) -> Judging<'_> {
        Judging(&self.state, from)
    }

    /// Lets go of the answers that were held back for a trial, in which the other lacked this much.
    pub async fn end_trial(&self, from: NodeId, lacking: u32, gaps: Gaps) {
        let own = self.doubt().await.map_or(0, surely_lacking);
        self.state().end_trial(from, lacking.max(own), gaps);
    }

    /// Also forgets the last trial, if that does not vouch for the present trouble.
    pub async fn doubt(&self) -> Option<(ReachDoubt, u32)> {
        let age = self.state().last_trial.as_ref().map_or(Duration::MAX, |it| it.at.elapsed());
        let read = move |it: &Querier| {
            let doubt = it.doubt_about_reach()?;
            let last = if doubt.0 == ReachDoubt::Routes { it.gaps() } else { Gaps::default() };
            let gaps = std::cmp::max_by_key(it.gaps_in_open_sweeps(age), last, |it| it.stores);
            // A burst of losses can put a top relay out of reach, but seldom for a whole trial.
            let pings = age.min(LONGEST_BURST).div_duration_f64(PING_EVERY) as u64;
            Some((doubt, it.spell(), Gaps { top_relays: it.top_relays_lost_for(pings), ..gaps }))
        };
        let (doubt, spell, gaps) = self.overlay.read(read).await.ok()??;
        self.state().note_trouble(spell, surely_lacking(doubt), gaps);
        Some(doubt)
||||||| 9816bd34
    /// Handles a reach report at the leader. Returns whether the lead is handed to the querier `from`.
    pub async fn take_report(&self, from: NodeId, stores: usize) -> bool {
        let gives_way =
            self.ledger.is_leader() && self.state().take_report(Instant::now(), from, stores);
        if gives_way {
            let own_stores = self.state().own_stores;
            tracing::warn!(
                to = from,
                stores,
                own_stores,
                "another querier reaches more, and will lead"
            );
            self.give_way(from).await;
        }
        gives_way
    }

    /// Holds a poor answer while this querier may be about to give way: another reaches more, or a
    /// trial will show whose trouble it is. Returns false if the trial is still ahead after overtime.
    pub async fn settle(&self, answer: &Answer, began: Instant, until: Instant) -> bool {
        let since = Instant::now();
        let lacks_a_top_relay = self.overlay.read(Querier::lacks_a_top_relay).await;
        let doubt = self.doubt().await;
        let has_fault = doubt.is_some()
            && (answer.status != Status::Verified || lacks_a_top_relay.unwrap_or(false));
        let unheard = (answer.unheard_count - answer.away) as u32;
        if doubt.is_some_and(|(_, lacking)| !beats(unheard, lacking)) {
            self.state().last_poor = Some((since, unheard));
        }
        let is_at_stake = has_fault && is_refused_if_cut_short(answer);
        while self.state().has_time(Instant::now(), (began, until), is_at_stake)
            && !self.has_given_way_since(began)
        {
            // A trial that has just ended may have been for earlier trouble.
            self.doubt().await;
            let holds = {
                let state = self.state();
                state.holds(Instant::now(), since, has_fault && state.is_offered(Instant::now()))
            };
            if !holds {
                break;
            }
            tokio::time::sleep(PING_EVERY / 4).await;
        }
        !(has_fault && self.state().is_trial_ahead())
    }

    /// Keep it from the report of a trial until [`Self::end_trial`].
    pub fn judge(&self, from: NodeId) -> Judging<'_> {
        Judging(&self.state, from)
    }

    /// Lets go of the answers that were held back for a trial, in which the other lacked this much.
    pub async fn end_trial(&self, from: NodeId, lacking: u32, gaps: Gaps) {
        let own = self.doubt().await.map_or(0, surely_lacking);
        self.state().end_trial(from, lacking.max(own), gaps);
    }

    /// Also forgets the last trial, if that does not vouch for the present trouble.
    pub async fn doubt(&self) -> Option<(ReachDoubt, u32)> {
        let age = self.state().last_trial.as_ref().map_or(Duration::MAX, |it| it.at.elapsed());
        let read = move |it: &Querier| {
            let doubt = it.doubt_about_reach()?;
            let last = if doubt.0 == ReachDoubt::Routes { it.gaps() } else { Gaps::default() };
            let gaps = std::cmp::max_by_key(it.gaps_in_open_sweeps(age), last, |it| it.stores);
            // A burst of losses can put a top relay out of reach, but seldom for a whole trial.
            let pings = age.min(LONGEST_BURST).div_duration_f64(PING_EVERY) as u64;
            Some((doubt, it.spell(), Gaps { top_relays: it.top_relays_lost_for(pings), ..gaps }))
        };
        let (doubt, spell, gaps) = self.overlay.read(read).await.ok()??;
        self.state().note_trouble(spell, surely_lacking(doubt), gaps);
        Some(doubt)
=======
    /// Returns once another querier sweeps, or none can. This one never does again.
    pub async fn retire(&self) {
        self.is_stopping.store(true, Relaxed);
        self.succession().set_fitness(Readiness::Unable, Reach::default());
        let mut roles = self.roles.subscribe();
        let is_free =
            |it: &Roles<_>| it.sweeper != Some(self.ledger.id()) || it.successor.is_none();
        timeout(HANDED_OVER_WITHIN, roles.wait_for(is_free)).await.ok();
        // The others have yet to hear of it, and a beat may be lost.
        sleep(4 * TICK).await;
>>>>>>> draft
    }

    /// The number of the spell of trouble, while this querier is missing hosts.
    pub async fn troubled_spell(&self) -> Option<u32> {
        self.overlay.read(Querier::troubled_spell).await.ok()?
    }

<<<<<<< HEAD
    /// At the leader: whether the querier `from` is to sweep on trial now.
    pub async fn wants_trial(&self, from: NodeId) -> bool {
        let is_in_doubt = self.ledger.is_leader() && self.doubt().await.is_some();
        let mut state = self.state();
        state.take_offer(Instant::now());
        state.wants_trial(Instant::now(), from, is_in_doubt)
    }

    /// Resolves once an answer has lacked over twice as many receipts as a trial that has just ended,
    /// and this querier's own sweep on trial shows that the hosts have not merely come back, or its
    /// pings show why. Resolves to `None` once the trial turns out to prove nothing.
    pub async fn is_outdone(&self, lacking: u32, gaps: Gaps) -> Option<u32> {
        let reported = Instant::now();
        self.state().last_trial.iter_mut().for_each(|it| it.is_ahead = !it.has_ended);
        self.state().trial_lacked = lacking;
||||||| 9816bd34
    /// At the leader: whether the querier `from` is to sweep on trial now.
    pub async fn wants_trial(&self, from: NodeId) -> bool {
        let is_in_doubt = self.ledger.is_leader() && self.doubt().await.is_some();
        let mut state = self.state();
        state.take_offer(Instant::now());
        state.wants_trial(Instant::now(), from, is_in_doubt)
    }

    /// Resolves once an answer has lacked over twice as many receipts as a trial that has just ended,
    /// and this querier's own sweep on trial shows that the hosts have not merely come back, or its
    /// pings show why. Resolves to `None` once the trial turns out to prove nothing.
    pub async fn is_outdone(&self, lacking: u32, gaps: Gaps) -> Option<u32> {
        let reported = Instant::now();
        self.state().last_trial.iter_mut().for_each(|it| it.is_ahead = !it.has_ended);
=======
    async fn beat(self: Arc<Self>) {
>>>>>>> draft
        loop {
            for (to, beat) in self.step(Succession::tick) {
                let ledger = self.ledger.clone();
                tokio::spawn(async move {
                    ledger.tell(to, wire::encode(&beat, Vec::new()).into()).await
                });
            }
            sleep(TICK).await;
        }
    }

    async fn gauge(self: Arc<Self>) {
        let mut strain = Strain::default();
        loop {
            let (reply, reach) = oneshot::channel();
            let gauged = async {
                self.overlay
                    .tell(|it, now, out| {
                        _ = reply.send((now, thread_time(), it.gauge_reach(now, out)))
                    })
                    .await;
                reach.await
            };
            let (readiness, reach) = match timeout(STUCK_AFTER, gauged).await {
                Ok(Ok((now, worked, reach))) => {
                    (self.readiness(), strain.correct(now, worked, reach))
                }
                _ => Default::default(),
            };
            self.succession().set_fitness(readiness, reach);
            if readiness == Readiness::Ready && self.ledger.is_leader() {
                // Epochs grow more slowly than the clock, so this is above those of the queriers' last run.
                let epoch = (self.ledger.agreed_time_ms() / 1000) as u32;
                self.step(|succession, now| succession.found(now, epoch));
            }
            sleep(PING_EVERY).await;
        }
    }

<<<<<<< HEAD
    /// Whether a trial with these gaps has shown that this querier has lost a store with a top relay.
    pub fn has_more_gaps(&self, gaps: Gaps) -> bool {
        gaps.are_fewer_than(self.state().gaps)
    }

    /// How many of the unheard hosts were away until after the last trial began.
    pub async fn returns_since_trial(&self) -> u32 {
        let Some(began) = self.state().last_trial.as_ref().map(|it| it.at) else { return 0 };
        let (reply, count) = tokio::sync::oneshot::channel();
        self.overlay
            .tell(move |it, now, _| _ = reply.send(it.unheard_returns(now, began.elapsed())))
            .await;
        count.await.unwrap_or(0)
    }

    /// Gives way if the trial at `from` beat this querier's sweep, and returns the pause that was due.
    pub async fn take_trial(
        &self,
        from: NodeId,
        (lacking, gaps): (u32, Gaps),
        own_lacking: u32,
    ) -> Option<Duration> {
        let is_better = beats(lacking, own_lacking) || self.has_more_gaps(gaps);
        (self.ledger.is_leader() && is_better).then_some(())?;
        tracing::warn!(
            to = from,
            lacking,
            own_lacking,
            "another querier hears more, and will lead"
        );
        let pause = self.state().last_trial.as_ref().map_or(*TRIAL_PAUSES.start(), |it| it.pause);
        self.state().give_way(Instant::now());
        self.give_way(from).await;
        Some(pause)
    }

    async fn give_way(&self, to: NodeId) {
        self.ledger.hand_over(to).await;
        self.overlay.tell(|querier, now, _| querier.cut_short(now)).await;
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while holding this")
    }
}

/// Whether one sweep lacked under half as much as another.
pub fn beats(lacking: u32, other: u32) -> bool {
    lacking < other.div_ceil(2)
}

/// How many hosts a trial would lack, if it met the trouble that this answer did. A trial asks the
/// whole fleet alike for witnesses, so it says nothing of those that a few matches owe.
fn lack_that_a_trial_shows(answer: &Answer) -> u32 {
    let (unheard, withheld) = (answer.unheard_count - answer.away, answer.withheld_hosts.len());
    let sampled = answer.hosts.len() + withheld;
    if withheld * 10 <= sampled {
        return unheard as u32;
    }
    let [matched, others] = [answer.count, answer.complement].map(|it| it.unwrap_or(0));
    let not_awaited = answer.not_awaited as usize;
    let sampled_others = answer.witnesses.saturating_sub(answer.hosts.len()) + not_awaited;
    let share = |hosts: u64, some: usize, of: usize| hosts * some as u64 / of.max(1) as u64;
    // A tenth of those are never waited for.
    let late_others = not_awaited.saturating_sub(sampled_others / 10);
    let unsigned = share(matched, withheld, sampled) + share(others, late_others, sampled_others);
    match unsigned > (matched + others) / Sketch::MATCHES_PER_STRAGGLER as u64 {
        true => (unheard + unsigned) as u32,
        false if unheard >= unsigned => unheard as u32,
        false => 0,
    }
}

/// Any other answer stands, and needs its time for saving.
fn is_refused_if_cut_short(answer: &Answer) -> bool {
    answer.status != Status::Verified
}

/// What the leader's own sweep lacks, once its receipts are due. On a link that is narrow, it may be
/// slow even to start.
fn still_lacking(own_sweep: Option<(u32, bool)>, waited: Duration) -> Option<u32> {
    let (unheard, is_due) = own_sweep.unwrap_or((u32::MAX, false));
    (is_due || waited >= REPORT_LASTS).then_some(unheard)
}

/// A sweep that is late may yet bring everything.
fn surely_lacking((doubt, lacking): (ReachDoubt, u32)) -> u32 {
    if doubt == ReachDoubt::Late { 0 } else { lacking }
}

impl Trial {
    fn new(querier: NodeId, at: Instant, pause: Duration, vouches_for: (u32, u32)) -> Self {
        Self { querier, at, pause, has_ended: false, is_ahead: false, vouches_for, gaps: None }
    }
}

impl State {
    /// A trial shows what pings do not, so its winner is fitter than any querier with the same routes.
    fn fitness(&self, now: Instant) -> u64 {
        self.own_stores as u64 + u64::from(self.won_at.is_some_and(|at| now < at + WIN_COUNTS_FOR))
    }

    fn note_trouble(&mut self, spell: u32, lacking: u32, gaps: Gaps) {
        (self.spell, self.gaps) = (spell, gaps);
        self.last_trial.take_if(|it| {
            let is_worse = beats(it.vouches_for.1, lacking)
                || it.gaps.is_some_and(|it| it.are_fewer_than(gaps));
            it.has_ended && (it.vouches_for.0 != spell || is_worse)
        });
    }

    fn is_offered(&self, now: Instant) -> bool {
        self.offered_at.is_some_and(|at| now < at + OFFER_LASTS)
    }

    /// The first offer for a while comes from a querier that has routes again.
    fn take_offer(&mut self, now: Instant) {
        if !self.is_offered(now) {
            self.last_trial = None;
        }
        self.offered_at = Some(now);
    }

    fn end_trial(&mut self, from: NodeId, lacking: u32, gaps: Gaps) {
        self.was_outdated = self.is_outdated();
        if let Some(trial) = self.last_trial.as_mut().filter(|it| it.querier == from) {
            (trial.has_ended, trial.is_ahead, trial.vouches_for.1) = (true, false, lacking);
            trial.gaps = Some(gaps);
||||||| 9816bd34
    /// Whether a trial with these gaps has shown that this querier has lost a store with a top relay.
    pub fn has_more_gaps(&self, gaps: Gaps) -> bool {
        gaps.are_fewer_than(self.state().gaps)
    }

    /// How many of the unheard hosts were away until after the last trial began.
    pub async fn returns_since_trial(&self) -> u32 {
        let Some(began) = self.state().last_trial.as_ref().map(|it| it.at) else { return 0 };
        let (reply, count) = tokio::sync::oneshot::channel();
        self.overlay
            .tell(move |it, now, _| _ = reply.send(it.unheard_returns(now, began.elapsed())))
            .await;
        count.await.unwrap_or(0)
    }

    /// Gives way if the trial at `from` beat this querier's sweep, and returns the pause that was due.
    pub async fn take_trial(
        &self,
        from: NodeId,
        (lacking, gaps): (u32, Gaps),
        own_lacking: u32,
    ) -> Option<Duration> {
        let is_better = beats(lacking, own_lacking) || self.has_more_gaps(gaps);
        (self.ledger.is_leader() && is_better).then_some(())?;
        tracing::warn!(
            to = from,
            lacking,
            own_lacking,
            "another querier hears more, and will lead"
        );
        let pause = self.state().last_trial.as_ref().map_or(*TRIAL_PAUSES.start(), |it| it.pause);
        self.state().give_way(Instant::now());
        self.give_way(from).await;
        Some(pause)
    }

    async fn give_way(&self, to: NodeId) {
        self.ledger.hand_over(to).await;
        self.overlay.tell(|querier, now, _| querier.cut_short(now)).await;
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while holding this")
    }
}

/// Whether one sweep lacked under half as much as another.
pub fn beats(lacking: u32, other: u32) -> bool {
    lacking < other.div_ceil(2)
}

/// Any other answer stands, and needs its time for saving.
fn is_refused_if_cut_short(answer: &Answer) -> bool {
    answer.status != Status::Verified
}

/// What the leader's own sweep lacks, once its receipts are due. On a link that is narrow, it may be
/// slow even to start.
fn still_lacking(own_sweep: Option<(u32, bool)>, waited: Duration) -> Option<u32> {
    let (unheard, is_due) = own_sweep.unwrap_or((u32::MAX, false));
    (is_due || waited >= REPORT_LASTS).then_some(unheard)
}

/// A sweep that is late may yet bring everything.
fn surely_lacking((doubt, lacking): (ReachDoubt, u32)) -> u32 {
    if doubt == ReachDoubt::Late { 0 } else { lacking }
}

impl Trial {
    fn new(querier: NodeId, at: Instant, pause: Duration, vouches_for: (u32, u32)) -> Self {
        Self { querier, at, pause, has_ended: false, is_ahead: false, vouches_for, gaps: None }
    }
}

impl State {
    fn note_trouble(&mut self, spell: u32, lacking: u32, gaps: Gaps) {
        (self.spell, self.gaps) = (spell, gaps);
        self.last_trial.take_if(|it| {
            let is_worse = beats(it.vouches_for.1, lacking)
                || it.gaps.is_some_and(|it| it.are_fewer_than(gaps));
            it.has_ended && (it.vouches_for.0 != spell || is_worse)
        });
    }

    fn is_offered(&self, now: Instant) -> bool {
        self.offered_at.is_some_and(|at| now < at + OFFER_LASTS)
    }

    /// The first offer for a while comes from a querier that has routes again.
    fn take_offer(&mut self, now: Instant) {
        if !self.is_offered(now) {
            self.last_trial = None;
        }
        self.offered_at = Some(now);
    }

    fn end_trial(&mut self, from: NodeId, lacking: u32, gaps: Gaps) {
        self.was_outdated = self.is_outdated();
        if let Some(trial) = self.last_trial.as_mut().filter(|it| it.querier == from) {
            (trial.has_ended, trial.is_ahead, trial.vouches_for.1) = (true, false, lacking);
            trial.gaps = Some(gaps);
=======
    fn readiness(&self) -> Readiness {
        if self.is_stopping.load(Relaxed) || self.fleet.in_force().is_none() {
            Readiness::Unable
        } else if self.ledger.status().ready && self.ledger.is_well_connected() {
            Readiness::Ready
        } else {
            Readiness::OutOfTouch
>>>>>>> draft
        }
    }

<<<<<<< HEAD
    fn won_trial(&mut self, now: Instant, querier: NodeId, (spell, pause): (u32, Duration)) {
        let trial = Trial::new(querier, now, pause, (spell, u32::MAX));
        self.last_trial = Some(Trial { has_ended: true, ..trial });
        (self.took_at, self.won_at, self.offered_at) = (Some(now), Some(now), Some(now));
    }

    /// Should the lead come back, its trials start afresh.
    fn give_way(&mut self, now: Instant) {
        (self.gave_at, self.last_trial, self.won_at) = (Some(now), None, None);
    }

    /// A trial from before this spell of trouble may have heard hosts that everybody has lost since.
    /// But no two in a row are, or a link that comes and goes could escape them all.
    fn is_outdated(&self) -> bool {
        let is_earlier = |it: &Trial| it.vouches_for.0 != self.spell;
        !self.was_outdated && self.last_trial.as_ref().is_some_and(is_earlier)
    }

    fn proves_nothing(&self, gaps: Gaps, doubt: Option<(ReachDoubt, u32)>) -> bool {
        let has_lost_routes = matches!(doubt, Some((ReachDoubt::Routes, _)));
        self.is_outdated() && !has_lost_routes && !gaps.are_fewer_than(self.gaps)
    }

    /// What this querier lacks, once a trial is shown to have done better.
    fn outdone(
        &self,
        reported: Instant,
        (lacking, gaps): (u32, Gaps),
        doubt: Option<(ReachDoubt, u32)>,
    ) -> Option<u32> {
        let by_pings = doubt.filter(|&(doubt, own)| {
            doubt == ReachDoubt::Routes && beats(lacking, own) || gaps.are_fewer_than(self.gaps)
        });
        let by_answer = self.last_poor.filter(|&(at, own)| {
            let is_lasting = self.still_lacking.is_some_and(|it| !beats(it, own));
            reported < at + REPORT_LASTS && beats(lacking, own) && is_lasting
        });
        by_pings.map(|(_, own)| own).or(by_answer.map(|(_, own)| own))
    }

    fn is_trial_ahead(&self) -> bool {
        self.last_trial.as_ref().is_some_and(|it| it.is_ahead)
    }

    fn refutes(&self, answer: &Answer) -> bool {
        self.is_trial_ahead() && beats(self.trial_lacked, lack_that_a_trial_shows(answer))
    }

    /// Whether a poor answer can be held back any longer.
    fn has_time(
        &self,
        now: Instant,
        (began, until): (Instant, Instant),
        is_at_stake: bool,
    ) -> bool {
        let overtime = (until - began) / OVERTIME_PARTS;
        now < until || is_at_stake && self.is_trial_ahead() && now < until + overtime
    }

    /// Whether to go on holding back a poor answer, which has been ready `since`.
    fn holds(&self, now: Instant, since: Instant, has_fault: bool) -> bool {
        let is_behind = self.ahead.values().any(|it| now < it.at + REPORT_LASTS);
        let trial = self.last_trial.as_ref();
        let is_due = trial.is_none();
        // The first trial of a spell vouches for answers during the later ones.
        let matters = |it: &&Trial| it.pause == *TRIAL_PAUSES.start() || it.is_ahead;
        let is_on = trial
            .filter(matters)
            .is_some_and(|it| !it.has_ended && now < it.at + *TRIAL_PAUSES.start());
        now < since + HOLD && (is_behind || has_fault && is_due) || has_fault && is_on
    }

    /// The querier that had the last trial gets the next only if no other takes it. Two that share the
    /// leader's fault must not take turns either, so one that has had none may then start early.
    fn wants_trial(&mut self, now: Instant, from: NodeId, is_in_doubt: bool) -> bool {
        let goes_first = self.tried.len() > 1 && !self.tried.contains(&from);
        let head_start = HEAD_START * u32::from(goes_first);
        let is_due = self.last_trial.as_ref().is_none_or(|last| {
            last.at + last.pause + REPORT_LASTS * u32::from(last.querier == from)
                <= now + head_start
        });
        if is_due {
            if self.last_trial.is_none() {
                self.tried.clear();
            }
            self.tried.insert(from);
            let pause = self.last_trial.take().map_or(*TRIAL_PAUSES.start(), |last| 2 * last.pause);
            let pause = pause.min(*TRIAL_PAUSES.end());
            self.last_trial = is_in_doubt.then(|| Trial::new(from, now, pause, (self.spell, 0)));
||||||| 9816bd34
    fn won_trial(&mut self, now: Instant, querier: NodeId, (spell, pause): (u32, Duration)) {
        let trial = Trial::new(querier, now, pause, (spell, u32::MAX));
        self.last_trial = Some(Trial { has_ended: true, ..trial });
        (self.took_at, self.offered_at) = (Some(now), Some(now));
    }

    /// Should the lead come back, its trials start afresh.
    fn give_way(&mut self, now: Instant) {
        (self.gave_at, self.last_trial) = (Some(now), None);
    }

    /// A trial from before this spell of trouble may have heard hosts that everybody has lost since.
    /// But no two in a row are, or a link that comes and goes could escape them all.
    fn is_outdated(&self) -> bool {
        let is_earlier = |it: &Trial| it.vouches_for.0 != self.spell;
        !self.was_outdated && self.last_trial.as_ref().is_some_and(is_earlier)
    }

    fn proves_nothing(&self, gaps: Gaps, doubt: Option<(ReachDoubt, u32)>) -> bool {
        let has_lost_routes = matches!(doubt, Some((ReachDoubt::Routes, _)));
        self.is_outdated() && !has_lost_routes && !gaps.are_fewer_than(self.gaps)
    }

    /// What this querier lacks, once a trial is shown to have done better.
    fn outdone(
        &self,
        reported: Instant,
        (lacking, gaps): (u32, Gaps),
        doubt: Option<(ReachDoubt, u32)>,
    ) -> Option<u32> {
        let by_pings = doubt.filter(|&(doubt, own)| {
            doubt == ReachDoubt::Routes && beats(lacking, own) || gaps.are_fewer_than(self.gaps)
        });
        let by_answer = self.last_poor.filter(|&(at, own)| {
            let is_lasting = self.still_lacking.is_some_and(|it| !beats(it, own));
            reported < at + REPORT_LASTS && beats(lacking, own) && is_lasting
        });
        by_pings.map(|(_, own)| own).or(by_answer.map(|(_, own)| own))
    }

    fn is_trial_ahead(&self) -> bool {
        self.last_trial.as_ref().is_some_and(|it| it.is_ahead)
    }

    /// Whether a poor answer can be held back any longer.
    fn has_time(
        &self,
        now: Instant,
        (began, until): (Instant, Instant),
        is_at_stake: bool,
    ) -> bool {
        let overtime = (until - began) / OVERTIME_PARTS;
        now < until || is_at_stake && self.is_trial_ahead() && now < until + overtime
    }

    /// Whether to go on holding back a poor answer, which has been ready `since`.
    fn holds(&self, now: Instant, since: Instant, has_fault: bool) -> bool {
        let is_behind = self.ahead.values().any(|it| now < it.at + REPORT_LASTS);
        let trial = self.last_trial.as_ref();
        let is_due = trial.is_none();
        // The first trial of a spell vouches for answers during the later ones.
        let matters = |it: &&Trial| it.pause == *TRIAL_PAUSES.start() || it.is_ahead;
        let is_on = trial
            .filter(matters)
            .is_some_and(|it| !it.has_ended && now < it.at + *TRIAL_PAUSES.start());
        now < since + HOLD && (is_behind || has_fault && is_due) || has_fault && is_on
    }

    /// The querier that had the last trial gets the next only if no other takes it.
    fn wants_trial(&mut self, now: Instant, from: NodeId, is_in_doubt: bool) -> bool {
        let is_due = self.last_trial.as_ref().is_none_or(|last| {
            last.at + last.pause + REPORT_LASTS * u32::from(last.querier == from) <= now
        });
        if is_due {
            let pause = self.last_trial.take().map_or(*TRIAL_PAUSES.start(), |last| 2 * last.pause);
            let pause = pause.min(*TRIAL_PAUSES.end());
            self.last_trial = is_in_doubt.then(|| Trial::new(from, now, pause, (self.spell, 0)));
=======
    async fn tell_roles(self: Arc<Self>) {
        let (mut changes, mut reign) = (self.roles.subscribe(), None);
        changes.mark_changed();
        while changes.changed().await.is_ok() {
            let roles = *changes.borrow_and_update();
            if let Some(new) = roles.reign.filter(|&it| reign.replace(it) != Some(it)) {
                tracing::info!(querier = new.sweeper, new.epoch, "following a new sweeper");
            }
            self.overlay.follow_roles(self.ledger.id(), roles).await;
>>>>>>> draft
        }
    }

    fn step<T>(&self, step: impl FnOnce(&mut Succession<NodeId>, Time) -> T) -> T {
        let mut succession = self.succession();
        let result = step(&mut succession, self.started.elapsed().into());
        let roles = succession.roles();
        self.roles.send_if_modified(|known| std::mem::replace(known, roles) != roles);
        result
    }

    fn succession(&self) -> MutexGuard<'_, Succession<NodeId>> {
        self.succession.lock().expect("nothing panics while holding this")
    }
}

/// A thread that has too much to do reads its pongs late, or loses them. Another querier's would too.
#[derive(Default)]
struct Strain {
    /// When the thread was last looked at, and how long it had run by then.
    seen: (Time, Duration),
    busy_until: Time,
    at_ease: Reach,
}

impl Strain {
    /// While a busy thread is congested, returns what it had gauged before.
    fn correct(&mut self, now: Time, worked: Duration, reach: Reach) -> Reach {
        let (then, had_worked) = std::mem::replace(&mut self.seen, (now, worked));
        if worked.saturating_sub(had_worked) * 2 > now - then {
            self.busy_until = now + BACKLOG_LASTS;
        }
        if self.busy_until <= now || self.at_ease.top_relays == 0 {
            self.at_ease = reach;
        }
        if reach.is_congested { self.at_ease } else { reach }
    }
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_thread_excuses_congestion_but_no_cut() {
        let sound = Reach { top_relays: 6, ..Reach::default() };
        let congested = Reach { loss_percent: 80, is_congested: true, ..sound };
        let gauged = |worked_ms, reach| {
            let (mut strain, ms) = (Strain::default(), Duration::from_millis);
            strain.correct(ms(100).into(), Duration::ZERO, sound);
            strain.correct(ms(200).into(), ms(worked_ms), reach)
        };
<<<<<<< HEAD
        reports.filter(gives_way).collect()
    }

    #[test]
    fn the_leader_gives_way_to_the_querier_that_reaches_most() {
        assert_eq!(handovers(10, |_, from| if from == 4 { 9 } else { 7 }), [(3, 4)]);
    }

    #[test]
    fn a_querier_that_is_ahead_only_briefly_is_not_given_the_lead() {
        assert_eq!(handovers(100, |tick, _| if tick % 4 == 0 { 5 } else { 9 }), []);
    }

    #[test]
    fn trials_grow_rarer_while_the_doubt_lasts_and_start_afresh_after_it() {
        let (mut state, start) = (State::default(), Instant::now());
        let is_granted = |&second: &u64| {
            let is_in_doubt = !(100..200).contains(&second);
            (2..=3).any(|from| {
                state.wants_trial(start + Duration::from_secs(second), from, is_in_doubt)
            })
        };
        assert_eq!(Vec::from_iter((0..210).filter(is_granted)), [0, 5, 15, 35, 75, 200, 205]);
    }

    #[test]
    fn every_querier_gets_a_trial_although_the_nearest_always_offer_first() {
        let (mut state, start) = (State::default(), Instant::now());
        let offers = (0..400).flat_map(|tick| (2..=5).map(move |from| (tick, from)));
        let granted =
            offers.filter(|&(tick, from)| state.wants_trial(start + PING_EVERY * tick, from, true));
        assert_eq!(Vec::from_iter(granted.map(|it| it.1)), [2, 3, 4, 5]);
    }

    #[test]
    fn a_leader_with_a_faulty_link_holds_a_poor_answer_until_the_trial_has_ended() {
        let (mut state, start) = (State::default(), Instant::now());
        let holds = |state: &State, ms| state.holds(start + Duration::from_millis(ms), start, true);
        assert!(!state.holds(start, start, false), "its own links are sound");
        assert!(holds(&state, 100));
        assert!(!holds(&state, 900), "nobody has offered a trial");
        assert!(state.wants_trial(start + PING_EVERY, 2, true));
        assert!(holds(&state, 2000));
        assert!(!holds(&state, 6000), "the querier on trial has died");
        state.last_trial.as_mut().unwrap().has_ended = true;
        assert!(!holds(&state, 200));
    }

    /// Whether a poor answer stands if a trial is ahead from just before its time ends, and the
    /// leader's own sweep takes this long to hear as much.
    fn stands_if_the_leader_draws_level_after(ms: u64) -> bool {
        let (mut state, began) = (State::default(), Instant::now());
        let until = began + Duration::from_millis(2800);
        assert!(state.wants_trial(began + Duration::from_secs(1), 2, true));
        assert!(!state.has_time(until, (began, until), true), "the trial has shown nothing yet");
        state.last_trial.as_mut().unwrap().is_ahead = true;
        let now = until + Duration::from_millis(ms);
        if state.has_time(now, (began, until), true) && state.holds(now, began, true) {
            state.end_trial(2, 0, Gaps::default());
        }
        !state.is_trial_ahead()
    }

    /// Hosts that come back during a trial put it ahead, with no fault of the leader's.
    #[test]
    fn an_answer_is_not_refused_while_the_leader_draws_level_with_a_trial() {
        assert!(stands_if_the_leader_draws_level_after(250), "refused, although the lead stayed");
    }

    #[test]
    // Known bug (degraded): journal/bugs/74-a-leader-that-hears-less.md
    #[should_panic(expected = "refused, although the lead stayed")]
    fn an_answer_is_not_refused_while_the_leader_takes_a_second_to_draw_level_with_a_trial() {
        assert!(stands_if_the_leader_draws_level_after(1000), "refused, although the lead stayed");
    }

    #[test]
    fn a_trial_refutes_only_an_answer_that_lacks_what_it_has_brought() {
        let mut state = State::default();
        assert!(state.wants_trial(Instant::now(), 2, true));
        state.last_trial.as_mut().unwrap().is_ahead = true;
        let slow_store = Answer {
            count: Some(20),
            complement: Some(1980),
            withheld_hosts: vec![String::new(); 20],
            witnesses: 85,
            not_awaited: 3,
            unheard_count: 2,
            ..Answer::default()
        };
        assert!(!state.refutes(&slow_store));
        let narrow_link = Answer { witnesses: 40, not_awaited: 48, ..slow_store };
        let lost_route = Answer { unheard_count: 20, ..Answer::default() };
        assert!(state.refutes(&narrow_link) && state.refutes(&lost_route));
    }

    #[test]
    fn hosts_that_come_back_just_after_a_poor_answer_do_not_move_the_lead() {
        let answered = Instant::now();
        let state = State { last_poor: Some((answered, 15)), ..State::default() };
        let (reported, doubt) = (answered + 4 * PING_EVERY, Some((ReachDoubt::Shortfall, 15)));
        assert_eq!(state.outdone(reported, (0, Gaps::default()), doubt), None, "the lead moved");
    }

    /// A leader whose link is narrow would take seconds to finish its own sweep.
    #[test]
    fn the_lead_moves_once_the_leaders_own_sweep_has_had_its_time_and_lacks_about_as_many() {
        let moves = |(own_sweep, waited_ms)| {
            let still_lacking = still_lacking(own_sweep, Duration::from_millis(waited_ms));
            let (now, doubt) = (Instant::now(), Some((ReachDoubt::Shortfall, 15)));
            let state = State { last_poor: Some((now, 15)), still_lacking, ..State::default() };
            state.outdone(now, (0, Gaps::default()), doubt).is_some()
        };
        let stays = [(None, 0), (Some((200, false)), 50), (Some((2, true)), 600)];
        assert_eq!(stays.map(moves), [false; 3]);
        let gives_way = [(Some((15, true)), 100), (Some((200, false)), 500), (None, 500)];
        assert_eq!(gives_way.map(moves), [true; 3]);
    }

    #[test]
    fn hosts_that_everybody_loses_after_a_trial_has_heard_them_do_not_move_the_lead() {
        let (mut state, now) = (State::default(), Instant::now());
        let is_passed_over = |(began_in, ended_in)| {
            state.last_trial = None;
            state.note_trouble(began_in, 5, Gaps::default());
            assert!(state.wants_trial(now, 2, true));
            state.note_trouble(ended_in, 5, Gaps::default());
            assert!(!state.proves_nothing(Gaps::default(), Some((ReachDoubt::Routes, 5))));
            let proves_nothing = state.proves_nothing(Gaps::default(), Some((ReachDoubt::Late, 5)));
            state.end_trial(2, 0, Gaps::default());
            proves_nothing
        };
        let spells = [(1, 1), (1, 2), (2, 3), (3, 4)];
        assert_eq!(spells.map(is_passed_over), [false, true, false, true]);
    }

    /// No calm sweep has ended the last spell of trouble, so the trial does not pass for outdated.
    #[test]
    // Known bug (degraded): journal/bugs/new-the-lead-moves-between-two-outages.md
    #[should_panic(expected = "the lead moved")]
    fn hosts_that_everybody_loses_just_after_another_outage_do_not_move_the_lead() {
        let (mut state, now) = (State::default(), Instant::now());
        state.note_trouble(1, 1200, Gaps::default());
        assert!(state.wants_trial(now, 2, true));
        state.note_trouble(1, 400, Gaps::default());
        (state.last_poor, state.still_lacking) = (Some((now, 400)), Some(400));
        let (gaps, doubt) = (Gaps::default(), Some((ReachDoubt::Shortfall, 400)));
        let stays =
            state.proves_nothing(gaps, doubt) || state.outdone(now, (0, gaps), doubt).is_none();
        assert!(stays, "the lead moved");
    }

    #[test]
    fn a_trial_does_not_stay_ahead_if_its_querier_hangs_up_before_it_is_judged() {
        let (state, now) = (Mutex::new(State::default()), Instant::now());
        assert!(state.lock().unwrap().wants_trial(now, 2, true));
        state.lock().unwrap().last_trial.as_mut().unwrap().is_ahead = true;
        drop(Judging(&state, 2));
        assert!(!state.lock().unwrap().is_trial_ahead(), "poor answers are refused");
        assert!(state.lock().unwrap().wants_trial(now, 3, true));
        state.lock().unwrap().end_trial(3, 0, Gaps::default());
        drop(Judging(&state, 3));
        assert!(!state.lock().unwrap().wants_trial(now, 4, true), "one that has ended vouches");
    }

    #[test]
    fn a_verified_answer_gives_a_trial_none_of_its_time_for_saving() {
        let (mut state, began) = (State::default(), Instant::now());
        assert!(state.wants_trial(began, 2, true));
        state.last_trial.as_mut().unwrap().is_ahead = true;
        let until = began + Duration::from_millis(3800);
        let waits = [Status::Verified, Status::Suspect].map(|status| {
            let is_at_stake = is_refused_if_cut_short(&Answer { status, ..Answer::default() });
            state.has_time(until, (began, until), is_at_stake)
        });
        assert_eq!(waits, [false, true]);
    }

    #[test]
    fn a_leader_that_finds_a_store_lost_only_after_the_trial_does_not_finish_its_own_sweep() {
        let (mut state, now) = (State::default(), Instant::now());
        let found = [(2, 0), (0, 1), (2, 1)].map(|(top_relays, stores)| {
            state.note_trouble(1, 0, Gaps { top_relays, stores });
            state.outdone(now, (0, Gaps::default()), Some((ReachDoubt::Late, 16)))
        });
        assert_eq!(found, [None, None, Some(16)]);
    }

    #[test]
    fn a_leader_that_gave_way_does_not_pause_longer_between_trials_when_it_leads_again() {
        let (mut state, start) = (State::default(), Instant::now());
        assert!(state.wants_trial(start, 2, true));
        state.give_way(start);
        for second in [30, 35] {
            assert!(state.wants_trial(start + Duration::from_secs(second), second % 4, true));
        }
    }

    /// Whether a poor answer waits for a new trial, a second after one in spell 1 lacked 100 hosts.
    fn is_tried_again(spell: u32, lacking: u32, gaps: Gaps) -> bool {
        let (mut state, start) = (State::default(), Instant::now());
        state.note_trouble(1, 100, Gaps::default());
        assert!(state.wants_trial(start, 2, true));
        state.end_trial(2, 100, Gaps { top_relays: 1, stores: 1 });
        let now = start + Duration::from_secs(1);
        state.note_trouble(spell, lacking, gaps);
        state.holds(now, now, true) && state.wants_trial(now, 3, true)
    }

    #[test]
    fn trouble_that_is_new_or_far_worse_ends_the_pause_after_a_trial() {
        let cases = [(1, 100), (1, 190), (1, 10), (1, 210), (2, 100)];
        let found = cases.map(|(spell, lacking)| is_tried_again(spell, lacking, Gaps::default()));
        assert_eq!(found, [false, false, false, true, true]);
    }

    #[test]
    fn a_trial_does_not_vouch_for_a_store_that_is_lost_with_a_top_relay_that_it_reached() {
        let found = [(2, 2), (1, 2), (2, 1)]
            .map(|(top_relays, stores)| is_tried_again(1, 105, Gaps { top_relays, stores }));
        assert_eq!(found, [true, false, false]);
    }

    #[test]
    fn relays_that_hide_from_each_leader_in_turn_move_the_lead_ever_more_rarely() {
        let (mut state, start) = (State::default(), Instant::now());
        let moves = |&second: &u64| {
            let now = start + Duration::from_secs(second);
            state.note_trouble(1, 100, Gaps::default());
            let moves = state.wants_trial(now, 2, true);
            if let Some(Trial { pause, .. }) = state.last_trial.take_if(|_| moves) {
                state.won_trial(now, 1, (1, pause));
                assert!(!state.holds(now, now, true), "two leaders in a row have seen it");
            }
            moves
        };
        assert_eq!(Vec::from_iter((0..100).filter(moves)), [0, 5, 15, 35, 75]);
    }

    /// Each leader in turn then seems to have a link that has just failed.
    #[test]
    // Known bug (degraded): journal/bugs/74-a-leader-that-hears-less.md
    #[should_panic(expected = "the lead moved every time")]
    fn relays_that_let_a_sweep_through_between_moves_of_the_lead_move_it_ever_more_rarely() {
        let (mut state, start) = (State::default(), Instant::now());
        let moves = |&spell: &u32| {
            let now = start + Duration::from_secs(10) * spell;
            state.note_trouble(spell, 100, Gaps::default());
            let moves = state.wants_trial(now, 2, true);
            if let Some(Trial { pause, .. }) = state.last_trial.take_if(|_| moves) {
                state.won_trial(now, 1, (spell, pause));
            }
            moves
        };
        assert!((0..10).filter(moves).count() < 10, "the lead moved every time");
    }

    #[test]
    fn a_leader_that_hears_nobody_gives_way_for_that_alone_only_if_no_trial_is_offered() {
        for is_offered in [true, false] {
            let (mut state, now) = (State { routed_stores: 5, ..State::default() }, Instant::now());
            state.offered_at = is_offered.then_some(now);
            assert_eq!((0..10).any(|_| state.take_report(now, 2, 5)), !is_offered);
        }
    }

    /// Or one with lossy links would hand the lead back to the querier that it has just outdone.
    #[test]
    fn the_winner_of_a_trial_is_the_fittest_for_minutes_unless_it_gives_way() {
        let (mut state, now) = (State { own_stores: 5, ..State::default() }, Instant::now());
        let others = state.fitness(now);
        state.won_trial(now, 1, (1, *TRIAL_PAUSES.start()));
        let is_fittest = |minutes| state.fitness(now + Duration::from_mins(minutes)) > others;
        assert_eq!([0, 4, 6].map(is_fittest), [true, true, false]);
        state.give_way(now);
        assert_eq!(state.fitness(now), others);
    }

    #[test]
    fn a_querier_gives_way_at_most_once_in_three_seconds() {
        assert_eq!(handovers(70, |_, _| 9), [(3, 2), (33, 2), (63, 2)]);
||||||| 9816bd34
        reports.filter(gives_way).collect()
    }

    #[test]
    fn the_leader_gives_way_to_the_querier_that_reaches_most() {
        assert_eq!(handovers(10, |_, from| if from == 4 { 9 } else { 7 }), [(3, 4)]);
    }

    #[test]
    fn a_querier_that_is_ahead_only_briefly_is_not_given_the_lead() {
        assert_eq!(handovers(100, |tick, _| if tick % 4 == 0 { 5 } else { 9 }), []);
    }

    #[test]
    fn trials_grow_rarer_while_the_doubt_lasts_and_start_afresh_after_it() {
        let (mut state, start) = (State::default(), Instant::now());
        let is_granted = |&second: &u64| {
            let is_in_doubt = !(100..200).contains(&second);
            (2..=3).any(|from| {
                state.wants_trial(start + Duration::from_secs(second), from, is_in_doubt)
            })
        };
        assert_eq!(Vec::from_iter((0..210).filter(is_granted)), [0, 5, 15, 35, 75, 200, 205]);
    }

    #[test]
    fn a_leader_with_a_faulty_link_holds_a_poor_answer_until_the_trial_has_ended() {
        let (mut state, start) = (State::default(), Instant::now());
        let holds = |state: &State, ms| state.holds(start + Duration::from_millis(ms), start, true);
        assert!(!state.holds(start, start, false), "its own links are sound");
        assert!(holds(&state, 100));
        assert!(!holds(&state, 900), "nobody has offered a trial");
        assert!(state.wants_trial(start + PING_EVERY, 2, true));
        assert!(holds(&state, 2000));
        assert!(!holds(&state, 6000), "the querier on trial has died");
        state.last_trial.as_mut().unwrap().has_ended = true;
        assert!(!holds(&state, 200));
    }

    /// Whether a poor answer stands if a trial is ahead from just before its time ends, and the
    /// leader's own sweep takes this long to hear as much.
    fn stands_if_the_leader_draws_level_after(ms: u64) -> bool {
        let (mut state, began) = (State::default(), Instant::now());
        let until = began + Duration::from_millis(2800);
        assert!(state.wants_trial(began + Duration::from_secs(1), 2, true));
        assert!(!state.has_time(until, (began, until), true), "the trial has shown nothing yet");
        state.last_trial.as_mut().unwrap().is_ahead = true;
        let now = until + Duration::from_millis(ms);
        if state.has_time(now, (began, until), true) && state.holds(now, began, true) {
            state.end_trial(2, 0, Gaps::default());
        }
        !state.is_trial_ahead()
    }

    /// Hosts that come back during a trial put it ahead, with no fault of the leader's.
    #[test]
    fn an_answer_is_not_refused_while_the_leader_draws_level_with_a_trial() {
        assert!(stands_if_the_leader_draws_level_after(250), "refused, although the lead stayed");
    }

    #[test]
    #[should_panic(expected = "refused, although the lead stayed")]
    fn nor_is_it_if_the_leaders_sweep_takes_a_second() {
        assert!(stands_if_the_leader_draws_level_after(1000), "refused, although the lead stayed");
    }

    #[test]
    fn hosts_that_come_back_just_after_a_poor_answer_do_not_move_the_lead() {
        let answered = Instant::now();
        let state = State { last_poor: Some((answered, 15)), ..State::default() };
        let (reported, doubt) = (answered + 4 * PING_EVERY, Some((ReachDoubt::Shortfall, 15)));
        assert_eq!(state.outdone(reported, (0, Gaps::default()), doubt), None, "the lead moved");
    }

    /// A leader whose link is narrow would take seconds to finish its own sweep.
    #[test]
    fn the_lead_moves_once_the_leaders_own_sweep_has_had_its_time_and_lacks_about_as_many() {
        let moves = |(own_sweep, waited_ms)| {
            let still_lacking = still_lacking(own_sweep, Duration::from_millis(waited_ms));
            let (now, doubt) = (Instant::now(), Some((ReachDoubt::Shortfall, 15)));
            let state = State { last_poor: Some((now, 15)), still_lacking, ..State::default() };
            state.outdone(now, (0, Gaps::default()), doubt).is_some()
        };
        let stays = [(None, 0), (Some((200, false)), 50), (Some((2, true)), 600)];
        assert_eq!(stays.map(moves), [false; 3]);
        let gives_way = [(Some((15, true)), 100), (Some((200, false)), 500), (None, 500)];
        assert_eq!(gives_way.map(moves), [true; 3]);
    }

    #[test]
    fn hosts_that_everybody_loses_after_a_trial_has_heard_them_do_not_move_the_lead() {
        let (mut state, now) = (State::default(), Instant::now());
        let is_passed_over = |(began_in, ended_in)| {
            state.last_trial = None;
            state.note_trouble(began_in, 5, Gaps::default());
            assert!(state.wants_trial(now, 2, true));
            state.note_trouble(ended_in, 5, Gaps::default());
            assert!(!state.proves_nothing(Gaps::default(), Some((ReachDoubt::Routes, 5))));
            let proves_nothing = state.proves_nothing(Gaps::default(), Some((ReachDoubt::Late, 5)));
            state.end_trial(2, 0, Gaps::default());
            proves_nothing
        };
        let spells = [(1, 1), (1, 2), (2, 3), (3, 4)];
        assert_eq!(spells.map(is_passed_over), [false, true, false, true]);
    }

    /// No calm sweep has ended the last spell of trouble, so the trial does not pass for outdated.
    #[test]
    #[should_panic(expected = "the lead moved")]
    fn nor_do_they_just_after_another_outage() {
        let (mut state, now) = (State::default(), Instant::now());
        state.note_trouble(1, 1200, Gaps::default());
        assert!(state.wants_trial(now, 2, true));
        state.note_trouble(1, 400, Gaps::default());
        (state.last_poor, state.still_lacking) = (Some((now, 400)), Some(400));
        let (gaps, doubt) = (Gaps::default(), Some((ReachDoubt::Shortfall, 400)));
        let stays =
            state.proves_nothing(gaps, doubt) || state.outdone(now, (0, gaps), doubt).is_none();
        assert!(stays, "the lead moved");
    }

    #[test]
    fn a_trial_does_not_stay_ahead_if_its_querier_hangs_up_before_it_is_judged() {
        let (state, now) = (Mutex::new(State::default()), Instant::now());
        assert!(state.lock().unwrap().wants_trial(now, 2, true));
        state.lock().unwrap().last_trial.as_mut().unwrap().is_ahead = true;
        drop(Judging(&state, 2));
        assert!(!state.lock().unwrap().is_trial_ahead(), "poor answers are refused");
        assert!(state.lock().unwrap().wants_trial(now, 3, true));
        state.lock().unwrap().end_trial(3, 0, Gaps::default());
        drop(Judging(&state, 3));
        assert!(!state.lock().unwrap().wants_trial(now, 4, true), "one that has ended vouches");
    }

    #[test]
    fn a_verified_answer_gives_a_trial_none_of_its_time_for_saving() {
        let (mut state, began) = (State::default(), Instant::now());
        assert!(state.wants_trial(began, 2, true));
        state.last_trial.as_mut().unwrap().is_ahead = true;
        let until = began + Duration::from_millis(3800);
        let waits = [Status::Verified, Status::Suspect].map(|status| {
            let is_at_stake = is_refused_if_cut_short(&Answer { status, ..Answer::default() });
            state.has_time(until, (began, until), is_at_stake)
        });
        assert_eq!(waits, [false, true]);
    }

    #[test]
    fn a_leader_that_finds_a_store_lost_only_after_the_trial_does_not_finish_its_own_sweep() {
        let (mut state, now) = (State::default(), Instant::now());
        let found = [(2, 0), (0, 1), (2, 1)].map(|(top_relays, stores)| {
            state.note_trouble(1, 0, Gaps { top_relays, stores });
            state.outdone(now, (0, Gaps::default()), Some((ReachDoubt::Late, 16)))
        });
        assert_eq!(found, [None, None, Some(16)]);
    }

    #[test]
    fn a_leader_that_gave_way_does_not_pause_longer_between_trials_when_it_leads_again() {
        let (mut state, start) = (State::default(), Instant::now());
        assert!(state.wants_trial(start, 2, true));
        state.give_way(start);
        for second in [30, 35] {
            assert!(state.wants_trial(start + Duration::from_secs(second), second % 4, true));
        }
    }

    /// Whether a poor answer waits for a new trial, a second after one in spell 1 lacked 100 hosts.
    fn is_tried_again(spell: u32, lacking: u32, gaps: Gaps) -> bool {
        let (mut state, start) = (State::default(), Instant::now());
        state.note_trouble(1, 100, Gaps::default());
        assert!(state.wants_trial(start, 2, true));
        state.end_trial(2, 100, Gaps { top_relays: 1, stores: 1 });
        let now = start + Duration::from_secs(1);
        state.note_trouble(spell, lacking, gaps);
        state.holds(now, now, true) && state.wants_trial(now, 3, true)
    }

    #[test]
    fn trouble_that_is_new_or_far_worse_ends_the_pause_after_a_trial() {
        let cases = [(1, 100), (1, 190), (1, 10), (1, 210), (2, 100)];
        let found = cases.map(|(spell, lacking)| is_tried_again(spell, lacking, Gaps::default()));
        assert_eq!(found, [false, false, false, true, true]);
    }

    #[test]
    fn a_trial_does_not_vouch_for_a_store_that_is_lost_with_a_top_relay_that_it_reached() {
        let found = [(2, 2), (1, 2), (2, 1)]
            .map(|(top_relays, stores)| is_tried_again(1, 105, Gaps { top_relays, stores }));
        assert_eq!(found, [true, false, false]);
    }

    #[test]
    fn relays_that_hide_from_each_leader_in_turn_move_the_lead_ever_more_rarely() {
        let (mut state, start) = (State::default(), Instant::now());
        let moves = |&second: &u64| {
            let now = start + Duration::from_secs(second);
            state.note_trouble(1, 100, Gaps::default());
            let moves = state.wants_trial(now, 2, true);
            if let Some(Trial { pause, .. }) = state.last_trial.take_if(|_| moves) {
                state.won_trial(now, 1, (1, pause));
                assert!(!state.holds(now, now, true), "two leaders in a row have seen it");
            }
            moves
        };
        assert_eq!(Vec::from_iter((0..100).filter(moves)), [0, 5, 15, 35, 75]);
    }

    /// Each leader in turn then seems to have a link that has just failed.
    #[test]
    #[should_panic(expected = "the lead moved every time")]
    fn they_do_so_even_if_they_let_a_sweep_through_between_the_moves() {
        let (mut state, start) = (State::default(), Instant::now());
        let moves = |&spell: &u32| {
            let now = start + Duration::from_secs(10) * spell;
            state.note_trouble(spell, 100, Gaps::default());
            let moves = state.wants_trial(now, 2, true);
            if let Some(Trial { pause, .. }) = state.last_trial.take_if(|_| moves) {
                state.won_trial(now, 1, (spell, pause));
            }
            moves
        };
        assert!((0..10).filter(moves).count() < 10, "the lead moved every time");
    }

    #[test]
    fn a_leader_that_hears_nobody_gives_way_for_that_alone_only_if_no_trial_is_offered() {
        for is_offered in [true, false] {
            let (mut state, now) = (State { routed_stores: 5, ..State::default() }, Instant::now());
            state.offered_at = is_offered.then_some(now);
            assert_eq!((0..10).any(|_| state.take_report(now, 2, 5)), !is_offered);
        }
    }

    #[test]
    fn a_querier_gives_way_at_most_once_in_three_seconds() {
        assert_eq!(handovers(70, |_, _| 9), [(3, 2), (33, 2), (63, 2)]);
=======
        assert_eq!([gauged(90, congested), gauged(10, congested)], [sound, congested]);
        assert_eq!(gauged(90, Reach::default()), Reach::default());
>>>>>>> draft
    }
}
