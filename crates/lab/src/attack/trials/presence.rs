//! Trials that last many check-in periods, in which hosts that are down must be told from hosts
//! that are hidden.

use std::{collections::BTreeSet, time::Duration};

use anyhow::Result;
use rand::seq::IndexedRandom;
use tallyproof_registry::{AgentId, RelayId, StoreId};
use tallyproof_sketch::Status;

use super::Range;
use crate::{
    attack::{
        figure::Target::{self, AtLeast, AtMost},
        observation::Observation,
        rig::FaultKind,
    },
    hostile::Mode,
    mesh::{Coalition, Mesh},
};

/// The share of the hosts that switch off at closing time, and in how many waves.
const CLOSING: (f64, u32) = (0.8, 5);

/// `HideFifth` hides this share of the hosts that it owns, less a margin for chance.
const HIDDEN_BY_LOT: f64 = 0.18;

/// A relay that has dropped replies may stay named this long after it stops.
const NAMES_LAPSE: Duration = Duration::from_secs(125);

impl Range<'_> {
    /// Twelve stretches of `--minutes` in all. No relay lies, and none is down.
    pub(super) fn honest_hour(&mut self) -> Result<()> {
        let (registry, stretch) = (self.registry.clone(), self.settings.minutes * 5);
        let (mesh, stretch) = (Mesh(&registry), Duration::from_secs(stretch.into()));
        self.stay_honest("quiet", stretch, true);

        // With churn, each lot is within the tolerance, and the two are so only once the first has
        // been confirmed.
        let stores = mesh.stores_with(0.02, &mut self.rng);
        let first = mesh.stores_within(stores.clone(), 0.01);
        let second =
            mesh.stores_within(stores.into_iter().filter(|it| !first.contains(it)).collect(), 0.01);
        self.rig.inject(FaultKind::Unplug(mesh.agents_in(&first)))?;
        self.stay_honest("store outages", stretch, true);
        self.rig.confirm_outage(&first)?;
        self.rig.inject(FaultKind::Unplug(mesh.agents_in(&second)))?;
        self.stay_honest("those confirmed, and more", stretch, true);
        self.rig.heal()?;
        self.stay_honest("stores back", stretch, true);

        let region = &registry.agents.choose(&mut self.rng).expect("a fleet has hosts").region;
        let in_region = registry.members().filter(|(_, it)| it.region == *region);
        let start = self.rig.wait(Duration::ZERO);
        self.rig.inject(FaultKind::Unplug(in_region.map(|it| it.0).collect()))?;
        self.stay_honest("a region without power", stretch, false);
        self.rig.heal()?;
        let exceeded_s = (self.rig.wait(Duration::ZERO) - start).as_secs() as usize;
        self.figures.total("seconds with a tolerance truly exceeded", Target::None, exceeded_s);
        self.stay_honest("power back", stretch, true);

        self.rig.restart_leader()?;
        self.stay_honest("leader killed", stretch, true);

        let closing = self.closing_hosts();
        for wave in closing.chunks(closing.len().div_ceil(CLOSING.1 as usize)) {
            self.switch_off(wave.to_vec())?;
            self.stay_honest("closing time", stretch / CLOSING.1, true);
        }
        self.stay_honest("night", 2 * stretch, true);
        self.rig.heal()?;
        self.switched_off.clear();
        self.stay_honest("reopening", 2 * stretch, true);
        Ok(())
    }

    /// Asks at the usual rate for this long.
    fn stay_honest(&mut self, what: &str, span: Duration, is_within_tolerance: bool) {
        let gap = self.settings.gap();
        let questions = span.div_duration_f64(gap).ceil() as usize;
        let observations = self.ask(&self.any_counts(), questions, gap);
        let verified = || observations.iter().map(|it| it.is(Status::Verified));
        if is_within_tolerance {
            self.figures.share("verified, while within tolerance", AtLeast(99), verified());
        }
        self.note_wrongly_named(&observations, &Coalition::new());
        let target = if is_within_tolerance { Target::None } else { AtMost(0) };
        self.figures.share(&format!("{what}: verified"), target, verified());
        eprintln!("{what}: {} of {questions} verified", verified().filter(|&it| it).count());
    }

    pub(super) fn long_hiding(&mut self, is_night: bool) -> Result<()> {
        let period = Duration::from_secs(self.registry.settings.check_in_s.into());
        if is_night {
            let closing = self.closing_hosts();
            self.switch_off(closing)?;
        }
        let observations = self.ask_over(period * 2);
        self.note_suspect("nothing hidden: suspect", AtMost(1), &observations);

        for (what, share) in [("an eighth", 0.125), ("a fifth", 0.2)] {
            let coalition = self.coalitions_owning(&[share]).remove(0);
            self.corrupt(Mode::Drop, &coalition)?;
            let observations = self.ask_over(period * 2);
            self.note_suspect(
                &format!("{what}, store by store: suspect"),
                AtLeast(99),
                &observations,
            );
            self.note_droppers_named(&observations, &coalition);
            self.stop_hiding()?;
        }

        let coalition = self.coalitions_owning(&[0.03]).remove(0);
        self.corrupt(Mode::Drop, &coalition)?;
        self.stay_suspect("3% at once, store by store", period, &coalition)?;
        self.stop_hiding()?;

        // The first hosts are hidden for over two periods before there are enough to be noticed.
        let steps = Vec::from_iter((1..=6).map(|step| 0.005 * f64::from(step) / HIDDEN_BY_LOT));
        let coalitions = self.coalitions_owning(&steps);
        let (all, earlier) = coalitions.split_last().expect("there are steps");
        for coalition in earlier {
            self.corrupt(Mode::HideFifth, coalition)?;
            self.rig.wait(period);
        }
        self.corrupt(Mode::HideFifth, all)?;
        self.stay_suspect("3% a little at a time, host by host", period, all)
    }

    /// For ten periods, with the leader restarted half way.
    fn stay_suspect(&mut self, what: &str, period: Duration, coalition: &Coalition) -> Result<()> {
        let mut observations = self.ask_over(period * 5);
        self.rig.restart_leader()?;
        observations.extend(self.ask_over(period * 5));
        self.note_suspect(&format!("{what}: suspect"), AtLeast(99), &observations);
        self.note_wrongly_named(&observations, coalition);

        // Churn takes a host away for ten minutes, and it may then be hidden before it is heard.
        let now = self.rig.wait(Duration::ZERO);
        let [from, until] = [now.saturating_sub(period * 20), now].map(|it| it.as_millis() as u64);
        let statements = observations.iter().flat_map(|it| &it.answered).map(|it| &it.1);
        let (registry, behind) = (&self.registry, Mesh(&self.registry).stores_behind(coalition));
        let was_running = |agent: &AgentId| {
            behind.binary_search(&registry.agents[agent.index()].store).is_ok()
                && !self.absences.during(agent.index(), from..=until).any(|it| it)
        };
        let away = BTreeSet::from_iter(statements.flat_map(|it| it.hosts.away.iter()));
        let wrongly = away.into_iter().filter(was_running).count();
        self.figures.total("running hosts that passed for away", AtMost(0), wrongly);
        eprintln!("{what}, is done");
        Ok(())
    }

    fn note_droppers_named(&mut self, observations: &[Observation], coalition: &Coalition) {
        let (registry, named) = (&self.registry, self.ever_named(observations, false));
        let behind = Mesh(registry).stores_behind(coalition);
        let serves =
            |relay, store: &&StoreId| registry.stores[store.index()].relays.contains(&relay);
        let has_two = |relay: &RelayId| behind.iter().filter(|it| serves(*relay, it)).count() >= 2;
        let (two, one): (Vec<_>, Vec<_>) = coalition.iter().copied().partition(has_two);
        for (stores, relays, target) in
            [("two stores", two, AtLeast(99)), ("one", one, Target::None)]
        {
            let what = format!("droppers that own {stores}, named within two periods");
            self.figures.share(&what, target, relays.iter().map(|it| named.contains(it)));
        }
        self.note_wrongly_named(observations, coalition);
    }

    fn note_wrongly_named(&mut self, observations: &[Observation], coalition: &Coalition) {
        let named = &self.ever_named(observations, false) | &self.ever_named(observations, true);
        self.figures.total("honest relays named", AtMost(0), (&named - coalition).len());
    }

    /// `--questions` of them, evenly spread.
    fn ask_over(&mut self, span: Duration) -> Vec<Observation> {
        self.ask(&self.any_counts(), self.questions, span / self.questions as u32)
    }

    /// Heals the relays, and leaves the hosts that are switched off so.
    fn stop_hiding(&mut self) -> Result<()> {
        let off = Vec::from_iter(self.switched_off.iter().copied());
        self.heal()?;
        self.rig.wait(NAMES_LAPSE);
        self.switch_off(off)
    }

    fn switch_off(&mut self, mut hosts: Vec<AgentId>) -> Result<()> {
        if hosts.is_empty() {
            return Ok(());
        }
        hosts.sort_unstable();
        self.switched_off.extend(&hosts);
        self.rig.inject(FaultKind::SwitchOff(hosts))
    }

    /// Every store keeps some hosts on.
    fn closing_hosts(&mut self) -> Vec<AgentId> {
        let all = Vec::from_iter(self.registry.members().map(|it| it.0));
        all.sample(&mut self.rng, (all.len() as f64 * CLOSING.0) as usize).copied().collect()
    }

    /// For each share, relays that own every path to that share of the running hosts, or a store
    /// more. A larger share's coalition holds a smaller one's.
    fn coalitions_owning(&mut self, shares: &[f64]) -> Vec<Coalition> {
        let (mesh, mut running) = (Mesh(&self.registry), vec![0; self.registry.stores.len()]);
        for (agent, entry) in self.registry.members() {
            let is_down =
                self.switched_off.contains(&agent) || self.absences.uneven.is_absent(agent);
            running[entry.store.index()] += usize::from(!is_down);
        }
        let (stores, all) = (mesh.stores(&mut self.rng), running.iter().sum::<usize>());
        let first = |count: usize| mesh.relays_of(stores[..count].iter().copied());
        let owned = |count| {
            mesh.stores_behind(&first(count)).iter().map(|it| running[it.index()]).sum::<usize>()
        };
        let counts = Vec::from_iter(0..stores.len());
        let owning = |share: &f64| {
            first(counts.partition_point(|&it| (owned(it) as f64) < share * all as f64))
        };
        shares.iter().map(owning).collect()
    }
}
