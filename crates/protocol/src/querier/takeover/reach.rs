//! How well this querier reaches the fleet, in figures that can be held against another's.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use tallyproof_registry::RelayId;

use crate::{
    Outbox, Time,
    querier::{Querier, sweep::OpenSweep},
    tuning::TUNING,
    wire::{Frame, Pong},
};

/// A pong that so many later pings have overtaken was in a full queue, and counts as lost.
const IN_TIME_FOR_PINGS: u64 = 6;
/// About how many of the latest pings the loss is taken over.
const PINGS_WEIGHED: f32 = 10.0;
/// A link that loses a fifth each way loses 13% of the pings.
const CONGESTED_PERCENT: u8 = 30;
/// A link that is full passes a pong within this many pings. One that is cut passes none.
const PINGS_BETWEEN_PONGS: u64 = 20;
/// So many hosts can be lost with one store, which says nothing of the querier.
const FEW_HOSTS: usize = 32;
/// A sweeper that was replaced goes on reporting its poor answers for this long. The next cannot hand
/// over for the same reason meanwhile, so relays that spoil answers move the role no more often.
const POOR_ANSWERS_REPORTED_FOR: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// Counts of `stores` can be compared only within one version.
    pub registry_version: u32,
    pub stores: usize,
    /// Whether its sweeps have heard nobody, or missed most hosts, although its pings may pass.
    pub is_deaf: bool,
    /// Whether its answers keep lacking hosts or witnesses, and not through load or haste.
    pub answers_poorly: bool,
    pub top_relays: usize,
    /// Of the pings to the median top relay. A few relays can thus neither fake a bad link nor mask one.
    pub loss_percent: u8,
    /// Whether pongs still come, but many of most top relays' are lost or late.
    pub is_congested: bool,
}

/// By top relay.
#[derive(Default)]
pub struct Pongs(BTreeMap<RelayId, Echoes>);

#[derive(Clone, Copy)]
struct Echoes {
    /// How many pongs have come in time since the last ping.
    came: u8,
    /// The share that have lately been lost.
    loss: f32,
    /// The latest ping when a pong last came although many were being lost.
    trickled_after: Option<u64>,
}

impl Echoes {
    const SOUND: Self = Self { came: 1, loss: 0.0, trickled_after: None };

    fn loss_percent(self) -> u8 {
        (self.loss * 100.0) as u8
    }
}

/// A link can pass pongs, which are short, and lose most replies.
#[derive(Default)]
pub struct Hearing {
    /// When the last own sweep that was looked at began.
    swept_at: Option<Time>,
    misses_most: bool,
    /// When pings last showed a store with no route. They then explain a poor sweep, and say whether
    /// another querier would do better.
    lacked_routes_at: Option<Time>,
}

impl Hearing {
    fn had_routes_since(&self, began: Time) -> bool {
        self.lacked_routes_at < Some(began)
    }
}

/// A querier's latest run of poor answers. Pings show nothing of a link that loses only some replies.
#[derive(Default)]
pub struct PoorAnswers {
    first_at: Option<Time>,
    /// Whether a sweep that began after the first has given one too.
    have_lasted: bool,
    /// When the sweeps began whose answers were poor for want of hosts.
    lacked_hosts: Vec<Time>,
    /// When this querier was last the sweeper, or swept for itself.
    in_charge_at: Time,
}

impl Querier {
    /// Like [`Self::ping`], and says how the earlier pings have fared.
    pub fn gauge_reach(&mut self, now: Time, out: &mut Outbox) -> Reach {
        self.note_awake(now);
        self.takeover.heir.forget_old(now);
        let stores = self.stores_with_a_route();
        if stores < self.topology.stores().count() {
            self.takeover.hearing.lacked_routes_at = Some(now);
        }
        self.gauge_hearing();
        self.pardon_lateness();
        let poor = &mut self.takeover.poor_answers;
        if self.takeover.reign.is_some() {
            poor.in_charge_at = now;
        } else if now - poor.in_charge_at > POOR_ANSWERS_REPORTED_FOR {
            *poor = PoorAnswers::default();
        }
        let (registry, pongs) = (&self.topology.registry, &self.takeover.pongs.0);
        let is_top =
            |id: &RelayId| registry.relays.get(id.index()).is_some_and(|it| it.parents.is_empty());
        let weighed = |(id, _)| {
            let old @ Echoes { came, loss, .. } = pongs.get(&id).copied().unwrap_or(Echoes::SOUND);
            let loss = loss + (1.0 - f32::from(came) - loss) / PINGS_WEIGHED;
            (id, Echoes { came: 0, loss, ..old })
        };
        let pongs = BTreeMap::from_iter(registry.serving().filter(|it| is_top(&it.0)).map(weighed));
        let mut losses = Vec::from_iter(pongs.values().map(|it| it.loss_percent()));
        losses.sort_unstable();
        let top_relays = self.relays_answering_pings().into_iter().filter(is_top).count();
        let pings = &self.fleet.pings;
        let congested = pongs.iter().filter(|&(&id, it)| {
            let trickles =
                it.trickled_after.is_some_and(|at| pings.latest() - at < PINGS_BETWEEN_PONGS);
            it.loss_percent() > CONGESTED_PERCENT && (trickles || pings.is_in_reach(id))
        });
        let reach = Reach {
            registry_version: registry.version,
            stores,
            is_deaf: self.fleet.pings.is_deaf() || self.takeover.hearing.misses_most,
            answers_poorly: self.takeover.poor_answers.have_lasted,
            top_relays,
            is_congested: top_relays > 0 && congested.count() * 2 > pongs.len(),
            loss_percent: losses.get(losses.len().saturating_sub(1) / 2).copied().unwrap_or(0),
        };
        self.takeover.pongs = Pongs(pongs);
        self.ping(out);
        reach
    }

    /// Only its own sweep shows that a querier misses most hosts. Any saved answer can show that they
    /// are there, and until one has, this querier vouches that the next sweeper's trouble is the fleet's.
    fn gauge_hearing(&mut self) {
        let (fleet, hearing) = (&self.fleet, &mut self.takeover.hearing);
        let excused = fleet.absences.switched_off.len() + fleet.absences.away.len();
        let [missed, running] = [fleet.last_heard.silent.len(), self.topology.members.len()]
            .map(|it| it.saturating_sub(excused));
        let misses_most = missed > FEW_HOSTS.max(running / 2);
        match fleet.own_sweep {
            Some(began) if hearing.swept_at.replace(began) < Some(began) => {
                hearing.misses_most = misses_most
                    && hearing.had_routes_since(began)
                    && !fleet.overload.explains(began);
            }
            _ => hearing.misses_most &= misses_most,
        }
    }

    /// Hosts that came after their answer were slow, and not lost on this querier's link. They would be
    /// as slow for any other.
    fn pardon_lateness(&mut self) {
        let poor = &mut self.takeover.poor_answers;
        let lacking = |began: &Time| {
            self.sweeps.iter().chain(&self.closed).find(|it| it.started_at == *began)
        };
        poor.lacked_hosts.retain(|it| lacking(it).is_some());
        if poor
            .lacked_hosts
            .extract_if(.., |it| !lacking(it).is_some_and(OpenSweep::lacks_many))
            .count()
            > 0
        {
            (poor.first_at, poor.have_lasted) = (None, false);
        }
    }

    /// Takes an answer that lacks too much to be verified. It says something of this querier's link only
    /// if the sweep was its own from the start, and had routes, room and time.
    pub(in crate::querier) fn count_poor_answer(&mut self, now: Time, sweep: &OpenSweep) {
        let had_time = !sweep.was_interrupted() && sweep.awake_for(now) >= TUNING.long_patience;
        let had_routes = self.takeover.hearing.had_routes_since(sweep.started_at);
        if had_time
            && had_routes
            && sweep.takeovers() == 0
            && !self.fleet.overload.explains(sweep.started_at)
        {
            let poor = &mut self.takeover.poor_answers;
            poor.have_lasted |= *poor.first_at.get_or_insert(now) <= sweep.started_at;
            poor.in_charge_at = now;
            if !poor.lacked_hosts.contains(&sweep.started_at) && sweep.lacks_many() {
                poor.lacked_hosts.push(sweep.started_at);
            }
        }
    }

    /// Takes a sound answer that has waited for the whole fleet.
    pub(in crate::querier) fn count_sound_answer(&mut self) {
        self.takeover.poor_answers = PoorAnswers::default();
    }

    /// Takes a pong that was authentic and new.
    pub(in crate::querier) fn count_pong(&mut self, now: Time, frame: Frame<'_>) -> Option<()> {
        self.takeover.testator.heard_at = now;
        let (echoes, latest) =
            (self.takeover.pongs.0.get_mut(&RelayId(frame.id))?, self.fleet.pings.latest());
        echoes.trickled_after = (echoes.loss_percent() > CONGESTED_PERCENT).then_some(latest);
        let is_in_time = latest - frame.peek::<Pong>()?.number < IN_TIME_FOR_PINGS;
        is_in_time.then(|| echoes.came = echoes.came.saturating_add(1))
    }
}
