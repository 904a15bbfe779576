//! One chosen fleet, of any size: how long its answers take, and what they cost.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use rand::seq::IteratorRandom;
use tallyproof_registry::QuerierId;
use tallyproof_sketch::Status;

use super::{BUDGET, Blueprint, Change, Cost, Lots, NodeId, World};
use crate::{
    Seed, Weather,
    hostile::{DEFAULT_FLOOD_MBIT_S, Mode},
    options::share,
};

/// For the work that goes on after an answer, so that it is charged to the right question.
const SETTLE: Duration = Duration::from_millis(500);

const HEADING: &str = "\
| Agents | Relays | Matches | Verified | Within 15% | Exactly right | Witnesses | Wait p50, most (ms) \
| Querier: datagrams in, checks, ms | Busiest relay: datagrams in, out, checks, ms |\n\
|---|---|---|---|---|---|---|---|---|---|";

#[derive(clap::Args)]
#[command(next_help_heading = "One chosen fleet, instead of seeds")]
pub struct Scenario {
    /// Simulate Larkspur at each of these sizes, and print waits and costs for each question
    #[arg(long, value_name = "N,...", value_delimiter = ',', value_parser = value_parser!(u32).range(1..=16_000_000))]
    pub agents: Vec<u32>,
    /// [default: 3 for every 400 agents, and at least 12]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    relays: Option<u16>,
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u8).range(1..=6))]
    paths: u8,
    /// How many hosts match: a number, or with a point, a share of the fleet
    #[arg(long, value_name = "N,...", value_delimiter = ',', default_value = "40,0.1")]
    matches: Vec<f64>,
    /// For each of --matches
    #[arg(long, value_name = "N", default_value_t = 10, value_parser = value_parser!(u32).range(1..))]
    questions: u32,
    #[arg(long, value_name = "SHARE", default_value_t = 0.2, value_parser = share)]
    loss: f64,
    /// Lose that share in outages of this length, instead of one by one
    #[arg(long, value_name = "MS", default_value_t = 0)]
    burst_ms: u32,
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    kill_relays: f64,
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    corrupt_relays: f64,
    /// The modes of the corrupt relays, dealt out in turn
    #[arg(long, value_name = "MODE,...", value_delimiter = ',', default_value = "drop")]
    modes: Vec<Mode>,
}

impl Scenario {
    /// Computing takes no virtual time, so a wait is that of the links and the protocol alone.
    pub fn run(&self, seed: Seed, threads: usize) -> Result<()> {
        println!("{HEADING}");
        let weather = Weather { loss: self.loss, burst_ms: self.burst_ms, ..Weather::LARKSPUR };
        for agents in self.agents.iter().map(|&agents| agents as usize) {
            let relays = self.relays.map(usize::from);
            let plan = Blueprint::larkspur(agents, relays, self.paths, weather, seed);
            World::run(&plan, threads, |world| {
                self.sabotage(world);
                self.matches.iter().try_for_each(|&matches| {
                    let count = if matches < 1.0 { matches * agents as f64 } else { matches };
                    self.measure(world, (count as usize).min(agents))
                })
            })?;
        }
        Ok(())
    }

    fn sabotage(&self, world: &mut World<'_>) {
        let (plan, mut rng) = (world.plan, world.plan.seed.rng("sabotage", 0));
        let mut some = |share: f64| {
            let relays = plan.registry.serving().map(|(id, _)| NodeId::Relay(id));
            relays.sample(&mut rng, (share * plan.registry.relays.len() as f64).round() as usize)
        };
        world.change(&some(self.kill_relays), Change::Kill);
        for (relay, &mode) in some(self.corrupt_relays).into_iter().zip(self.modes.iter().cycle()) {
            world.change(&[relay], Change::Corrupt { mode, flood_mbit_s: DEFAULT_FLOOD_MBIT_S });
        }
    }

    fn measure(&self, world: &mut World<'_>, count: usize) -> Result<()> {
        let (registry, mut rng) = (&world.plan.registry, world.plan.seed.rng("questions", count));
        let (mut waits, mut costs) = (Vec::new(), Vec::new());
        let (mut verified, mut close, mut right, mut witnesses) = (0, 0, 0, 0);
        for _ in 0..self.questions {
            let question = Lots::draw(count, registry.agents.len(), &mut rng).to_string();
            world.take_costs();
            let asked_at = world.now();
            world.ask(QuerierId(0), &question).context("the querier refused")?;
            while world.replies.is_empty() {
                ensure!(world.now() - asked_at <= BUDGET + SETTLE, "a question has no answer");
                world.wait(Duration::from_millis(20));
            }
            world.wait(SETTLE);
            let (at, answer, _) = world.replies.remove(0);
            verified += u32::from(answer.status == Status::Verified);
            right += u32::from(answer.count == Some(count as u64));
            close += u32::from(
                answer.count.is_some_and(|n| n.abs_diff(count as u64) * 100 <= 15 * count as u64),
            );
            witnesses = answer.witnesses.max(witnesses);
            waits.push((at - asked_at).as_millis() as u64);
            costs.push(world.take_costs());
        }

        // Medians, since now and then a store check runs beside a question.
        let typical = |nodes: std::ops::Range<usize>, figure: fn(&Cost) -> u64| {
            let most =
                |costs: &Vec<Cost>| costs[nodes.clone()].iter().map(figure).max().unwrap_or(0);
            median(costs.iter().map(most).collect())
        };
        let querier = |figure| typical(0..1, figure);
        let relay = |figure| typical(registry.queriers.len()..world.plan.servers(), figure);
        let busy_ms = |cost: &Cost| cost.busy.as_millis() as u64;
        println!(
            "| {} | {} | {count} | {verified}/{asked} | {close}/{asked} | {right}/{asked} | {witnesses} | {}, {} | {}, {}, {} | {}, {}, {}, {} |",
            registry.agents.len(),
            registry.relays.len(),
            median(waits.clone()),
            waits.iter().max().unwrap_or(&0),
            querier(|cost| cost.received),
            querier(|cost| cost.signature_checks),
            querier(busy_ms),
            relay(|cost| cost.received),
            relay(|cost| cost.sent),
            relay(|cost| cost.signature_checks),
            relay(busy_ms),
            asked = self.questions,
        );
        Ok(())
    }
}

fn median(mut figures: Vec<u64>) -> u64 {
    figures.sort_unstable();
    figures[figures.len() / 2]
}
