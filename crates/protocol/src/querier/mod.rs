//! The querier: asks, decides when it has heard enough, and keeps watch on the fleet.

mod admission;
mod collection;
mod droppers;
mod hearing;
mod inquiry;
mod lookout;
mod note;
mod overrun;
mod pace;
mod peers;
mod progress;
mod recall;
mod repeats;
mod roster;
mod rota;
mod silence;
mod store_watch;
mod tempo;
mod wave_clock;
mod width;

use std::{collections::VecDeque, net::SocketAddr, sync::Arc, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyproof_registry::{Bytes, QuerierId, Registry, RelayId, SecretKey};
use tallyproof_sketch::{Answer, Evidence, NamedRelay, Proof, QueryId, Serial};

pub use self::{
    droppers::Droppers,
    hearing::{Climb, Hearing},
};
use self::{
    inquiry::{Inquiry, Request, Stage},
    lookout::Lookout,
    note::{AdmissionNote, Note, StoreNote},
    pace::Step,
    peers::Peers,
    progress::Progress,
    roster::Roster,
};
use crate::{
    Bulletin, Node, Outbox, Signable, Time, copies,
    wire::{Down, Frame, Kind, Up},
};

/// Fewer than the window in which agents tell new queries from old.
const MAX_COLLECTING: usize = 100;

const CHECK_BUDGET: Duration = Duration::from_millis(3500);

/// As many as fit a bulletin. The rest are still named, and their reports still rejected.
const MAX_QUARANTINED_IN_BULLETIN: usize = 350;

pub struct Querier {
    fleet: SecretKey,
    peers: Peers,
    next_serial: Serial,
    roster: Arc<Roster>,
    lookout: Lookout,
    inquiries: Vec<Inquiry>,
    events: VecDeque<Event>,
    /// The length of the last question, which the next check is padded to.
    last_expression_bytes: usize,
    now: Time,
    /// Apart from `rng`, so that the IDs do not depend on what the network has done.
    ids: StdRng,
    rng: StdRng,
}

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly every event is an answer")]
pub enum Event {
    Answered {
        id: QueryId,
        answer: Answer,
        evidence: Evidence,
    },
    /// A relay that is not yet in quarantine should be.
    Proven(Proof),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Health {
    pub unheard_stores: Vec<String>,
    pub named_relays: Vec<NamedRelay>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the fleet has too many questions in flight; try again shortly")]
pub struct Overloaded;

impl Querier {
    /// `seed` must be secret and never used before: query IDs are drawn from it.
    pub fn new(
        fleet: SecretKey,
        id: QuerierId,
        registry: Arc<Registry>,
        seed: [u8; 32],
        now: Time,
    ) -> Self {
        let mut rng = StdRng::from_seed(seed);
        let roster = Arc::new(Roster::new(&fleet, registry, None));
        Self {
            peers: Peers::new(&fleet, id, &seed),
            next_serial: Serial { querier: id, boot: Bytes(rng.random()), number: 0 },
            lookout: Lookout::new(now, id, roster.registered()),
            roster,
            inquiries: Vec::new(),
            events: VecDeque::new(),
            last_expression_bytes: 0,
            fleet,
            now,
            ids: StdRng::from_rng(&mut rng),
            rng,
        }
    }

    /// [`Event::Answered`] follows within `budget`. The caller has compiled `expression`.
    pub fn ask(
        &mut self,
        now: Time,
        unix_ms: u64,
        expression: &str,
        budget: Duration,
        out: &mut Outbox,
    ) -> Result<QueryId, Overloaded> {
        let oldest = self.in_flight().next();
        let span =
            |oldest: &Inquiry| self.next_serial.number - oldest.collection.query.serial.number;
        if oldest.is_some_and(|oldest| span(oldest) as usize >= MAX_COLLECTING)
            || !self.lookout.admission.has_room(now)
        {
            return Err(Overloaded);
        }
        self.last_expression_bytes = expression.len();
        Ok(self.begin(now, expression, Some(unix_ms), budget, out))
    }

    /// How many more questions the fleet has time for, among all the queriers.
    pub fn room(&self, now: Time) -> usize {
        self.lookout.admission.room(now)
    }

    pub fn poll(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Tells relays to fetch this version of the registry, ahead of [`Self::set_registry`].
    pub fn announce(&mut self, registry_version: u32, out: &mut Outbox) {
        // A quarantine matters most near the top, where a relay has the most below it.
        let mut quarantined: Vec<_> = self.lookout.quarantined.keys().copied().collect();
        quarantined
            .sort_by_key(|relay| self.roster.registry.relays.get(relay.index()).map(|r| r.layer));
        quarantined.truncate(MAX_QUARANTINED_IN_BULLETIN);
        let quarantine_epoch = self.lookout.quarantine_epoch;
        let bulletin = Bulletin { registry_version, quarantine_epoch, quarantined };
        self.send_down(&Down::Bulletin(bulletin.signed(&self.fleet)), out);
    }

    /// Queries in flight finish under the version that they began with.
    pub fn set_registry(&mut self, registry: Arc<Registry>) {
        self.roster = Arc::new(Roster::new(&self.fleet, registry, Some(&self.roster)));
    }

    /// `epoch` must grow whenever the list changes, and mean the same list at every querier.
    pub fn set_quarantine(&mut self, epoch: u64, proofs: Vec<Proof>) {
        self.lookout.set_quarantine(epoch, proofs);
    }

    pub fn health(&self) -> Health {
        let droppers = self.lookout.droppers.named(self.now);
        let (proofs, suspected) = self.lookout.accusations(&[], droppers, &self.roster);
        Health {
            unheard_stores: self.lookout.stores.unheard(&self.roster),
            named_relays: NamedRelay::list(&self.roster.registry, &proofs, &suspected),
        }
    }

    fn begin(
        &mut self,
        now: Time,
        expression: &str,
        unix_ms: Option<u64>,
        budget: Duration,
        out: &mut Outbox,
    ) -> QueryId {
        let id = Bytes(self.ids.random());
        let request = Request { id, expression, unix_ms, budget, serial: self.next_serial };
        self.next_serial.number += 1;
        let inquiry =
            Inquiry::new(now, request, &self.fleet, &self.roster, &self.lookout, &mut self.rng);

        self.inquiries.push(inquiry);
        self.share(now, &[self.in_flight_note()], out);
        if !self.lookout.quarantined.is_empty() {
            self.announce(self.roster.registry.version, out);
        }
        self.send_wave(now, self.inquiries.len() - 1, false, out);
        id
    }

    fn in_flight(&self) -> impl Iterator<Item = &Inquiry> {
        self.inquiries.iter().filter(|inquiry| !matches!(inquiry.stage, Stage::Lingering { .. }))
    }

    fn in_flight_note(&self) -> Note {
        // Checks are left out, so that they never turn an analyst away.
        let queries = self.in_flight().filter(|inquiry| !inquiry.is_check()).count() as u8;
        Note::Admission(AdmissionNote::InFlight(self.next_serial.querier, queries))
    }

    fn send_wave(&mut self, now: Time, at: usize, again: bool, out: &mut Outbox) {
        let wave = self.inquiries[at].next_wave(now, again, &self.lookout);
        self.send_down(&Down::Wave(wave.signed(&self.fleet)), out);
    }

    fn send_down(&self, message: &Down, out: &mut Outbox) {
        for (relay, key) in &self.roster.top {
            let address = self.roster.registry.relays[relay.index()].address;
            out.write(address, copies::FROM_QUERIER, |buffer| {
                key.write(buffer, Kind::FromQuerier, self.next_serial.querier.0.into(), message);
            });
        }
    }

    fn take_up(&mut self, now: Time, frame: Frame<'_>) -> Option<()> {
        let child = RelayId(frame.id);
        if self.lookout.quarantined.contains_key(&child) {
            return None;
        }
        let Up { query, news } = self.roster.top.get(&child)?.open(frame)?;
        let inquiry = self.inquiries.iter_mut().find(|i| i.collection.query.id == query)?;
        let proof = inquiry.collection.take(now, &self.fleet, child, news, &mut self.rng)?;
        if !self.lookout.quarantined.contains_key(&proof.relay()) {
            self.events.push_back(Event::Proven(proof.clone()));
        }
        Some(())
    }

    fn review(&mut self, now: Time, at: usize, out: &mut Outbox) {
        // Checks give way to a question, and not it to them.
        let is_rival = |other: &&Inquiry| self.inquiries[at].is_check() || !other.is_check();
        let rivals = self.inquiries.iter().filter(is_rival).count() as u32 - 1;
        let is_congested = self.lookout.admission.is_congested(now);
        let inquiry = &mut self.inquiries[at];
        let width = inquiry.pace.width;
        let (step, progress, mut notes) =
            inquiry.review(now, rivals, is_congested, &mut self.lookout.tempo);
        notes.extend(self.lookout.recall.first_notes(&inquiry.collection, width, &progress));
        self.share(now, &notes, out);
        match step {
            Step::WaitUntil(_) => {}
            Step::Widen | Step::Repeat => self.send_wave(now, at, step == Step::Repeat, out),
            Step::Finish { complete } => self.finish(now, at, complete, &progress, out),
        }
    }

    fn finish(
        &mut self,
        now: Time,
        at: usize,
        complete: bool,
        progress: &Progress,
        out: &mut Outbox,
    ) {
        let Inquiry { collection, look, pace, began_alone, .. } = &self.inquiries[at];
        let mut notes = self.lookout.stores.notes(look, collection, pace.width);
        notes.extend(self.lookout.recall.notes(collection, pace.width));
        notes.extend(pace.congestion(progress).map(Note::Admission));
        notes.push(self.in_flight_note());
        notes.extend(pace.passing_silence(progress).map(Note::PassingSilence));
        notes.extend(pace.sweep_loss(progress, *began_alone).map(Note::SweepLoss));
        let silence = pace.lasting_silence(progress);
        self.share(now, &notes, out);
        if let Some(share) = silence {
            self.lookout.silence.learn_lasting(share);
        }

        let result = self.inquiries[at].conclude(
            now,
            complete,
            progress.is_alarming,
            &self.fleet,
            &self.lookout,
        );
        self.events.extend(result.map(|(answer, evidence)| Event::Answered {
            id: answer.id,
            answer,
            evidence,
        }));
    }

    fn close(&mut self, now: Time, at: usize, out: &mut Outbox) {
        let notes = self.lookout.droppers.notes(&self.inquiries.remove(at).hearing());
        self.share(now, &Vec::from_iter(notes.into_iter().map(Note::Relays)), out);
    }

    /// Takes note, and tells the other queriers.
    fn share(&mut self, now: Time, notes: &[Note], out: &mut Outbox) {
        self.lookout.apply(now, notes, &self.roster);
        self.peers.send(notes, &self.roster.registry.queriers, out);
    }
}

impl Node for Querier {
    fn receive(&mut self, now: Time, _from: SocketAddr, datagram: &[u8], _out: &mut Outbox) {
        Frame::parse(datagram).and_then(|frame| match frame.kind {
            Kind::FromChild => self.take_up(now, frame),
            Kind::FromPeer => {
                let notes = self.peers.open(frame)?;
                self.lookout.apply(now, &notes, &self.roster);
                Some(())
            }
            _ => None,
        });
    }

    fn wake(&mut self, now: Time, out: &mut Outbox) {
        self.now = now;
        for at in (0..self.inquiries.len()).rev() {
            while self.inquiries.get(at).is_some_and(|inquiry| inquiry.wake_at() <= now) {
                match self.inquiries[at].stage {
                    Stage::Collecting { .. } => self.review(now, at, out),
                    Stage::Lingering { .. } => self.close(now, at, out),
                }
            }
        }
        if self.lookout.check_at() <= now {
            self.share(now, &[Note::Stores(StoreNote::Checking)], out);
            let check = format!("{:1$}", false, self.last_expression_bytes);
            self.begin(now, &check, None, CHECK_BUDGET, out);
        }
    }

    fn wake_at(&self) -> Option<Time> {
        self.inquiries.iter().map(Inquiry::wake_at).chain([self.lookout.check_at()]).min()
    }
}
