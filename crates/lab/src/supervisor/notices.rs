//! `switch-off`, and its part of `heal`. The supervisor knows every key, so it gives notice for the
//! simulated agents, with the shipped code: by farewells, and then over shared connections.

use std::{
    fs,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rayon::{ThreadPoolBuilder, prelude::*};
use tallyproof_api::hosts::HostPage;
use tallyproof_api::notice::{Notifier, Power};
use tallyproof_protocol::farewell::Farewell;
use tallyproof_registry::{AgentId, Credentials, Registry};

use super::{
    farewells,
    fleet::{Fleet, order_all},
};
use crate::{inventory, meter::Role, node::Order};

/// A notice waits about 100 ms for its batch, so this many at once make about 2,000 a second.
const NOTICES_AT_ONCE: usize = 256;
/// The timeout for one notice, which is long enough for an election.
const TIMEOUT: Duration = Duration::from_secs(20);
/// An agent that has been off for long greets its relays every 10 s or so.
const RELINK_WITHIN: Duration = Duration::from_secs(15);

impl Fleet {
    pub fn switch_off(&mut self, file: &Path) -> Result<()> {
        let hosts = inventory::read(file)?;
        let agents = hosts.iter().map(|entry| self.labels.agent(&entry.host));
        let mut agents = agents.collect::<Result<Vec<_>>>()?;
        agents.retain(|agent| self.plan.own_agents().contains(&agent.index()));
        // Hosts that are down for good give no notice.
        agents.retain(|&agent| !self.plan.link_model.uneven.is_absent(agent));
        let farewells = self.farewells_of(&agents)?;
        self.change(|_, role, faults| {
            if role == Role::Agents {
                faults.switched_off.extend(&agents);
            }
        })?;
        let began = Instant::now();
        let unsaved = match self.plan.no_direct_path {
            true => agents.clone(),
            false => farewells::say(&farewells, self.plan.own_ip(), &self.plan.link_model)?,
        };
        let (all, took) = (agents.len(), began.elapsed());
        eprintln!("{} of {all} farewells were acknowledged in {took:.1?}", all - unsaved.len());
        let seed = self.plan.seed;
        // A simulated host keeps its memory while it is off, and so is still in its first run.
        let notifier = |&id: &AgentId| (id, Notifier::of_run(id, seed.key("agent", id.index()), 0));
        let new = agents.par_iter().filter(|agent| !self.notifiers.contains_key(agent));
        self.notifiers.append(&mut new.map(notifier).collect());
        self.give_notice(&unsaved, Power::Off)
            .context("the hosts are silent, but not all gave notice")
    }

    /// Under the fleet's first key. After a rotation, notice is given over HTTPS instead.
    fn farewells_of(&self, agents: &[AgentId]) -> Result<Vec<(Credentials, Farewell)>> {
        let registry = Registry::from_bytes(&fs::read(self.layout.registry())?)?;
        let (fleet_key, serials) = (self.plan.seed.key("fleet", 0), &self.serials);
        let of = |&agent: &AgentId| {
            let serial = serials.get(&agent).copied().unwrap_or(1);
            (registry.credentials(&fleet_key, agent), Farewell { serial, run: 0, turn: 0 })
        };
        Ok(agents.par_iter().map(of).collect())
    }

    /// Gives notice for the hosts that `heal` has started. With too few queriers up, this is put
    /// off until a later fault command brings them back.
    pub fn switch_on(&mut self) -> Result<()> {
        let agent_pools = &self.processes[self.plan.queriers + self.plan.relays..];
        let is_off = |id| agent_pools.first().is_some_and(|it| it.faults.switched_off.contains(id));
        let started: Vec<_> = self.notifiers.keys().filter(|id| !is_off(*id)).copied().collect();
        if started.is_empty() || self.able_queriers().len() * 2 <= self.plan.queriers {
            return Ok(());
        }
        let deadline = Instant::now() + RELINK_WITHIN;
        self.give_notice(&started, Power::On)?;
        let ended = started.iter().filter_map(|agent| self.notifiers.remove_entry(agent));
        self.serials.extend(ended.map(|(agent, it)| (agent, it.next_serial())));
        let agents = self.plan.own_agents().len();
        while Instant::now() < deadline {
            let agent_pools = self.pool_processes();
            order_all(agent_pools, &Order::Read)?;
            if agent_pools.iter().map(|agent_pool| agent_pool.receipt.linked_agents).sum::<usize>()
                == agents
            {
                break;
            }
            thread::sleep(Duration::from_millis(100));
        }
        Ok(())
    }

    /// Returns once every querier that is under no fault has the notices in force.
    fn give_notice(&self, agents: &[AgentId], power: Power) -> Result<()> {
        let (able, client) = (self.able_queriers(), &self.client);
        ensure!(able.len() * 2 > self.plan.queriers, "too few queriers are up to save a notice");
        let notifiers = &self.notifiers;
        let send = |agent: &AgentId| {
            notifiers[agent].set(power);
            with_retries(|| {
                let reply = notifiers[agent].send(client, able[agent.index() % able.len()])?;
                // A revoked host gets a 401, and needs to give no notice.
                if reply.status == 401 { Ok(()) } else { reply.success().map(drop) }
            })
        };
        let pool = ThreadPoolBuilder::new().num_threads(agents.len().clamp(1, NOTICES_AT_ONCE));
        pool.build()?.install(|| agents.par_iter().with_max_len(1).try_for_each(send))?;
        // A querier brings its leases up to date before it lists any host.
        able.iter().try_for_each(|&querier| {
            with_retries(|| {
                let page: HostPage =
                    client.get_at(querier, "/v1/hosts?limit=1")?.success()?.json()?;
                ensure!(page.current, "{} cannot reach the others", self.processes[querier].name);
                Ok(())
            })
        })
    }
}

fn with_retries(attempt: impl Fn() -> Result<()>) -> Result<()> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match attempt() {
            Err(_) if Instant::now() < deadline => thread::sleep(Duration::from_millis(200)),
            outcome => return outcome,
        }
    }
}
