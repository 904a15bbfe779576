//! Putting each fault in force.

use std::{
    net::{SocketAddr, TcpStream},
    path::Path,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use tallyproof_registry::{AgentId, StoreId};

use super::{
    fleet::{Fleet, start_all},
    process::Process,
};
use crate::{
    Fault,
    hostile::Mode,
    inventory,
    link::{Trouble, Troubled},
    manifest::State,
    meter::Role,
    node::{Faults, Order},
};

/// Enough for queriers that were cut off to find each other and elect a leader.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(20);
const STOP_TIMEOUT: Duration = Duration::from_secs(60);
/// For a proof that was on its way up to be saved, or for every querier to learn of a change.
const PROOFS_SETTLE: Duration = Duration::from_millis(700);

impl Fleet {
    /// A fault that names something unknown changes nothing.
    pub fn apply(&mut self, fault: Fault) -> Result<()> {
        match fault {
            Fault::Kill { nodes } => {
                let mut chosen = self.chosen(&nodes)?;
                chosen.iter().for_each(|process| process.signal(Signal::KILL));
                chosen.iter_mut().for_each(|process| process.kill());
            }
            Fault::Stop { nodes } => self.stop_gently(&nodes)?,
            Fault::Start { nodes } => {
                let plan = self.plan.clone();
                start_all(self.chosen(&nodes)?, &plan)?;
                self.find(&nodes)?.into_iter().try_for_each(|node| self.await_https(node))?;
                if self.find(&nodes)?.iter().any(|&node| node < plan.queriers) {
                    self.import.begin();
                }
            }
            Fault::Pause { nodes } => {
                let mut chosen = self.chosen(&nodes)?;
                chosen.iter().for_each(|process| process.signal(Signal::STOP));
                chosen.iter_mut().for_each(|process| process.pause());
            }
            Fault::Resume { nodes } => {
                let mut chosen = self.chosen(&nodes)?;
                chosen.iter_mut().for_each(|process| process.resume());
                chosen.into_iter().try_for_each(Process::confirm)?;
            }
            Fault::Isolate { nodes } => self.isolate(&self.find(&nodes)?)?,
            Fault::Cut { from, to } => {
                let from = self.find_here(&[from])?;
                let to: Vec<_> = self.find(&to)?.iter().map(|&node| self.address(node)).collect();
                self.change(|node, _, faults| {
                    faults.cuts.unreachable.extend(to.iter().filter(|_| from.contains(&node)));
                })?;
            }
            Fault::Lossy { share, queriers } => self.trouble(&queriers, Trouble::Loss(share))?,
            Fault::Flap { down_ms, up_ms, queriers } => {
                self.trouble(&queriers, Trouble::flap(down_ms, up_ms))?
            }
            Fault::Offline { stores } => self.add_stores(&stores, |faults| &mut faults.offline)?,
            Fault::BreakLan { stores } => {
                self.add_stores(&stores, |faults| &mut faults.broken_lans)?
            }
            Fault::SwitchOff { file } => self.switch_off(&file)?,
            Fault::SwitchOn { file } => self.change_hosts(&file, |faults, host| {
                faults.switched_off.remove(&host);
                faults.unplugged.remove(&host);
            })?,
            Fault::Unplug { file } => {
                self.change_hosts(&file, |faults, host| _ = faults.unplugged.insert(host))?
            }
            Fault::Slow { ms, file } => {
                self.change_hosts(&file, |faults, host| _ = faults.slow.insert(host, ms))?
            }
            Fault::Facts { file } => self.change_facts(&file)?,
            Fault::Corrupt { mode, relays } => self.corrupt(&relays, mode, None)?,
            Fault::Flood { mbit_s, relays } => self.corrupt(&relays, Mode::Flood, Some(mbit_s))?,
            Fault::Starve { alter, relays } => {
                let mode = if alter { Mode::AlterContent } else { Mode::WithholdContent };
                self.corrupt(&relays, mode, None)?
            }
            Fault::CorruptAgents { mode, hosts } => {
                let agents = hosts
                    .iter()
                    .map(|host| Ok((self.labels.agent(host)?, mode)))
                    .collect::<Result<Vec<_>>>()?;
                self.change(|_, role, faults| {
                    if role == Role::Agents {
                        faults.hostile_agents.extend(agents.iter().copied());
                    }
                })?;
            }
            Fault::Heal => {
                self.quarantine_to_lift |=
                    self.processes.iter().any(|p| p.faults.hostile.is_some());
                self.change(|_, _, faults| *faults = Faults::default())?;
            }
        }
        self.switch_on()?;
        self.lift_quarantine()
    }

    fn corrupt(&mut self, relays: &[String], mode: Mode, flood_mbit_s: Option<u16>) -> Result<()> {
        let chosen = self.find_here(relays)?;
        ensure!(
            chosen.iter().all(|&node| node >= self.plan.queriers),
            "only relays can be corrupted"
        );
        self.change(|node, _, faults| {
            if chosen.contains(&node) {
                (faults.hostile, faults.flood_mbit_s) = (Some(mode), flood_mbit_s);
            }
        })
    }

    /// Nodes that were isolated earlier, and are not named now, stay isolated.
    fn isolate(&mut self, nodes: &[usize]) -> Result<()> {
        let partition: Vec<_> = nodes.iter().map(|&node| self.address(node)).collect();
        self.change(|node, _, faults| match &mut faults.cuts.partition {
            own if nodes.contains(&node) => *own = Some(partition.clone()),
            Some(other) => other.retain(|address| !partition.contains(address)),
            None => {}
        })
    }

    fn trouble(&mut self, names: &[String], trouble: Trouble) -> Result<()> {
        let inside = self.find(names)?;
        ensure!(
            inside.iter().all(|&node| node < self.plan.queriers),
            "name only queriers or sites"
        );
        let queriers = Vec::from_iter(inside.iter().map(|&node| self.address(node)));
        self.change(|node, role, faults| {
            if role == Role::Querier {
                let (queriers, is_inside) = (queriers.clone(), inside.contains(&node));
                faults.cuts.troubled = Some(Troubled { queriers, is_inside, trouble }.into());
            }
        })
    }

    fn stop_gently(&mut self, names: &[String]) -> Result<()> {
        let (chosen, deadline) = (self.chosen(names)?, Instant::now() + STOP_TIMEOUT);
        chosen.iter().for_each(|process| process.signal(Signal::TERM));
        for process in chosen {
            process.resume();
            while process.is_live() {
                ensure!(Instant::now() < deadline, "{} does not stop: kill it", process.name);
                thread::sleep(Duration::from_millis(5));
                process.refresh();
            }
        }
        Ok(())
    }

    /// Adds these stores to one of the lists that the agents' processes have.
    fn add_stores(
        &mut self,
        names: &[String],
        list: fn(&mut Faults) -> &mut Vec<StoreId>,
    ) -> Result<()> {
        let find = |name: &String| {
            let store = self.manifest.stores.iter().position(|store| store.name == *name);
            let store =
                store.with_context(|| format!("there is no store {name:?}: see lab.json"))?;
            Ok(StoreId(store as u32))
        };
        let stores = names.iter().map(find).collect::<Result<Vec<_>>>()?;
        self.change(|_, role, faults| {
            if role == Role::Agents {
                let list = list(faults);
                list.extend(&stores);
                list.sort_unstable();
                list.dedup();
            }
        })
    }

    /// Edits the faults of the agents' processes, for each host in this inventory.
    fn change_hosts(&mut self, file: &Path, edit: impl Fn(&mut Faults, AgentId)) -> Result<()> {
        let hosts = inventory::read(file)?;
        let agents = hosts.iter().map(|entry| self.labels.agent(&entry.host));
        let agents = agents.collect::<Result<Vec<_>>>()?;
        self.change(|_, role, faults| {
            if role == Role::Agents {
                agents.iter().for_each(|&agent| edit(faults, agent));
            }
        })
    }

    fn change_facts(&mut self, file: &Path) -> Result<()> {
        let mut changes = self.labels.change_facts(file)?;
        for (agent_pool, process) in self.agent_pools.clone().into_iter().zip(self.pool_processes())
        {
            let own = changes.extract_if(.., |(agent, _)| agent_pool.contains(&agent.index()));
            process.order(&Order::Facts(own.collect()));
        }
        self.pool_processes().iter_mut().try_for_each(Process::confirm)
    }

    /// Edits every process's faults, and returns once the changes are in force.
    pub fn change(&mut self, edit: impl Fn(usize, Role, &mut Faults)) -> Result<()> {
        for (node, process) in self.processes.iter_mut().enumerate() {
            let before = process.faults.clone();
            edit(node, process.role(), &mut process.faults);
            if process.faults != before {
                process.order(&Order::Faults(process.faults.clone()));
            }
        }
        self.processes.iter_mut().try_for_each(Process::confirm)?;
        // Wait for datagrams that were sent before the change to be delivered.
        thread::sleep(self.plan.link_model.longest_delay());
        Ok(())
    }

    /// The queriers that are up, as far as this machine knows, and under no fault.
    pub fn able_queriers(&self) -> Vec<usize> {
        let is_able = |querier: &Process| {
            matches!(querier.state, State::Running | State::Elsewhere)
                && querier.faults == Faults::default()
        };
        (0..self.plan.queriers).filter(|&querier| is_able(&self.processes[querier])).collect()
    }

    /// With too few queriers up, this is put off until a later fault command brings them back.
    fn lift_quarantine(&mut self) -> Result<()> {
        if !self.quarantine_to_lift || self.able_queriers().len() * 2 <= self.plan.queriers {
            return Ok(());
        }
        self.quarantine_to_lift = false;
        if let Some(running) = self.processes.iter().position(|p| p.state == State::Running) {
            self.client.prefer(running);
        }
        let deadline = Instant::now() + LEDGER_TIMEOUT;
        for _ in 0..2 {
            while let Err(error) = self.client.delete("/v1/quarantine").and_then(|it| it.success())
            {
                ensure!(Instant::now() < deadline, "cannot lift the quarantine: {error:#}");
                thread::sleep(Duration::from_millis(100));
            }
            thread::sleep(PROOFS_SETTLE);
        }
        Ok(())
    }

    /// Waits for a restarted querier to accept connections. It may not be ready for a while, or
    /// ever, but it must be able to say so.
    fn await_https(&mut self, node: usize) -> Result<()> {
        let deadline = Instant::now() + LEDGER_TIMEOUT;
        while node < self.plan.queriers && TcpStream::connect(self.address(node)).is_err() {
            let process = &mut self.processes[node];
            process.refresh();
            ensure!(process.is_live(), process.last_words());
            ensure!(Instant::now() < deadline, "{} has started, but does not listen", process.name);
            thread::sleep(Duration::from_millis(10));
        }
        Ok(())
    }

    fn chosen(&mut self, names: &[String]) -> Result<Vec<&mut Process>> {
        let nodes = self.find_here(names)?;
        let all = self.processes.iter_mut().enumerate();
        Ok(all.filter_map(|(node, process)| nodes.contains(&node).then_some(process)).collect())
    }

    fn find_here(&self, names: &[String]) -> Result<Vec<usize>> {
        let nodes = self.find(names)?;
        for &node in &nodes {
            let (Process { name, state, .. }, ip) =
                (&self.processes[node], self.address(node).ip());
            ensure!(*state != State::Elsewhere, "{name} runs on {ip}: give this fault there");
        }
        Ok(nodes)
    }

    fn find(&self, names: &[String]) -> Result<Vec<usize>> {
        let nodes = &self.processes[..self.plan.queriers + self.plan.relays];
        let mut found = Vec::new();
        for name in names {
            let site = |node: usize| self.manifest.queriers.get(node)?.site.as_ref();
            let is_named = |&node: &usize| nodes[node].name == *name || site(node) == Some(name);
            let named = Vec::from_iter((0..nodes.len()).filter(is_named));
            ensure!(!named.is_empty(), "there is no querier or relay {name:?}: see lab.json");
            found.extend(named);
        }
        Ok(found)
    }

    fn address(&self, node: usize) -> SocketAddr {
        match node.checked_sub(self.plan.queriers) {
            Some(relay) => self.plan.relay_address(relay),
            None => self.plan.querier_address(node),
        }
    }
}
