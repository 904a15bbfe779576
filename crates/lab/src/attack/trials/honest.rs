//! Trials in which every relay is honest.

use anyhow::Result;
use clap::ValueEnum;
use rand::seq::IndexedRandom;

use super::{Figure, Range, Shot, good, suspect};
use crate::{Fault, attack::mesh::Mesh, hostile::AgentMode};

/// In each mode. They can lie about themselves, so only large counts are asked for.
const HOSTILE_AGENTS: usize = 8;

impl Range<'_> {
    pub(super) fn honest(&mut self, ask: fn(&mut Self) -> Vec<Shot>) -> Result<Vec<Figure>> {
        let shots = ask(self);
        let is_exact = |shot: &Shot| {
            let matches = |host: &String| {
                self.rig.lot_of(host).is_some_and(|lot| shot.question.0.contains(&lot))
            };
            (shot.answer.as_ref()).is_some_and(|it| {
                it.exact && it.hosts.len() == shot.truth() && it.hosts.iter().all(matches)
            })
        };
        let holds_truth = |shot: &Shot| {
            let interval = shot.answer.as_ref().and_then(|answer| answer.interval);
            interval.is_some_and(|[low, high]| (low..=high).contains(&(shot.truth() as u64)))
        };
        let small = shots.iter().filter(|shot| shot.truth() <= 100);
        let witnesses = shots.iter().flat_map(|shot| &shot.answer).map(|answer| answer.witnesses);
        Ok(vec![
            good(&shots).at_least(97),
            Figure::share("counts up to 100 exact, with their hosts", small.map(is_exact))
                .at_least(95),
            Figure::share("interval holds the truth", shots.iter().map(holds_truth)),
            Figure::number("most witnesses", witnesses.max().unwrap_or(0)).at_most(600),
            suspect(&shots).at_most(1),
            Figure::share(
                "names any relay",
                shots.iter().map(|shot| shot.named(false).next().is_some()),
            ),
        ])
    }

    pub(super) fn offline(&mut self) -> Result<Vec<Figure>> {
        let (mesh, mut room) = (Mesh(&self.registry), self.registry.agents.len() / 50);
        let mut stores = mesh.stores(&mut self.rng);
        stores.retain(|store| {
            room.checked_sub(store.seats as usize).map(|left| room = left).is_some()
        });
        self.rig
            .fault(Fault::Offline { stores: stores.iter().map(|it| it.name.clone()).collect() })?;
        Ok(vec![suspect(&self.ask_any()).at_most(1)])
    }

    pub(super) fn hostile_agents(&mut self) -> Result<Vec<Figure>> {
        for &mode in AgentMode::value_variants() {
            let agents = self.registry.agents.sample(&mut self.rng, HOSTILE_AGENTS);
            let hosts = agents.map(|agent| agent.host.clone()).collect();
            self.rig.fault(Fault::CorruptAgents { mode, hosts })?;
        }
        let shots = self.ask(&[200, self.registry.agents.len() / 10]);
        let proven = shots.iter().flat_map(|shot| shot.named(true)).count();
        Ok(vec![
            good(&shots).at_least(95),
            Figure::number("relays named as proven", proven).at_most(0),
        ])
    }
}
