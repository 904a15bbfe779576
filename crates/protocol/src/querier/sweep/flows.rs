//! A sweep's flows, with a few bytes on how each stands.
//!
//! Thousands of flows outgrow the processor's caches, so a review reads only those that have changed. None
//! can be changed except through [`Flows`], which then forgets how it stood.

use std::{
    ops::{Deref, Index, IndexMut},
    slice::{self, SliceIndex},
    time::Duration,
};

use super::flow::Flow;
use crate::{Time, tuning::TUNING};

/// By part.
pub struct Flows {
    flows: Vec<Flow>,
    standings: Vec<Option<Standing>>,
}

/// What a [survey](super::survey) counts of one flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Standing {
    /// When it may change with no news.
    until: Time,
    /// The hosts that should be running, if it lacks its bulk. A far part has none until it is overdue.
    pub pending: u16,
    pub resting: u16,
    /// Whether many hosts are long overdue, and still come a few at a time.
    pub has_a_full_link: bool,
    /// Whether it has been asked for witnesses, owes some, and is late with those.
    pub is_testifying: bool,
    pub is_owing: bool,
    pub has_late_witnesses: bool,
    /// Whether its replies are due, and it has any host to bring.
    pub is_due: bool,
    /// Whether it is due and lacks anything, lacks receipts, and has brought nothing.
    pub is_lacking: bool,
    pub is_short: bool,
    pub is_silent: bool,
}

impl Standing {
    fn of(now: Time, flow: &Flow) -> Self {
        let (testimony, outlook, mut until) = (&flow.testimony, &flow.outlook, Time::NEVER);
        // The only way in which it reads the clock.
        let mut has_come = |time: Time| {
            until = if now < time { until.min(time) } else { until };
            time <= now
        };
        let (is_owing, back_at) =
            (!testimony.owed.is_empty(), testimony.requested_at + outlook.trip);
        let owes = is_owing && has_come(back_at + outlook.slack);
        let is_pending = flow.lacks_bulk()
            && (!outlook.is_far || has_come(flow.due_at() + TUNING.short_patience));
        let is_due = (flow.heard > 0 || flow.is_silent()) && has_come(flow.due_at());
        let is_checked =
            testimony.repeats > 0 && !has_come(testimony.orders.sent_at + TUNING.short_patience);
        // Hosts that were asked ahead are known to be slow, and say nothing of their part.
        let has_late_witnesses = owes
            && !(testimony.seats() - testimony.asked_ahead).is_empty()
            && has_come(back_at + TUNING.short_patience + Duration::from_micros(1));
        let has_a_full_link = flow.expected.len() > 2 * TUNING.few_hosts
            && has_come(flow.due_at() + TUNING.lag / 2)
            && !has_come(flow.news_at + TUNING.short_patience);
        Self {
            until,
            has_a_full_link,
            pending: if is_pending { flow.expected.len() as u16 } else { 0 },
            resting: flow.resting.len() as u16,
            is_testifying: testimony.orders.tries > 0,
            is_owing,
            has_late_witnesses,
            is_due,
            is_lacking: is_due && (owes || is_checked || !flow.expected.is_empty()),
            is_short: is_due && !flow.expected.is_empty(),
            is_silent: is_due && flow.is_silent(),
        }
    }
}

impl Flows {
    pub fn new(flows: Vec<Flow>) -> Self {
        Self { standings: vec![None; flows.len()], flows }
    }

    /// `now` must not be before that of an earlier call.
    pub fn standings(&mut self, now: Time) -> impl Iterator<Item = Standing> {
        self.flows.iter().zip(&mut self.standings).map(move |(flow, known)| {
            known.take_if(|it| it.until <= now);
            debug_assert!(known.is_none_or(|it| it == Standing::of(now, flow)));
            *known.get_or_insert_with(|| Standing::of(now, flow))
        })
    }

    /// Those that owe witnesses, with their parts.
    pub fn owing(&self) -> impl Iterator<Item = (usize, &Flow)> {
        let owes = |(part, flow): &(usize, &Flow)| match self.standings[*part] {
            Some(known) => known.is_owing,
            None => !flow.testimony.owed.is_empty(),
        };
        self.flows.iter().enumerate().filter(owes)
    }

    pub fn iter_mut(&mut self) -> slice::IterMut<'_, Flow> {
        self.standings.fill(None);
        self.flows.iter_mut()
    }
}

impl Deref for Flows {
    type Target = [Flow];

    fn deref(&self) -> &[Flow] {
        &self.flows
    }
}

impl<I: SliceIndex<[Flow]>> Index<I> for Flows {
    type Output = I::Output;

    fn index(&self, parts: I) -> &I::Output {
        &self.flows[parts]
    }
}

impl IndexMut<usize> for Flows {
    fn index_mut(&mut self, part: usize) -> &mut Flow {
        self.standings[part] = None;
        &mut self.flows[part]
    }
}

#[cfg(test)]
mod tests {
    use tallyproof_registry::StoreId;

    use super::{super::flow::Outlook, *};
    use crate::wire::Seats;

    #[test]
    fn a_flows_standing_follows_both_the_clock_and_its_news() {
        let at = |ms| Time::from(Duration::from_millis(ms));
        let (slack, nearly_late, slow, very_slow, is_far, is_fragile) = Default::default();
        let (store, routes, asked_at, trip) = (StoreId(0), 9, at(0), Duration::from_millis(200));
        let outlook = Outlook {
            store,
            routes,
            asked_at,
            trip,
            slack,
            is_far,
            nearly_late,
            slow,
            very_slow,
            is_fragile,
        };
        let flow = Flow::new(outlook, (0..100).collect(), Seats::default(), Seats::default());
        let mut flows = Flows::new(vec![flow]);
        let look = |flows: &mut Flows, ms| {
            flows.standings(at(ms)).map(|it| (it.pending, it.is_silent)).next()
        };
        assert_eq!(look(&mut flows, 199), Some((100, false)));
        assert_eq!(look(&mut flows, 200), Some((100, true)));
        flows[0].excuse((0..40).collect());
        assert_eq!(look(&mut flows, 200), Some((60, true)));
        flows.iter_mut().for_each(|it| it.testimony.request(at(200), 50, 0));
        assert_eq!(flows.owing().count(), 1);
    }
}
