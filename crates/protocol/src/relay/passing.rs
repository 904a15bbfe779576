use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use tallyproof_registry::{AgentId, PublicKey, RelayId, SecretKey};
use tallyproof_sketch::{Report, Witness};

use super::sweep::Sweep;
use crate::{
    Signed, Time, Wave,
    intake::{Intake, Taken},
    wire::{News, WITNESSES_PER_REPORT},
};

/// The least time between one query's reports. The first leaves at once, and later witnesses
/// share a signature and a datagram.
const REPORT_GAP: Duration = Duration::from_millis(8);

/// A witness's room in a datagram holds this many relay IDs, and a full report has that to spare.
const RELAYS_PER_WITNESS: usize = 17;

/// When a query turns to every path, what has climbed only one is sent up the others too, unless
/// it came from less than this share of the fleet.
const WORTH_REPORTING_AGAIN: f64 = 0.01;

/// Nobody asks again for a lost accusation, so it is repeated for as long as a querier listens.
const ACCUSATION_GAP: Duration = Duration::from_millis(60);
const ACCUSATION_SENDINGS: u8 = 8;

/// A query on its way through a relay.
pub struct Passing {
    pub wave: Wave,
    pub intake: Intake,
    pub sweep: Sweep,
    pub arrived_at: Time,
    /// The parents that have passed the query down, and so are at least alive.
    pub brought_by: BTreeSet<u32>,
    /// Agents that have sent an invalid witness.
    caught: Vec<AgentId>,
    unreported: Vec<AgentId>,
    unreported_relays: Vec<RelayId>,
    next_report_at: Time,
    /// When each is next due, and how often it has been sent. Soonest first.
    accusations: VecDeque<(Time, u8, Report)>,
}

impl Passing {
    pub fn new(now: Time, signed: &Signed<Wave>, parent: u32) -> Self {
        Self {
            wave: signed.content.clone(),
            intake: Intake::new(&signed.content.query),
            sweep: Sweep::new(signed.content.query.id),
            caught: Vec::new(),
            arrived_at: now,
            brought_by: [parent].into(),
            unreported: Vec::new(),
            unreported_relays: Vec::new(),
            next_report_at: now,
            accusations: VecDeque::new(),
        }
    }

    pub fn begin_round(&mut self, signed: &Signed<Wave>) {
        let earlier = std::mem::replace(&mut self.wave, signed.content.clone());

        let has_new_paths = self.wave.every_path && !earlier.every_path;
        if self.wave.again || (has_new_paths && earlier.width.share() > WORTH_REPORTING_AGAIN) {
            self.report_again();
        }
    }

    /// A parent that brings the query late has missed the reports so far. They are sent again, or
    /// a hostile parent could make itself the only path just by being quick.
    pub fn note_parent(&mut self, parent: u32) {
        if self.brought_by.insert(parent) && self.wave.every_path {
            self.report_again();
        }
    }

    fn report_again(&mut self) {
        self.unreported = self.intake.sketch.iter().map(|(_, witness)| witness.agent).collect();
        self.unreported_relays = self.intake.heard.iter().copied().collect();
    }

    /// Takes a witness from the agent itself.
    pub fn take_witness(&mut self, witness: Witness, key: &PublicKey) {
        if !self.intake.wants(&witness) || self.caught.contains(&witness.agent) {
            return;
        }
        match witness.check(&self.intake.digest, key) {
            Some(checked) => {
                self.intake.insert(checked);
                self.unreported.push(witness.agent);
            }
            None => self.caught.push(witness.agent),
        }
    }

    pub fn queue(&mut self, now: Time, taken: Taken) {
        self.unreported.extend(taken.witnesses.iter().map(|witness| witness.agent));
        self.unreported_relays.extend(taken.heard);
        if let Some(report) = taken.accusation {
            self.accusations.push_front((now, 0, report));
        }
    }

    pub fn accuse_at(&self) -> Option<Time> {
        self.accusations.front().map(|&(due, ..)| due)
    }

    pub fn next_accusation(&mut self, now: Time) -> Option<News> {
        let (_, sent, report) = self.accusations.pop_front_if(|(due, ..)| *due <= now)?;
        if sent + 1 < ACCUSATION_SENDINGS {
            self.accusations.push_back((now + ACCUSATION_GAP, sent + 1, report.clone()));
        }
        Some(News::Accusation(report))
    }

    pub fn report_at(&self) -> Option<Time> {
        let has_news = !self.unreported.is_empty() || !self.unreported_relays.is_empty();
        has_news.then_some(self.next_report_at)
    }

    /// All that the parents have not been told, less the witnesses that have lost their place.
    pub fn reports(&mut self, now: Time, key: &SecretKey, relay: RelayId) -> Vec<News> {
        self.next_report_at = now + REPORT_GAP;
        let held = self.unreported.drain(..).filter_map(|agent| self.intake.sketch.get(agent));
        let mut witnesses: Vec<Witness> = held.map(|witness| **witness).collect();
        let mut reports = Vec::new();
        while !witnesses.is_empty() || !self.unreported_relays.is_empty() {
            let some = take_some(&mut witnesses, WITNESSES_PER_REPORT);
            let room = RELAYS_PER_WITNESS * (1 + WITNESSES_PER_REPORT - some.len());
            reports.push(News::Report {
                report: Report::sign(key, &self.intake.digest, relay, some),
                heard: take_some(&mut self.unreported_relays, room),
            });
        }
        reports
    }
}

fn take_some<T>(from: &mut Vec<T>, most: usize) -> Vec<T> {
    from.split_off(from.len().saturating_sub(most))
}
