use std::{
    cell::Cell,
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::Result;
use tallyproof::{config::RelayConfig, relay::RelayNode};
use tallyproof_protocol::{Node, Outbox, Relay, Time};
use tallyproof_registry::{Chart, SecretKey};

use super::Wiring;
use crate::hostile::{Hostile, Mode};

pub(super) fn run(config: &Path, wiring: Wiring) -> Result<()> {
    let config = RelayConfig::load(config)?;
    let (chart_file, ordered) = (config.chart_file.clone(), &Cell::new(None));
    tallyproof::relay::run(
        config,
        |socket| wiring.wrap(socket, |faults| ordered.set(faults.hostile)),
        |relay, key, _| Corruptible { relay, key: key.clone(), chart_file, ordered, hostile: None },
    )
}

/// The shipped relay, until it is ordered to turn hostile.
struct Corruptible<'a> {
    relay: Relay,
    key: SecretKey,
    /// Read when needed, because a second chart in every relay would take a lot of memory.
    chart_file: PathBuf,
    ordered: &'a Cell<Option<Mode>>,
    hostile: Option<(Mode, Hostile)>,
}

impl Corruptible<'_> {
    fn has_new_order(&self) -> bool {
        self.ordered.get() != self.hostile.as_ref().map(|&(mode, _)| mode)
    }

    fn obey(&mut self) {
        if self.has_new_order() {
            self.hostile = self.ordered.get().map(|mode| {
                let chart = fs::read(&self.chart_file).expect("the relay started from this file");
                let chart = Chart::from_bytes(&chart).expect("the relay started from this chart");
                (mode, Hostile::new(mode, self.key.clone(), chart, rand::random()))
            });
        }
    }
}

impl Node for Corruptible<'_> {
    fn receive(&mut self, now: Time, from: SocketAddr, datagram: &[u8], out: &mut Outbox) {
        self.obey();
        match &mut self.hostile {
            Some((_, hostile)) => hostile.receive(&mut self.relay, now, from, datagram, out),
            None => self.relay.receive(now, from, datagram, out),
        }
    }

    fn wake(&mut self, now: Time, out: &mut Outbox) {
        self.obey();
        match &mut self.hostile {
            Some((_, hostile)) => hostile.wake(&mut self.relay, now, out),
            None => self.relay.wake(now, out),
        }
    }

    fn wake_at(&self) -> Option<Time> {
        match &self.hostile {
            _ if self.has_new_order() => Some(Time::default()),
            Some((_, hostile)) => hostile.wake_at(&self.relay),
            None => self.relay.wake_at(),
        }
    }
}

impl RelayNode for Corruptible<'_> {
    fn relay(&mut self) -> &mut Relay {
        &mut self.relay
    }
}
