//! Trials in which whole stores, or a large share of the fleet, cannot be heard.

use std::time::Duration;

use anyhow::Result;
use tallyproof_sketch::Status;

use super::Range;
use crate::{
    attack::{
        figure::Target::{self, AtLeast, AtMost},
        mesh::Mesh,
        rig::Harm,
        shot::Shot,
    },
    hostile::Mode,
};

/// 300 questions a minute.
const BUSY_GAP: Duration = Duration::from_millis(200);

const LONGEST_WATCH: Duration = Duration::from_secs(120);

impl Range<'_> {
    pub(super) fn fifth(&mut self) -> Result<()> {
        let registry = self.registry.clone();
        let mesh = Mesh(&registry);
        // What the same load costs this machine with nothing hidden.
        let honest = self.ask(&self.any_counts(), self.questions / 2, BUSY_GAP);
        self.note_waits("nothing hidden: p50", 0.5, Target::None, &honest);
        self.note_waits("nothing hidden: longest wait", 1.0, Target::None, &honest);
        for (what, mode, reach) in [("stores", Mode::Drop, 0.2), ("hosts", Mode::HideFifth, 1.0)] {
            let gang = mesh.gang_owning(reach, mesh.lowest_layer(), &mut self.rng);
            self.corrupt(mode, &gang)?;
            let shots = self.ask(&self.any_counts(), self.questions, BUSY_GAP);
            let refused = shots.iter().filter(|shot| shot.answer().is_none()).count();
            self.note_suspect(&format!("{what}: suspect"), AtLeast(99), &shots);
            self.figures.total(&format!("{what}: refused or unanswered"), AtMost(0), refused);
            self.note_waits(&format!("{what}: p50"), 0.5, Target::None, &shots);
            self.note_waits(&format!("{what}: longest wait"), 1.0, AtMost(2000), &shots);
            self.heal()?;
        }
        Ok(())
    }

    pub(super) fn subtree(&mut self) -> Result<()> {
        let registry = self.registry.clone();
        let (mesh, is_alone) = (Mesh(&registry), registry.settings.paths == 1);
        let gang = match is_alone {
            true => [mesh.relays(Some(0), &mut self.rng)[0]].into(),
            false => mesh.gang_owning(0.125, mesh.lowest_layer().saturating_sub(1), &mut self.rng),
        };
        self.corrupt(Mode::Drop, &gang)?;
        let shots = self.ask_any();
        self.figures.most("most hosts behind the gang", Target::None, [mesh.owned_by(&gang)]);
        self.note_suspect("suspect", AtLeast(95), &shots);
        if let Some(relay) = gang.first().filter(|_| is_alone) {
            let name = &registry.relays[relay.index()].name;
            let names_it = |shot: &Shot| shot.named(false).any(|it| it == name);
            let names_another = |shot: &Shot| shot.named(false).any(|it| it != name);
            self.figures.share("names the relay", AtLeast(95), shots.iter().map(names_it));
            self.figures.share("names another", AtMost(5), shots.iter().map(names_another));
        }
        Ok(())
    }

    /// Stores are cut off, or hidden by their relays, a fiftieth of them at a time.
    pub(super) fn dark_stores(&mut self) -> Result<()> {
        let registry = self.registry.clone();
        let (mesh, at_once) = (Mesh(&registry), registry.stores.len().div_ceil(50));
        for turn in 0..2 * self.questions.div_ceil(at_once) {
            let stores = mesh.stores(&mut self.rng)[..at_once].to_vec();
            let (hidden, cut_off) = stores.split_at((at_once + turn / 2 % 2) / 2);
            self.rig.inflict(Harm::Unplug(mesh.agents_in(cut_off)))?;
            self.corrupt(Mode::Drop, &mesh.relays_of(hidden.iter().copied()))?;
            let names = stores.iter().map(|store| registry.stores[store.index()].name.clone());
            match turn % 2 {
                0 => self.ask_about_dark(names.collect()),
                _ => self.watch_dark(names.collect())?,
            }
            self.heal()?;
        }
        Ok(())
    }

    fn ask_about_dark(&mut self, stores: Vec<String>) {
        let first = self.ask(&[40], 1, Duration::ZERO);
        let lists = |store| first[0].answer().is_some_and(|it| it.unheard_stores.contains(store));
        self.figures.share("listed by the first question", AtLeast(100), stores.iter().map(lists));

        let questions = Vec::from_iter(stores.iter().map(|store| format!("store == \"{store}\"")));
        let replies = self.rig.ask(&questions, Duration::from_millis(100));
        let answers = replies.iter().flat_map(|it| &it.answered);
        let verified = answers.map(|(answer, _)| answer.status == Status::Verified);
        self.figures.share("a question about that store is verified", AtMost(0), verified);
    }

    fn watch_dark(&mut self, mut stores: Vec<String>) -> Result<()> {
        let (start, mut waited) = (self.rig.wait(Duration::ZERO), Duration::ZERO);
        while !stores.is_empty() && waited < LONGEST_WATCH {
            waited = self.rig.wait(Duration::from_secs(1)) - start;
            let unheard = self.rig.unheard_stores()?;
            stores.retain(|store| !unheard.contains(store));
        }
        let seconds = [waited.as_secs() as usize];
        self.figures.most("most seconds until listed, if nobody asks", AtMost(60), seconds);
        Ok(())
    }
}
