//! The commands that make a fleet, and join one.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use tallyproof_agent::cli::EnrolAgent;
use tallyproof_daemon::cli::Enrolling;
use tallyproof_daemon::enrol::any_address;
use tallyproof_querier::setup::{self, QuerierSite};
use tallyproof_registry::{MAX_PATHS, QuerierEntry, Registry, SecretKey, Settings};

const DEFAULT_PORT: u16 = 7441;
/// Leaves room for several queriers on one machine, on ports in a row.
const LEDGER_PORT_OFFSET: u16 = 100;

/// Create a fleet's keys, certificates and querier configs
#[derive(Args)]
#[command(
    after_help = "Example:\n  tallyproof init fleet q1.example.com q2.example.com q3.example.com"
)]
pub struct Init {
    /// The directory to create them in. It will hold the fleet's secrets
    dir: PathBuf,
    /// Each querier, as HOST or HOST:PORT. It takes HTTPS and UDP on the port, 7441 by default,
    /// and talks to the other queriers on the port 100 above
    #[arg(required = true, num_args = 3..=9, value_name = "QUERIER")]
    queriers: Vec<String>,
    /// Each querier keeps its answers in a directory of its own name under this one
    #[arg(long, default_value = "/var/lib/tallyproof/querier", value_name = "DIR")]
    data_dir: PathBuf,
    /// How many relays each store reports to
    #[arg(long, default_value_t = Settings::default().paths,
        value_parser = clap::value_parser!(u8).range(1..=MAX_PATHS as i64))]
    paths: u8,
    /// Add a third layer of relays if each top relay would have more children than this
    #[arg(long, default_value_t = Settings::default().max_children, value_name = "N")]
    max_children: u16,
    /// The share of hosts that may be silent before an answer is suspect, at most 0.12
    #[arg(long, default_value_t = Settings::default().tolerated_offline, value_name = "SHARE")]
    tolerated_offline: f64,
    /// The share of hosts that may be either switched off or silent before an answer is suspect
    #[arg(long, default_value_t = Settings::default().tolerated_absent, value_name = "SHARE")]
    tolerated_absent: f64,
    /// Keep agents from talking to each other on their stores' LANs
    #[arg(long)]
    no_lan: bool,
    /// How often agents refresh their links. Keep it below the stores' NAT timeout
    #[arg(long, default_value_t = Settings::default().keepalive_s, value_name = "SECONDS",
        value_parser = clap::value_parser!(u16).range(1..))]
    keepalive_s: u16,
    /// How often every agent checks in over HTTPS. A host that misses two periods is away
    #[arg(long, default_value_t = Settings::default().check_in_s, value_name = "SECONDS")]
    check_in_s: u32,
}

/// Give a querier a new HTTPS certificate and key
#[derive(Args)]
#[command(after_help = "Example:\n  tallyproof querier certify fleet q2 q2.example.com")]
pub struct Certify {
    /// The directory that `init` made
    dir: PathBuf,
    querier: String,
    /// The name or address by which clients reach the querier
    host: String,
}

/// Join a fleet, with a key that is made here and never leaves
#[derive(Args)]
#[command(after_help = "Examples:
  tallyproof enrol agent
  tallyproof enrol agent --store s0017 --region west
  tallyproof enrol relay r0042 192.0.2.42:7442 --zone frankfurt")]
pub struct Enrol {
    #[command(subcommand)]
    role: NodeKind,
    #[command(flatten)]
    enrolling: Enrolling,
}

#[derive(Subcommand)]
enum NodeKind {
    /// Enrol this host. Needs a token with the agent role
    Agent(EnrolAgent),
    /// Enrol a relay. Needs a token with the relay role
    Relay {
        name: String,
        /// The IP address or DNS name, and the UDP port, at which the fleet can reach the relay. To
        /// move a relay, enrol it again with the new address
        #[arg(value_name = "HOST:PORT")]
        address: String,
        /// What the relay can fail together with, such as its data centre. Paths are spread over zones
        #[arg(long)]
        zone: Option<String>,
    },
}

impl Init {
    pub fn run(self) -> Result<()> {
        let Self { paths, max_children, tolerated_offline, tolerated_absent, keepalive_s, .. } =
            self;
        let (lan, check_in_s) = (!self.no_lan, self.check_in_s);
        let settings = Settings {
            paths,
            max_children,
            tolerated_offline,
            keepalive_s,
            tolerated_absent,
            lan,
            check_in_s,
        };
        settings.check()?;
        let key = SecretKey::generate();
        let mut registry = Registry::new(key.public(), settings);
        let mut sites = Vec::new();
        for (number, querier) in (1..).zip(&self.queriers) {
            let name = format!("q{number}");
            let (host, address) = locate(querier)?;
            ensure!(
                registry.queriers.iter().all(|other| other.address != address),
                "two queriers are both at {address}: give them different ports"
            );
            let listen = |port| any_address(address.is_ipv6(), port);
            let ledger_port = address.port().checked_add(LEDGER_PORT_OFFSET);
            sites.push(QuerierSite {
                name: name.clone(),
                host,
                listen_https: listen(address.port()),
                listen_udp: listen(address.port()),
                listen_ledger: listen(ledger_port.context("choose a port below 65436")?),
                data_dir: self.data_dir.join(&name),
            });
            registry.queriers.push(QuerierEntry { name, address });
        }
        setup::create_fleet(&self.dir, &key, &registry, &sites)?;

        let dir = self.dir.display();
        println!("Created a fleet in {dir}. Next:");
        for QuerierSite { name, host, .. } in &sites {
            println!(
                "  copy {dir}/{name} to /etc/tallyproof/querier on {host}, and start it there"
            );
        }
        println!("  export TALLYPROOF_CONFIG={dir}/client.toml   # it has the first admin token");
        println!("  tallyproof token create rollout --role agent --expires-in 7d");
        println!("  on each host, with that token: tallyproof-agent enrol --store NAME --run");
        println!("A small fleet needs no relay, and can gain some later.");
        Ok(())
    }
}

impl Certify {
    pub fn run(self) -> Result<()> {
        setup::renew_certificate(&self.dir, &self.querier, &self.host)?;
        let dir = self.dir.join(&self.querier);
        println!(
            "Copy tls.pem and tls.key from {} to {}, and restart it.",
            dir.display(),
            self.host
        );
        Ok(())
    }
}

impl Enrol {
    pub fn run(self) -> Result<()> {
        match self.role {
            NodeKind::Agent(agent) => agent.run(self.enrolling, "tallyproof agent"),
            NodeKind::Relay { name, address, zone } => {
                self.enrolling.run("relay", "tallyproof relay", |dir, data_dir, fleet| {
                    tallyproof_relay::enrol(dir, data_dir, fleet, name, address, zone)
                })
            }
        }
    }
}

/// The host part of `HOST` or `HOST:PORT`, and the address that relays will send to.
fn locate(querier: &str) -> Result<(String, SocketAddr)> {
    let is_bare_ipv6 = querier.parse::<std::net::Ipv6Addr>().is_ok();
    let (host, port) = match querier.rsplit_once(':') {
        Some((host, port)) if !is_bare_ipv6 && !querier.ends_with(']') => {
            (host, port.parse().with_context(|| format!("{querier} has no valid port"))?)
        }
        _ => (querier, DEFAULT_PORT),
    };
    let host = host.trim_matches(['[', ']']);
    let found =
        (host, port).to_socket_addrs().ok().and_then(|all| all.min_by_key(SocketAddr::is_ipv6));
    let address = found.with_context(|| format!("cannot resolve {host}: give its IP address"))?;
    Ok((host.into(), address))
}
