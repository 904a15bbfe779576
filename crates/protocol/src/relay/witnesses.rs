//! The witnesses that a relay has of one part, and whom to ask for the rest.

use std::collections::BTreeMap;

use tallyproof_registry::{RelayView, Signature, verify_each};
use tallyproof_sketch::{QueryMask, Report, Seal, Witness};

use super::job::{Context, Wanted};
use crate::wire::{Content, Request, Seats, SignedSweep, WitnessRequest, witnesses_per_report};

#[derive(Default)]
pub struct Witnesses {
    /// What the querier lacked in its latest round, by seat.
    requests: BTreeMap<u8, WitnessRequest>,
    /// By seat, a bit for each query that any order has had.
    ordered: BTreeMap<u8, QueryMask>,
    /// By seat, a bit for each query in which the host has answered, validly or not.
    answered: BTreeMap<u8, QueryMask>,
    /// Witnesses that have yet to be verified and reported, each with its query and seat.
    news: Vec<(u8, u8, Witness)>,
    /// Each report with its query and seats, kept so that it need not be signed again.
    reports: Vec<(u8, Seats, Report)>,
}

impl Witnesses {
    /// Returns the seats whose requests are new.
    pub fn take_order(&mut self, requests: &[(u8, WitnessRequest)], is_new_round: bool) -> Seats {
        let is_new = |&&(seat, request): &&(u8, WitnessRequest)| {
            let ordered = self.ordered.entry(seat).or_default();
            std::mem::replace(ordered, *ordered | request.queries) != *ordered
        };
        let new = requests.iter().filter(is_new).map(|it| it.0).collect();
        if is_new_round {
            self.requests.clear();
        }
        self.requests.extend(requests.iter().copied());
        new
    }

    /// Takes a requested witness. Even if it turns out invalid, it is not requested again.
    pub fn take_witness(
        &mut self,
        (seat, query): (u8, u8),
        seal: Seal,
        signature: Signature,
        cx: &Context<'_>,
    ) -> Option<()> {
        let bit = self.unanswered(seat) & QueryMask::checked_shl(1, query.into())?;
        (bit != 0).then_some(())?;
        *self.answered.entry(seat).or_default() |= bit;
        let agent = cx.part.link(seat)?.agent;
        self.news.push((query, seat, Witness { agent, seal, signature }));
        Some(())
    }

    pub fn wanted(&self) -> Wanted {
        let seats = self.requests.keys().copied().filter(|&seat| self.unanswered(seat) != 0);
        Wanted { in_turn: seats.collect(), ..Wanted::default() }
    }

    pub fn request(&self, seat: u8) -> Option<Request> {
        self.requests.get(&seat).copied().map(Request::Witness)
    }

    /// The reports that hold any of these witnesses.
    pub fn reported(&self, requests: &[(u8, WitnessRequest)]) -> Vec<Content> {
        let is_requested = |&&(query, seats, _): &&(u8, Seats, Report)| {
            requests
                .iter()
                .any(|&(seat, it)| seats.contains(seat) && (it.queries >> query) & 1 == 1)
        };
        self.reports.iter().filter(is_requested).map(content).collect()
    }

    /// Signs reports of the witnesses that have come since the last call.
    pub fn news(&mut self, cx: &Context<'_>) -> Vec<Content> {
        let Some((key, view)) = cx.signer else { return Vec::new() };
        let (mut news, known) =
            (valid(std::mem::take(&mut self.news), cx.sweep, view), self.reports.len());
        news.sort_unstable();
        for of_query in news.chunk_by(|a, b| a.0 == b.0) {
            for some in of_query.chunks(witnesses_per_report(of_query.iter().map(|it| &it.2))) {
                let (query, witnesses) = (some[0].0, some.iter().map(|it| it.2).collect());
                let report = cx.sweep.query(query).and_then(|it| {
                    let agent_key = |agent| view.agent_key(agent);
                    Report::sign(key, &it.digest(), cx.relay, witnesses, agent_key)
                });
                let seats = some.iter().map(|it| it.1).collect();
                self.reports.extend(report.map(|report| (query, seats, report)));
            }
        }
        self.reports[known..].iter().map(content).collect()
    }

    fn unanswered(&self, seat: u8) -> QueryMask {
        let answered = self.answered.get(&seat).copied().unwrap_or(0);
        self.requests.get(&seat).map_or(0, |it| it.queries & !answered)
    }
}

/// A relay verifies witnesses before it signs for them, so that an agent cannot frame it.
fn valid(
    news: Vec<(u8, u8, Witness)>,
    sweep: &SignedSweep,
    view: &RelayView,
) -> Vec<(u8, u8, Witness)> {
    let with_claim = |new @ (query, _, Witness { agent, seal, signature })| {
        let text = Witness::signed_bytes(&sweep.query(query)?.digest(), agent, &seal);
        Some((new, (view.agent_key(agent)?, text, signature)))
    };
    let (news, claims): (Vec<_>, Vec<_>) = news.into_iter().filter_map(with_claim).unzip();
    news.into_iter().zip(verify_each(&claims)).filter(|it| it.1).map(|it| it.0).collect()
}

fn content((query, _, report): &(u8, Seats, Report)) -> Content {
    Content::Witnesses { query: *query, report: report.clone() }
}
