//! What each process of a lab has used so far.

use std::{
    collections::HashMap,
    fs,
    iter::Sum,
    ops::{AddAssign, Sub},
};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// The size of the IPv4 and UDP headers.
const HEADER_BYTES: u64 = 28;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Querier,
    Relay,
    Agents,
    /// Only the supervisor's memory is counted, since during a run it only reads meters.
    Supervisor,
}

/// One process, over all of its restarts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reading {
    pub name: String,
    pub role: Role,
    pub usage: Usage,
    /// Shared pages are divided among those who share them.
    pub memory_bytes: u64,
    /// Bytes sent and received by each store's agents in this process.
    pub store_bytes: Vec<(String, u64)>,
    pub busiest_agent_bytes: u64,
    /// How many of its running agents have no list or indicator, how many have one, and so on.
    pub items_held: Vec<usize>,
}

impl Reading {
    pub(crate) fn empty(name: &str, role: Role) -> Self {
        let (usage, memory_bytes, store_bytes, busiest_agent_bytes, items_held) =
            Default::default();
        Self {
            name: name.into(),
            role,
            usage,
            memory_bytes,
            store_bytes,
            busiest_agent_bytes,
            items_held,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_us: u64,
    pub traffic: Traffic,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    /// Every copy, whether or not it was then lost.
    pub sent: Flow,
    pub received: Flow,
    /// Dropped by the link model, when sent.
    pub lost: u64,
    pub duplicated: u64,
    /// Dropped on arrival because a buffer was full, which the link model did not intend.
    pub overflowed: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Flow {
    pub datagrams: u64,
    /// Headers included.
    pub bytes: u64,
}

impl Traffic {
    /// Counts the drops themselves. What is sent between two readings is not what is received between
    /// them, and on a busy machine a whole sweep can be on its way at either.
    pub fn dropped_share(&self) -> f64 {
        (self.lost + self.overflowed) as f64 / (self.sent.datagrams + self.duplicated) as f64
    }
}

impl Flow {
    pub fn of(datagram: &[u8], copies: u8) -> Self {
        let datagrams = u64::from(copies);
        Self { datagrams, bytes: datagrams * (datagram.len() as u64 + HEADER_BYTES) }
    }
}

/// Counters add up over processes, and are subtracted to get what happened between two readings.
macro_rules! counters {
    ($name:ident: $($field:ident),*) => {
        impl AddAssign for $name {
            fn add_assign(&mut self, more: Self) {
                $(self.$field += more.$field;)*
            }
        }

        impl Sub for $name {
            type Output = Self;

            fn sub(self, earlier: Self) -> Self {
                Self { $($field: self.$field - earlier.$field),* }
            }
        }
    };
}

counters!(Flow: datagrams, bytes);
counters!(Traffic: sent, received, lost, duplicated, overflowed);
counters!(Usage: cpu_us, traffic);

impl Sum for Usage {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let mut total = Self::default();
        parts.for_each(|part| total += part);
        total
    }
}

/// CPU time of this process. `/proc` counts in steps of 10 ms, too coarse for 3,000 relays.
pub fn process_cpu_us() -> u64 {
    cpu_us(ClockId::ProcessCPUTime)
}

pub fn thread_cpu_us() -> u64 {
    cpu_us(ClockId::ThreadCPUTime)
}

/// The process's proportional set size, or 0 if the system does not tell.
pub fn memory_bytes(pid: u32) -> u64 {
    let rollup = fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).unwrap_or_default();
    let line = rollup.lines().find_map(|line| line.strip_prefix("Pss:"));
    line.and_then(|line| line.split_whitespace().next()?.parse::<u64>().ok()).unwrap_or(0) * 1024
}

/// How many arrivals the kernel has dropped at each UDP port.
pub fn kernel_drops() -> HashMap<u16, u64> {
    let table = fs::read_to_string("/proc/net/udp").unwrap_or_default();
    let row = |line: &str| {
        let mut columns = line.split_whitespace();
        let port = u16::from_str_radix(columns.nth(1)?.rsplit(':').next()?, 16).ok()?;
        Some((port, columns.last()?.parse().ok()?))
    };
    table.lines().filter_map(row).collect()
}

fn cpu_us(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}
