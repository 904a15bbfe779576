//! The relay service: one thread, one socket, and no secret but its own key.

mod chart;

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tallyproof_net::{Driver, Link, UdpLink};
use tallyproof_protocol::{Node, Relay};
use tallyproof_registry::{Chart, SecretKey};

pub(crate) use self::chart::CERTIFICATE_FILE;
use self::chart::ChartKeeper;
use crate::config::RelayConfig;
use crate::files;
use crate::stop::Stop;

/// Agents' addresses go to the disk when they have changed. The pause between looks is short
/// while agents are arriving, and doubles once they stop.
const SHORTEST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// A relay, or something that wraps one.
pub trait RelayNode: Node {
    fn relay(&mut self) -> &mut Relay;
}

impl RelayNode for Relay {
    fn relay(&mut self) -> &mut Relay {
        self
    }
}

/// Relays until SIGTERM or SIGINT.
pub fn run<L: Link, N: RelayNode>(
    config: RelayConfig,
    wrap_link: impl FnOnce(UdpLink) -> L,
    wrap_node: impl FnOnce(Relay, &SecretKey, &Chart) -> N,
) -> Result<()> {
    let key = files::read_key(&config.key_file)?;
    let chart = chart::load(&config)?;
    let mut link = UdpLink::bind(config.listen_udp)
        .with_context(|| format!("cannot listen on UDP {}", config.listen_udp))?;
    link.set_offload(config.udp_offload);
    let stop = Stop::on_signal(&link.waker())?;
    let mut keeper = ChartKeeper::new(&config, &key, &chart, link.waker());
    let mut driver = Driver::new(wrap_link(link));

    let mut relay = Relay::new(key.clone(), chart.clone(), driver.now());
    let addresses = config.data_dir.join("contacts.bin");
    // Without them, agents are out of reach until they notice the silence and say hello.
    if let Some(known) = files::read(&addresses).ok().and_then(|b| postcard::from_bytes(&b).ok()) {
        relay.restore(known);
    }
    let mut node = wrap_node(relay, &key, &chart);
    tracing::info!(listen = %config.listen_udp, version = chart.version, "relaying");
    drop(chart);

    let mut saved = Vec::new();
    let mut pause = SHORTEST_PAUSE;
    let mut save_at = Instant::now() + pause;
    while !stop.requested() {
        let until = keeper.due().map_or(save_at, |due| due.min(save_at));
        driver.turn_until(&mut node, Some(until)).context("the relay's socket failed")?;
        keeper.tend(node.relay(), driver.now());
        if Instant::now() >= save_at {
            let changed = save_addresses(node.relay(), &addresses, &mut saved);
            pause = if changed { SHORTEST_PAUSE } else { LONGEST_PAUSE.min(pause * 2) };
            save_at = Instant::now() + pause;
        }
    }
    save_addresses(node.relay(), &addresses, &mut saved);
    keeper.save(node.relay().chart());
    Ok(())
}

/// Returns whether they had changed.
fn save_addresses(relay: &Relay, path: &Path, saved: &mut Vec<u8>) -> bool {
    let bytes = postcard::to_stdvec(&relay.contacts()).expect("addresses always encode");
    let changed = bytes != *saved;
    if changed {
        if let Err(error) = files::write(path, &bytes) {
            tracing::warn!("{error:#}; a restart will take longer to find its agents");
        }
        *saved = bytes;
    }
    changed
}
