//! Whether sweeps of long questions have a brief.

use tallyproof_sketch::AgentSet;

use super::FleetState;
use crate::querier::{Querier, Topology};

/// In a smaller fleet so many hosts testify that their hashes cost more than the brief saves.
const SMALLEST_FLEET: usize = 10_000;

/// An agent that cannot read a brief is not reached over its LAN, and is sent both texts.
const HOSTS_PER_OLD_AGENT: usize = 1000;

pub struct Briefs {
    smallest_fleet: usize,
    unread_by: AgentSet,
}

impl Default for Briefs {
    fn default() -> Self {
        Self { smallest_fleet: SMALLEST_FLEET, unread_by: AgentSet::default() }
    }
}

impl Querier {
    /// Takes the hosts whose agents are too old to read a brief. A wrong list costs only time.
    pub fn set_briefs_unread_by(&mut self, hosts: AgentSet) {
        self.fleet.briefs.unread_by = hosts;
    }

    /// Lets a fleet of so many hosts have briefs.
    pub fn set_briefs_from(&mut self, hosts: usize) {
        self.fleet.briefs.smallest_fleet = hosts;
    }
}

impl FleetState {
    pub fn takes_briefs(&self, topology: &Topology) -> bool {
        let old = self.briefs.unread_by.iter();
        let mut running = old.filter(|it| !self.last_heard.silent.contains_key(it));
        let hosts = topology.hosts.len();
        hosts >= self.briefs.smallest_fleet && running.nth(hosts / HOSTS_PER_OLD_AGENT).is_none()
    }
}
