//! Changes to the machines and lines of a running [`World`], and not to its nodes.

use tallyproof_registry::{AgentId, QuerierId, StoreId};

use super::{NodeId, World, processors::Processors, world::each};
use crate::{Class, uneven::Uplink};

impl World<'_> {
    /// From now on computing takes time, and all nodes share one machine with this many cores.
    /// Each thread of the simulator has an equal part of them.
    pub fn charge_for_computing(&self, cores: f64) {
        let (cores, hosts) = (cores / rayon::current_num_threads() as f64, self.lots.len());
        each(|shard| shard.processors = Some(Processors::new(cores, shard.slots.len(), hosts)));
    }

    /// Moves these nodes to a machine of their own.
    pub fn add_machine(&self, cores: f64, nodes: &[NodeId]) {
        let cores = cores / rayon::current_num_threads() as f64;
        each(|shard| {
            let slots = nodes.iter().filter_map(|&it| shard.find(self.plan.position(it)));
            let slots = Vec::from_iter(slots).into_iter();
            shard.processors.as_mut().expect("computing is charged").add_machine(cores, slots);
        });
    }

    /// Other programs take the shared machine for this long.
    pub fn stall(&self, span_ms: u64) {
        let now_ms = self.now().micros / 1000;
        each(|shard| shard.processors.iter_mut().for_each(|it| it.stall(now_ms, span_ms)));
    }

    /// The CPU-seconds that have been charged since the last call.
    pub fn take_charges(&self) -> f64 {
        let busy_us =
            each(|shard| shard.processors.as_mut().map(|it| std::mem::take(&mut it.busy_us)));
        busy_us.into_iter().flatten().sum::<f64>() / 1e6
    }

    /// Every relay drops all that these hosts send it, as hostile relays that knew them would.
    pub fn hide_from_relays(&self, hosts: &[AgentId]) {
        each(|shard| {
            for &host in hosts {
                if let Some(at) = shard.find(self.plan.position(NodeId::Agent(host))) {
                    shard.slots[at].is_hidden = true;
                }
            }
        });
    }

    /// A flood at the queriers' port for the path with no relay crowds out this share of its datagrams.
    pub fn flood_direct_path(&self, share: f64) {
        each(|shard| shard.network.direct_path_loss = share);
    }

    /// From now on these queriers, and no others, lose this further share of their datagrams each way.
    pub fn spoil_links(&self, queriers: &[QuerierId], share: f64) {
        let losses = || queriers.iter().map(|it| (it.index(), share)).collect();
        each(|shard| shard.network.querier_loss = losses());
    }

    /// Gives a store a line of this class. The fleet's profile must have uplinks.
    pub fn set_line(&self, store: StoreId, class: Class) {
        assert!(self.plan.link_model.uneven.has_uplinks(), "stores have no lines of their own");
        each(|it| *it.network.uplink(store) = Uplink::of_class(self.plan.link_model, store, class));
    }

    /// Adds to the delay of a store's line, each way. The fleet's profile must have uplinks.
    pub fn lengthen_line(&self, store: StoreId, more_ms: u32) {
        assert!(self.plan.link_model.uneven.has_uplinks(), "stores have no lines of their own");
        each(|shard| shard.network.uplink(store).delay_ms += more_ms);
    }
}
