//! Fetches the text of each different fingerprint once, from any host that has it.
//!
//! The receipts have already put each match into its group, so all that is at stake here is the
//! group's name. A text is believed only if it gives the fingerprint, whoever has brought it.

mod orders;

use std::collections::BTreeMap;

use rand::Rng;
use tallyproof_sketch::{Sketch, values::HostValue};

use self::orders::{Need, Owed, Start};
use super::OpenSweep;
use super::groups::Groups;
use crate::{
    Outbox, Time,
    querier::{fleet_state::FleetState, paths::Paths, topology::Place},
    tuning::TUNING,
};

/// While a query has no more groups than this, texts are first sought where no relay sees who is asked.
/// Beyond it, one request among so many shows little, and orders cost the querier far fewer datagrams.
const FEW_GROUPS: usize = Sketch::MATCHES + Sketch::NON_MATCHES;

/// While they are that few, so many hosts that do not match are asked for each that relays see asked.
const DECOYS: usize = 8;

/// By part.
#[derive(Default)]
pub struct Texts(BTreeMap<usize, Owed>);

impl Texts {
    fn strike_off(&mut self, hosts: impl IntoIterator<Item = Place>, query: usize) {
        for Place { part, seat } in hosts {
            self.0.entry(part as usize).and_modify(|it| it.strike_off(seat, query));
        }
    }
}

impl OpenSweep {
    /// Call it after each tick.
    pub fn seek_texts(
        &mut self,
        now: Time,
        (fleet, paths): (&FleetState, &mut Paths),
        rng: &mut impl Rng,
        out: &mut Outbox,
    ) {
        for index in 0..self.queries.len() {
            let Some(mut groups) = self.queries[index].groups.take() else { continue };
            if self.queries[index].is_answered {
                self.texts.0.values_mut().for_each(|it| it.forget(index));
            } else {
                self.widen_searches(now, (index, &mut groups), paths, rng);
                self.ask_for_texts_ahead(now, (index, &mut groups));
                self.queries[index].groups = Some(groups);
            }
        }
        let parts =
            self.texts.0.iter().filter(|it| !self.may_be_uncopied(now, &self.flows[*it.0], now));
        for shown in Vec::from_iter(parts.flat_map(|it| it.1.about_to_show(now))) {
            self.add_decoys(now, shown.into());
        }
        self.order_texts(now, (fleet, paths), out);
    }

    /// A search asks one host, and twice as many whenever a reply is overdue.
    fn widen_searches(
        &mut self,
        now: Time,
        (index, groups): (usize, &mut Groups),
        paths: &Paths,
        rng: &mut impl Rng,
    ) {
        let query = &self.queries[index];
        let spared = groups.review(|| self.wait_for_receipts(now, query).is_none());
        self.texts.strike_off(spared, index);
        let (last_moment, are_few) = (query.last_moment, groups.len() <= FEW_GROUPS);
        let overdue_at = now + self.median_trip + TUNING.longest_pause + self.survey.queue();
        let (mut searches, mut waits_until) =
            (std::mem::take(&mut groups.searches), Time::default());
        for search in &mut searches {
            let more = if search.widen_at <= now { groups.widen(search.group, rng) } else { &[] };
            for &place in more {
                let start = self.start(now, place, are_few, paths);
                self.texts
                    .0
                    .entry(place.part as usize)
                    .or_default()
                    .request(place.seat, index, start);
                // The first host's time is always sat out in full.
                let until =
                    now + self.flows[place.part as usize].outlook.trip + TUNING.long_patience;
                let until = search.given_up_at.map_or(until, |it| it.max(until.min(last_moment)));
                (search.widen_at, search.given_up_at) = (overdue_at, Some(until));
            }
            waits_until = waits_until.max(search.given_up_at.unwrap_or_default());
        }
        // A store that is still working through many texts may yet bring these.
        if waits_until <= now {
            let asked = searches.iter().flat_map(|it| groups.asked(it.group));
            let news = asked.filter_map(|it| self.texts.0.get(&(it.part as usize))?.news_at);
            waits_until = news.map(|at| at + TUNING.wary_patience).fold(waits_until, Time::max);
        }
        (groups.searches, groups.waits_until) = (searches, waits_until);
    }

    /// Among many groups, some late host is usually alone in one. It would be as late again with its text.
    fn ask_for_texts_ahead(&mut self, now: Time, (index, groups): (usize, &mut Groups)) {
        let scope = &self.queries[index].request.scope;
        let are_many = groups.len() > FEW_GROUPS && self.survey.queue().is_zero();
        for &part in self.awaited.iter().filter(|_| are_many) {
            let flow = &self.flows[part];
            let late = if flow.is_overdue(now) {
                flow.expected
            } else {
                flow.expected & flow.outlook.slow
            };
            let (late, asked) =
                (late & scope.seats[part], groups.asked_ahead.entry(part).or_default());
            if flow.heard > 0 && (*asked | late).len() <= 2 * TUNING.few_hosts {
                for seat in (late - *asked).iter() {
                    self.texts.0.entry(part).or_default().request(seat, index, Start::spare(now));
                }
                *asked |= late;
            }
        }
    }

    /// A host is asked by one path, and by both once its reply is overdue. One that is far away or late has no
    /// time for that.
    fn start(&self, now: Time, Place { part, seat }: Place, are_few: bool, paths: &Paths) -> Start {
        let (part, outlook) = (part as usize, &self.flows[part as usize].outlook);
        let wait = outlook.trip + outlook.slack + self.survey.queue();
        let (direct, relayed) =
            if paths.contact(self.receipts.topology.host(part, seat).0).is_none() {
                (Time::NEVER, now)
            } else if are_few
                || (self.receipts.bypassed[part] | self.receipts.unrelayed[part]).contains(seat)
            {
                (now, now + wait + TUNING.longest_pause)
            } else if outlook.is_far || self.usually_done_at <= now {
                (now, now)
            } else {
                (now + wait, now)
            };
        Start { direct, relayed, need: Need::Sought }
    }

    /// Relays have seen one more host asked in this query. They must not take it for a sure match.
    fn add_decoys(&mut self, now: Time, index: usize) -> Option<()> {
        let query = &mut self.queries[index];
        let groups = query.groups.as_mut().filter(|it| it.len() <= FEW_GROUPS)?;
        let start = Start { need: Need::Decoy, ..Start::spare(now) };
        for agent in query.complement.iter().skip(groups.decoys).take(DECOYS) {
            let Place { part, seat } = self.receipts.topology.place(agent)?;
            self.texts.0.entry(part as usize).or_default().request(seat, index, start);
            groups.decoys += 1;
        }
        Some(())
    }

    /// Takes what is said to be this host's text.
    pub(super) fn take_text(
        &mut self,
        now: Time,
        (part, seat): (usize, u8),
        index: usize,
        text: &[u8],
    ) -> Option<()> {
        let query = self.queries.get_mut(index)?;
        let owed = self.texts.0.get_mut(&part)?;
        let need = owed.need(seat, index)?;
        let value = self.receipts.key_of(part, seat).1.open_text(&query.digest, text);
        if need == Need::Spare || (need == Need::Decoy && value == Some(HostValue::failed())) {
            owed.strike_off(seat, index);
        }
        let asked = query.groups.as_mut()?.name(value?)?;
        owed.news_at = Some(now);
        self.texts.strike_off(asked, index);
        Some(())
    }
}
