use std::collections::{BTreeMap, BTreeSet};

use tallyproof_registry::{QuerierId, RelayId};
use tallyproof_sketch::Proof;

use super::{
    admission::Admission, droppers::Droppers, note::Note, recall::Recall, roster::Roster,
    silence::Silence, store_watch::StoreWatch, tempo::Tempo,
};
use crate::Time;

/// What a querier has learned about the fleet from earlier queries. Only the quarantine is kept
/// on disk, by the ledger. After a restart, the rest is learned again as questions are asked.
pub struct Lookout {
    pub recall: Recall,
    pub stores: StoreWatch,
    pub droppers: Droppers,
    pub tempo: Tempo,
    pub admission: Admission,
    pub quarantine_epoch: u64,
    pub quarantined: BTreeMap<RelayId, Proof>,
    pub silence: Silence,
}

impl Lookout {
    pub fn new(now: Time, own: QuerierId, registered: u32) -> Self {
        Self {
            recall: Recall::default(),
            stores: StoreWatch::new(now, own),
            droppers: Droppers::default(),
            tempo: Tempo::new(registered),
            admission: Admission::new(registered),
            quarantine_epoch: 0,
            quarantined: BTreeMap::new(),
            silence: Silence::default(),
        }
    }

    pub fn apply(&mut self, now: Time, notes: &[Note], roster: &Roster) {
        for note in notes {
            match note {
                Note::Admission(note) => self.admission.apply(now, note),
                Note::PassingSilence(share) => self.silence.learn_passing(*share),
                Note::SweepLag(lag) => self.tempo.learn_lag(*lag),
                Note::SweepLoss(loss) => self.tempo.learn_loss(*loss, roster.registered()),
                Note::Recall(note) => self.recall.apply(now, note),
                Note::Stores(note) => self.stores.apply(now, note, roster),
                Note::Relays(note) => self.droppers.apply(now, note, &roster.registry),
            }
        }
    }

    pub fn check_at(&self) -> Time {
        self.stores.check_at(self.admission.quiet_from())
    }

    pub fn set_quarantine(&mut self, epoch: u64, proofs: Vec<Proof>) {
        // They were silent because they were shut out.
        self.quarantined.keys().for_each(|&relay| self.droppers.forget(relay));
        self.quarantined = proofs.into_iter().map(|proof| (proof.relay(), proof)).collect();
        self.quarantine_epoch = epoch;
    }

    /// One proof for each relay in quarantine or in `fresh`, and the names of the other `droppers`.
    pub fn accusations(
        &self,
        fresh: &[Proof],
        droppers: BTreeSet<RelayId>,
        roster: &Roster,
    ) -> (Vec<Proof>, Vec<String>) {
        let serving =
            |relay: &RelayId| roster.registry.relays.get(relay.index()).filter(|r| !r.removed);
        let proofs = self.quarantined.values().chain(fresh);
        let mut proofs: BTreeMap<_, _> = proofs.map(|proof| (proof.relay(), proof)).collect();
        proofs.retain(|relay, _| serving(relay).is_some());
        let unproven = droppers.iter().filter(|relay| !proofs.contains_key(relay));
        let names = unproven.filter_map(serving).map(|relay| relay.name.clone()).collect();
        (proofs.into_values().cloned().collect(), names)
    }
}
