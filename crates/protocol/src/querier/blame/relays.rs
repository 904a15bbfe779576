//! Names relays that drop witnesses, even while other routes make up for them.
//!
//! A witness that arrives over one route proves that its agent replies. The querier then asks the
//! host's other routes for it, for as long as any outage lasts. Dropping cannot be proven, and only
//! its pongs or receipts tell a dropper from a dead relay. A store that is silent altogether says nothing of its relays.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rustc_hash::FxHashSet;
use tallyproof_registry::{AgentId, Registry, RelayId};
use tallyproof_sketch::Proof;

use super::ChangedPaths;
use crate::{
    Time,
    querier::{
        Topology,
        pings::{Attendance, Pings},
    },
    wire::Route,
};

/// So many hosts whose witnesses have come are asked again through the routes that brought none.
pub const CHECKED_HOSTS: usize = 3;

/// A relay is named only after it has failed in this many sweeps, and for as many hosts. One or two
/// hosts may have gone down, be compromised, or have no link to the relay.
const FAILURES_TO_NAME: usize = CHECKED_HOSTS;

/// A relay that has just been silent may have been dead. A dropper can feign that only so often.
const EXCUSES: u8 = 3;

const FORGOTTEN_AFTER: Duration = Duration::from_secs(120);

/// Which relays have brought a valid witness in one sweep.
#[derive(Clone, Copy)]
pub struct Crossings<'a> {
    pub topology: &'a Topology,
    pub started_at: Time,
    /// The number of the latest ping at that time.
    pub first_ping: u64,
    /// By relay.
    pub crossed: &'a [bool],
    /// The routes that have brought receipts, on the word of the relays above each.
    pub carriers: &'a FxHashSet<Route>,
}

impl Crossings<'_> {
    fn has_crossed(&self, relay: RelayId) -> bool {
        self.crossed.get(relay.index()) == Some(&true)
    }
}

#[derive(Default)]
pub struct Droppers {
    suspicions: BTreeMap<RelayId, Suspicion>,
    /// The relays that must show that they run, each with the ping after which they must.
    awaited: BTreeMap<RelayId, u64>,
}

/// The relays that have lately sent reports with false signatures. A link's MAC shows who sent one,
/// but only to the node above, so a relay is named once no single relay can have made that up.
#[derive(Default)]
pub struct Forgers(BTreeMap<Route, Time>);

impl Forgers {
    pub fn update(&mut self, now: Time, fresh: Vec<Route>) {
        self.0.extend(fresh.into_iter().map(|route| (route, now)));
        self.0.retain(|_, at| now - *at < FORGOTTEN_AFTER);
    }

    pub fn named(&self) -> impl Iterator<Item = RelayId> {
        let mut always_above = BTreeMap::<_, Vec<_>>::new();
        for (&relay, above) in self.0.keys().filter_map(|route| route.split_last()) {
            always_above.entry(relay).or_insert(above.to_vec()).retain(|it| above.contains(it));
        }
        always_above.into_iter().filter(|(_, above)| above.is_empty()).map(|(relay, _)| relay)
    }
}

/// A relay's failures since it last delivered a witness.
struct Suspicion {
    sweeps: usize,
    /// The relays above this relay on every route that lost a witness. Any could be the real
    /// dropper.
    above: Vec<RelayId>,
    /// The first few hosts whose witnesses were lost.
    hosts: BTreeSet<AgentId>,
    updated_at: Time,
    /// The latest ping when a failure was last counted or excused.
    ping: u64,
    counted_at: Time,
    /// The relays above it on every route by which it has brought receipts since. Any could have made that up.
    vouchers: Option<Vec<RelayId>>,
    excuses: u8,
}

impl Suspicion {
    /// The failure that would get the relay named counts only if it was running meanwhile, and so were
    /// the relays `below` it on some route that failed.
    fn count_failure(&mut self, now: Time, relay: RelayId, below: &[&[RelayId]], pings: &Pings) {
        let has_run = |&it: &RelayId| pings.attendance_since(it, self.ping) == Attendance::Running;
        let is_decisive =
            self.hosts.len() >= FAILURES_TO_NAME && below.iter().any(|it| it.iter().all(has_run));
        let has_brought_receipts = self.vouchers.as_ref().is_some_and(Vec::is_empty);
        let attendance = match pings.attendance_since(relay, self.ping) {
            Attendance::Absent if has_brought_receipts && pings.is_silent(relay) => {
                Attendance::Resumed
            }
            attendance => attendance,
        };
        match attendance {
            _ if !self.is_nearly_named() => self.sweeps += 1,
            Attendance::Absent => return,
            Attendance::Resumed if self.excuses < EXCUSES => self.excuses += 1,
            _ => self.sweeps += usize::from(is_decisive),
        }
        (self.ping, self.counted_at, self.vouchers) = (pings.latest(), now, None);
    }

    fn is_nearly_named(&self) -> bool {
        self.sweeps + 1 == FAILURES_TO_NAME
    }
}

impl Droppers {
    /// Whether a pong from this relay is needed for the next failure to get it, or one above it, named.
    pub fn awaits_pong(&self, relay: RelayId, pings: &Pings) -> bool {
        self.awaited.get(&relay).is_some_and(|&since| {
            !pings.is_down(relay) && pings.attendance_since(relay, since) == Attendance::Absent
        })
    }

    /// Drops the suspicions that are old, or that witnesses in this sweep have disproved, or
    /// that a late pong explains.
    pub fn clear(&mut self, now: Time, sweep: Crossings<'_>, pings: &Pings) {
        let works = |it| sweep.has_crossed(it) || pings.has_lagged(it, sweep.first_ping);
        self.suspicions.retain(|&relay, it| !works(relay) && now - it.updated_at < FORGOTTEN_AFTER);
    }

    /// Learns from a sweep that is over. A route that brought nothing counts against its highest
    /// relay that brought nothing over any route, unless the store's hosts may not know that route,
    /// or its top relay has faltered. A dropper gains nothing by that which one witness would not give it.
    pub fn update(
        &mut self,
        now: Time,
        (sweep, witnessed): (Crossings<'_>, impl Iterator<Item = (usize, Vec<AgentId>)>),
        quarantined: &BTreeMap<RelayId, Proof>,
        changed: &mut ChangedPaths,
        pings: &Pings,
    ) {
        let topology = sweep.topology;
        let works = |relay: RelayId| sweep.has_crossed(relay);
        self.clear(now, sweep, pings);
        changed.note_working(works);
        let mut failed = BTreeMap::<_, Vec<_>>::new();
        for (part, hosts) in witnessed {
            let is_open = |route: &&Route| !route.iter().any(|it| quarantined.contains_key(it));
            let store = topology.parts[part].id.store;
            for route in topology.routes(part).iter().filter(is_open) {
                let Some(at) = route.iter().position(|&relay| !works(relay)) else { continue };
                changed.note_failure(route[at]);
                if !changed.is_settled(sweep.started_at, store, route[route.len() - 1])
                    || pings.has_faltered(route[0], sweep.first_ping)
                {
                    continue;
                }
                let suspicion = self.suspicions.entry(route[at]).or_insert_with(|| {
                    let (above, hosts) = (route[..at].to_vec(), BTreeSet::new());
                    let (sweeps, ping, vouchers, excuses) = Default::default();
                    let (updated_at, counted_at) = (now, now);
                    Suspicion {
                        sweeps,
                        above,
                        hosts,
                        updated_at,
                        ping,
                        counted_at,
                        vouchers,
                        excuses,
                    }
                });
                failed.entry(route[at]).or_default().push(&route[at + 1..]);
                suspicion.above.retain(|it| route.contains(it));
                if suspicion.hosts.len() < FAILURES_TO_NAME {
                    suspicion.hosts.extend(&hosts);
                }
                suspicion.updated_at = now;
            }
        }
        for route in sweep.carriers {
            for (at, relay) in route.iter().enumerate() {
                let suspicion = self.suspicions.get_mut(relay);
                if let Some(it) = suspicion.filter(|it| it.counted_at <= sweep.started_at) {
                    let above = &route[..at];
                    it.vouchers.get_or_insert_with(|| above.into()).retain(|it| above.contains(it));
                }
            }
        }
        self.awaited.clear();
        for (&relay, suspicion) in &mut self.suspicions {
            let below = failed.remove(&relay).unwrap_or_default();
            if !below.is_empty() {
                suspicion.count_failure(now, relay, &below, pings);
            }
            if suspicion.is_nearly_named() && !pings.is_silent(relay) {
                let relays = below.into_iter().flatten().chain([&relay]);
                self.awaited.extend(relays.map(|&it| (it, suspicion.ping)));
            }
        }
    }

    pub fn named(&self, registry: &Registry) -> impl Iterator<Item = RelayId> {
        self.suspicions.keys().copied().filter(|&relay| self.is_named(relay, registry))
    }

    /// Losses that one relay above explains name nobody, unless no second parent could tell the
    /// two apart. A parent that is named itself cannot, and an extra path can.
    fn is_named(&self, relay: RelayId, registry: &Registry) -> bool {
        let parents = registry.relays.get(relay.index()).into_iter().flat_map(|it| &it.parents);
        let working = parents.filter(|&&parent| !self.is_named(parent, registry));
        let extra = usize::from(registry.reports_to_queriers(relay));
        self.suspicions.get(&relay).is_some_and(|suspicion| {
            suspicion.sweeps >= FAILURES_TO_NAME
                && (suspicion.above.is_empty() || working.count() + extra < 2)
        })
    }

    pub fn forget(&mut self, relay: RelayId) {
        self.suspicions.remove(&relay);
    }
}
