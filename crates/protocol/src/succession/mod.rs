//! Which querier is the sweeper, and which is its successor.
//!
//! 1. Queriers send each other beats. All follow the newest *reign* that any beat tells of.
//! 2. The sweeper names a successor, to which it copies its sweeps.
//! 3. Once a majority has missed the sweeper's beats, the successor begins a reign. If that is lost
//!    too, the others do in turn. Beats do not depend on sweeps, so no overload leads to this.
//! 4. The sweeper hands over when another is clearly fitter, or when it must stop. It finishes its open
//!    sweeps itself, unless their answers are in danger there.
//!
//! No answer relies on there being only one sweeper. A mistake here costs only time.

mod fitness;

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

pub use self::fitness::Readiness;
use self::fitness::{Fitness, Lead};
use crate::{Reach, Time, tuning::TUNING};

/// The sweeper beats this often, and so does a querier that has begun to miss it.
pub const TICK: Duration = Duration::from_millis(50);
const RESTING_BEAT: Duration = Duration::from_millis(190);
/// The successor takes over after this much silence, if a majority has had `MISSED_AFTER`.
pub const TAKEN_OVER_AFTER: Duration = Duration::from_millis(300);
const MISSED_AFTER: Duration = Duration::from_millis(200);
/// Each further querier waits this much longer, to hear whether an earlier one has taken over.
const TURN: Duration = Duration::from_millis(200);
const OUT_OF_TOUCH_AFTER: Duration = Duration::from_millis(1000);
/// Queriers notice a relay's failure or return at slightly different moments, so a lead must last.
const WIDE_LEAD_FOR: Duration = Duration::from_millis(450);
const SLIGHT_LEAD_FOR: Duration = Duration::from_secs(3);
/// A querier that was handed the role keeps it for this long, or five times that against a slight
/// lead. That bounds what relays can do by answering only some queriers' pings.
const REST: Duration = Duration::from_secs(3);
/// The rest triples, up to this, with each sweeper in a row that was outdone from its start.
const LONGEST_REST: Duration = Duration::from_secs(120);
/// A link's loss is taken over about this many beats. An outage that is over counts for little.
const BEATS_WEIGHED: f32 = 32.0;
const LONGEST_RUN_OF_LOSSES: u32 = 3;
/// Congestion that follows the role from one querier to the next is the load's doing. For this long, it is
/// no reason to move the role again.
const LOAD_BLAMED_FOR: Duration = Duration::from_secs(600);
/// Round trips that differ by less than this may be within one site.
const SAME_DISTANCE: Duration = Duration::from_millis(10);

/// One querier's part. Call [`Self::tick`] every [`TICK`], on a thread that nothing else holds up.
pub struct Succession<Id> {
    own: Id,
    run: u32,
    peers: BTreeMap<Id, Option<Peer<Id>>>,
    fitness: Fitness,
    reign: Option<Reign<Id>>,
    successor: Option<Id>,
    /// When the sweeper last showed that it is at work, or its reign became known.
    sweeper_seen_at: Time,
    handed_at: Option<Time>,
    /// This reign's, and when its sweeper was last outdone.
    rest: Duration,
    outdone_at: Time,
    blames_load_until: Time,
    /// Whether this querier's answers are poor, and another's were too.
    blames_fleet: bool,
    is_retiring: bool,
    /// Until when it may have open sweeps from before it handed over.
    finishes_until: Time,
    ticked_at: Time,
    /// How many beats have been sent, and when the next is due.
    beats: u32,
    beat_at: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reign<Id> {
    pub epoch: u32,
    pub sweeper: Id,
    /// The last sweeper, if its open sweeps stay with it.
    pub retiring: Option<Id>,
}

/// What a querier knows of the roles.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Roles<Id> {
    pub reign: Option<Reign<Id>>,
    /// The reign's sweeper, while it is heard and has a majority.
    pub sweeper: Option<Id>,
    pub successor: Option<Id>,
    /// The reign's retiring sweeper, while it is heard.
    pub finishing: Option<Id>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Beat<Id> {
    number: u32,
    stamp: Stamp,
    /// The receiver's latest stamp, and how long ago it came.
    echo: Option<(Stamp, Duration)>,
    reign: Option<Reign<Id>>,
    successor: Option<Id>,
    rest: Duration,
    misses_sweeper: bool,
    fitness: Fitness,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Stamp {
    run: u32,
    micros: u64,
}

struct Peer<Id> {
    latest: Beat<Id>,
    heard_at: Time,
    hears_us: bool,
    trip: Option<Duration>,
    /// The share of its beats that are lost or overtaken.
    loss: f32,
    /// Since when it has led this querier by each [`Lead`], or more.
    leads_since: [Option<Time>; 3],
}

impl<Id: Copy + Ord> Succession<Id> {
    /// `run` must differ from that of the querier's last start.
    pub fn new(own: Id, all: impl IntoIterator<Item = Id>, run: u32) -> Self {
        let peers = all.into_iter().filter(|&it| it != own).map(|it| (it, None)).collect();
        let (fitness, sweeper_seen_at, ticked_at, beats, beat_at) = Default::default();
        let (reign, successor, handed_at) = (None, None, None);
        Self {
            own,
            run,
            peers,
            fitness,
            reign,
            successor,
            sweeper_seen_at,
            handed_at,
            rest: REST,
            outdone_at: Time::default(),
            blames_load_until: Time::default(),
            blames_fleet: false,
            is_retiring: false,
            finishes_until: Time::default(),
            ticked_at,
            beats,
            beat_at,
        }
    }

    pub fn roles(&self) -> Roles<Id> {
        let is_seen = self.ticked_at - self.sweeper_seen_at < OUT_OF_TOUCH_AFTER;
        let sweeper = self.reign.map(|it| it.sweeper).filter(|_| is_seen);
        let is_at_work = |id: &Id| match self.peers.get(id) {
            None => self.is_finishing(),
            Some(peer) => {
                peer.as_ref().is_some_and(|it| self.ticked_at - it.heard_at < TAKEN_OVER_AFTER)
            }
        };
        let finishing = self.reign.and_then(|it| it.retiring).filter(is_at_work);
        Roles { reign: self.reign, sweeper, successor: self.successor, finishing }
    }

    /// This querier is about to stop, and is never offered the role again.
    pub fn retire(&mut self) {
        (self.is_retiring, self.fitness.readiness) = (true, Readiness::Unable);
    }

    pub fn set_fitness(&mut self, readiness: Readiness, fleet: Reach) {
        let readiness = if self.is_retiring { Readiness::Unable } else { readiness };
        self.fitness = Fitness { readiness, fleet, ..self.fitness };
    }

    pub fn set_poorly_linked(&mut self, is_poorly_linked: bool) {
        self.fitness.is_poorly_linked = is_poorly_linked;
    }

    /// Begins the first reign, unless a majority may know of one. Only the ledger's leader is to call
    /// it, with an epoch above any that the fleet has seen.
    pub fn found(&mut self, now: Time, epoch: u32) {
        if self.reign.is_none() && self.can_sweep(self.fitness) {
            self.follow(now, Reign { epoch, sweeper: self.own, retiring: None });
        }
    }

    pub fn hear(&mut self, now: Time, from: Id, beat: Beat<Id>) {
        if let Some(reign) = beat.reign.filter(|&it| Some(it) > self.reign) {
            self.follow(now, reign);
            self.handed_at = (reign.sweeper == self.own).then_some(now);
            self.rest = beat.rest;
            if beat.fitness.fleet.is_congested {
                self.blames_load_until = now + LOAD_BLAMED_FOR;
            }
        }
        let Some(peer) = self.peers.get_mut(&from) else { return };
        let (trip, loss, leads_since) = Default::default();
        let new = Peer { latest: beat, heard_at: now, hears_us: false, trip, loss, leads_since };
        peer.take_if(|it| it.latest.stamp.run != beat.stamp.run);
        let peer = peer.get_or_insert(new);
        if peer.latest.number <= beat.number {
            peer.take(now, beat, self.run);
        }
        let is_sweeper =
            beat.reign == self.reign && beat.reign.is_some_and(|it| it.sweeper == from);
        let (hears_us, latest) = (peer.hears_us, peer.latest);
        if is_sweeper && hears_us && latest.fitness.peers >= self.peers_for_majority() {
            (self.sweeper_seen_at, self.successor) = (now, latest.successor);
        }
    }

    /// Returns the beats to send. Any may be lost, or overtake another.
    pub fn tick(&mut self, now: Time) -> Vec<(Id, Beat<Id>)> {
        self.allow_for_own_pause(now);
        let mut losses = Vec::from_iter(self.in_touch().map(|(_, it)| (it.loss * 100.0) as u8));
        losses.sort_unstable();
        self.fitness.peers = losses.len();
        self.fitness.peer_loss_percent =
            losses.into_iter().take(self.peers_for_majority()).next_back().unwrap_or(0);
        if self.is_turn_to_take_over(now) {
            self.begin_reign(now, self.own, false);
        }
        let is_sweeper = self.reign.is_some_and(|it| it.sweeper == self.own);
        if is_sweeper {
            self.rule(now);
        }
        let silence = now - self.sweeper_seen_at;
        let is_anxious = (2 * TICK..2 * OUT_OF_TOUCH_AFTER).contains(&silence);
        if now < self.beat_at && !is_sweeper && !is_anxious && !self.is_finishing() {
            return Vec::new();
        }
        (self.beats, self.beat_at) = (self.beats + 1, now + RESTING_BEAT);
        let beat = |peer: &Option<Peer<Id>>| Beat {
            number: self.beats,
            stamp: Stamp { run: self.run, micros: now.micros },
            echo: peer.as_ref().map(|it| (it.latest.stamp, now - it.heard_at)),
            reign: self.reign,
            successor: self.successor,
            rest: self.rest,
            misses_sweeper: silence >= MISSED_AFTER,
            fitness: self.fitness,
        };
        self.peers.iter().map(|(&id, peer)| (id, beat(peer))).collect()
    }

    fn is_finishing(&self) -> bool {
        self.is_retiring || self.ticked_at < self.finishes_until
    }

    /// A querier that was itself frozen has had no chance to hear the others.
    fn allow_for_own_pause(&mut self, now: Time) {
        let pause = (now - std::mem::replace(&mut self.ticked_at, now)).saturating_sub(2 * TICK);
        let heard = self.peers.values_mut().flatten().map(|it| &mut it.heard_at);
        heard.chain([&mut self.sweeper_seen_at]).for_each(|at| *at = now.min(*at + pause));
    }

    fn is_turn_to_take_over(&self, now: Time) -> bool {
        let Some(reign) = self.reign.filter(|it| it.sweeper != self.own) else { return false };
        let missing = || {
            self.in_touch()
                .filter(move |(_, it)| it.latest.misses_sweeper && it.latest.reign == Some(reign))
        };
        let before =
            missing().filter(|&(id, it)| id < self.own && self.can_sweep(it.latest.fitness));
        let turn = if self.successor == Some(self.own) { 0 } else { 1 + before.count() as u32 };
        self.can_sweep(self.fitness)
            && missing().count() >= self.peers_for_majority()
            && now - self.sweeper_seen_at >= TAKEN_OVER_AFTER + TURN * turn
    }

    /// The sweeper's part of a tick. A rival is first made the successor, so that it has the open sweeps.
    fn rule(&mut self, now: Time) {
        if self.fitness.peers >= self.peers_for_majority() {
            self.sweeper_seen_at = now;
        }
        // If two queriers have heard nobody, it is the fleet that is dark.
        let mut own = self.fitness;
        own.fleet.is_deaf &= !self.in_touch().any(|(_, it)| it.latest.fitness.fleet.is_deaf);
        // So too if both answer poorly. The role then stays until this one has answered well.
        let fares_badly = |it: Reach| it.answers_poorly || it.is_deaf;
        self.blames_fleet = own.fleet.answers_poorly
            && (self.blames_fleet
                || self.in_touch().any(|it| fares_badly(it.1.latest.fitness.fleet)));
        own.fleet.answers_poorly &= !self.blames_fleet;
        let is_overloaded = own.fleet.is_congested && now < self.blames_load_until;
        for peer in self.peers.values_mut().flatten() {
            if is_overloaded {
                own.fleet = peer.latest.fitness.fleet;
            }
            let lead =
                if peer.is_in_touch(now) { peer.latest.fitness.lead_over(own) } else { Lead::None };
            for (since, least) in
                peer.leads_since.iter_mut().zip([Lead::Slight, Lead::Wide, Lead::Certain])
            {
                *since = since.or(Some(now)).filter(|_| lead >= least);
            }
        }
        if self.in_touch().any(|(_, it)| it.leads_since[0].is_some()) {
            self.outdone_at = now;
        } else if now - self.outdone_at >= REST {
            self.rest = REST;
        }
        let is_due_by = |peer: &Peer<Id>, at: Time| {
            let terms = [
                (SLIGHT_LEAD_FOR, self.rest.max(5 * REST)),
                (WIDE_LEAD_FOR, self.rest),
                (Duration::ZERO, self.rest),
            ];
            peer.leads_since.iter().zip(terms).any(|(since, (lasting, rest))| {
                since.is_some_and(|it| it + lasting <= at)
                    && self.handed_at.is_none_or(|it| it + rest <= at)
            })
        };
        let rivals = self.candidates().filter(|(_, it)| is_due_by(it, now + TAKEN_OVER_AFTER));
        let rival = self.fittest(rivals).into_iter().max_by_key(|it| Some(it.0) == self.successor);
        // Only a beat from after the lead has lasted shows that the rival is still there.
        let must_go = self.fitness.readiness == Readiness::Unable
            || rival.is_some_and(|(_, it)| is_due_by(it, it.heard_at));
        if let Some((_, rival)) = rival.filter(|_| must_go) {
            tracing::warn!(?own, other = ?rival.latest.fitness, "handing over to a fitter querier");
        }
        // Resuming a sweep costs it time, which a slight lead does not make up.
        let is_sound = rival.is_some_and(|(_, it)| it.leads_since[1].is_none())
            && !self.fitness.fleet.answers_poorly;
        self.successor = rival.map(|it| it.0).or_else(|| self.choose_successor());
        if let Some(successor) = self.successor.filter(|_| must_go) {
            let is_at_once = self.handed_at.is_some_and(|it| now - it < self.rest + WIDE_LEAD_FOR);
            let is_chased = is_at_once && self.fitness.readiness == Readiness::Ready;
            let rest = if is_chased { LONGEST_REST.min(3 * self.rest) } else { REST };
            self.begin_reign(now, successor, is_sound || self.is_retiring);
            self.rest = rest;
        }
    }

    /// No site should have a majority, so the peer that completes the nearest majority is in another
    /// site. A change costs a copy of everything, so the present one stays unless it is clearly worse.
    fn choose_successor(&self) -> Option<Id> {
        let mut trips = Vec::from_iter(self.in_touch().filter_map(|(_, it)| it.trip));
        trips.sort_unstable();
        let wanted = trips.into_iter().take(self.peers_for_majority()).next_back()?;
        let rank = |&(id, peer): &(Id, &Peer<Id>)| {
            let trip = peer.trip.unwrap_or_default();
            let is_next_door = 2 * trip + SAME_DISTANCE < wanted;
            let is_far = trip > 2 * wanted + SAME_DISTANCE;
            let is_unfit = self.fitness.lead_over(peer.latest.fitness) >= Lead::Wide;
            (is_unfit, is_next_door, is_far, Some(id) != self.successor, trip.abs_diff(wanted))
        };
        self.candidates().min_by_key(rank).map(|it| it.0)
    }

    /// The successor has the open sweeps, which outweighs a slight lead.
    fn fittest<'a>(
        &self,
        some: impl Iterator<Item = (Id, &'a Peer<Id>)>,
    ) -> Vec<(Id, &'a Peer<Id>)> {
        let all = Vec::from_iter(some);
        let is_outdone = |&(id, peer): &(Id, &Peer<Id>)| {
            let allowed = if Some(id) == self.successor { Lead::Slight } else { Lead::None };
            all.iter().any(|it| it.1.latest.fitness.lead_over(peer.latest.fitness) > allowed)
        };
        all.iter().copied().filter(|it| !is_outdone(it)).collect()
    }

    fn begin_reign(&mut self, now: Time, sweeper: Id, keeps_its_sweeps: bool) {
        if keeps_its_sweeps {
            self.finishes_until = now + TUNING.sweep_lifetime;
        }
        let epoch = self.reign.map_or(0, |it| it.epoch).saturating_add(1);
        self.follow(now, Reign { epoch, sweeper, retiring: keeps_its_sweeps.then_some(self.own) });
    }

    fn follow(&mut self, now: Time, reign: Reign<Id>) {
        (self.reign, self.successor, self.handed_at) = (Some(reign), None, None);
        (self.sweeper_seen_at, self.beat_at) = (now, now);
        (self.rest, self.outdone_at, self.blames_fleet) = (REST, now, false);
        self.peers.values_mut().flatten().for_each(|it| it.leads_since = [None; 3]);
    }

    fn in_touch(&self) -> impl Iterator<Item = (Id, &Peer<Id>)> {
        let known = self.peers.iter().filter_map(|(&id, it)| Some((id, it.as_ref()?)));
        known.filter(|(_, it)| it.is_in_touch(self.ticked_at))
    }

    fn candidates(&self) -> impl Iterator<Item = (Id, &Peer<Id>)> {
        self.in_touch().filter(|(_, it)| self.can_sweep(it.latest.fitness))
    }

    fn can_sweep(&self, fitness: Fitness) -> bool {
        fitness.readiness > Readiness::Unable && fitness.peers >= self.peers_for_majority()
    }

    fn peers_for_majority(&self) -> usize {
        self.peers.len().div_ceil(2)
    }
}

impl<Id> Peer<Id> {
    fn is_in_touch(&self, now: Time) -> bool {
        self.hears_us && now - self.heard_at < OUT_OF_TOUCH_AFTER
    }

    fn take(&mut self, now: Time, beat: Beat<Id>, own_run: u32) {
        let kept = |beats: u32| (1.0 - 1.0 / BEATS_WEIGHED).powi(beats as i32);
        let missed =
            (beat.number - self.latest.number).saturating_sub(1).min(LONGEST_RUN_OF_LOSSES);
        self.loss = (1.0 - (1.0 - self.loss) * kept(missed)) * kept(1);
        let echo = beat.echo.filter(|it| it.0.run == own_run && it.1 < OUT_OF_TOUCH_AFTER);
        if let Some((Stamp { micros, .. }, held)) = echo {
            let sample = (now - (Time { micros } + held)).min(OUT_OF_TOUCH_AFTER);
            self.trip = Some(self.trip.map_or(sample, |old| (old * 15 + sample) / 16));
        }
        (self.latest, self.heard_at, self.hears_us) = (beat, now, echo.is_some());
    }
}

#[cfg(test)]
mod tests;
