//! What a supervisor and its nodes say to each other.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, BufReader},
    net::{IpAddr, SocketAddr},
    os::{fd::AsFd, unix::net::UnixStream},
    path::PathBuf,
    time::Instant,
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyproof_registry::{AgentId, Credentials, Secret, StoreId};

use super::Queriers;
use crate::{
    Absences, QuerierLinks,
    hostile::{AgentMode, Mode},
    inventory::Entry,
    lines,
    link::{Cuts, LinkModel, LossyLink},
    meter::{self, Usage},
};

/// The first message. It carries the faults, so that a restarted node is never briefly healthy.
#[derive(Serialize, Deserialize)]
pub struct Start {
    pub job: Job,
    pub link_model: LinkModel,
    pub faults: Faults,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Job {
    /// `addresses` has every querier's UDP address, which is how [`Cuts`] name them.
    Querier {
        config: PathBuf,
        addresses: Vec<SocketAddr>,
        links: QuerierLinks,
        has_direct_path: bool,
    },
    Relay {
        config: PathBuf,
        is_crowded: bool,
        /// Whether the machine has too few process IDs for each relay to keep more than one thread.
        is_short_of_threads: bool,
    },
    /// An [`Enrolment`] for each agent follows, in order of ID.
    Agents {
        agents: usize,
        listen: IpAddr,
        sharing: bool,
        absences: Absences,
        queriers: Queriers,
        /// Which of the machine's cores to stay on.
        core: Option<usize>,
    },
}

#[derive(Serialize, Deserialize)]
pub struct Enrolment {
    pub key_seed: Secret,
    pub credentials: Credentials,
    pub entry: Entry,
    /// Which of its store's segments the host is on.
    pub segment: Option<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Faults {
    pub cuts: Cuts,
    pub hostile: Option<Mode>,
    /// `None` for the usual rate.
    pub flood_mbit_s: Option<u16>,
    pub hostile_agents: BTreeMap<AgentId, AgentMode>,
    pub offline: Vec<StoreId>,
    pub broken_lans: Vec<StoreId>,
    pub switched_off: BTreeSet<AgentId>,
    pub unplugged: BTreeSet<AgentId>,
    /// For how many milliseconds each of these hosts holds what it sends.
    pub slow: BTreeMap<AgentId, u32>,
}

/// A node confirms each order with a [`Receipt`], once the order is in force.
#[derive(Serialize, Deserialize)]
pub enum Order {
    /// Does nothing but ask for a [`Receipt`].
    Read,
    Faults(Faults),
    Facts(Vec<(AgentId, Entry)>),
    /// These agents can never link, so readiness counts them as linked.
    Excuse(Vec<AgentId>),
    /// The absent hosts that have yet to link go down too.
    LoseAbsentHosts,
    /// Resets the byte counts from which the busiest agent is found.
    ForgetBusiest,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Receipt {
    pub usage: Usage,
    pub ports: Vec<u16>,
    pub linked_agents: usize,
    pub store_bytes: Vec<(StoreId, u64)>,
    pub busiest_agent_bytes: u64,
    pub items_held: Vec<usize>,
}

impl Receipt {
    pub(super) fn of(link: &LossyLink) -> Self {
        let usage = Usage { cpu_us: meter::process_cpu_us(), traffic: link.traffic };
        Self { usage, ports: link.ports(), ..Self::default() }
    }
}

/// A node's end of its connection to the supervisor.
pub(super) struct Supervisor(BufReader<UnixStream>);

impl Supervisor {
    pub fn on_stdin() -> io::Result<Self> {
        Ok(Self(BufReader::new(io::stdin().as_fd().try_clone_to_owned()?.into())))
    }

    pub fn read<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        match lines::read(&mut self.0) {
            // The supervisor is gone, and nothing else would stop this process.
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => std::process::exit(0),
            message => message,
        }
    }

    /// Waits on `link`, and returns an order if one came meanwhile.
    pub fn wait(
        &mut self,
        link: &mut LossyLink,
        until: Option<Instant>,
    ) -> io::Result<Option<Order>> {
        let waiting = self.has_more() || link.wait(until, self.0.get_ref().as_fd())?;
        waiting.then(|| self.read()).transpose()
    }

    pub fn has_more(&self) -> bool {
        !self.0.buffer().is_empty()
    }

    pub fn confirm(&mut self, receipt: &Receipt) -> io::Result<()> {
        lines::write(self.0.get_ref(), receipt)
    }
}
