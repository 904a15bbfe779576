//! Trials in which other paths cover for the liars, who should be named and do little harm.

use std::collections::BTreeSet;

use anyhow::Result;
use clap::ValueEnum;
use rand::{RngExt, seq::index};
use tallyproof_registry::{AgentId, RelayId};

use super::Range;
use crate::{
    attack::{
        figure::Target::{self, AtLeast, AtMost},
        observation::Observation,
        rig::FaultKind,
    },
    hostile::{AgentMode, Mode},
    mesh::{Coalition, Mesh},
};

/// A stolen agent can lie about itself, which would spoil a smaller count.
const LONE_COUNTS: [usize; 3] = [40, 100, 1000];

const STOLEN_AGENTS: usize = 32;

impl Range<'_> {
    pub(super) fn tenth_hostile(&mut self, modes: &[Mode]) -> Result<()> {
        let mut relays = Mesh(&self.registry).relays(None, &mut self.rng);
        relays.truncate(relays.len().div_ceil(10));
        let mut forgers = Coalition::new();
        for (turn, &mode) in modes.iter().enumerate().take(relays.len()) {
            let theirs = relays.iter().skip(turn).step_by(modes.len());
            forgers.extend(theirs.clone().filter(|_| forges(mode)));
            self.corrupt(mode, theirs)?;
        }
        let observations = self.ask_any();

        let (coalition, proven) =
            (relays.into_iter().collect(), self.ever_named(&observations, true));
        self.note_good(95, &observations);
        self.note_waits("p99", 0.99, Target::None, &observations);
        self.figures.total("others named as proven", AtMost(0), (&proven - &forgers).len());
        self.note_wrongly_suspected(&observations, &coalition);
        if !forgers.is_empty() {
            // A lie that only its accomplices see has not been told, and an idle relay tells none.
            let (mesh, below) = (Mesh(&self.registry), Mesh(&self.registry).agents_below());
            let seen = forgers
                .iter()
                .filter(|&&it| mesh.has_way_up(it, &coalition) && below[it.index()] > 0);
            let what = "forgers and replayers with an honest path, named with proof";
            self.figures.share(what, AtLeast(100), seen.map(|it| proven.contains(it)));
        }
        Ok(())
    }

    pub(super) fn masked_droppers(&mut self) -> Result<()> {
        let registry = self.registry.clone();
        let (mesh, mut coalition) = (Mesh(&registry), Coalition::new());
        let below = mesh.agents_below();
        for layer in 0..=mesh.lowest_layer() {
            let relays = mesh.relays(Some(layer), &mut self.rng);
            for &relay in relays.iter().take(relays.len().div_ceil(16)) {
                coalition.insert(relay);
                if below[relay.index()] == 0
                    || mesh.owned_by(&coalition) > 0
                    || !mesh.has_way_up(relay, &coalition)
                {
                    coalition.remove(&relay);
                }
            }
        }
        self.corrupt(Mode::Drop, &coalition)?;
        let observations = self.ask_any();
        self.note_good(95, &observations);

        let is_lowest = |it: RelayId| registry.relays[it.index()].layer == mesh.lowest_layer();
        let is_large =
            |it: RelayId| !is_lowest(it) && below[it.index()] * 80 >= registry.agents.len();
        for (what, questions, which, target) in [
            (
                "with 1/80 of the fleet below, named within 10 questions",
                10,
                &is_large as &dyn Fn(_) -> _,
                AtLeast(100),
            ),
            ("in the lowest layer, within 10", 10, &is_lowest, Target::None),
            ("in the lowest layer, within 100", 100, &is_lowest, AtLeast(100)),
        ] {
            let named = self.ever_named(&observations[..observations.len().min(questions)], false);
            let droppers = coalition.iter().filter(|&&it| which(it));
            self.figures.share(what, target, droppers.map(|it| named.contains(it)));
        }
        let questions_until_named = |relay: &RelayId| {
            let name = &registry.relays[relay.index()].name;
            let misses = observations.iter().take_while(|it| it.named(false).all(|it| it != name));
            misses.count() + 1
        };
        let questions = coalition.iter().filter(|&&it| is_large(it)).map(questions_until_named);
        self.figures.most("most questions until a large one is named", Target::None, questions);
        self.note_waits(
            "p50 of the first 10",
            0.5,
            Target::None,
            &observations[..observations.len().min(10)],
        );
        self.note_wrongly_suspected(&observations, &coalition);
        Ok(())
    }

    pub(super) fn hostile_agents(&mut self) -> Result<()> {
        let (modes, all) = (AgentMode::value_variants(), self.registry.agents.len());
        let stolen = index::sample(&mut self.rng, all, STOLEN_AGENTS);
        for (turn, &mode) in modes.iter().enumerate() {
            let theirs = stolen.iter().skip(turn).step_by(modes.len());
            let theirs = theirs.map(|it| AgentId(it as u32)).collect();
            self.steal(mode, theirs)?;
        }
        let observations = self.ask(&[200, all / 10], self.questions, self.settings.gap());
        self.note_good(95, &observations);
        self.note_waits("p99", 0.99, Target::None, &observations);
        let convicted = self.ever_named(&observations, true).len();
        self.figures.total("relays named as proven", AtMost(0), convicted);
        Ok(())
    }

    pub(super) fn lone_agent(&mut self) -> Result<()> {
        let modes = AgentMode::value_variants();
        for &mode in modes {
            let agent = AgentId(self.rng.random_range(0..self.settings.agents));
            self.steal(mode, vec![agent])?;
            let name = mode.to_possible_value().expect("no mode is hidden");
            self.lone(name.get_name(), modes.len(), &Coalition::new())?;
        }
        Ok(())
    }

    pub(super) fn lone_relay(&mut self) -> Result<()> {
        let (modes, layers) = (self.modes(), 0..=Mesh(&self.registry).lowest_layer());
        for (&mode, layer) in modes.iter().flat_map(|it| layers.clone().map(move |at| (it, at))) {
            let relay = Mesh(&self.registry).relays(Some(layer), &mut self.rng)[0];
            self.corrupt(mode, [&relay])?;
            let forgers = forges(mode).then_some(relay).into_iter().collect();
            self.lone(&mode.to_string(), modes.len() * layers.len(), &forgers)?;
        }
        Ok(())
    }

    fn steal(&mut self, mode: AgentMode, agents: Vec<AgentId>) -> Result<()> {
        self.liars.extend(agents.iter().filter(|_| mode.changes_own_verdict()));
        self.rig.inject(FaultKind::CorruptAgents(mode, agents))
    }

    /// Asks this liar's share of the questions.
    fn lone(&mut self, mode: &str, liars: usize, forgers: &Coalition) -> Result<()> {
        let observations =
            self.ask(&LONE_COUNTS, self.questions.div_ceil(liars), self.settings.gap());
        let convicted = &self.ever_named(&observations, true) - forgers;
        self.note_good(97, &observations);
        self.figures.total("honest relays named as proven", AtMost(0), convicted.len());
        self.note_waits("p99", 0.99, AtMost(1500), &observations);
        self.note_waits(&format!("{mode}: longest wait"), 1.0, Target::None, &observations);
        self.heal()
    }

    fn note_wrongly_suspected(&mut self, observations: &[Observation], coalition: &Coalition) {
        let suspected =
            &self.ever_named(&observations[observations.len() / 2..], false) - coalition;
        let what = "most honest relays named as unproven, in the second half of a round";
        self.figures.most(what, Target::None, [suspected.len()]);
    }

    pub(super) fn ever_named(&self, observations: &[Observation], proven: bool) -> Coalition {
        let names: BTreeSet<_> =
            observations.iter().flat_map(|observation| observation.named(proven)).collect();
        names.into_iter().filter_map(|name| self.registry.relay_named(name)).collect()
    }
}

fn forges(mode: Mode) -> bool {
    matches!(mode, Mode::Forge | Mode::Replay)
}
