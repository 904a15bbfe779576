//! Machines that each run many relays and agents behind one interface, which can be overrun.

use std::collections::BTreeMap;

/// How many datagrams an interface queues. It drops any more.
const QUEUE: f64 = 2000.0;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Machines {
    /// Spread the relays and stores over this many machines. It must be a multiple of --threads
    #[arg(long = "machines", value_name = "N", default_value_t = 0)]
    pub count: usize,
    /// How many datagrams a machine can send in a second, and also receive
    #[arg(long, value_name = "N", default_value_t = 120_000.0)]
    pub datagrams_per_s: f64,
    /// The first machine has only this share of that speed
    #[arg(long, value_name = "SHARE", default_value_t = 0.5, value_parser = crate::options::share)]
    pub slowest: f64,
}

/// One direction of the interfaces of a shard's machines.
pub struct Interfaces {
    machines: Machines,
    /// By machine, the time in milliseconds at which its queue will be empty.
    idle_at: BTreeMap<usize, f64>,
}

impl Machines {
    /// Every node has an interface to itself, which is never full.
    pub const NONE: Self = Self { count: 0, datagrams_per_s: f64::INFINITY, slowest: 1.0 };
}

impl Interfaces {
    pub fn new(machines: Machines) -> Self {
        Self { machines, idle_at: BTreeMap::new() }
    }

    /// Queues copies of a datagram. Returns how many had room, and for how many milliseconds they wait.
    pub fn pass(&mut self, now_ms: u64, machine: Option<usize>, copies: u8) -> (u8, u64) {
        let Some(machine) = machine else { return (copies, 0) };
        let Machines { datagrams_per_s, slowest, .. } = self.machines;
        let per_ms = datagrams_per_s / 1000.0 * if machine == 0 { slowest } else { 1.0 };
        let idle_at = self.idle_at.entry(machine).or_default();
        let wait_ms = (*idle_at - now_ms as f64).max(0.0);
        let passed = copies.min((QUEUE - wait_ms * per_ms) as u8);
        *idle_at = now_ms as f64 + wait_ms + f64::from(passed) / per_ms;
        (passed, wait_ms as u64)
    }
}
