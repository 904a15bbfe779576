//! Checks and decrypts the aggregates that have come, on the querier's other threads.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use super::{Flow, Opened, Presence, Receipts, carriers::Carriers, flows::Flows, low_ranks::Sieve};
use crate::{
    Dated, Time,
    querier::{
        Cores, Scope, Topology,
        cores::{Pending, Urgency},
        receipts::Leave,
    },
    tuning::TUNING,
    wire::{Aggregate, Packed, Readings, Route, Seats, SignedSweep},
};

/// About a millisecond of work.
const PARTS_PER_JOB: usize = 12;

/// Fewer receipts take a fifth of a millisecond, and may be the last that an answer waits for.
const WORTH_HANDING_OVER: usize = 512;

/// An aggregate that has yet to be checked.
pub struct Arrival {
    pub at: Dated,
    pub route: Route,
    pub readings: Readings,
    pub aggregate: Packed,
}

#[derive(Default)]
pub struct Arrivals {
    /// By part.
    waiting: BTreeMap<usize, Vec<Arrival>>,
    /// Oldest first, each with when its first arrival may have reached the socket.
    jobs: Vec<(Time, Pending<Vec<OpenedPart>>)>,
    /// The parts of those jobs. Their later arrivals wait, so that none is checked for nothing.
    busy: BTreeSet<usize>,
}

/// All that another thread needs of a sweep. If it held the receipts, they would be copied at every tick.
struct Opener {
    sweep: SignedSweep,
    topology: Arc<Topology>,
    leave: Leave,
    sieves: Sieves,
}

/// By query, unless that takes no more receipts.
type Sieves = Vec<Option<(Sieve, Arc<Scope>)>>;

/// A sweep's receipts so far, the sweep itself, and what makes its queries' sieves.
type Sweep<'a> = (&'a Receipts, &'a SignedSweep, &'a dyn Fn() -> Sieves);

struct ClosedPart {
    part: usize,
    known: [Seats; 2],
    arrivals: Vec<Arrival>,
    carriers: Carriers,
}

struct OpenedPart {
    part: usize,
    /// What [`known`] gave when it was opened.
    known: [Seats; 2],
    news: Vec<(Arrival, Opened)>,
    /// The route and the seats of each aggregate with a wrong tag.
    spoiled: Vec<(Route, Seats)>,
}

impl Arrivals {
    pub fn push(&mut self, part: usize, arrival: Arrival) {
        self.waiting.entry(part).or_default().push(arrival);
    }

    pub fn is_idle(&self) -> bool {
        self.jobs.is_empty() && self.waiting.is_empty()
    }

    /// For how long replies may have been here unopened. No flood makes it more than the short patience.
    pub fn backlog(&self, now: Time) -> Duration {
        self.jobs.first().map_or(Duration::ZERO, |it| now - it.0).min(TUNING.short_patience)
    }

    /// Has other threads open what is waiting, unless that is little. A later [`Self::open`] takes the results.
    pub fn hand_over(&mut self, since: Time, flows: &[Flow], sweep: Sweep<'_>, cores: &Cores) {
        // A part's arrivals are mostly copies of each other.
        let hosts = |arrivals: &Vec<Arrival>| {
            arrivals.iter().fold(Seats::default(), |all, it| all | it.aggregate.seats).len()
        };
        let waiting = || self.waiting.values().map(hosts).sum::<usize>();
        if !cores.has_background() || waiting() < WORTH_HANDING_OVER {
            return;
        }
        let (mut parts, opener) =
            (self.take_waiting(usize::MAX, flows, sweep.0), Arc::new(Opener::new(sweep)));
        self.busy.extend(parts.iter().map(|it| it.part));
        while !parts.is_empty() {
            let some = parts.split_off(parts.len().saturating_sub(PARTS_PER_JOB));
            let opener = Arc::clone(&opener);
            let job = move || some.into_iter().map(|it| opener.open(it)).collect();
            self.jobs.push((since, cores.start(Urgency::First, job)));
        }
    }

    /// Whether some part's arrivals could be opened now.
    pub fn has_more(&self) -> bool {
        self.waiting.keys().any(|it| !self.busy.contains(it))
    }

    /// The new receipts in the jobs that have ended, and in all else that has come for the `most` first
    /// parts. They must be inserted into `receipts` before the next call.
    pub fn open(
        &mut self,
        (now, most): (Time, usize),
        flows: &mut Flows,
        sweep @ (receipts, ..): Sweep<'_>,
        cores: &Cores,
    ) -> Vec<(Arrival, Opened)> {
        let mut ended = Vec::new();
        self.jobs.retain(|(_, job)| job.take().map(|parts| ended.extend(parts)).is_none());
        for OpenedPart { part, known: then, news, .. } in &mut ended {
            // Repeats must allow for the time that this took.
            news.iter_mut().for_each(|it| it.0.at.now = now);
            if *then != known(receipts, *part) {
                // The path with no relay has brought some host meanwhile, whose first receipt stands.
                self.waiting.entry(*part).or_default().splice(..0, news.drain(..).map(|it| it.0));
            }
        }
        let waiting = self.take_waiting(most, flows, receipts);
        ended.iter().for_each(|it| _ = self.busy.remove(&it.part));
        let is_little = waiting.len() < PARTS_PER_JOB || cores.has_background();
        let cores = if is_little { &Cores::default() } else { cores };
        if !waiting.is_empty() {
            let opener = Opener::new(sweep);
            ended.extend(cores.map(waiting, |it| opener.open(it)));
        }
        for OpenedPart { part, spoiled, .. } in &ended {
            for (route, seats) in spoiled {
                flows[*part].carriers.spoil(route);
                flows[*part].ask_again(now, *seats);
            }
        }
        ended.into_iter().flat_map(|it| it.news).collect()
    }

    fn take_waiting(
        &mut self,
        most: usize,
        flows: &[Flow],
        receipts: &Receipts,
    ) -> Vec<ClosedPart> {
        let free = self.waiting.extract_if(.., |part, _| !self.busy.contains(part));
        let closed = |(part, arrivals): (usize, _)| {
            let (known, carriers) = (known(receipts, part), flows[part].carriers.clone());
            ClosedPart { part, known, arrivals, carriers }
        };
        free.take(most).map(closed).collect()
    }
}

/// The part's hosts that have been heard, and those of them that a relay has brought.
fn known(receipts: &Receipts, part: usize) -> [Seats; 2] {
    let heard = receipts.seats(part, Presence::Heard);
    [heard, heard - receipts.bypassed[part]]
}

impl Opener {
    fn new((receipts, sweep, sieves): Sweep<'_>) -> Self {
        let (topology, leave) = (Arc::clone(&receipts.topology), receipts.leave.clone());
        Self { sweep: sweep.clone(), topology, leave, sieves: sieves() }
    }

    fn candidates(&self, new: &Opened, query: usize) -> Seats {
        let Some((sieve, scope)) = &self.sieves[query] else { return Seats::default() };
        // As they will be once the query has vetted them.
        let matched = new.matched(query) & scope.could_match[new.part];
        sieve.candidates(&self.topology, new.part, new.seats, matched)
    }

    /// Finds the new receipts among one part's arrivals. A host's first receipt stands.
    ///
    /// An aggregate with a wrong tag is treated as lost. No relay is blamed, since an agent can spoil an
    /// aggregate as well as a relay can.
    fn open(&self, ClosedPart { part, known, arrivals, mut carriers }: ClosedPart) -> OpenedPart {
        let (keys, mut spoiled) = ((&*self.topology, &self.leave), Vec::new());
        let [mut heard, mut brought] = known;
        let open_one = |arrival: Arrival| {
            let (seats, route) = (arrival.aggregate.seats, &arrival.route);
            (!(seats - brought).is_empty() && (seats.len() == 1 || carriers.may_fold(route)))
                .then_some(())?;
            let aggregate = Aggregate::try_from(arrival.aggregate.clone()).ok()?;
            let Some(mut new) = Opened::new(keys, &self.sweep, (part, heard), &aggregate) else {
                carriers.spoil(route);
                spoiled.push((arrival.route, seats));
                return None;
            };
            new.sift(|new, query| self.candidates(new, query), self.sieves.len());
            (heard, brought) = (heard | seats, brought | seats);
            Some((arrival, new))
        };
        let news = arrivals.into_iter().filter_map(open_one).collect();
        OpenedPart { part, known, news, spoiled }
    }
}
