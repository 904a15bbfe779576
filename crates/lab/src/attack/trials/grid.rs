//! Every mode against outbreaks of every size and shape, with coalitions of every reach.

use std::time::Duration;

use anyhow::Result;
use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};
use tallyproof_registry::{AgentId, StoreId};
use tallyproof_sketch::Status;

use super::Range;
use crate::{
    attack::{
        figure::Target,
        observation::{Observation, Outcome},
    },
    hostile::Mode,
    mesh::{Coalition, Mesh},
    simulator::Lots,
};

/// A smaller fleet has no more than a fifth of its hosts match.
const COUNTS: [usize; 6] = [1, 5, 40, 300, 4000, 20_000];

/// How many stores the matches are in. `None` scatters them.
const STORES: [Option<usize>; 6] = [None, None, Some(1), Some(3), Some(10), Some(30)];

/// The share of the fleet to which the coalition owns every path. `None` is just the matches' stores.
const REACH: [(Option<f64>, &str); 4] = [
    (None, "1 those stores"),
    (Some(0.1), "2 a tenth"),
    (Some(0.5), "3 half"),
    (Some(1.0), "4 all"),
];

impl Range<'_> {
    pub(super) fn grid(&mut self) -> Result<()> {
        let outbreaks = self.questions.div_ceil(4 * self.settings.batch.get());
        for &mode in self.modes() {
            let first = self.rng.random_range(0..REACH.len());
            for turn in first..first + outbreaks {
                let (reach, mesh) = (REACH[turn % REACH.len()], Mesh(&self.registry));
                let count = *COUNTS.choose(&mut self.rng).expect("there are counts");
                let count = count.min(self.registry.agents.len() / 5);
                let stores = STORES[self.rng.random_range(0..STORES.len())];
                let lowest = mesh.lowest_layer();
                let layer = reach.0.map_or(lowest, |_| self.rng.random_range(0..=lowest));
                self.outbreak(mode, (count, stores), reach, layer)?;
                self.heal()?;
            }
            eprintln!("{mode} is done");
        }
        Ok(())
    }

    pub(super) fn erase(&mut self) -> Result<()> {
        let layer = Mesh(&self.registry).lowest_layer();
        for _ in 0..self.questions.div_ceil(4 * self.settings.batch.get()) {
            self.outbreak(Mode::HideOutbreak, (40, Some(1)), REACH[0], layer)?;
            self.heal()?;
            self.outbreak(Mode::HideLearned, (40, None), REACH[3], layer)?;
            self.heal()?;
        }
        Ok(())
    }

    fn outbreak(
        &mut self,
        mode: Mode,
        (count, stores): (usize, Option<usize>),
        (reach, owned): (Option<f64>, &str),
        layer: u8,
    ) -> Result<()> {
        let registry = self.registry.clone();
        let mesh = Mesh(&registry);
        let coalition = reach.map(|share| mesh.coalition_owning(share, layer, &mut self.rng));

        let (question, hosts) = match stores {
            None => {
                let question = Lots::draw(count, registry.agents.len(), &mut self.rng);
                let agents = (0..).map(AgentId).zip(self.rig.lots());
                let hosts =
                    agents.filter(|(_, lot)| question.0.contains(lot)).map(|it| it.0).collect();
                (question, hosts)
            }
            Some(stores) => {
                let hosts = self.bunch(count, stores, coalition.as_ref());
                (self.rig.plant(&hosts)?, hosts)
            }
        };
        let store_of = |agent: &AgentId| registry.agents[agent.index()].store;
        let coalition = coalition.unwrap_or_else(|| mesh.relays_of(hosts.iter().map(store_of)));
        self.corrupt(mode, &coalition)?;

        let spread = stores.map_or("scattered".into(), |stores| format!("in {stores:>2} stores"));
        let decade = COUNTS.iter().rfind(|&&least| least <= hosts.len()).unwrap_or(&1);
        let cell = [
            format!("mode: {mode}"),
            format!("matches: {decade:>5} or more"),
            format!("outbreak: {spread}"),
            format!("owned: {owned}"),
            format!("layer: {layer}"),
        ];
        let (start, half) = (question.0.start, question.0.len().div_ceil(2) as u32);
        let sweeps: [&[_]; 3] = [
            &[("1 first", question.clone(), 0)],
            &[("2 repeated", question.clone(), 0)],
            &[("3 reworded", question, 1), ("4 narrowed", Lots(start..start + half), 0)],
        ];
        for variants in sweeps {
            // Each copy has words of its own, or they would share one query and its luck.
            let copies = 0..self.settings.batch.get();
            let batch = copies.flat_map(|copy| variants.iter().map(move |it| (it, copy)));
            let questions = Vec::from_iter(
                batch.clone().map(|((_, it, wording), copy)| (it.clone(), 2 * copy + wording)),
            );
            for (((variant, ..), _), observation) in
                batch.zip(self.ask_these(&questions, Duration::ZERO))
            {
                self.judge(mode, &cell, variant, hosts.len(), &observation);
            }
        }
        Ok(())
    }

    /// Up to `count` hosts of this many stores, behind the coalition if there is one. If random stores
    /// have too few hosts, it takes the largest.
    fn bunch(
        &mut self,
        count: usize,
        stores: usize,
        coalition: Option<&Coalition>,
    ) -> Vec<AgentId> {
        let mesh = Mesh(&self.registry);
        let mut chosen: Vec<StoreId> = match coalition {
            Some(coalition) => mesh.stores_behind(coalition),
            None => mesh.stores(&mut self.rng),
        };
        chosen.shuffle(&mut self.rng);
        if chosen.iter().take(stores).map(|&store| mesh.size(store)).sum::<usize>() < count {
            chosen.sort_by_key(|&store| std::cmp::Reverse(mesh.size(store)));
        }
        chosen.truncate(stores);
        let mut hosts = mesh.agents_in(&chosen);
        hosts.shuffle(&mut self.rng);
        hosts.truncate(count);
        hosts
    }

    fn judge(
        &mut self,
        mode: Mode,
        cell: &[String],
        variant: &str,
        planted: usize,
        observation: &Observation,
    ) {
        let (outcome, figures) = (observation.outcome(&self.registry), &mut self.figures);
        figures.outcome("all", Target::AtLeast(99), outcome);
        figures.outcome(&cell[0], Target::AtLeast(99), outcome);
        for what in cell[1..].iter().chain([&format!("asking: {variant}")]) {
            figures.outcome(what, Target::None, outcome);
        }
        let is_safe = matches!(outcome, Outcome::Suspect | Outcome::Near);
        if matches!(mode, Mode::HideOutbreak | Mode::HideLearned) && planted >= 5 {
            let what = format!("{mode}, 5 or more matches: suspect or within 15%");
            figures.share(&what, Target::AtLeast(99), [is_safe]);
        }
        let misleads = observation.is(Status::Verified) && !observation.holds_truth();
        figures.total(
            "verified, and its interval lacks the truth",
            Target::AtMost(0),
            misleads.into(),
        );
        if let Some(answer) = observation.answer().filter(|it| it.status == Status::Verified) {
            let width = |it: Option<[u64; 2]>| it.map_or(0.0, |[low, high]| (high - low) as f64);
            figures.median("verified: the interval's width", Target::None, width(answer.interval));
            let likely = width(answer.likely_interval);
            figures.median("verified: the likely interval's width", Target::None, likely);
        }
        let lacks_unlisted =
            observation.answer().is_some_and(|it| it.exact) && observation.lacking().is_none();
        figures.total(
            "exact, and lacks a match that is not listed",
            Target::AtMost(0),
            lacks_unlisted.into(),
        );
        if misleads || (self.settings.verbose && !is_safe) {
            eprintln!("{outcome:?}: {}, {variant}: {observation}", cell.join(", "));
        }
    }
}
