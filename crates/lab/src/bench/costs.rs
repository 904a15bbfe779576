//! What the questions cost. Figures for one question include its share of the fleet's background
//! traffic and CPU.

use std::{collections::HashMap, time::Instant};

use anyhow::Result;
use serde::Serialize;

use super::floor::Floor;
use crate::{
    Lab, Manifest, Plan,
    meter::{Reading, Role, Usage},
    summary::Carried,
};

/// What each process used in some span of time.
pub(super) struct Spent {
    seconds: f64,
    readings: Vec<Reading>,
    memory_before_bytes: u64,
}

#[derive(Serialize)]
pub(super) struct Costs {
    pub cpu_s_per_question: ByRole,
    /// The same, less what the fleet would have used while idle.
    pub cpu_s_per_question_above_idle: f64,
    pub floor: Floor,
    /// Datagrams sent, counted before loss.
    pub datagrams_per_question: ByRole,
    /// The share of the datagrams sent that a link lost or a full buffer dropped. Unknown if some went
    /// to other machines.
    pub dropped_share: Option<f64>,
    /// Datagrams that a full buffer dropped, the kernel's or the lab's.
    pub overflowed: u64,
    /// Here and below, bytes are those sent plus those delivered, with IP and UDP headers.
    pub agent_link_bytes_per_question: f64,
    pub busiest_agent_link_bytes_per_question: f64,
    pub busiest_relay_cpu_ms_per_question: Busiest,
    pub busiest_relay_bytes_per_question: Busiest,
    /// Among the relays that report directly to the queriers.
    pub busiest_top_relay_bytes_per_question: Busiest,
    /// Datagrams only: not HTTPS, and not the ledger.
    pub busiest_querier_bytes_per_question: Busiest,
    pub busiest_store_bytes_per_question: Busiest,
    pub store_uplinks: Uplinks,
    /// For how long the costs above were counted.
    pub seconds: f64,
    pub idle_cores: ByRole,
    pub idle_datagrams_per_s: f64,
    pub idle_agent_link_bytes_per_s: f64,
    pub memory_gb_before: f64,
    pub memory_gb: ByRole,
    #[serde(skip)]
    pub carried: Carried,
}

#[derive(Serialize)]
pub(super) struct ByRole {
    pub total: f64,
    pub queriers: f64,
    pub relays: f64,
    pub agents: f64,
}

/// The traffic between all stores and their relays.
#[derive(Serialize)]
pub(super) struct Uplinks {
    pub bytes: u64,
    pub bytes_per_question: f64,
    pub bytes_per_host_per_question: f64,
}

#[derive(Default, Serialize)]
pub(super) struct Busiest {
    pub name: String,
    pub amount: f64,
}

pub(super) fn during<T>(lab: &Lab, work: impl FnOnce() -> T) -> Result<(Spent, T)> {
    // `meter` takes its reading as the call starts, so this times the span between the two
    // readings.
    let start = Instant::now();
    let before = lab.meter()?;
    let result = work();
    let seconds = start.elapsed().as_secs_f64();
    let mut readings = lab.meter()?;
    for (after, before) in readings.iter_mut().zip(&before) {
        // The kernel forgets a socket's drops when it closes.
        let overflowed = &mut after.usage.traffic.overflowed;
        *overflowed = before.usage.traffic.overflowed.max(*overflowed);
        after.usage = after.usage - before.usage;
        after.store_bytes.iter_mut().zip(&before.store_bytes).for_each(|(a, b)| a.1 -= b.1);
    }
    let memory_before_bytes = before.iter().map(|reading| reading.memory_bytes).sum();
    Ok((Spent { seconds, readings, memory_before_bytes }, result))
}

impl Costs {
    pub fn new(
        plan: &Plan,
        manifest: &Manifest,
        questions: usize,
        busy: &Spent,
        idle: &Spent,
        floor: Floor,
    ) -> Self {
        let (questions, agents) = (questions as f64, plan.own_agents().len().max(1) as f64);
        let cpu_s = |reading: &Reading| reading.usage.cpu_us as f64 / 1e6;
        let sent = |reading: &Reading| reading.usage.traffic.sent.datagrams as f64;
        let bytes = |reading: &Reading| {
            (reading.usage.traffic.sent.bytes + reading.usage.traffic.received.bytes) as f64
        };
        let busiest_relay = |amount: &dyn Fn(&Reading) -> f64| {
            let relays = busy.readings.iter().filter(|reading| reading.role == Role::Relay);
            Busiest::of(relays.map(|relay| (&relay.name, amount(relay) / questions)))
        };
        let busiest_of = |chosen: &dyn Fn(&Reading) -> bool| {
            let nodes = busy.readings.iter().filter(|reading| chosen(reading));
            Busiest::of(nodes.map(|node| (&node.name, bytes(node) / questions)))
        };
        let top = manifest.relays.iter().filter(|relay| relay.parents.is_empty());
        let top: Vec<_> = top.map(|relay| &relay.name).collect();
        let (mut stores, mut uplink_bytes) = (HashMap::new(), 0);
        for (store, bytes) in busy.readings.iter().flat_map(|reading| &reading.store_bytes) {
            *stores.entry(store).or_default() += *bytes as f64 / questions;
            uplink_bytes += bytes;
        }
        let busiest_agent = busy.readings.iter().map(|reading| reading.busiest_agent_bytes).max();
        let traffic = busy.readings.iter().map(|reading| reading.usage).sum::<Usage>().traffic;
        let (cpu, idle_cores) = (busy.by_role(cpu_s, questions), idle.by_role(cpu_s, idle.seconds));
        let queriers = busy.readings.iter().filter(|reading| reading.role == Role::Querier);
        let queriers = queriers.map(|reading| reading.usage).sum::<Usage>().traffic;
        Self {
            carried: Carried {
                hosts: plan.own_agents().len(),
                uplink_bytes,
                queriers_sent: queriers.sent,
                queriers_received: queriers.received,
            },
            cpu_s_per_question_above_idle: cpu.total - idle_cores.total * busy.seconds / questions,
            cpu_s_per_question: cpu,
            floor,
            datagrams_per_question: busy.by_role(sent, questions),
            dropped_share: (plan.machines.len() == 1).then(|| traffic.dropped_share()),
            overflowed: traffic.overflowed,
            agent_link_bytes_per_question: busy.by_role(bytes, questions * agents).agents,
            busiest_agent_link_bytes_per_question: busiest_agent.unwrap_or(0) as f64 / questions,
            busiest_relay_cpu_ms_per_question: busiest_relay(&|relay| cpu_s(relay) * 1e3),
            busiest_relay_bytes_per_question: busiest_relay(&bytes),
            busiest_store_bytes_per_question: Busiest::of(stores),
            busiest_top_relay_bytes_per_question: busiest_of(&|node| top.contains(&&node.name)),
            busiest_querier_bytes_per_question: busiest_of(&|node| node.role == Role::Querier),
            store_uplinks: Uplinks {
                bytes: uplink_bytes,
                bytes_per_question: uplink_bytes as f64 / questions,
                bytes_per_host_per_question: uplink_bytes as f64 / questions / agents,
            },
            seconds: busy.seconds,
            idle_cores,
            idle_datagrams_per_s: idle.by_role(sent, idle.seconds).total,
            idle_agent_link_bytes_per_s: idle.by_role(bytes, idle.seconds * agents).agents,
            memory_gb_before: busy.memory_before_bytes as f64 / 1e9,
            memory_gb: busy.by_role(|reading| reading.memory_bytes as f64, 1e9),
        }
    }
}

impl Spent {
    fn by_role(&self, amount: impl Fn(&Reading) -> f64, per: f64) -> ByRole {
        let [queriers, relays, agents] = [Role::Querier, Role::Relay, Role::Agents].map(|role| {
            let own = self.readings.iter().filter(|reading| reading.role == role);
            own.fold(0.0, |sum, reading| sum + amount(reading)) / per
        });
        ByRole {
            total: self.readings.iter().map(amount).sum::<f64>() / per,
            queriers,
            relays,
            agents,
        }
    }
}

impl Busiest {
    fn of<'a>(amounts: impl IntoIterator<Item = (&'a String, f64)>) -> Self {
        let most = amounts.into_iter().max_by(|a, b| a.1.total_cmp(&b.1));
        most.map_or_else(Self::default, |(name, amount)| Self { name: name.clone(), amount })
    }
}
