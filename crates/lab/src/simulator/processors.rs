//! Charges nodes for computing, so that a design which asks too much of its machines falls behind
//! here as it would on real sockets.
//!
//! Work is priced from outside, by what a node takes in, sends and signs. So a run still follows
//! from its seed, and a new protocol needs no new prices. A datagram waits until its machine, and
//! its node's one thread, have done the work that came before it. Timers do not wait.

/// In microseconds of a 2.1 GHz Xeon. `journal/scoreboard.md` checks them against real sockets.
mod price_us {
    /// A datagram that a socket sends or receives.
    pub const DATAGRAM: f64 = 3.8;
    /// The running lab imitates LANs in memory.
    pub const LAN_DATAGRAM: f64 = 0.5;
    /// Decoding, merging and encoding at a relay or a querier.
    pub const BYTE_RECEIVED: f64 = 0.015;
    /// A relay or a querier that had been asleep.
    pub const WAKE_UP: f64 = 25.0;
    pub const SIGNING: f64 = 25.0;
    /// Most are in batches.
    pub const SIGNATURE_CHECK: f64 = 35.0;
    /// Writing, saving and serving the evidence.
    pub const ANSWER: f64 = 30_000.0;
    /// For each answer, a host evaluates the question and the querier ranks the host.
    pub const ANSWER_FOR_EACH_HOST: f64 = 0.5;
}

/// What a node does within this time takes one wake-up.
const AWAKE_MS: u64 = 5;

/// Sockets' buffers are full once a datagram would wait this long.
const LONGEST_WAIT_MS: f64 = 5000.0;

/// The machines of one shard. Nodes are known by their slots.
pub struct Processors {
    /// Every node starts on the first.
    machines: Vec<Machine>,
    nodes: Vec<Thread>,
    fleet_hosts: usize,
    pub busy_us: f64,
}

struct Machine {
    cores: f64,
    idle_at_ms: f64,
}

#[derive(Clone, Default)]
struct Thread {
    machine: usize,
    idle_at_ms: f64,
    asleep_at_ms: u64,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Worker {
    /// It checks signatures and writes answers on other threads.
    Querier,
    Relay,
    Agent,
}

/// What a node did in one turn.
#[derive(Default)]
pub struct Work {
    pub datagrams: u64,
    pub lan_datagrams: u64,
    pub signings: u64,
    pub signature_checks: u64,
    pub answers: u64,
}

impl Processors {
    pub fn new(cores: f64, nodes: usize, fleet_hosts: usize) -> Self {
        let machines = vec![Machine { cores, idle_at_ms: 0.0 }];
        Self { machines, nodes: vec![Thread::default(); nodes], fleet_hosts, busy_us: 0.0 }
    }

    /// Moves these nodes to a machine of their own.
    pub fn add_machine(&mut self, cores: f64, slots: impl Iterator<Item = usize>) {
        slots.for_each(|slot| self.nodes[slot].machine = self.machines.len());
        self.machines.push(Machine { cores, idle_at_ms: 0.0 });
    }

    /// Other programs take the first machine for this long.
    pub fn stall(&mut self, now_ms: u64, span_ms: u64) {
        let machine = &mut self.machines[0];
        machine.idle_at_ms = machine.idle_at_ms.max(now_ms as f64) + span_ms as f64;
    }

    /// Queues a datagram that has reached a socket. Returns its wait in milliseconds, or `None` if
    /// there is no room.
    pub fn admit(&mut self, now_ms: u64, slot: usize, worker: Worker, bytes: usize) -> Option<u64> {
        let node = &self.nodes[slot];
        let wait_ms = node.idle_at_ms.max(self.machines[node.machine].idle_at_ms) - now_ms as f64;
        (wait_ms <= LONGEST_WAIT_MS).then(|| {
            let bytes = if worker == Worker::Agent { 0.0 } else { bytes as f64 };
            self.spend(now_ms, slot, price_us::DATAGRAM + bytes * price_us::BYTE_RECEIVED, 0.0);
            wait_ms.max(0.0) as u64
        })
    }

    pub fn charge(&mut self, now_ms: u64, slot: usize, worker: Worker, work: &Work) {
        let mut own_us = work.datagrams as f64 * price_us::DATAGRAM
            + work.lan_datagrams as f64 * price_us::LAN_DATAGRAM
            + work.signings as f64 * price_us::SIGNING;
        let node = &mut self.nodes[slot];
        if worker != Worker::Agent && node.asleep_at_ms <= now_ms {
            node.asleep_at_ms = now_ms + AWAKE_MS;
            own_us += price_us::WAKE_UP;
        }
        let answer_us = price_us::ANSWER + self.fleet_hosts as f64 * price_us::ANSWER_FOR_EACH_HOST;
        let heavy_us = work.signature_checks as f64 * price_us::SIGNATURE_CHECK
            + work.answers as f64 * answer_us;
        match worker {
            Worker::Querier => self.spend(now_ms, slot, own_us, heavy_us),
            Worker::Relay => self.spend(now_ms, slot, own_us + heavy_us, 0.0),
            // The agents of one shard check each sweep once between them, as in the running lab.
            Worker::Agent => self.spend(now_ms, slot, 0.0, own_us + heavy_us),
        }
    }

    /// `own_us` also keeps the node's thread busy, and `other_us` only its machine.
    fn spend(&mut self, now_ms: u64, slot: usize, own_us: f64, other_us: f64) {
        let (now_ms, node) = (now_ms as f64, &mut self.nodes[slot]);
        let machine = &mut self.machines[node.machine];
        node.idle_at_ms = node.idle_at_ms.max(now_ms) + own_us / 1000.0;
        machine.idle_at_ms =
            machine.idle_at_ms.max(now_ms) + (own_us + other_us) / 1000.0 / machine.cores;
        self.busy_us += own_us + other_us;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_datagram_waits_for_its_machine_and_for_its_node_and_for_no_other() {
        let mut processors = Processors::new(10.0, 3, 0);
        processors.add_machine(1.0, [2].into_iter());
        // With the wake-up, this is just over 100 ms.
        processors.charge(0, 0, Worker::Relay, &Work { signings: 4000, ..Work::default() });
        let mut waits = |now_ms| [0, 1, 2].map(|at| processors.admit(now_ms, at, Worker::Relay, 0));
        assert_eq!(waits(0), [Some(100), Some(10), Some(0)]);
        assert_eq!(waits(60), [Some(40), Some(0), Some(0)]);
        processors.stall(100, 6000);
        assert_eq!(processors.admit(100, 1, Worker::Relay, 0), None);
        assert_eq!(processors.admit(2100, 1, Worker::Relay, 0), Some(4000));
    }
}
