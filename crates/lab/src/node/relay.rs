use std::{cell::Cell, net::SocketAddr, path::Path};

use anyhow::Result;
use tallyproof_daemon::saver::Saver;
use tallyproof_protocol::{Node, Outbox, Relay, Time};
use tallyproof_registry::{PublicKey, SecretKey};
use tallyproof_relay::{RelayConfig, RelayNode};

use super::{Wiring, scheduler_priority};
use crate::hostile::{DEFAULT_FLOOD_MBIT_S, Hostile, Mode};

pub(super) fn run(config: &Path, saver: Saver, is_crowded: bool, wiring: Wiring) -> Result<()> {
    let config = RelayConfig::load(config)?;
    let ordered = &Cell::new(None);
    tallyproof_relay::run(
        config,
        saver,
        |socket| {
            wiring.wrap(vec![socket], |faults| {
                ordered.set(faults.hostile.map(|mode| (mode, faults.flood_mbit_s)))
            })
        },
        |relay, key, _| {
            if is_crowded {
                scheduler_priority::share_for(
                    relay.view().stores.iter().map(|store| store.agents.len()).sum(),
                );
            }
            Corruptible { relay, key: key.clone(), ordered, hostile: None, fleet_key: None }
        },
    )
}

/// A mode, and the rate of its flood.
type Corruption = (Mode, Option<u16>);

/// The shipped relay, until it is ordered to turn hostile.
struct Corruptible<'a> {
    relay: Relay,
    key: SecretKey,
    ordered: &'a Cell<Option<Corruption>>,
    hostile: Option<(Corruption, Hostile)>,
    /// The fleet key in force when the relay turned hostile. The hostile state is rebuilt after a
    /// rotation.
    fleet_key: Option<PublicKey>,
}

impl Corruptible<'_> {
    fn has_new_order(&self) -> bool {
        self.ordered.get() != self.hostile.as_ref().map(|&(order, _)| order)
            || self.fleet_key.is_some_and(|key| key != self.relay.view().keys().in_force().key)
    }

    fn handle_order(&mut self) {
        if self.has_new_order() {
            self.fleet_key = self.ordered.get().map(|_| self.relay.view().keys().in_force().key);
            self.hostile = self.ordered.get().map(|order @ (mode, flood_mbit_s)| {
                let (key, view) = (self.key.clone(), self.relay.view().clone());
                let rate = flood_mbit_s.map_or(DEFAULT_FLOOD_MBIT_S, f64::from);
                (order, Hostile::with_flood_rate(mode, key, view, rand::random(), rate))
            });
        }
    }
}

impl Node for Corruptible<'_> {
    fn receive(&mut self, now: Time, from: SocketAddr, datagram: &[u8], out: &mut Outbox) {
        self.handle_order();
        match &mut self.hostile {
            Some((_, hostile)) => hostile.receive(&mut self.relay, now, from, datagram, out),
            None => self.relay.receive(now, from, datagram, out),
        }
    }

    fn wake(&mut self, now: Time, out: &mut Outbox) {
        self.handle_order();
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
