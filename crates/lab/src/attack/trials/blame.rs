//! Trials in which other paths cover for the liars, who should be named all the same.

use std::collections::BTreeSet;

use anyhow::Result;
use tallyproof_registry::RelayId;

use super::{Figure, Range, Shot, good};
use crate::{
    attack::mesh::{Gang, Mesh},
    hostile::Mode,
};

impl Range<'_> {
    pub(super) fn tenth_hostile(&mut self, modes: &[Mode]) -> Result<Vec<Figure>> {
        let mut relays = Mesh(&self.registry).relays(None, &mut self.rng);
        relays.truncate(relays.len().div_ceil(10));
        let mut forgers = Gang::new();
        for (turn, &mode) in modes.iter().enumerate().take(relays.len()) {
            let theirs = relays.iter().skip(turn).step_by(modes.len());
            forgers.extend(theirs.clone().filter(|_| matches!(mode, Mode::Forge | Mode::Replay)));
            self.corrupt(mode, theirs)?;
        }
        let shots = self.ask_any();

        let (gang, proven) = (relays.into_iter().collect(), self.ever_named(&shots, true));
        let mut figures = vec![
            good(&shots).at_least(95),
            Figure::number("others named as proven", (&proven - &forgers).len()).at_most(0),
            self.wrongly_suspected(&shots, &gang),
        ];
        if !forgers.is_empty() {
            // A lie that only its accomplices see has not been told.
            let seen = forgers.iter().filter(|&&it| Mesh(&self.registry).has_way_up(it, &gang));
            let what = "forgers and replayers with an honest path, named with proof";
            figures.push(Figure::share(what, seen.map(|it| proven.contains(it))).at_least(100));
        }
        Ok(figures)
    }

    pub(super) fn masked_droppers(&mut self) -> Result<Vec<Figure>> {
        let registry = self.registry.clone();
        let (mesh, mut gang) = (Mesh(&registry), Gang::new());
        let below = mesh.agents_below();
        for layer in 0..=mesh.lowest_layer() {
            let relays = mesh.relays(Some(layer), &mut self.rng);
            for &relay in relays.iter().take(relays.len().div_ceil(16)) {
                gang.insert(relay);
                if below[relay.index()] == 0
                    || mesh.owned_by(&gang) > 0
                    || !mesh.has_way_up(relay, &gang)
                {
                    gang.remove(&relay);
                }
            }
        }
        self.corrupt(Mode::Drop, &gang)?;
        let shots = self.ask_any();

        let named_within = |questions: usize, which: &dyn Fn(RelayId) -> bool| {
            let named = self.ever_named(&shots[..questions.min(shots.len())], false);
            gang.iter().filter(|&&it| which(it)).map(|it| named.contains(it)).collect::<Vec<_>>()
        };
        let is_lowest = |it: RelayId| registry.relays[it.index()].layer == mesh.lowest_layer();
        let large = named_within(10, &|it| {
            !is_lowest(it) && below[it.index()] * 80 >= registry.agents.len()
        });
        Ok(vec![
            good(&shots).at_least(95),
            Figure::share("with 1/80 of the fleet below, named within 10 questions", large)
                .at_least(100),
            Figure::share("in the lowest layer, within 10", named_within(10, &is_lowest)),
            Figure::share("in the lowest layer, within 100", named_within(100, &is_lowest))
                .at_least(100),
            self.wrongly_suspected(&shots, &gang),
        ])
    }

    fn wrongly_suspected(&self, shots: &[Shot], gang: &Gang) -> Figure {
        let suspected = self.ever_named(&shots[shots.len() / 2..], false);
        Figure::number(
            "honest relays named as unproven, in the second half",
            (&suspected - gang).len(),
        )
    }

    fn ever_named(&self, shots: &[Shot], proven: bool) -> Gang {
        let names: BTreeSet<_> = shots.iter().flat_map(|shot| shot.named(proven)).collect();
        names.into_iter().filter_map(|name| self.registry.relay_named(name)).collect()
    }
}
