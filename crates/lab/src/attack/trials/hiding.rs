//! Trials in which whole stores, or a large share of the fleet, cannot be heard.

use std::{collections::BTreeSet, time::Duration};

use anyhow::Result;
use tallyproof_registry::AgentId;
use tallyproof_sketch::Status;

use super::Range;
use crate::{
    attack::{
        figure::Target::{self, AtLeast, AtMost},
        observation::Observation,
        rig::FaultKind,
    },
    hostile::Mode,
    mesh::Mesh,
    simulator::Lots,
};

/// 300 questions a minute.
const BUSY_GAP: Duration = Duration::from_millis(200);

/// The questions of the first five seconds, in which the querier learns who is silent.
const ONSET: usize = 25;

const HIDDEN_COUNTS: [usize; 3] = [40, 400, 4000];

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
            let coalition = mesh.coalition_owning(reach, mesh.lowest_layer(), &mut self.rng);
            self.corrupt(mode, &coalition)?;
            let observations = self.ask(&self.any_counts(), self.questions, BUSY_GAP);
            self.note_suspect(&format!("{what}: suspect"), AtLeast(99), &observations);
            self.note_refused(what, AtMost(0), &observations);
            self.note_waits(&format!("{what}: p50"), 0.5, Target::None, &observations);
            self.note_waits(&format!("{what}: longest wait"), 1.0, AtMost(2000), &observations);
            let later = &observations[observations.len().min(ONSET)..];
            self.note_waits(&format!("{what}: the same after 5 s"), 1.0, Target::None, later);
            self.heal()?;
        }
        Ok(())
    }

    pub(super) fn subtree(&mut self) -> Result<()> {
        let registry = self.registry.clone();
        let (mesh, is_alone) = (Mesh(&registry), registry.settings.paths == 1);
        let coalition = match is_alone {
            true => [mesh.relays(Some(0), &mut self.rng)[0]].into(),
            false => {
                mesh.coalition_owning(0.125, mesh.lowest_layer().saturating_sub(1), &mut self.rng)
            }
        };
        self.corrupt(Mode::Drop, &coalition)?;
        let start = self.rig.wait(Duration::ZERO);
        let mut observations = self.ask_any();
        self.figures.most(
            "most hosts behind the coalition",
            Target::None,
            [mesh.owned_by(&coalition)],
        );
        self.note_suspect("suspect", AtLeast(95), &observations);
        if let Some(relay) = coalition.first().filter(|_| is_alone) {
            let name = &registry.relays[relay.index()].name;
            // Its stores' silence is no evidence against it, until their check-ins show that they run.
            let period = Duration::from_secs(registry.settings.check_in_s.into());
            let names_it =
                |all: &[Observation]| all.iter().any(|it| it.named(false).any(|it| it == name));
            while !names_it(&observations) && self.rig.wait(period / 20) < start + period * 2 {
                observations.extend(self.ask(&[40], 1, Duration::ZERO));
            }
            self.figures.share("named within two periods", AtLeast(100), [names_it(&observations)]);
            let dark = mesh.stores_behind(&coalition).into_iter();
            let dark = Vec::from_iter(dark.map(|store| &registry.stores[store.index()]));
            let lists_them = |observation: &Observation| {
                let listed = observation.answer().map(|it| &it.unheard_stores);
                listed.is_some_and(|listed| dark.iter().all(|it| listed.contains(&it.name)))
            };
            let names_another =
                |observation: &Observation| observation.named(false).any(|it| it != name);
            self.figures.share(
                "lists its stores",
                AtLeast(95),
                observations.iter().map(lists_them),
            );
            self.figures.share("names another", AtMost(5), observations.iter().map(names_another));
        }
        Ok(())
    }

    pub(super) fn hide_matches(&mut self) -> Result<()> {
        self.corrupt_half()?;
        let observations = self.ask(&HIDDEN_COUNTS, self.questions, self.settings.gap());
        for (count, observation) in HIDDEN_COUNTS.iter().cycle().zip(&observations) {
            self.note_flagged_or_close(&format!("{count} matches"), observation);
        }
        self.note_waits("new questions: p50", 0.5, Target::None, &observations);
        eprintln!("the new questions are done");
        for count in [40, 400] {
            self.heal()?;
            self.corrupt_half()?;
            let question = [(Lots::draw(count, self.registry.agents.len(), &mut self.rng), 0)];
            let (what, mut earlier) = (format!("{count} matches, asked again"), BTreeSet::new());
            for _ in 0..self.questions.div_ceil(2) {
                let observation = self.ask_these(&question, Duration::ZERO).remove(0);
                self.note_flagged_or_close(&what, &observation);
                self.note_earlier_matches(&what, &observation, &mut earlier);
                self.note_waits(&format!("{what}: p50"), 0.5, Target::None, &[observation]);
            }
            eprintln!("{what}, is done");
        }
        Ok(())
    }

    fn corrupt_half(&mut self) -> Result<()> {
        let mesh = Mesh(&self.registry);
        let coalition = mesh.coalition_owning(0.5, mesh.lowest_layer(), &mut self.rng);
        self.corrupt(Mode::HideMatches, &coalition)
    }

    fn note_flagged_or_close(&mut self, what: &str, observation: &Observation) {
        let is_safe = observation.is(Status::Suspect) || observation.is_within(25);
        self.figures.share(&format!("{what}: suspect or within 25%"), AtLeast(95), [is_safe]);
    }

    /// `earlier` has the matches that testified to this question before.
    fn note_earlier_matches(
        &mut self,
        what: &str,
        observation: &Observation,
        earlier: &mut BTreeSet<AgentId>,
    ) {
        let now: BTreeSet<_> = observation
            .answered
            .iter()
            .flat_map(|(_, it)| it.matches())
            .map(|it| it.agent)
            .collect();
        let is_frank = observation.answered.as_ref().is_some_and(|(_, statement)| {
            let mut named = statement.silent_matches.iter().chain(statement.withheld.clone());
            named.any(|it| earlier.contains(&it))
                || 10 * earlier.difference(&now).count() <= earlier.len()
        });
        let what = format!("{what}: names earlier matches that it lacks, or lacks a tenth at most");
        self.figures.share(&what, AtLeast(95), [is_frank]);
        earlier.extend(now);
    }

    /// Stores are cut off, or hidden by their relays, a fiftieth of them at a time.
    pub(super) fn dark_stores(&mut self) -> Result<()> {
        let registry = self.registry.clone();
        let (mesh, at_once) = (Mesh(&registry), registry.stores.len().div_ceil(50));
        for turn in 0..2 * self.questions.div_ceil(at_once) {
            let stores = mesh.stores(&mut self.rng)[..at_once].to_vec();
            // Relays can make a store dark only if its direct path is blocked too.
            let is_blocked = self.settings.profile.no_direct_path;
            let (hidden, cut_off) =
                stores.split_at(if is_blocked { (at_once + turn / 2 % 2) / 2 } else { 0 });
            self.rig.inject(FaultKind::Unplug(mesh.agents_in(cut_off)))?;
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
