//! Checks and decrypts the aggregates that have come, on the querier's other threads.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use super::{Flow, Opened, Presence, Receipts, carriers::Carriers};
use crate::{
    Time,
    querier::{
        Cores,
        cores::{Pending, Urgency},
    },
    tuning::TUNING,
    wire::{Aggregate, Packed, Readings, Route, Seats, SignedSweep},
};

/// About a millisecond of work.
const PARTS_PER_JOB: usize = 12;

/// An aggregate that has yet to be checked.
pub struct Arrival {
    pub at: Time,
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
    pub fn hand_over(
        &mut self,
        since: Time,
        flows: &[Flow],
        (receipts, sweep): (&Arc<Receipts>, &SignedSweep),
        cores: &Cores,
    ) {
        if !cores.has_background() || self.waiting.len() < PARTS_PER_JOB {
            return;
        }
        let mut parts = self.take_waiting(flows);
        self.busy.extend(parts.iter().map(|it| it.0));
        while !parts.is_empty() {
            let some = parts.split_off(parts.len().saturating_sub(PARTS_PER_JOB));
            let (receipts, sweep) = (Arc::clone(receipts), sweep.clone());
            let job = move || some.into_iter().map(|it| open(it, &receipts, &sweep)).collect();
            self.jobs.push((since, cores.start(Urgency::First, job)));
        }
    }

    /// The new receipts in the jobs that have ended, and in all else that has come. They must be
    /// inserted into `receipts` before the next call.
    pub fn open(
        &mut self,
        now: Time,
        flows: &mut [Flow],
        (receipts, sweep): (&Receipts, &SignedSweep),
        cores: &Cores,
    ) -> Vec<(Arrival, Opened)> {
        let mut ended = Vec::new();
        self.jobs.retain(|(_, job)| job.take().map(|parts| ended.extend(parts)).is_none());
        for OpenedPart { part, known: then, news, .. } in &mut ended {
            // Repeats must allow for the time that this took.
            news.iter_mut().for_each(|it| it.0.at = now);
            if *then != known(receipts, *part) {
                // The path with no relay has brought some host meanwhile, whose first receipt stands.
                self.waiting.entry(*part).or_default().splice(..0, news.drain(..).map(|it| it.0));
            }
        }
        let waiting = self.take_waiting(flows);
        ended.iter().for_each(|it| _ = self.busy.remove(&it.part));
        let is_little = waiting.len() < PARTS_PER_JOB || !ended.is_empty();
        let cores = if is_little { &Cores::default() } else { cores };
        ended.extend(cores.map(waiting, |it| open(it, receipts, sweep)));
        for OpenedPart { part, spoiled, .. } in &ended {
            for (route, seats) in spoiled {
                flows[*part].carriers.spoil(route);
                flows[*part].ask_again(now, *seats);
            }
        }
        ended.into_iter().flat_map(|it| it.news).collect()
    }

    fn take_waiting(&mut self, flows: &[Flow]) -> Vec<(usize, Vec<Arrival>, Carriers)> {
        let free = self.waiting.extract_if(.., |part, _| !self.busy.contains(part));
        free.map(|(part, arrivals)| (part, arrivals, flows[part].carriers.clone())).collect()
    }
}

/// The part's hosts that have been heard, and those of them that a relay has brought.
fn known(receipts: &Receipts, part: usize) -> [Seats; 2] {
    let heard = receipts.seats(part, Presence::Heard);
    [heard, heard - receipts.bypassed[part]]
}

/// Finds the new receipts among one part's arrivals. A host's first receipt stands.
///
/// An aggregate with a wrong tag is treated as lost. No relay is blamed, since an agent can spoil an
/// aggregate as well as a relay can.
fn open(
    (part, arrivals, mut carriers): (usize, Vec<Arrival>, Carriers),
    receipts: &Receipts,
    sweep: &SignedSweep,
) -> OpenedPart {
    let (known, mut spoiled) = (known(receipts, part), Vec::new());
    let [mut heard, mut brought] = known;
    let open_one = |arrival: Arrival| {
        let (seats, route) = (arrival.aggregate.seats, &arrival.route);
        (!(seats - brought).is_empty() && (seats.len() == 1 || carriers.may_fold(route)))
            .then_some(())?;
        let aggregate = Aggregate::try_from(arrival.aggregate.clone()).ok()?;
        let Some(new) = Opened::new(receipts, sweep, (part, heard), &aggregate) else {
            carriers.spoil(route);
            spoiled.push((arrival.route, seats));
            return None;
        };
        (heard, brought) = (heard | seats, brought | seats);
        Some((arrival, new))
    };
    let news = arrivals.into_iter().filter_map(open_one).collect();
    OpenedPart { part, known, news, spoiled }
}
