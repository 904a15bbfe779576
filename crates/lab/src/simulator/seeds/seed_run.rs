//! One seed's run. In each *fault phase*, faults are injected among the questions. In the *stable
//! phase* that follows, the faults stay unchanged and stricter promises apply. At the end every
//! fault is healed.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Arguments,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rand::{RngExt, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use tallyproof_protocol::{Ticket, wire::SweepId};
use tallyproof_registry::{AgentId, QuerierId, StoreId};

use super::{
    account::{Asked, Question},
    faults::{Fault, Faults},
    promises::Tally,
};
use crate::{
    LinkModel, ProfileOptions, Seed, Uneven,
    node::Segments,
    simulator::{BUDGET, FleetSpec, Lots, NodeId, Reply, SeenReport, Shape, World},
};

const STEP: Duration = Duration::from_millis(50);

/// Time for the last datagrams of a query, and any proof among them, to arrive.
const SETTLE: Duration = Duration::from_millis(800);

const STORES_LISTED_WITHIN: Duration = Duration::from_secs(40);

struct SeedRun<'w, 'p> {
    world: &'w mut World<'p>,
    rng: Xoshiro256PlusPlus,
    faults: Faults,
    open: BTreeMap<Ticket, Asked>,
    last_question: Option<Question>,
    last_witnesses: Vec<AgentId>,
    /// The sweeps that `take_reports` has already seen. Relays may replay them for a long time.
    old_sweeps: BTreeSet<SweepId>,
    tally: Tally,
    verbose: bool,
}

pub fn fleet_of(seed: Seed, profile: &ProfileOptions, verbose: bool) -> FleetSpec {
    draw_fleet(seed, profile.resolve(seed).unwrap_or_else(|| Uneven::draw(seed)), verbose)
        .with_options(profile)
}

pub fn tell(plan: &FleetSpec, verbose: bool) -> Result<Tally> {
    World::run(plan, 1, |world| {
        let (rng, tally) = (plan.seed.rng("story", 0), Tally { seeds: 1, ..Tally::default() });
        let (faults, open, last_question, last_witnesses, old_sweeps) = Default::default();
        let mut seed_run = SeedRun {
            world,
            rng,
            faults,
            open,
            last_question,
            last_witnesses,
            old_sweeps,
            tally,
            verbose,
        };
        seed_run
            .unfold()
            .with_context(|| format!("at {} ms", seed_run.world.now().micros / 1000))?;
        Ok(seed_run.tally)
    })
}

/// Most fleets are tiny, since those run quickly and have the most edge cases. A few are large
/// enough for a sample, and for stores of several parts.
fn draw_fleet(seed: Seed, uneven: Uneven, verbose: bool) -> FleetSpec {
    let mut rng = seed.rng("fleet shape", 0);
    let is_large = rng.random_bool(0.04);
    let agents =
        if is_large { rng.random_range(1700..4000) } else { 150_f64.powf(rng.random()) as u32 };
    let stores = rng.random_range(1..=agents.min(40));
    let store = |_| StoreId((f64::from(stores) * rng.random::<f64>().powi(2)) as u32);
    let stores: Vec<_> = (0..agents).map(store).collect();
    let shape = Shape {
        // With this setting, a fleet of 66 or more relays has three layers.
        max_children: 0,
        relays: if rng.random_bool(0.15) {
            rng.random_range(66..90)
        } else {
            rng.random_range(1..24)
        },
        queriers: rng.random_range(1..=5),
        paths: *[1, 2, 3, 3, 3, 4].choose(&mut rng).expect("there are choices"),
    };
    let mut pick = |choices: &[u32]| *choices.choose(&mut rng).expect("there are choices");
    let link_model = LinkModel {
        loss: f64::from(pick(&[0, 5, 20, 20, 20])) / 100.0,
        duplicate: f64::from(pick(&[0, 0, 10])) / 100.0,
        delay_ms: pick(&[2, 20, 20, 50]),
        jitter_ms: pick(&[0, 10, 10, 40]),
        burst_ms: pick(&[0, 0, 0, 0, 5, 100]) * u32::from(!uneven.has_uplinks()),
        uneven,
        ..LinkModel::LARKSPUR
    };
    let segments =
        Segments { per_store: pick(&[0, 1, 1, 3]), direct: f64::from(pick(&[0, 10])) / 100.0 };
    let churn = f64::from(pick(&[0, 0, 0, 2]));
    if verbose {
        println!("{agents} agents, {shape:?}, {link_model:?}, {segments:?}, churn {churn}");
        println!("uneven in {:?}", uneven.names());
    }
    FleetSpec { segments, churn, ..FleetSpec::new(&stores, shape, link_model, seed) }
}

impl SeedRun<'_, '_> {
    fn unfold(&mut self) -> Result<()> {
        self.take_reports();
        self.wait(Duration::ZERO)?;
        for _ in 0..self.rng.random_range(1..=2) {
            self.fault_phase()?;
            self.stable_phase()?;
        }
        self.faults.heal_steps().into_iter().for_each(|step| self.inject(step));
        self.wait(SETTLE)?;
        self.world.lift_quarantine();
        self.stable_phase()?;
        ensure!(self.world.spins() == 0, "a node was due again as soon as it had been woken");
        Ok(())
    }

    fn fault_phase(&mut self) -> Result<()> {
        for _ in 0..self.rng.random_range(2..8) {
            if self.rng.random_bool(0.6) {
                let fault = self.faults.draw(self.world, &mut self.rng);
                self.inject(fault);
            } else {
                let burst =
                    if self.rng.random_bool(0.1) { self.rng.random_range(2..20) } else { 1 };
                (0..burst).try_for_each(|_| self.ask(false).map(drop))?;
            }
            let gap = Duration::from_millis(self.rng.random_range(0..300));
            self.wait(gap)?;
        }
        self.await_answers()
    }

    fn stable_phase(&mut self) -> Result<()> {
        let since = self.world.now();
        self.wait(SETTLE)?;
        self.take_reports();
        let mut from_connected = 0;
        for _ in 0..2 {
            from_connected += usize::from(self.ask(true)?);
            self.await_answers()?;
        }
        self.wait(SETTLE)?;
        if from_connected == 2 {
            let reports = self.take_reports();
            self.tally.check_blame(self.world, &self.faults, &reports, &self.last_witnesses)?;
        }
        if self.rng.random_bool(0.15) {
            self.wait((since + STORES_LISTED_WITHIN) - self.world.now())?;
            self.tally.check_stores(self.world, &self.faults, since)?;
        }
        Ok(())
    }

    /// The reports of new sweeps that have had time to reach a querier.
    fn take_reports(&mut self) -> Vec<SeenReport> {
        let (old, mut reports) = (self.old_sweeps.clone(), self.world.take_reports());
        self.old_sweeps.extend(reports.iter().map(|it| it.sweep));
        reports.retain(|it| !old.contains(&it.sweep) && self.world.now() - it.at >= SETTLE / 2);
        reports
    }

    fn inject(&mut self, fault: Fault) {
        self.say(format_args!("{fault:?}"));
        self.faults.apply(self.world, fault);
        self.tally.faults += 1;
    }

    /// Returns whether a querier that is not cut off has taken the question.
    fn ask(&mut self, is_stable: bool) -> Result<bool> {
        let any =
            QuerierId(self.rng.random_range(0..self.world.plan.registry.queriers.len() as u8));
        let querier = self.world.ledger.leader.filter(|_| self.rng.random()).unwrap_or(any);
        let repeated = self.last_question.take().filter(|_| self.rng.random());
        let question = repeated.unwrap_or_else(|| self.draw_question());
        self.last_question = Some(question.clone());

        let text = question.text(self.world, self.rng.random_range(0..3));
        let is_up = self.faults.is_up(NodeId::Querier(querier));
        let Some(ticket) = self.world.ask(querier, &text) else {
            ensure!(!(is_stable && is_up), "an idle querier has no room");
            return Ok(false);
        };
        self.say(format_args!("{querier:?} asks {ticket:?}: {text}"));
        let (at, noticed) = (self.world.now(), self.world.ledger.notices.keys().copied().collect());
        self.open.insert(ticket, Asked { querier, question, text, at, noticed, is_stable });
        Ok(is_up)
    }

    /// Its matches are scattered, or bunched in one store, or limited to one store by their label.
    fn draw_question(&mut self) -> Question {
        let plan = self.world.plan;
        let agents = plan.registry.agents.len();
        let count = (agents as f64 + 2.0).powf(self.rng.random()) as usize - 1;
        let store = plan.registry.agents[self.rng.random_range(0..agents)].store;
        let lots = match self.rng.random_bool(0.25) {
            true => {
                self.faults.plant(self.world, &Vec::from_iter(plan.agents_in(store).take(count)))
            }
            false => Lots::draw(count, agents, &mut self.rng),
        };
        Question { lots, store: self.rng.random_bool(0.15).then_some(store) }
    }

    /// The questions of a querier that has been stopped are not waited for.
    fn await_answers(&mut self) -> Result<()> {
        loop {
            let interrupted_at = &self.faults.interrupted_at;
            let is_owed =
                |it: &&Asked| interrupted_at.get(&it.querier).is_none_or(|&at| at < it.at);
            let Some(asked_at) = self.open.values().filter(is_owed).map(|it| it.at).min() else {
                return Ok(());
            };
            ensure!(self.world.now() - asked_at <= BUDGET + STEP, "a question has no answer");
            self.wait(STEP)?;
        }
    }

    fn wait(&mut self, span: Duration) -> Result<()> {
        self.world.wait(span);
        self.faults.ever_away.extend(&self.world.away);
        for Reply { ticket, at, answered, .. } in std::mem::take(&mut self.world.replies) {
            let asked = self.open.remove(&ticket).context("a question has two answers")?;
            let was_held_up =
                self.faults.interrupted_at.get(&asked.querier).is_some_and(|&it| it >= asked.at);
            ensure!(was_held_up || at - asked.at <= BUDGET, "the answer was late");
            let Some(answered @ (answer, evidence)) = &answered else {
                ensure!(!asked.is_stable, "an idle querier refused a question");
                self.tally.refused += 1;
                continue;
            };
            self.say(format_args!(
                "{ticket:?} is {:?} after {:?}: {:?}, withheld {:?}, unheard {:?} and {:?}, {} off, named {:?}",
                answer.status,
                at - asked.at,
                answer.count,
                answer.withheld_hosts,
                answer.unheard_hosts,
                answer.unheard_stores,
                answer.switched_off,
                Vec::from_iter(answer.named_relays.iter().map(|it| (&it.relay, it.proven))),
            ));
            self.tally.check_answer(self.world, &self.faults, &asked, answered)?;
            let statement = &evidence.statement;
            let matches = statement.matches().map(|it| it.agent).chain(statement.withheld.clone());
            self.faults.ever_matched.extend(matches);
            self.last_witnesses = statement.witnesses.iter().map(|it| it.agent).collect();
        }
        Ok(())
    }

    fn say(&self, line: Arguments<'_>) {
        if self.verbose {
            println!("{:>7} ms  {line}", self.world.now().micros / 1000);
        }
    }
}
