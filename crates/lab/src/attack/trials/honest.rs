//! Trials in which nobody hides anything.

use std::time::Duration;

use anyhow::Result;
use rand::seq::IndexedRandom;
use tallyproof_registry::AgentId;

use super::Range;
use crate::{
    attack::{
        figure::Target::{self, AtLeast, AtMost},
        observation::Observation,
        rig::FaultKind,
    },
    hostile::Mode,
    mesh::Mesh,
};

const SMALL_COUNTS: [usize; 5] = [300, 1, 40, 5, 100];

/// 6,000 questions a minute, which is more than a querier takes.
const OVERLOAD_GAP: Duration = Duration::from_millis(10);

impl Range<'_> {
    pub(super) fn honest(&mut self) -> Result<()> {
        let observations = self.ask_any();
        self.note_good(97, &observations);
        self.note_suspect("suspect", AtMost(1), &observations);
        self.note_waits("p50", 0.5, Target::None, &observations);
        self.note_waits("p99", 0.99, Target::None, &observations);
        let witnesses =
            observations.iter().flat_map(Observation::answer).map(|answer| answer.witnesses);
        let names_any = |observation: &Observation| {
            observation.named(false).chain(observation.named(true)).next().is_some()
        };
        self.figures.share(
            "interval holds the truth",
            AtLeast(95),
            observations.iter().map(Observation::holds_truth),
        );
        let answered = || observations.iter().filter(|it| it.answer().is_some());
        let counts = answered().map(Observation::is_right);
        self.figures.share("count is the matches that were heard", AtLeast(100), counts);
        let estimates = answered().map(Observation::has_near_estimate);
        self.figures.share("estimate within 15% of the count", AtLeast(95), estimates);
        self.figures.most("most witnesses", AtMost(600), witnesses);
        self.figures.share("names any relay", Target::None, observations.iter().map(names_any));
        Ok(())
    }

    pub(super) fn small_counts(&mut self) -> Result<()> {
        // Under bursts, only the listing is promised.
        let target = if self.settings.burst_ms == 0 { AtLeast(99) } else { Target::None };
        self.exactness("honest relays", target, self.settings.gap(), &[]);
        Ok(())
    }

    pub(super) fn stress(&mut self) -> Result<()> {
        for (what, mode) in
            [("dead", None), ("stalling", Some(Mode::Stall)), ("flooding", Some(Mode::Flood))]
        {
            let mesh = Mesh(&self.registry);
            let mut relays = mesh.relays(None, &mut self.rng);
            relays.truncate(relays.len().div_ceil(10));
            let cut_off = mesh.agents_in(&mesh.stores_behind(&relays.iter().copied().collect()));
            self.rig.inject(match mode {
                Some(mode) => FaultKind::Corrupt(mode, relays),
                None => FaultKind::Kill(relays),
            })?;
            self.exactness(&format!("a tenth {what}"), Target::None, self.settings.gap(), &cut_off);
            self.heal()?;
        }
        self.exactness("overload", Target::None, OVERLOAD_GAP, &[]);
        Ok(())
    }

    /// Every path to the hosts in `cut_off` is at fault.
    fn exactness(&mut self, what: &str, target: Target, gap: Duration, cut_off: &[AgentId]) {
        let observations = self.ask(&SMALL_COUNTS, self.questions, gap);
        for observation in observations
            .iter()
            .filter(|observation| self.settings.verbose && !observation.is_exact())
        {
            eprintln!("{what}: {observation}");
        }
        let exact = observations
            .iter()
            .filter(|observation| observation.answer().is_some_and(|it| it.exact));
        let unlisted = exact.filter(|observation| observation.lacking().is_none()).count();
        self.figures.total(
            &format!("{what}: exact, and lacks an unlisted match"),
            AtMost(0),
            unlisted,
        );
        self.figures.share(
            &format!("{what}: exact and right"),
            target,
            observations.iter().map(Observation::is_exact),
        );
        let is_whole = |observation: &Observation| {
            let is_exact = observation.answer().is_some_and(|it| it.exact);
            is_exact
                && observation.lacking().is_some_and(|it| it.iter().all(|it| cut_off.contains(it)))
        };
        if !cut_off.is_empty() {
            let what = format!("{what}: exact, and lacks only hosts that have no other path");
            self.figures.share(&what, Target::None, observations.iter().map(is_whole));
        }
        self.note_refused(what, Target::None, &observations);
        self.note_suspect(&format!("{what}: suspect"), Target::None, &observations);
        self.note_waits(&format!("{what}: p99"), 0.99, Target::None, &observations);
    }

    /// Churn takes its share of the 2%.
    pub(super) fn offline(&mut self) -> Result<()> {
        let mesh = Mesh(&self.registry);
        let stores = mesh.stores_with(0.02 - 1.0 / 144.0, &mut self.rng);
        self.rig.inject(FaultKind::Unplug(mesh.agents_in(&stores)))?;
        let observations = self.ask_any();
        self.note_suspect("suspect", AtMost(1), &observations);
        self.note_refused("2% offline", AtMost(0), &observations);
        Ok(())
    }

    pub(super) fn night(&mut self) -> Result<()> {
        let day = self.ask_any();
        self.note_waits("by day: p50", 0.5, Target::None, &day);
        self.note_waits("by day: p99", 0.99, Target::None, &day);
        let registry = self.registry.clone();
        let mesh = Mesh(&registry);
        let (all, stores) = (
            Vec::from_iter(registry.members().map(|it| it.0)),
            mesh.stores_with(0.3, &mut self.rng),
        );
        let scattered = all.sample(&mut self.rng, all.len() * 3 / 10).copied().collect();
        for (what, hosts) in [("store by store", mesh.agents_in(&stores)), ("scattered", scattered)]
        {
            let start = self.rig.wait(Duration::ZERO);
            self.switched_off.extend(&hosts);
            self.rig.inject(FaultKind::SwitchOff(hosts))?;
            let off_s = (self.rig.wait(Duration::ZERO) - start).as_secs() as usize;
            let observations = self.ask_any();
            self.note_suspect(&format!("{what}: suspect"), AtMost(1), &observations);
            self.note_waits(&format!("{what}: p50"), 0.5, Target::None, &observations);
            self.note_waits(&format!("{what}: p99"), 0.99, Target::None, &observations);
            self.note_refused(what, AtMost(0), &observations);
            let percent =
                (100.0 * median_wait(&observations).div_duration_f64(median_wait(&day))).round();
            self.figures.median(&format!("{what}: p50, in % of the day's"), AtMost(100), percent);

            // Two sevenths of the hosts that are still running make a fifth of the fleet.
            let coalition = mesh.coalition_owning(2.0 / 7.0, mesh.lowest_layer(), &mut self.rng);
            self.corrupt(Mode::Drop, &coalition)?;
            let observations = self.ask_any();
            self.note_suspect(
                &format!("{what}, and a fifth hidden: suspect"),
                AtLeast(99),
                &observations,
            );

            let start = self.rig.wait(Duration::ZERO);
            self.heal()?;
            let on_s = (self.rig.wait(Duration::ZERO) - start).as_secs() as usize;
            self.figures.most("seconds to switch off, or on", AtMost(300), [off_s, on_s]);
        }
        Ok(())
    }
}

fn median_wait(observations: &[Observation]) -> Duration {
    let mut waits = Vec::from_iter(observations.iter().map(Observation::wait_for_answer));
    *waits.select_nth_unstable(observations.len() / 2).1
}
