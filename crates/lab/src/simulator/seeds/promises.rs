//! What is promised once the faults stay as they are, and the tally of all that was checked.

use std::{collections::BTreeSet, fmt};

use anyhow::{Result, ensure};
use tallyproof_presence::State;
use tallyproof_protocol::Time;
use tallyproof_registry::{AgentId, RelayId, StoreId};
use tallyproof_sketch::{Answer, Evidence, Status};

use super::{
    account::{Account, Asked},
    faults::Faults,
};
use crate::{
    hostile::Mode,
    judge::is_scope_switched_off,
    simulator::{Change, NodeId, SeenReport, World},
};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Tally {
    pub seeds: u64,
    pub faults: u64,
    pub answers: u64,
    pub refused: u64,
    pub suspect: u64,
    pub promised_verified: u64,
    pub promised_within_15_percent: u64,
    /// Running hosts with an honest, live path while the faults stayed as they were.
    pub hosts_in_reach: u64,
    pub hosts_in_reach_unheard: u64,
    pub forgers_proven: u64,
    pub dark_stores_listed: u64,
    /// The XOR of every evidence signature's first 8 bytes, so that two runs can be compared.
    pub fingerprint: u64,
}

impl Account<'_> {
    /// Whether the host runs, is honest, is not said to be off, and has an honest, live path.
    fn is_in_reach(&self, agent: AgentId) -> bool {
        let Self { world, faults, asked, .. } = self;
        let store = world.plan.registry.agents[agent.index()].store;
        faults.is_up(NodeId::Querier(asked.querier))
            && faults.is_well(agent)
            && !asked.noticed.contains(&agent)
            && faults.has_path(world, store, asked.at)
    }

    /// Whether every store has an honest, live path, no host that runs is lying, no earlier match is
    /// silent, and the hosts that are down are within every tolerance.
    fn must_be_verified(&self) -> bool {
        let Self { world, faults, asked, .. } = self;
        let (plan, settings) = (world.plan, world.ledger.topology.registry.settings);
        let is_absent = |agent: &AgentId| !self.is_in_reach(*agent);
        // A notice is void once its host has answered, and churn may then take it before it signs.
        let has_left =
            |agent: &AgentId| self.statement.withheld.contains(agent) && world.away.contains(agent);
        let is_silent = |agent: &AgentId| {
            is_absent(agent) && (!asked.noticed.contains(agent) || has_left(agent))
        };
        let is_tolerable = |hosts: Vec<AgentId>| {
            let running = hosts.iter().filter(|it| !asked.noticed.contains(it)).count();
            hosts.into_iter().filter(is_silent).count() as f64
                <= settings.tolerance() * running as f64
        };
        let is_store_sound = |store| {
            let hosts: Vec<_> = plan.agents_in(store).collect();
            let has_match =
                hosts.iter().any(|&it| faults.is_up(NodeId::Agent(it)) && self.could_say(it, true));
            faults.has_path(world, store, asked.at) && (!has_match || is_tolerable(hosts))
        };
        let in_scope: Vec<_> =
            self.agents().filter(|&it| asked.question.has_in_scope(world, it)).collect();
        if is_scope_switched_off(self.answer) && in_scope.iter().all(|&it| self.may_be_off(it)) {
            return false;
        }
        let absent = self.agents().filter(is_absent).count();
        faults.is_up(NodeId::Querier(asked.querier))
            && !self.agents().any(|it| faults.is_lying(it))
            && !faults.ever_matched.iter().any(is_silent)
            && absent as f64 <= settings.tolerated_absent * world.lots.len() as f64
            && is_tolerable(self.agents().collect())
            && is_tolerable(in_scope)
            && stores(world).all(is_store_sound)
    }
}

impl Tally {
    pub fn check_answer(
        &mut self,
        world: &World<'_>,
        faults: &Faults,
        asked: &Asked,
        (answer, evidence): &(Answer, Evidence),
    ) -> Result<()> {
        ensure!(
            faults.ever_beyond_hosts || answer.named_relays.is_empty(),
            "only hosts have failed, and {} is named",
            answer.named_relays[0].relay
        );
        let account = Account { world, faults, asked, answer, statement: &evidence.statement };
        account.check(evidence)?;
        if asked.is_stable {
            self.check_reach(&account)?;
            if account.must_be_verified() {
                self.check_verified(&account)?;
            }
        }
        self.answers += 1;
        self.suspect += u64::from(answer.status == Status::Suspect);
        self.fingerprint ^=
            u64::from_le_bytes(*evidence.signature.0.first_chunk().expect("it has 64"));
        Ok(())
    }

    /// On lossless links, every host in reach must be counted, whatever other nodes do.
    fn check_reach(&mut self, account: &Account<'_>) -> Result<()> {
        let Account { world, statement, .. } = account;
        let unheard: BTreeSet<_> = statement.hosts.silent().collect();
        for agent in account.agents().filter(|&it| account.is_in_reach(it)) {
            let is_missing = unheard.contains(&agent) || statement.withheld.contains(&agent);
            ensure!(
                !is_missing || world.plan.link_model.loss > 0.0,
                "{agent:?} is in reach over links that lose nothing, and is unheard or withheld"
            );
            self.hosts_in_reach += 1;
            self.hosts_in_reach_unheard += u64::from(unheard.contains(&agent));
        }
        Ok(())
    }

    fn check_verified(&mut self, account: &Account<'_>) -> Result<()> {
        let Answer { status, reason, count, .. } = account.answer;
        ensure!(
            *status == Status::Verified,
            "every store has an honest, live path, but the answer is {status:?}: {}",
            reason.as_deref().unwrap_or_default()
        );
        // A host that churn has ever taken may be back, and one that has ever lied may say anything.
        let is_sure = |&it: &AgentId| account.is_in_reach(it) && !account.could_say(it, false);
        let is_possible =
            |&it: &AgentId| account.faults.is_up(NodeId::Agent(it)) && account.could_say(it, true);
        let least = account.agents().filter(is_sure).count() as f64;
        let most = account.agents().filter(is_possible).count() as f64;
        let count = count.unwrap_or(0) as f64;
        let is_heard = |&it: &AgentId| account.statement.hosts.verdict(it).is_some();
        let least_heard = account.agents().filter(is_sure).filter(is_heard).count() as f64;
        let truth = count.clamp(least, most);
        ensure!(
            (least_heard..=most).contains(&count) && truth - count <= 0.35 * truth + 3.0,
            "the count is {count}, and the truth {truth}"
        );
        let estimate = account.answer.estimate.unwrap_or(0) as f64;
        ensure!(
            (estimate - truth).abs() <= 0.35 * truth + 3.0,
            "the estimate is {estimate}, and the truth {truth}"
        );
        self.promised_verified += 1;
        self.promised_within_15_percent += u64::from((estimate - truth).abs() <= 0.15 * truth);
        Ok(())
    }

    /// Checks that forgers, and only forgers, are quarantined. Call it after connected queriers
    /// have asked two questions under unchanged faults. `reports` are those of the sweeps since the
    /// faults last changed, and `witnesses` testified in the last.
    pub fn check_blame(
        &mut self,
        world: &World<'_>,
        faults: &Faults,
        reports: &[SeenReport],
        witnesses: &[AgentId],
    ) -> Result<()> {
        for relay in world.ledger.quarantine.keys() {
            ensure!(
                faults.ever_forged.contains(relay),
                "{relay:?} is in quarantine, and never forged"
            );
        }
        // A forger lies in reply to an order, and the lie travels up that order's route. A link
        // that loses in bursts can drop every copy of it, and then there is no proof.
        let (registry, has_bursts) = (&world.plan.registry, world.plan.link_model.has_outages());
        let is_sound = |relay: &RelayId| faults.is_path(world, *relay);
        let has_lied = |relay: RelayId| {
            reports.iter().filter(|it| it.has_reached_querier || !has_bursts).any(|report| {
                let hops = report.route.split_last();
                hops.is_some_and(|(last, above)| *last == relay && above.iter().all(is_sound))
            })
        };
        let was_asked_to = |relay: RelayId| {
            let mut stores = witnesses.iter().map(|it| registry.agents[it.index()].store);
            !has_bursts
                && stores.any(|store| registry.stores[store.index()].relays.contains(&relay))
                && faults.has_only_paths_above(world, relay)
        };
        for (&node, change) in &faults.hostile {
            if let (NodeId::Relay(relay), Change::Corrupt { mode: Mode::Forge | Mode::Replay, .. }) =
                (node, change)
                && faults.is_up(node)
                && (has_lied(relay) || was_asked_to(relay))
            {
                ensure!(
                    world.ledger.quarantine.contains_key(&relay),
                    "{relay:?} forges, and is not proven"
                );
                self.forgers_proven += 1;
            }
        }
        Ok(())
    }

    /// Checks the leader's list of unheard stores. Call it when the faults have not changed since
    /// `since`, and no question has been asked for a while.
    pub fn check_stores(&mut self, world: &World<'_>, faults: &Faults, since: Time) -> Result<()> {
        let Some(health) = world.ledger.leader.and_then(|it| world.health(it)) else {
            return Ok(());
        };
        let away = BTreeSet::from_iter(world.ledger.silences.in_state(State::Away));
        for store in stores(world) {
            let entry = &world.plan.registry.stores[store.index()];
            let agents: Vec<_> = world.plan.agents_in(store).collect();
            let is_off = |it: &&AgentId| world.ledger.notices.contains_key(it);
            let (off, silent): (Vec<AgentId>, Vec<_>) = agents.iter().partition(is_off);
            // A store that has closed for the night is not listed for hosts that have long been away.
            let is_closed = off.len() >= silent.len() && silent.iter().all(|it| away.contains(it));
            let is_bypassed =
                |&it: &AgentId| world.plan.has_direct_path && faults.is_up(NodeId::Agent(it));
            let is_dark = (agents.iter().all(|&it| !faults.is_up(NodeId::Agent(it)))
                || (entry.relays.iter().all(|&it| !faults.is_up(NodeId::Relay(it)))
                    && !agents.iter().any(is_bypassed)))
                && !is_closed;
            let is_in_reach =
                agents.iter().all(|&it| faults.is_well(it)) && faults.has_path(world, store, since);
            let is_listed = health.unheard_stores.contains(&entry.name);
            ensure!(
                is_listed || !is_dark,
                "the leader does not list {}, which is dark",
                entry.name
            );
            ensure!(
                !(is_listed && is_in_reach),
                "the leader lists {}, which is in reach",
                entry.name
            );
            self.dark_stores_listed += u64::from(is_dark);
        }
        Ok(())
    }

    pub fn add(&mut self, other: &Self) {
        self.seeds += other.seeds;
        self.faults += other.faults;
        self.answers += other.answers;
        self.refused += other.refused;
        self.hosts_in_reach += other.hosts_in_reach;
        self.hosts_in_reach_unheard += other.hosts_in_reach_unheard;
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
            "  {} had to be verified and were, {} of them with an estimate within 15%",
            self.promised_verified, self.promised_within_15_percent
        )?;
        let (in_reach, unheard) = (self.hosts_in_reach, self.hosts_in_reach_unheard);
        writeln!(
            f,
            "  {in_reach} times a host was in reach, and {unheard} times it was not heard"
        )?;
        writeln!(f, "  {} questions were refused, none of them in a calm", self.refused)?;
        writeln!(f, "  {} forgers had to be proven and were", self.forgers_proven)?;
        writeln!(f, "  {} dark stores had to be listed and were", self.dark_stores_listed)?;
        write!(f, "  fingerprint {:016x}", self.fingerprint)
    }
}

/// The stores that have hosts.
fn stores(world: &World<'_>) -> impl Iterator<Item = StoreId> {
    let stores = (0..).map(StoreId).zip(&world.plan.registry.stores);
    stores.filter(|(_, store)| store.seats > 0).map(|(id, _)| id)
}
