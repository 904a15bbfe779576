//! Passes datagrams between the protocol's link and the hosts' [tunnels](tallyproof_api::tunnel).

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;
use std::{io, mem};

use bytes::Bytes;
use rustix::process::{Resource, getrlimit};
use tallyproof_api::tunnel::{BESIDE_ANOTHER, PER_QUERIER};
use tallyproof_net::{Link, Waker};
use tallyproof_protocol::Outbox;
use tallyproof_protocol::wire::{Need, tunnel_address, tunnel_owner};
use tallyproof_registry::AgentId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

/// Room for a tenth of 400,000 hosts, and under a fifth. Hosts that find none are unheard.
const MAX_TUNNELS: u64 = 65_536 * PER_QUERIER as u64;
/// A host's old tunnels may be dead, or be its clone's, which must be heard to be found out. So two
/// machines' worth get what is sent, and a further one takes the oldest's place.
const PER_HOST: usize = 2 * PER_QUERIER;
/// What may wait for one host, and from all of them. More is lost, as at a full socket.
const MAX_LEAVING: usize = 64;
const MAX_ARRIVED_BYTES: usize = 4 << 20;

pub struct Tunnels {
    places: Arc<Semaphore>,
    /// Spare tunnels may have half of the places, so that they keep out no host that has no other way.
    spare_places: Arc<Semaphore>,
    leaving: Mutex<HashMap<AgentId, Vec<mpsc::Sender<Bytes>>>>,
    arrived: Mutex<Outbox>,
    waker: Waker,
}

/// One tunnel's end. It gives up its place when dropped.
pub struct Tunnel {
    pub agent: AgentId,
    /// It closes if newer tunnels of its host take its place.
    pub leaving: mpsc::Receiver<Bytes>,
    tunnels: Arc<Tunnels>,
    need: Need,
    _places: (OwnedSemaphorePermit, Option<OwnedSemaphorePermit>),
}

/// A link that also carries the datagrams to and from tunnels' addresses.
pub struct WithTunnels<L>(pub L, pub Arc<Tunnels>);

impl Tunnels {
    /// `waker` must wake the link. Half of the process's files are left for the ledger and the API.
    pub fn new(waker: Waker) -> Arc<Self> {
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Self::with_places(MAX_TUNNELS.min(files / 2) as usize, waker)
    }

    fn with_places(places: usize, waker: Waker) -> Arc<Self> {
        let (leaving, arrived) = Default::default();
        let [places, spare_places] = [places, places / 2].map(|it| Semaphore::new(it).into());
        Arc::new(Self { places, spare_places, leaving, arrived, waker })
    }

    /// `None` if there is no room. No host loses its tunnel to another's.
    pub fn open(self: &Arc<Self>, agent: AgentId, need: Need) -> Option<Tunnel> {
        let spare = (need == Need::Spare).then(|| self.spare_places.clone().try_acquire_owned());
        let spare = spare.transpose().ok()?;
        let _places = (self.places.clone().try_acquire_owned().ok()?, spare);
        let (sender, leaving) = mpsc::channel(MAX_LEAVING);
        let mut all = lock(&self.leaving);
        let own = all.entry(agent).or_default();
        own.insert(0, sender);
        own.truncate(PER_HOST);
        if own.len() > 1 {
            own.iter().for_each(|it| _ = it.try_send(BESIDE_ANOTHER.into()));
        }
        Some(Tunnel { agent, leaving, tunnels: self.clone(), need, _places })
    }

    /// How many hosts have a tunnel, and how many more tunnels there is room for.
    pub fn hosts_and_room(&self) -> [usize; 2] {
        [lock(&self.leaving).len(), self.places.available_permits()]
    }
}

impl Tunnel {
    pub fn deliver(&self, datagram: &[u8]) {
        let mut arrived = lock(&self.tunnels.arrived);
        if arrived.is_empty() {
            self.tunnels.waker.wake();
        }
        if arrived.bytes() < MAX_ARRIVED_BYTES {
            arrived.push(tunnel_address(self.agent, self.need), datagram, 1);
        }
    }
}

impl Drop for Tunnel {
    fn drop(&mut self) {
        self.leaving.close();
        let mut all = lock(&self.tunnels.leaving);
        let own = all.entry(self.agent).or_default();
        own.retain(|it| !it.is_closed());
        if own.is_empty() {
            all.remove(&self.agent);
        }
    }
}

impl<L: Link> Link for WithTunnels<L> {
    fn send(&mut self, outbox: &Outbox) {
        if outbox.iter().all(|it| tunnel_owner(it.to).is_none()) {
            return self.0.send(outbox);
        }
        let (mut by_udp, leaving) = (Outbox::default(), lock(&self.1.leaving));
        for datagram in outbox.iter() {
            match tunnel_owner(datagram.to) {
                None => by_udp.push(datagram.to, datagram.bytes, datagram.copies),
                // TCP repeats what it loses, so one copy is enough.
                Some(agent) => (leaving.get(&agent).into_iter().flatten())
                    .for_each(|it| _ = it.try_send(Bytes::copy_from_slice(datagram.bytes))),
            }
        }
        drop(leaving);
        self.0.send(&by_udp);
    }

    fn receive(
        &mut self,
        until: Option<Instant>,
        each: &mut dyn FnMut(SocketAddr, &[u8]),
    ) -> io::Result<()> {
        self.0.receive(until, &mut |from, bytes| {
            if tunnel_owner(from).is_none() {
                each(from, bytes);
            }
        })?;
        let arrived = mem::take(&mut *lock(&self.1.arrived));
        arrived.iter().for_each(|it| each(it.to, it.bytes));
        Ok(())
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while holding the tunnels")
}

#[cfg(test)]
mod tests {
    use tallyproof_net::Bell;

    use super::*;

    /// Whatever is sent comes back, as if from where it went.
    struct Echo(Outbox);

    impl Link for Echo {
        fn send(&mut self, outbox: &Outbox) {
            outbox.iter().for_each(|it| self.0.push(it.to, it.bytes, 1));
        }

        fn receive(
            &mut self,
            _: Option<Instant>,
            each: &mut dyn FnMut(SocketAddr, &[u8]),
        ) -> io::Result<()> {
            mem::take(&mut self.0).iter().for_each(|it| each(it.to, it.bytes));
            Ok(())
        }
    }

    fn link(places: usize) -> WithTunnels<Echo> {
        WithTunnels(Echo(Outbox::default()), Tunnels::with_places(places, Bell::new().unwrap().0))
    }

    #[test]
    fn only_a_tunnel_can_speak_from_a_tunnels_address() {
        let (mut link, mut came) = (link(1), Vec::new());
        let address = tunnel_address(AgentId(7), Need::OnlyWay);
        link.0.0.push(address, b"by UDP", 1);
        link.1.open(AgentId(7), Need::OnlyWay).unwrap().deliver(b"by the tunnel");
        link.receive(None, &mut |from, bytes| came.push((from, bytes.to_vec()))).unwrap();
        assert_eq!(came, [(address, b"by the tunnel".to_vec())]);
    }

    #[test]
    fn tunnels_are_bounded_in_all_and_for_each_host() {
        let link = link(PER_HOST + 1);
        let own = [(); PER_HOST + 1].map(|()| link.1.open(AgentId(0), Need::OnlyWay).unwrap());
        assert!(link.1.open(AgentId(1), Need::OnlyWay).is_none());
        let [oldest, newer @ ..] = own;
        assert!(oldest.leaving.is_closed() && !newer.iter().any(|it| it.leaving.is_closed()));
        drop(oldest);
        assert!(link.1.open(AgentId(1), Need::OnlyWay).is_some());
    }

    #[test]
    fn spare_tunnels_leave_half_of_the_room_to_hosts_that_have_no_other_way() {
        let link = link(4);
        let open = |need| [0, 1, 2].map(|n| link.1.open(AgentId(n), need));
        let both = [open(Need::Spare), open(Need::OnlyWay)];
        assert_eq!(both.each_ref().map(|it| it.iter().flatten().count()), [2, 2]);
    }

    #[test]
    fn a_tunnel_that_is_not_read_holds_up_no_other() {
        let mut link = link(3);
        let [stalled, mut beside, mut other] =
            [0, 0, 1].map(|n| link.1.open(AgentId(n), Need::OnlyWay).unwrap());
        assert_eq!(beside.leaving.try_recv().unwrap(), BESIDE_ANOTHER);
        let mut outbox = Outbox::default();
        [0, 1]
            .into_iter()
            .for_each(|n| outbox.push(tunnel_address(AgentId(n), Need::OnlyWay), b"ask", 3));
        for _ in 0..2 * MAX_LEAVING {
            link.send(&outbox);
            assert!(beside.leaving.try_recv().is_ok() && other.leaving.try_recv().is_ok());
        }
        assert!(other.leaving.is_empty() && link.0.0.is_empty());
        assert_eq!(stalled.leaving.len(), MAX_LEAVING);
    }
}
