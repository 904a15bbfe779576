//! No attack removes a rare value, or changes a count, unless the answer shows it.

use std::time::Duration;

use clap::ValueEnum;
use tallyproof_registry::{AgentId, QuerierId, StoreId};
use tallyproof_sketch::{Answer, AskOptions, Status};

use super::{AgentMode, Mode};
use crate::{
    LinkModel, Seed,
    judge::{Case, GroupTally, Held, Match, Record, Truth},
    larkspur::Spread,
    simulator::{Change, FleetSpec, NodeId, Shape, World},
};

const HOSTS: u32 = 1500;

/// The first gives few enough groups for the direct path to fetch. The second gives 500 of one host each.
const SPREADS: [Spread; 2] = [Spread(300), Spread(1000)];

fn fleet(has_direct_path: bool) -> FleetSpec {
    let stores = Vec::from_iter((0..HOSTS).map(|n| StoreId(n / 50)));
    let shape = Shape { relays: 24, queriers: 1, paths: 3, max_children: 512 };
    FleetSpec { has_direct_path, ..FleetSpec::new(&stores, shape, LinkModel::LARKSPUR, Seed(1)) }
}

/// Every host matches. The judge checks that each is in its right group, or is listed as unheard.
fn ask(world: &mut World<'_>, spread: Spread, stolen: &[AgentId]) -> (Answer, GroupTally) {
    let options = AskOptions::grouped_by(Some(spread.expression("lot")));
    world.ask_with(QuerierId(0), "true", options).unwrap();
    while world.replies.is_empty() {
        world.wait(Duration::from_millis(50));
    }
    world.wait(Duration::from_secs(1));
    let (answer, evidence) = world.replies.remove(0).answered.unwrap();
    let matched = |host| if stolen.contains(&host) { Held::Partly } else { Held::Throughout };
    let truth = (0..HOSTS).map(AgentId).map(|host| Match {
        host,
        matched: matched(host),
        ran: Held::Throughout,
    });
    let case = Case {
        registry: &world.plan.registry,
        expression: "true",
        truth: &Truth(truth.collect()),
        may_be_off: &|_| false,
        is_stolen: &|host| stolen.contains(&host),
        may_be_convicted: &|_| stolen.is_empty(),
    };
    case.judge(&answer, Record::Collected(&evidence)).unwrap();
    let values = |host: AgentId| vec![spread.of(world.lots[host.index()])];
    let tally = case.judge_groups((&answer, &evidence), values).unwrap();
    let is_blind = case.judge_groups((&answer, &evidence), |_| values(AgentId(0))).is_ok();
    assert!(!is_blind || tally.counted <= tally.unnamed.max(1), "the judge passes wrong groups");
    (answer, tally)
}

#[test]
fn a_hostile_relay_in_any_mode_costs_no_value_with_or_without_the_direct_path() {
    for (&mode, plan) in
        Mode::value_variants().iter().flat_map(|it| [true, false].map(|has| (it, fleet(has))))
    {
        World::run(&plan, 1, |world| {
            let relay = NodeId::Relay(plan.registry.stores[0].relays[0]);
            world.change(&[relay], Change::Corrupt { mode, flood_mbit_s: 1.0 });
            for spread in SPREADS {
                let (answer, GroupTally { counted, unnamed }) = ask(world, spread, &[]);
                assert_eq!((answer.status, unnamed), (Status::Verified, 0), "{mode}");
                assert!(counted + answer.unheard_count >= spread.0.into(), "{mode}: {counted}");
            }
        });
    }
}

#[test]
fn a_whole_layer_of_relays_in_any_mode_removes_no_value_from_a_verified_answer() {
    let plan = fleet(true);
    let lowest = plan.registry.serving().filter(|it| !it.1.parents.is_empty());
    let lowest = Vec::from_iter(lowest.map(|it| NodeId::Relay(it.0)));
    for &mode in Mode::value_variants() {
        World::run(&plan, 1, |world| {
            world.change(&lowest, Change::Corrupt { mode, flood_mbit_s: 0.1 });
            for spread in SPREADS {
                let (answer, GroupTally { counted, unnamed }) = ask(world, spread, &[]);
                let is_whole = (counted, unnamed) == (spread.0.into(), 0);
                assert!(
                    is_whole || answer.status != Status::Verified,
                    "{mode}: {counted} {unnamed}"
                );
            }
        });
    }
}

#[test]
fn stolen_agents_in_any_mode_change_no_other_hosts_group() {
    let (plan, stolen) = (fleet(true), Vec::from_iter((0..10).map(|n| AgentId(n * 149))));
    for &mode in AgentMode::value_variants() {
        World::run(&plan, 1, |world| {
            world.change(
                &Vec::from_iter(stolen.iter().copied().map(NodeId::Agent)),
                Change::CorruptAgent(mode),
            );
            for spread in SPREADS {
                let (answer, GroupTally { unnamed, .. }) = ask(world, spread, &stolen);
                assert_eq!((answer.status, unnamed), (Status::Verified, 0), "{mode:?}");
                assert!(
                    answer.count >= Some(u64::from(HOSTS) - 10),
                    "{mode:?}: {:?}",
                    answer.count
                );
            }
        });
    }
}
