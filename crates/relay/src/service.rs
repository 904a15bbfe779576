//! The relay service: one thread, one socket, and no secret but its own key.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tallyproof_daemon::saver::{LAST_WAIT, Saver};
use tallyproof_daemon::stop::Stop;
use tallyproof_files as files;
use tallyproof_net::{Driver, Link, UdpLink};
use tallyproof_protocol::{Node, Relay};
use tallyproof_registry::{RelayView, SecretKey};

use crate::config::RelayConfig;
use crate::content::Restocker;
use crate::relay_view::{self, DEPARTED_FILE, RelayViewUpdater};
use crate::window::WindowFile;

/// Agents' addresses are saved to disk when they have changed. The pause between checks is short
/// after a hello has brought a new one, and then doubles.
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
    saver: Saver,
    wrap_link: impl FnOnce(UdpLink) -> L,
    wrap_node: impl FnOnce(Relay, &SecretKey, &RelayView) -> N,
) -> Result<()> {
    let key = files::read_key(&config.key_file)?;
    let view = relay_view::load(&config)?;
    let mut link = UdpLink::bind(config.listen_udp)
        .with_context(|| format!("cannot listen on UDP {}", config.listen_udp))?;
    link.set_offload(config.udp_offload);
    link.reply_from_called_addresses()?;
    let stop = Stop::on_signal(&link.waker())?;
    let mut updater = RelayViewUpdater::new(&config, &key, &view, link.waker(), saver.clone());
    let mut restocker = Restocker::new(link.waker());
    let mut driver = Driver::new(wrap_link(link));

    let mut relay = Relay::new(key.clone(), view.clone(), rand::random());
    let addresses = config.data_dir.join("contacts.bin");
    // Without the saved addresses, agents are unreachable until they notice the silence and send a
    // hello.
    if let Some(known) = files::read(&addresses).ok().and_then(|b| postcard::from_bytes(&b).ok()) {
        relay.restore(known);
    }
    let departed = files::read(&config.data_dir.join(DEPARTED_FILE)).unwrap_or_default();
    relay.restore_departed(postcard::from_bytes(&departed).unwrap_or_default());
    let mut window = WindowFile::restore(&config.data_dir, &mut relay);
    let mut node = wrap_node(relay, &key, &view);
    tracing::info!(listen = %config.listen_udp, version = view.version, "relaying");
    drop(view);

    let mut saved = Vec::new();
    // Returns whether they had changed. The view goes first, since a restart drops the addresses of
    // agents that the saved view lacks.
    let mut save_addresses = |relay: &Relay, updater: &mut RelayViewUpdater| {
        let bytes = postcard::to_stdvec(&relay.contacts()).expect("addresses always encode");
        let changed = bytes != saved;
        if changed {
            updater.save(relay);
            saver.save(&addresses, bytes.clone(), files::write);
            saved = bytes;
        }
        changed
    };
    let mut pause = SHORTEST_PAUSE;
    let mut save_at = Instant::now() + pause;
    while !stop.requested() {
        let until = updater.due().map_or(save_at, |due| due.min(save_at));
        if node.relay().may_rest() {
            driver.rest();
        }
        driver.run_once_until(&mut node, Some(until)).context("the relay's socket failed")?;
        updater.update(node.relay());
        restocker.update(driver.now(), node.relay().supply(), updater.caller());
        window.update(node.relay(), &saver);
        if node.relay().take_has_new_contact() {
            save_at = save_at.min(Instant::now() + SHORTEST_PAUSE);
        }
        if Instant::now() >= save_at {
            let changed = save_addresses(node.relay(), &mut updater);
            pause = if changed { SHORTEST_PAUSE } else { LONGEST_PAUSE.min(pause * 2) };
            save_at = Instant::now() + pause;
        }
    }
    save_addresses(node.relay(), &mut updater);
    window.close(node.relay(), &saver);
    updater.save(node.relay());
    if !saver.wait(LAST_WAIT) {
        tracing::warn!("the disk is not finishing its writes, so a restart will take longer");
    }
    Ok(())
}
