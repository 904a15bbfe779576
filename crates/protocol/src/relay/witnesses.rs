//! The witnesses that a relay has of one part, and whom to ask for the rest.

use std::collections::BTreeMap;

use tallyproof_registry::{RelayView, Signature, verify_each};
use tallyproof_sketch::{PerWitness, QueryMask, Report, Seal, Witness};

use super::job::{Context, Wanted};
use crate::wire::{
    Content, Request, Seats, SignedSweep, WITNESSES_PER_REPORT, WitnessRequest,
    witnesses_per_report,
};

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
    /// Each report with the query and seat of each of its witnesses, kept so that it need not be signed again.
    reports: Vec<(Vec<(u8, u8)>, Content)>,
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

    /// Takes a witness that any round has requested. Even if it turns out invalid, it is not requested again.
    pub fn take_witness(
        &mut self,
        (seat, query): (u8, u8),
        seal: Seal,
        signature: Signature,
        cx: &Context<'_>,
    ) -> Option<()> {
        let owed =
            *self.ordered.get(&seat)? - self.answered.get(&seat).copied().unwrap_or_default();
        owed.contains(query).then_some(())?;
        self.answered.entry(seat).or_default().insert(query);
        let agent = cx.part.link(seat)?.agent;
        self.news.push((query, seat, Witness { agent, seal, signature }));
        Some(())
    }

    pub fn wanted(&self) -> Wanted {
        let seats = self.requests.keys().copied().filter(|&seat| !self.unanswered(seat).is_empty());
        Wanted { in_turn: seats.collect(), ..Wanted::default() }
    }

    pub fn request(&self, seat: u8) -> Option<Request> {
        self.requests.get(&seat).copied().map(Request::Witness)
    }

    /// The reports that hold any of these witnesses.
    pub fn reported(&self, requests: &[(u8, WitnessRequest)]) -> Vec<Content> {
        let is_requested = |&(query, seat): &(u8, u8)| {
            requests.iter().any(|it| it.0 == seat && it.1.queries.contains(query))
        };
        let wanted = self.reports.iter().filter(|it| it.0.iter().any(is_requested));
        wanted.map(|it| it.1.clone()).collect()
    }

    /// Signs reports of the witnesses that have come since the last call, whatever their queries.
    pub fn news(&mut self, cx: &Context<'_>) -> Vec<Content> {
        let Some((key, view)) = cx.signer else { return Vec::new() };
        let (mut news, known) =
            (valid(std::mem::take(&mut self.news), cx.sweep, view), self.reports.len());
        news.sort_unstable();
        let mut rest = &news[..];
        while !rest.is_empty() {
            let next = rest.iter().take(WITNESSES_PER_REPORT).map(|it| &it.2);
            let some;
            (some, rest) = rest.split_at(witnesses_per_report(next).min(rest.len()));
            let content = PerWitness::new(some.iter().map(|it| it.0)).and_then(|query| {
                let digest = query.try_map(|it| Some(cx.sweep.query(it)?.digest()))?;
                let witnesses = some.iter().map(|it| it.2).collect();
                let report =
                    Report::sign(key, &digest, cx.relay, witnesses, |it| view.agent_key(it))?;
                Some(Content::Witnesses { query, report })
            });
            self.reports
                .extend(content.map(|it| (some.iter().map(|it| (it.0, it.1)).collect(), it)));
        }
        self.reports[known..].iter().map(|it| it.1.clone()).collect()
    }

    pub fn unanswered(&self, seat: u8) -> QueryMask {
        let answered = self.answered.get(&seat).copied().unwrap_or_default();
        self.requests.get(&seat).map(|it| it.queries - answered).unwrap_or_default()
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
