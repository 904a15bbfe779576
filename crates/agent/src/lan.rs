//! An agent's link to its relays, together with its sockets on the store's LAN.

use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{io, thread};

use tallyproof_net::{Link, UdpLink};
use tallyproof_protocol::wire::Frame;
use tallyproof_protocol::{Agent, Datagram, MAX_DATAGRAM_BYTES, Outbox, Subnet, Time};
use tallyproof_registry::{Bytes, Credentials};

use crate::config::AgentConfig;
use crate::platform::{Attachment, NetworkChanges, NoLan, Sockets, discover, wait};

/// Network changes come in bursts, so discovery runs this long after the first change.
const SETTLE: Duration = Duration::from_millis(300);
/// The system does not report a replaced gateway, so discovery also runs this often.
const LOOK_EVERY: Duration = Duration::from_secs(60);
/// How long answering waits for discovery, which is nearly always done by then.
const WAIT_FOR_DISCOVERY: Duration = Duration::from_millis(20);
/// The most reads from one socket in a row, so that a LAN flood cannot starve the relay link.
const MAX_READS: usize = 1024;

type Found = Result<Attachment, NoLan>;

pub struct LanLink {
    uplink: UdpLink,
    /// `None` if this host's config keeps it off the LAN.
    port: Option<u16>,
    changes: Option<NetworkChanges>,
    look_at: Option<Instant>,
    /// The delay before discovery runs again, if it finds no gateway.
    retry: Duration,
    /// The store config version at the last discovery, and that discovery's result.
    found: Option<(u32, Found)>,
    discover: fn(IpAddr, &[SocketAddr]) -> Found,
    /// A discovery that is under way, and the store config version that it is for.
    search: Option<(u32, Receiver<Found>)>,
    sockets: Option<Sockets>,
}

impl LanLink {
    pub fn new(uplink: UdpLink, config: &AgentConfig) -> Self {
        let watch = || {
            let failed = |error: &_| tracing::warn!("cannot watch for new addresses: {error}");
            NetworkChanges::watch().inspect_err(failed).ok()
        };
        let (port, changes) = (config.lan.then_some(config.lan_port), config.lan.then(watch));
        let (changes, (look_at, found, search, sockets)) = (changes.flatten(), Default::default());
        Self { uplink, port, changes, look_at, retry: SETTLE, found, discover, search, sockets }
    }

    /// Forgets the segment and closes its sockets, for use with a new [`Agent`].
    pub fn reset(&mut self) {
        (self.found, self.sockets) = (None, None);
    }

    /// Keeps `agent` on the segment that the host is on. Does nothing unless the store config has
    /// changed or discovery is due.
    pub fn update(&mut self, agent: &mut Agent, credentials: &Credentials, now: Time) {
        let store_config = &credentials.store_config;
        let port = self.port.filter(|_| store_config.lan);
        let relays = port.map(|_| store_config.relays.iter().map(|it| it.address));
        let Some(found) = self.look(store_config.version, relays) else { return };

        let is_new = self.found.as_ref().is_none_or(|(_, before)| *before != found);
        if is_new || (found.is_ok() && self.sockets.is_none()) {
            // Leaving the old subnet first makes the agent send a hello, since its address may have
            // changed.
            self.sockets = None;
            agent.set_subnet(now, None);
            match (&found, port) {
                (Ok(at), Some(port)) => agent.set_subnet(now, self.join(at, port, credentials)),
                (Err(reason), _) => tracing::info!("using no LAN: {reason}"),
                (Ok(_), None) => {}
            }
        } else if let (Ok(at), Some(port)) = (&found, port) {
            agent.set_subnet(now, Some(subnet(at, port, credentials)));
        }
        self.found = Some((store_config.version, found));
    }

    /// The result of a discovery, if one has just ended. `relays` is `None` if the LAN is off.
    fn look(
        &mut self,
        version: u32,
        relays: Option<impl Iterator<Item = SocketAddr>>,
    ) -> Option<Found> {
        let mut wait = Duration::ZERO;
        if self.search.as_ref().is_none_or(|(begun_for, _)| *begun_for != version) {
            self.search = None;
            let is_current = self.found.as_ref().is_some_and(|(it, _)| *it == version);
            if is_current && self.look_at.is_none_or(|due| due > Instant::now()) {
                return None;
            }
            self.look_at = relays.is_some().then(|| Instant::now() + LOOK_EVERY);
            let Some(relays) = relays else { return Some(Err(NoLan::TurnedOff)) };
            self.search = Some((version, self.start_search(relays.collect())));
            wait = WAIT_FOR_DISCOVERY;
        }
        let found = match self.search.as_ref()?.1.recv_timeout(wait) {
            Ok(found) => found,
            Err(RecvTimeoutError::Timeout) => return None,
            Err(RecvTimeoutError::Disconnected) => Err(NoLan::NoRoute),
        };
        self.search = None;
        // The agent's next hello makes the kernel resolve the gateway's hardware address.
        if found == Err(NoLan::NoGateway) {
            self.look_at = self.look_at.map(|due| due.min(Instant::now() + self.retry));
            self.retry = LOOK_EVERY.min(self.retry * 2);
        } else {
            self.retry = SETTLE;
        }
        Some(found)
    }

    /// Discovery has its own thread, since the kernel can hold it up for seconds while other
    /// programs delete interfaces.
    fn start_search(&self, relays: Vec<SocketAddr>) -> Receiver<Found> {
        let (sender, receiver) = mpsc::channel();
        let (local, waker) = (self.uplink.local_address(), self.uplink.waker());
        let discover = self.discover;
        let search = move || {
            let local = local.map_err(|_| NoLan::NoRoute);
            sender.send(local.and_then(|local| discover(local.ip(), &relays))).ok();
            waker.wake();
        };
        if let Err(error) = thread::Builder::new().name("lan".into()).spawn(search) {
            tracing::warn!("cannot look for the LAN: {error}");
        }
        receiver
    }

    fn join(&mut self, at: &Attachment, port: u16, credentials: &Credentials) -> Option<Subnet> {
        let subnet @ Subnet { id, network, broadcast } = subnet(at, port, credentials);
        let failed =
            |error: &_| tracing::warn!("using no LAN: cannot listen on {broadcast}: {error}");
        self.sockets = Some(Sockets::open(at, port).inspect_err(failed).ok()?);
        tracing::info!(interface = at.interface, %network, segment = id, "using the LAN");
        Some(subnet)
    }
}

/// The subnet's ID is a keyed hash, so that relays learn nothing of the store's network from it.
/// The key comes from the newest secret, which is the one that hosts share during a rotation.
fn subnet(at: &Attachment, port: u16, credentials: &Credentials) -> Subnet {
    let (network, broadcast) = (at.address.trunc(), (at.address.broadcast(), port).into());
    let secret = credentials.newer_keys.unwrap_or(credentials.keys).question_secret;
    let key = blake3::derive_key("tallyproof segment ID v1", &secret.0);
    let hash = blake3::keyed_hash(&key, format!("{network} {port} {}", at.gateway).as_bytes());
    Subnet { id: u32::from_be_bytes(Bytes::truncated(hash.as_bytes()).0), network, broadcast }
}

/// Polls and their replies use the LAN's sockets and no other, in either direction.
impl Link for LanLink {
    fn send(&mut self, outbox: &Outbox) {
        self.uplink.send_all(outbox.iter().filter(|datagram| !is_for_lan(datagram.bytes)));
        let Some(Sockets { own, .. }) = &self.sockets else { return };
        for Datagram { to, bytes, copies } in outbox.iter().filter(|it| is_for_lan(it.bytes)) {
            (0..copies).for_each(|_| _ = own.send_to(bytes, to));
        }
    }

    fn receive(
        &mut self,
        until: Option<Instant>,
        each: &mut dyn FnMut(SocketAddr, &[u8]),
    ) -> io::Result<()> {
        let until = until.into_iter().chain(self.look_at.filter(|_| self.search.is_none())).min();
        let readable = wait(&self.uplink, self.sockets.as_ref(), self.changes.as_ref(), until)?;
        let mut readable = readable.into_iter();

        if readable.next() == Some(true) {
            self.uplink.drain(|arrival| {
                if !is_for_lan(arrival.bytes) {
                    (0..arrival.copies).for_each(|_| each(arrival.from, arrival.bytes));
                }
            })?;
        }
        let lan = self.sockets.iter().flat_map(Sockets::all);
        lan.filter(|_| readable.next() == Some(true)).for_each(|socket| drain(socket, each));
        if let Some(changes) = self.changes.as_ref().filter(|_| readable.next() == Some(true)) {
            changes.clear(MAX_READS);
            self.look_at = self.look_at.map(|due| due.min(Instant::now() + SETTLE));
            self.retry = SETTLE;
        }
        Ok(())
    }
}

fn is_for_lan(datagram: &[u8]) -> bool {
    Frame::parse(datagram).is_some_and(|frame| frame.kind.is_for_lan())
}

fn drain(socket: &UdpSocket, each: &mut dyn FnMut(SocketAddr, &[u8])) {
    let mut buffer = [0; MAX_DATAGRAM_BYTES];
    for _ in 0..MAX_READS {
        let Ok((length, from)) = socket.recv_from(&mut buffer) else { return };
        if is_for_lan(&buffer[..length]) {
            each(from, &buffer[..length]);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

    use super::*;

    #[test]
    fn a_discovery_that_the_kernel_holds_up_does_not_hold_up_answering() {
        static IS_HELD: AtomicBool = AtomicBool::new(true);
        let held_up = |_, _: &[_]| {
            let limit = Instant::now() + Duration::from_secs(30);
            while IS_HELD.load(Ordering::SeqCst) && Instant::now() < limit {
                thread::sleep(Duration::from_millis(10));
            }
            Err(NoLan::NoBroadcast)
        };
        let mut link = LanLink {
            uplink: UdpLink::bind("127.0.0.1:0".parse().unwrap()).unwrap(),
            port: Some(1),
            changes: None,
            look_at: None,
            retry: SETTLE,
            found: None,
            discover: held_up,
            search: None,
            sockets: None,
        };
        let look = |link: &mut LanLink| link.look(1, Some(std::iter::empty()));
        assert_eq!([look(&mut link), look(&mut link)], [None, None]);

        // Nothing but the result can end this wait.
        IS_HELD.store(false, Ordering::SeqCst);
        link.receive(None, &mut |_, _| {}).unwrap();
        assert_eq!(look(&mut link), Some(Err(NoLan::NoBroadcast)));
    }
}
