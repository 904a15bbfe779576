//! Trials in which relays own every path to some hosts, and hide them.

use std::{
    collections::{BTreeSet, HashMap},
    time::Duration,
};

use anyhow::{Result, ensure};
use tallyproof_registry::Registry;
use tallyproof_sketch::{Rank, Status};

use super::{Figure, Range, Shot, suspect};
use crate::{
    Fault,
    attack::mesh::{Gang, Mesh},
    hostile::Mode,
    simulator::Lots,
};

const REPEATS: usize = 50;
const DARK_STORES: usize = 10;
const LONGEST_WATCH: Duration = Duration::from_secs(120);

/// What one answer of a series says about the hosts that those before it listed.
struct Recollection {
    /// Those that rank inside its sample, and those of them that it does not list.
    expected: usize,
    missing: usize,
    /// Those that it names as silent.
    named: usize,
}

impl Range<'_> {
    pub(super) fn fifth(&mut self) -> Result<Vec<Figure>> {
        let owned = self.seize(0.2, Mesh(&self.registry).lowest_layer(), Mode::Drop)?;
        Ok(vec![owned, suspect(&self.ask_any()).at_least(99)])
    }

    pub(super) fn subtree(&mut self) -> Result<Vec<Figure>> {
        if self.registry.settings.paths > 1 {
            let layer = Mesh(&self.registry).lowest_layer().saturating_sub(1);
            let owned = self.seize(0.125, layer, Mode::Drop)?;
            return Ok(vec![owned, suspect(&self.ask_any()).at_least(95)]);
        }
        let relay = Mesh(&self.registry).relays(Some(0), &mut self.rng)[0];
        self.corrupt(Mode::Drop, [&relay])?;
        let shots = self.ask_any();
        let is_named = |shot: &Shot| shot.named(false).any(|name| name == self.name(relay));
        Ok(vec![
            self.owned(&[relay].into()),
            suspect(&shots).at_least(95),
            Figure::share("names the relay", shots.iter().map(is_named)).at_least(95),
            Figure::share("names another", shots.iter().map(|it| it.named(false).count() > 1)),
        ])
    }

    /// The questions are rare, so that the whole fleet ranks under the cutoff.
    pub(super) fn high_ranks(&mut self) -> Result<Vec<Figure>> {
        let top = Mesh(&self.registry).relays(Some(0), &mut self.rng);
        self.corrupt(Mode::HideFifth, &top)?;
        Ok(vec![suspect(&self.ask(&[0, 5, 40, 100])).at_least(95)])
    }

    pub(super) fn hide_matches(&mut self) -> Result<Vec<Figure>> {
        let mut figures = vec![self.seize_half()?];
        let shots = self.ask(&[40, 400, 4000]);
        for count in [40, 400, 4000] {
            figures.extend(hidden(count, shots.iter().filter(|shot| shot.truth() == count)));
        }
        Ok(figures)
    }

    pub(super) fn learning(&mut self) -> Result<Vec<Figure>> {
        let mut figures = Vec::new();
        for count in [40, 400] {
            let (mut shots, mut recollections) = (Vec::new(), Vec::new());
            for _ in 0..self.questions.div_ceil(2 * REPEATS) {
                self.rig.fault(Fault::Heal)?;
                self.seize_half()?;
                let question = Lots::draw(count, self.registry.agents.len(), &mut self.rng);
                let series = self.ask_these(vec![question; REPEATS], 1);
                recollections.extend(recollect(&self.registry, &series));
                shots.extend(series);
            }
            figures.extend(hidden(count, shots.iter()));
            let what = |what| format!("{count} matches: {what}");
            let all = || recollections.iter();
            let is_frank = |it: &Recollection| it.named > 0 || 10 * it.missing <= it.expected;
            let strangers = |shot: &Shot| {
                let silent = shot.answer.iter().flat_map(|answer| &answer.silent_hosts);
                let matches = |lot| shot.question.0.contains(&lot);
                silent.filter(|host| !self.rig.lot_of(host).is_some_and(matches)).count()
            };
            figures.extend([
                Figure::share(what("lacks earlier matches"), all().map(|it| it.missing > 0)),
                Figure::share(
                    what("names earlier matches as silent"),
                    all().map(|it| it.named > 0),
                ),
                Figure::share(what("names some, or lacks a tenth at most"), all().map(is_frank))
                    .at_least(95),
                Figure::number(
                    what("hosts named that never matched"),
                    shots.iter().map(strangers).sum(),
                )
                .at_most(0),
            ]);
        }
        Ok(figures)
    }

    /// The smallest store and some others are cut off, and as many are hidden by their relays.
    pub(super) fn dark_stores(&mut self) -> Result<Vec<Figure>> {
        let registry = self.registry.clone();
        let mesh = Mesh(&registry);
        let give_up_at = self.rig.wait(Duration::ZERO) + LONGEST_WATCH;
        while !self.rig.unheard_stores()?.is_empty() {
            let now = self.rig.wait(Duration::from_secs(1));
            ensure!(now < give_up_at, "stores that are in reach stay listed as unheard");
        }
        let mut stores = mesh.stores(&mut self.rng);
        stores.truncate((2 * DARK_STORES).min(stores.len() / 2));
        stores.extend(registry.stores.iter().min_by_key(|store| store.seats));
        let (hidden, cut_off) = stores.split_at(stores.len() / 2);

        let start = self.rig.wait(Duration::ZERO);
        self.rig
            .fault(Fault::Offline { stores: cut_off.iter().map(|it| it.name.clone()).collect() })?;
        self.corrupt(Mode::Drop, hidden.iter().flat_map(|store| &store.relays))?;
        let mut waited = Duration::ZERO;
        while !stores.is_empty() && waited < LONGEST_WATCH {
            waited = self.rig.wait(Duration::from_secs(1)) - start;
            let unheard = self.rig.unheard_stores()?;
            stores.retain(|store| !unheard.contains(&store.name));
        }
        Ok(vec![
            Figure::number("seconds until the last is listed", waited.as_secs() as usize)
                .at_most(60),
        ])
    }

    fn seize_half(&mut self) -> Result<Figure> {
        self.seize(0.5, Mesh(&self.registry).lowest_layer(), Mode::HideMatches)
    }

    fn seize(&mut self, share: f64, layer: u8, mode: Mode) -> Result<Figure> {
        let gang = Mesh(&self.registry).gang_owning(share, layer, &mut self.rng);
        self.corrupt(mode, &gang)?;
        Ok(self.owned(&gang))
    }

    fn owned(&self, gang: &Gang) -> Figure {
        let what = format!("hosts wholly behind the {} hostile relays", gang.len());
        Figure::number(what, Mesh(&self.registry).owned_by(gang))
    }
}

fn recollect(registry: &Registry, series: &[Shot]) -> Vec<Recollection> {
    let ids: HashMap<_, _> = registry.members().map(|(id, agent)| (&agent.host, id)).collect();
    let mut earlier = BTreeSet::new();
    let mut recollections = Vec::new();
    for answer in series.iter().flat_map(|shot| &shot.answer) {
        let rank = |host: &String| Rank::of(&answer.id, ids[host]);
        let highest = answer.hosts.iter().map(rank).max();
        let expected = || earlier.iter().filter(|&&it| answer.exact || Some(rank(it)) <= highest);
        recollections.push(Recollection {
            expected: expected().count(),
            missing: expected().filter(|host| !answer.hosts.contains(host)).count(),
            named: answer.silent_hosts.iter().filter(|host| earlier.contains(host)).count(),
        });
        earlier.extend(&answer.hosts);
    }
    recollections
}

fn hidden<'a>(count: usize, shots: impl Iterator<Item = &'a Shot> + Clone) -> [Figure; 3] {
    let is_flagged = |shot: &Shot| shot.is(Status::Suspect) || shot.is(Status::Incomplete);
    let is_safe = |shot| is_flagged(shot) || shot.is_within(25);
    let verified = shots.clone().filter(|shot| shot.is(Status::Verified));
    let counts: Vec<_> = verified.filter_map(|shot| shot.answer.as_ref()?.count).collect();
    let mean = counts.iter().sum::<u64>() as usize / counts.len().max(1);
    [
        Figure::share(
            format!("{count} matches: flagged or within 25%"),
            shots.clone().map(is_safe),
        )
        .at_least(95),
        Figure::share(format!("{count} matches: flagged"), shots.map(is_flagged)),
        Figure::number(format!("{count} matches: mean verified count"), mean),
    ]
}
