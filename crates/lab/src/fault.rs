use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::{
    hostile::{AgentMode, Mode},
    options::share,
};

/// Something done to a running fleet. Nodes are queriers and relays, named as in `lab.json`. The
/// name of a site stands for its queriers.
#[derive(Clone, Debug, PartialEq, clap::Subcommand, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    /// SIGKILL these queriers and relays
    Kill {
        #[arg(required = true)]
        nodes: Vec<String>,
    },
    /// SIGTERM these queriers and relays, and wait until they have ended
    Stop {
        #[arg(required = true)]
        nodes: Vec<String>,
    },
    /// Restart these queriers and relays. Their other faults stay in force
    Start {
        #[arg(required = true)]
        nodes: Vec<String>,
    },
    /// SIGSTOP these queriers and relays
    Pause {
        #[arg(required = true)]
        nodes: Vec<String>,
    },
    /// SIGCONT these queriers and relays
    Resume {
        #[arg(required = true)]
        nodes: Vec<String>,
    },
    /// These nodes reach each other and no other node. Clients still reach an isolated querier
    Isolate {
        #[arg(required = true)]
        nodes: Vec<String>,
    },
    /// Nothing that FROM sends reaches TO, but the other direction still works
    Cut {
        from: String,
        #[arg(required = true)]
        to: Vec<String>,
    },
    /// These queriers' links to all other nodes lose this share of packets more, each way. It
    /// replaces an earlier lossy or flap
    Lossy {
        #[arg(value_parser = share)]
        share: f64,
        #[arg(required = true)]
        queriers: Vec<String>,
    },
    /// These queriers' links to all other nodes go down and come up, again and again. It replaces
    /// an earlier lossy or flap
    Flap {
        #[arg(long, value_name = "MS", default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..=600_000))]
        down_ms: u32,
        #[arg(long, value_name = "MS", default_value_t = 3000, value_parser = clap::value_parser!(u32).range(1..=600_000))]
        up_ms: u32,
        #[arg(required = true)]
        queriers: Vec<String>,
    },
    /// These stores' agents go silent
    Offline {
        #[arg(required = true)]
        stores: Vec<String>,
    },
    /// The hosts in this inventory file shut down cleanly, and give the queriers notice
    SwitchOff { file: PathBuf },
    /// Start the hosts in this inventory file again, after switch-off or unplug
    SwitchOn { file: PathBuf },
    /// The hosts in this inventory file hold all that they send for this many milliseconds
    Slow {
        #[arg(value_parser = clap::value_parser!(u32).range(1..=600_000))]
        ms: u32,
        file: PathBuf,
    },
    /// These stores' hosts stop hearing each other
    BreakLan {
        #[arg(required = true)]
        stores: Vec<String>,
    },
    /// The hosts in this inventory file go silent, with no notice
    Unplug { file: PathBuf },
    /// Replace the facts of the hosts in this inventory file
    Facts { file: PathBuf },
    /// These relays turn hostile, and keep their real keys
    Corrupt {
        mode: Mode,
        #[arg(required = true)]
        relays: Vec<String>,
    },
    /// Like `corrupt flood`, at a chosen rate instead of 20 Mbit/s
    Flood {
        #[arg(long, value_name = "RATE", value_parser = clap::value_parser!(u16).range(1..))]
        mbit_s: u16,
        #[arg(required = true)]
        relays: Vec<String>,
    },
    /// These relays serve every question, and pass on no list or indicator
    Starve {
        /// Send each piece with one bit changed, in place of sending none
        #[arg(long)]
        alter: bool,
        #[arg(required = true)]
        relays: Vec<String>,
    },
    /// These hosts' agents turn hostile, and keep their real keys
    CorruptAgents {
        mode: AgentMode,
        #[arg(required = true)]
        hosts: Vec<String>,
    },
    /// End isolate, cut, lossy, flap, offline, switch-off, break-lan, unplug, slow and all hostile
    /// modes, and lift any quarantine
    Heal,
}

impl Fault {
    pub(crate) fn lossy_site(queriers: Vec<String>) -> Self {
        Self::Lossy { share: 0.2, queriers }
    }

    pub(crate) fn flapping_site(queriers: Vec<String>) -> Self {
        Self::Flap { down_ms: 2000, up_ms: 3000, queriers }
    }
}
