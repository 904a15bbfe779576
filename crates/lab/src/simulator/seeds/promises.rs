//! What must be true of every answer, and of the fleet once it has been left alone for a while.

use std::fmt;

use anyhow::{Result, ensure};
use tallyproof_protocol::Time;
use tallyproof_registry::{AgentId, QuerierId, RelayId, StoreId};
use tallyproof_sketch::{Answer, Evidence, Status, Verdict};

use super::faults::Faults;
use crate::{
    hostile::Mode,
    simulator::{BUDGET, Change, Lots, NodeId, World},
};

const MAX_WITNESSES: usize = 600;

/// Over six standard errors of the smallest sample, so that chance breaks no promise.
const WORST_ERROR: f64 = 0.35;
const WORST_ERROR_HOSTS: f64 = 3.0;

pub struct Asked {
    pub querier: QuerierId,
    pub question: Lots,
    pub at: Time,
    /// Whether it was asked of a whole fleet, whose faults then stay as they are.
    pub must_verify: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Tally {
    pub seeds: u64,
    pub faults: u64,
    pub answers: u64,
    pub suspect: u64,
    pub promised_verified: u64,
    pub promised_within_15_percent: u64,
    pub forgers_proven: u64,
    pub dark_stores_listed: u64,
    /// Of every signature on evidence, so that two runs can be compared.
    pub fingerprint: u64,
}

/// Whether every agent is up and truthful, and every store has an honest, live path to `querier`.
pub fn is_whole(world: &World<'_>, faults: &Faults, querier: QuerierId) -> bool {
    let mut broken = faults.stopped.keys().chain(faults.hostile.keys());
    let is_truthful =
        |agent| !faults.ever_lied.contains(agent) && faults.is_up(NodeId::Agent(*agent));
    faults.is_up(NodeId::Querier(querier))
        && broken
            .all(|node| if let NodeId::Agent(agent) = node { is_truthful(agent) } else { true })
        && stores(world).all(|store| faults.has_path(world, store, world.now()))
}

impl Tally {
    pub fn check_answer(
        &mut self,
        world: &World<'_>,
        faults: &Faults,
        asked: &Asked,
        (at, answer, evidence): &(Time, Answer, Evidence),
    ) -> Result<()> {
        let was_held_up = faults.interrupted_at.get(&asked.querier).is_some_and(|&t| t >= asked.at);
        ensure!(was_held_up || *at - asked.at <= BUDGET, "the answer was late");
        let again = evidence.verify(&world.plan.registry)?;
        ensure!(again == *answer, "the evidence gives another answer");
        ensure!(answer.witnesses <= MAX_WITNESSES, "{} witnesses", answer.witnesses);

        for witness in &evidence.statement.witnesses {
            let said_match = witness.verdict == Verdict::Match;
            let mut held = lots_since(world, faults, witness.agent, asked.at);
            let is_true = held.any(|lot| asked.question.0.contains(&lot) == said_match);
            ensure!(
                is_true || faults.ever_lied.contains(&witness.agent),
                "{}'s verdict is not that of any facts that it held after the asking",
                witness.host
            );
        }
        for named in answer.named_relays.iter().filter(|named| named.proven) {
            let relay = world.plan.registry.relay_named(&named.relay);
            let forged = relay.is_some_and(|relay| faults.ever_forged.contains(&relay));
            ensure!(forged, "{} is named as proven, and never forged", named.relay);
        }

        if asked.must_verify {
            let truth =
                world.lots.iter().filter(|lot| asked.question.0.contains(lot)).count() as f64;
            let error = (answer.count.unwrap_or(0) as f64 - truth).abs();
            ensure!(
                answer.status == Status::Verified,
                "every store has an honest, live path, but the answer is {:?}: {}",
                answer.status,
                answer.reason.as_deref().unwrap_or_default()
            );
            ensure!(
                error <= WORST_ERROR * truth + WORST_ERROR_HOSTS,
                "the count is {:?}, and the truth {truth}",
                answer.count
            );
            self.promised_verified += 1;
            self.promised_within_15_percent += u64::from(error <= 0.15 * truth);
        }
        self.answers += 1;
        self.suspect += u64::from(answer.status == Status::Suspect);
        self.fingerprint ^=
            u64::from_le_bytes(*evidence.signature.0.first_chunk().expect("it has 64"));
        Ok(())
    }

    /// For when a querier on the mainland has asked a few questions under these faults.
    pub fn check_blame(&mut self, world: &World<'_>, faults: &Faults) -> Result<()> {
        for relay in world.quarantine.keys() {
            ensure!(
                faults.ever_forged.contains(relay),
                "{relay:?} is in quarantine, and never forged"
            );
        }
        // A link that loses in bursts can swallow every copy of a lie, and then there is no proof.
        let (plan, reports) = (world.plan, world.take_reports());
        let has_been_heard = |relay: RelayId| {
            let from = plan.position(NodeId::Relay(relay));
            let parents = &plan.registry.relays[relay.index()].parents;
            let mut listeners = plan.nodes().take(plan.servers()).filter(|node| match node {
                NodeId::Relay(other) => parents.contains(other) && faults.is_path(world, *other),
                _ => parents.is_empty(),
            });
            plan.weather.burst_ms == 0
                || listeners.any(|node| reports.contains(&(from, plan.position(node))))
        };
        for (&node, change) in &faults.hostile {
            if let (NodeId::Relay(relay), Change::Corrupt { mode: Mode::Forge | Mode::Replay, .. }) =
                (node, change)
                && faults.is_up(node)
                && faults.has_path_above(world, relay)
                && has_been_heard(relay)
            {
                ensure!(
                    world.quarantine.contains_key(&relay),
                    "{relay:?} forges, and is not proven"
                );
                self.forgers_proven += 1;
            }
        }
        Ok(())
    }

    /// For when the faults have stayed as they are `since` a minute ago.
    pub fn check_stores(&mut self, world: &World<'_>, faults: &Faults, since: Time) -> Result<()> {
        let registry = &world.plan.registry;
        let queriers = (0..registry.queriers.len() as u8).map(QuerierId);
        for querier in queriers.filter(|&querier| faults.is_up(NodeId::Querier(querier))) {
            let unheard = world.health(querier).unwrap_or_default().unheard_stores;
            for store in stores(world) {
                let entry = &registry.stores[store.index()];
                let agents = registry.members().filter(|(_, agent)| agent.store == store);
                let agents: Vec<_> = agents.map(|(id, _)| NodeId::Agent(id)).collect();
                let is_dark = agents.iter().all(|&agent| !faults.is_up(agent))
                    || entry.relays.iter().all(|&relay| !faults.is_up(NodeId::Relay(relay)));
                let is_well =
                    |agent: &NodeId| faults.is_up(*agent) && !faults.hostile.contains_key(agent);
                let is_listed = unheard.contains(&entry.name);
                ensure!(
                    is_listed || !is_dark,
                    "{querier:?} does not list {}, which is dark",
                    entry.name
                );
                ensure!(
                    !(is_listed
                        && agents.iter().all(is_well)
                        && faults.has_path(world, store, since)),
                    "{querier:?} lists {}, which is in reach",
                    entry.name
                );
                self.dark_stores_listed += u64::from(is_dark);
            }
        }
        Ok(())
    }

    pub fn add(&mut self, other: &Self) {
        self.seeds += other.seeds;
        self.faults += other.faults;
        self.answers += other.answers;
        self.suspect += other.suspect;
        self.promised_verified += other.promised_verified;
        self.promised_within_15_percent += other.promised_within_15_percent;
        self.forgers_proven += other.forgers_proven;
        self.dark_stores_listed += other.dark_stores_listed;
        self.fingerprint ^= other.fingerprint;
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{} seeds kept every promise, under {} faults", self.seeds, self.faults)?;
        writeln!(f, "  {} answers checked, {} of them suspect", self.answers, self.suspect)?;
        writeln!(
            f,
            "  {} had to be verified and were, {} of them within 15%",
            self.promised_verified, self.promised_within_15_percent
        )?;
        writeln!(f, "  {} forgers had to be proven and were", self.forgers_proven)?;
        writeln!(f, "  {} dark stores had to be listed and were", self.dark_stores_listed)?;
        write!(f, "  fingerprint {:016x}", self.fingerprint)
    }
}

fn lots_since(
    world: &World<'_>,
    faults: &Faults,
    agent: AgentId,
    since: Time,
) -> impl Iterator<Item = u32> {
    let old = faults.old_lots.iter().filter(move |&&(id, _, until)| id == agent && until >= since);
    old.map(|&(_, lot, _)| lot).chain([world.lots[agent.index()]])
}

/// Those with hosts.
fn stores(world: &World<'_>) -> impl Iterator<Item = StoreId> {
    let stores = (0..).map(StoreId).zip(&world.plan.registry.stores);
    stores.filter(|(_, store)| store.seats > 0).map(|(id, _)| id)
}
