//! What the querier has learned about the fleet from earlier sweeps. None of it can change a count,
//! and after a restart it is learned again within a sweep or two.

mod account;
mod briefs;
mod lately;
mod lessons;

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tallyproof_registry::{AgentId, Registry, RelayId, StoreId};
use tallyproof_sketch::{AgentSet, Proof};

use self::lately::{Lately, ON_TRIAL_FOR};
pub use self::{
    account::{Account, Roll},
    lessons::Lessons,
};
use super::{
    Topology,
    blame::{ChangedPaths, CutOffStores, Droppers, Forgers},
    overload::Overload,
    pace::Limits,
    pings::Pings,
    receipts::{Absences, Presence},
    runs::Runs,
    trouble::Trouble,
};
use crate::{
    Time,
    timing::Estimate,
    tuning::TUNING,
    wire::{Definitions, Form, Hint, MovedStore, PartId, Readings, Route, Seats},
};

/// A check-in waits up to 15 s for its batch, and as long again for the sweeper's review. A host that has
/// only knocked so far may lose several knocks in a row.
const RETURN_SAVED_WITHIN: Duration = Duration::from_secs(125);

/// A slow host is forgotten once it has not been overdue for this long.
const SLOW_FOR: Duration = Duration::from_secs(600);

/// A querier that has not swept for this long has not been leading, and cannot know who is slow.
const OUT_OF_TOUCH_AFTER: Duration = Duration::from_secs(60);

/// It takes about this many sweeps to show that a fleet has no slow hosts.
const SWEEPS_TO_TRUST: u8 = 10;

#[derive(Default)]
pub struct FleetState {
    pub indicators: Hint,
    pub definitions: Definitions,
    /// The latest epoch of a sweeper that this querier knows of.
    pub term: u32,
    pub last_heard: LastHeard,
    /// When the sweep behind `last_heard` began, if it was this querier's own. Its date may be wrong.
    pub own_sweep: Option<Time>,
    /// For each silent host that this querier itself saw fall silent, when the sweep began that first missed it.
    fell_silent: BTreeMap<AgentId, Time>,
    /// When a receipt last came.
    pub heard_at: Time,
    /// When the latest sweep that was accounted for began.
    swept_at: Option<Time>,
    /// How many have been accounted for since this querier was last out of touch.
    sweeps: u8,
    /// Until when it counts that a sweep had many slow hosts.
    wary_until: Time,
    pub absences: Absences,
    pub runs: Runs,
    /// The hosts that the latest sweep heard in spite of a notice. The next sweep waits for
    /// them, since their notices end only once the ledger has saved that.
    pub back_on: Vec<AgentId>,
    /// The stores that the latest sweep did not hear, and how many hosts each should have running.
    pub unheard_stores: Vec<(StoreId, u32)>,
    /// How many hosts the latest sweep did not hear.
    pub unheard_hosts: u32,
    /// Whether the latest sweep heard nobody. Primaries are then not to blame, and no other relay checks on them.
    pub was_dark: bool,
    /// Whether that sweep ended after this querier began to watch the fleet.
    pub is_current: bool,
    /// How many answers have waited longest for each store.
    pub waited_for: HashMap<StoreId, u64>,
    pub quarantined: BTreeMap<RelayId, Proof>,
    /// The first registry version in which each of those proofs was seen to hold. One names hosts and
    /// its relay by their IDs, which a restore can change.
    pub proven_since: BTreeMap<RelayId, u32>,
    parts: FxHashMap<PartId, Learned>,
    /// What a part starts from.
    unknown: Learned,
    pub limits: Limits,
    pub overload: Overload,
    pub form: Form,
    briefs: briefs::Briefs,
    pub droppers: Droppers,
    pub changed_paths: ChangedPaths,
    pub forgers: Forgers,
    /// Whether a report has named an unknown host or relay. Later sweeps then give the registry's extent.
    pub has_met_strangers: bool,
    pub cut_off_stores: CutOffStores,
    pub pings: Pings,
    pub trouble: Trouble,
}

/// What one part's flows pass on to the next.
pub struct Learned {
    /// From an order until half of its hosts have been heard.
    pub trips: Estimate,
    /// The hosts that the latest sweep did not hear, and those that the one before did not either.
    pub missed: Seats,
    pub resting: Seats,
    /// The hosts that were heard only after the short patience, and after the long one.
    pub slow: Lately,
    pub very_slow: Lately,
    /// Those that were last heard with no time left for a retry. Chance does that to many, so it is not kept.
    pub nearly_late: Seats,
    pub readings: Readings,
    /// The relay that has outdone the first primary. So one that is dead or hostile costs the part time in
    /// only one sweep.
    pub primary: Option<RelayId>,
    /// Until when it counts that a sweep lost the whole part.
    lossy_until: Time,
    /// And that it has sent replies which were later than losses explain.
    pub late_until: Time,
}

impl Default for Learned {
    /// A host that has never been heard is waited for in one sweep only.
    fn default() -> Self {
        let (trips, resting, readings, primary, lossy_until, late_until) = Default::default();
        let (missed, (slow, very_slow, nearly_late)) =
            ((0..=u8::MAX).collect(), Default::default());
        Self {
            trips,
            missed,
            resting,
            slow,
            very_slow,
            nearly_late,
            readings,
            primary,
            lossy_until,
            late_until,
        }
    }
}

impl Learned {
    /// Takes hosts whose receipts were overdue. Being prompt does not clear that, or a relay could
    /// let them through for every sweep but the one that matters.
    /// Our own load makes thousands late, so it marks a host only for as long as it lasts.
    pub fn note_slow(&mut self, now: Time, seats: Seats, is_very_late: bool, is_loaded: bool) {
        let until = now + if is_loaded { ON_TRIAL_FOR } else { SLOW_FOR };
        if !seats.is_empty() {
            self.slow.add(now, seats, until);
            if is_very_late {
                self.very_slow.add(now, seats, until);
            }
        }
    }
}

/// When hosts' receipts last arrived, in Unix milliseconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LastHeard {
    /// When the latest sweep began. That sweep heard every member that is not in `silent`.
    pub swept_at: Option<u64>,
    pub registry_version: u32,
    /// When each silent host was last heard, or `None` if this querier has never heard it.
    pub silent: BTreeMap<AgentId, Option<u64>>,
    /// The hosts that the latest sweep heard only over the path with no relay, each with how many sweeps
    /// in a row have.
    pub bypassed: BTreeMap<AgentId, u8>,
}

impl LastHeard {
    pub(super) fn update(
        &mut self,
        swept_at: u64,
        registry_version: u32,
        silent: impl Iterator<Item = AgentId>,
    ) {
        let (silent, mut known) = (AgentSet::from_iter(silent), Vec::new());
        // Few hosts change from one sweep to the next, so the tree is not built anew.
        self.silent.retain(|&agent, heard_at| {
            // An earlier sweep may be dated in the future.
            *heard_at = Some(swept_at).min(*heard_at);
            known.push(agent);
            silent.contains(agent)
        });
        let known = AgentSet::from_iter(known);
        let heard_at = self.swept_at.min(Some(swept_at));
        self.silent
            .extend(silent.iter().filter(|&it| !known.contains(it)).map(|it| (it, heard_at)));
        (self.swept_at, self.registry_version) = (Some(swept_at), registry_version);
    }

    /// Whether the host runs, and its relays keep failing to bring it. One sweep may be chance.
    pub fn is_bypassed(&self, agent: AgentId) -> bool {
        self.bypassed.get(&agent).is_some_and(|&sweeps| sweeps > 1)
    }
}

impl FleetState {
    pub fn learned(&self, part: PartId) -> &Learned {
        self.parts.get(&part).unwrap_or(&self.unknown)
    }

    /// Takes the seats of new receipts.
    pub fn hear(&mut self, now: Time, part: PartId, seats: Seats) -> &mut Learned {
        (self.heard_at, self.was_dark) = (now, false);
        self.pings.end_silence();
        let learned = self.parts.entry(part).or_default();
        learned.missed -= seats;
        learned.resting -= seats;
        learned
    }

    pub fn learn(&mut self, part: PartId) -> &mut Learned {
        self.parts.entry(part).or_default()
    }

    pub fn note_late(&mut self, now: Time, part: PartId) {
        self.parts.entry(part).or_default().late_until = now + TUNING.sweep_lifetime;
    }

    pub fn is_wary(&self, now: Time) -> bool {
        now < self.wary_until
    }

    fn is_out_of_touch(&self, now: Time) -> bool {
        self.swept_at.is_none_or(|at| now - at > OUT_OF_TOUCH_AFTER)
    }

    /// Whether this querier has only just begun to sweep.
    pub fn is_new(&self, now: Time) -> bool {
        self.is_out_of_touch(now) || self.sweeps < SWEEPS_TO_TRUST / 2
    }

    /// Whether it is too soon to tell, a primary has failed the part, a sweep has lately lost it, or it
    /// has few routes in reach.
    /// Where all routes worked and all fall silent at once, no run of losses explains that.
    pub fn may_lack_routes(&self, now: Time, topology: &Topology, part: usize) -> bool {
        let works = |route: &&Route| self.is_open(route) && self.pings.is_in_reach(route[0]);
        let (all, learned) = (topology.routes(part), self.learned(topology.parts[part].id));
        self.is_new(now)
            || learned.primary.is_some()
            || now < learned.lossy_until
            || all.iter().filter(works).count() * 2 < all.len()
    }

    /// How late a host may be that is not known to be slow.
    pub fn patience(&self, now: Time) -> Duration {
        if self.is_out_of_touch(now) {
            TUNING.long_patience
        } else if self.sweeps < SWEEPS_TO_TRUST || self.is_wary(now) {
            TUNING.wary_patience
        } else {
            TUNING.short_patience
        }
    }

    /// Takes a host to be running, as if it had just been heard.
    pub fn expect(&mut self, now: Time, topology: &Topology, agent: AgentId) {
        let Some(place) = topology.place(agent) else { return };
        let learned = self.parts.entry(topology.parts[place.part as usize].id).or_default();
        learned.missed -= Seats::only(place.seat);
        learned.resting -= Seats::only(place.seat);
        if self.absences.away.binary_search(&agent).is_ok() {
            self.absences.returned.insert(agent, now);
        }
    }

    /// Forgets the returns that the list of away hosts has had time to take in. With a short
    /// period of check-ins, such a host could soon be away again.
    pub fn forget_returns(&mut self, now: Time, topology: &Topology) {
        let period = Duration::from_secs(topology.registry.settings.check_in_s.into());
        self.absences.returned.retain(|_, at| now - *at < RETURN_SAVED_WITHIN.min(period));
    }

    /// The stores that have been moved or have extra paths, and are unheard. If there are too many, they take turns.
    pub fn moved_stores(&self, registry: &Registry, turn: u32) -> Vec<MovedStore> {
        let has_moved = |&store: &StoreId| {
            registry.shunned.range((store, RelayId(0))..).next().is_some_and(|it| it.0 == store)
                || registry.paths_of(store) != registry.stores[store.index()].relays
        };
        let all = Vec::from_iter(self.unheard_stores.iter().map(|it| it.0).filter(has_moved));
        let turn = turn as usize % all.len().div_ceil(MovedStore::AT_ONCE).max(1);
        let stores = all.into_iter().skip(turn * MovedStore::AT_ONCE).take(MovedStore::AT_ONCE);
        let relays = |store: StoreId| registry.paths_of(store).into_iter();
        stores.map(|store| MovedStore::new(store, relays(store))).collect()
    }

    /// Takes the hosts that a sweep did not hear, by part.
    pub fn miss(&mut self, topology: &Topology, unheard: impl Iterator<Item = Seats>) {
        for (part, unheard) in topology.parts.iter().zip(unheard) {
            let learned = self.parts.entry(part.id).or_default();
            (learned.resting, learned.missed) = (learned.missed & unheard, unheard);
        }
    }

    /// Learns from a sweep that has stopped waiting for its relays.
    pub fn account(&mut self, now: Time, sweep: Account<'_>) {
        let (receipts, topology) = (sweep.receipts, &sweep.receipts.topology);
        let sweeps = if self.is_out_of_touch(sweep.started_at) { 0 } else { self.sweeps };
        self.sweeps = sweeps.saturating_add(1);
        self.swept_at = self.swept_at.max(Some(sweep.started_at));
        self.was_dark = sweep.is_silent;
        if let Some(queue) = sweep.queue {
            self.limits.follow_queue(now, sweep.size, queue);
        }
        for (part, relay) in sweep.better_primaries {
            self.parts.entry(part).or_default().primary = Some(relay);
        }
        for part in sweep.lost_parts {
            self.parts.entry(part).or_default().lossy_until = sweep.started_at + SLOW_FOR;
        }
        // A fleet that is stuck behind a queue must be waited for next time, or sweeps would come faster still.
        if !sweep.is_stuck {
            self.miss(
                topology,
                (0..topology.parts.len()).map(|it| receipts.seats(it, Presence::Unheard)),
            );
        }
    }

    /// Learns who was heard, unless a later sweep has already said. The same sweep may say so again.
    pub fn call_roll(&mut self, Roll { receipts, started_at, unix_ms }: Roll<'_>) {
        self.is_current = true;
        if self.own_sweep > Some(started_at) {
            return;
        }
        let was_heard =
            |it: &AgentId| self.own_sweep.is_some() && !self.last_heard.silent.contains_key(it);
        let fell_at =
            |it| Some((it, if was_heard(&it) { started_at } else { *self.fell_silent.get(&it)? }));
        // In order of ID, each lookup finds its way through the trees already in the cache.
        let unheard = AgentSet::from_iter(receipts.agents(Presence::Unheard));
        self.fell_silent = unheard.iter().filter_map(fell_at).collect();
        self.own_sweep = Some(started_at);
        self.unheard_stores = receipts.unheard_stores();
        self.unheard_hosts = receipts.counts().unheard;
        self.form = receipts.form().unwrap_or(self.form);
        self.back_on = receipts.back_on().collect();
        self.runs.without_leave = receipts.without_leave().collect();
        let silent = [Presence::Unheard, Presence::Away, Presence::SwitchedOff];
        let silent = silent.into_iter().flat_map(|it| receipts.agents(it));
        self.last_heard.update(unix_ms, receipts.topology.registry.version, silent);
    }

    /// The latest time at which a host that this sweep lacks may have been running, as far as anything shows.
    pub fn ran_at(&self, agent: AgentId, sweep: &Roll<'_>) -> Option<Time> {
        let silent = self.last_heard.silent.get(&agent).copied();
        if silent.is_none() && self.own_sweep.is_some() {
            return Some(sweep.started_at);
        }
        let heard_at = || {
            let ago_ms = sweep.unix_ms.saturating_sub(silent.unwrap_or(self.last_heard.swept_at)?);
            (sweep.started_at - Time::default()).checked_sub(Duration::from_millis(ago_ms))
        };
        self.fell_silent.get(&agent).copied().max(heard_at().map(Time::from))
    }

    /// Learns from a sweep that is over, and so from the receipts that came late.
    pub fn end_sweep(&mut self, roll: Roll<'_>, had_many_slow_hosts: bool, bypassed: Vec<AgentId>) {
        if had_many_slow_hosts {
            self.wary_until = roll.started_at + SLOW_FOR;
        }
        let earlier = std::mem::take(&mut self.last_heard.bypassed);
        let sweeps = |agent| (agent, earlier.get(&agent).map_or(1, |it| it.saturating_add(1)));
        self.last_heard.bypassed = bypassed.into_iter().map(sweeps).collect();
        if self.is_current && self.own_sweep == Some(roll.started_at) {
            self.call_roll(roll);
        }
    }

    /// The routes to a part that avoid every relay in quarantine. A relay is reached through a top
    /// relay that answers no pings only if it has no other.
    pub fn routes<'a>(&self, topology: &'a Topology, part: usize) -> SmallVec<[&'a Route; 9]> {
        let open = || topology.routes(part).iter().filter(|route| self.is_open(route));
        let works = |route: &Route| self.pings.is_in_reach(route[0]);
        let has_better = |route: &Route| open().any(|it| it.last() == route.last() && works(it));
        open().filter(|route| works(route) || !has_better(route)).collect()
    }

    pub fn is_open(&self, route: &Route) -> bool {
        self.quarantined.is_empty() || route.iter().all(|it| !self.quarantined.contains_key(it))
    }
}
