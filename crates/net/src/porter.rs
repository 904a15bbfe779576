//! A thread that does a querier's sending and receiving. Those take over a third of a sweeper's time, and
//! its state machine has only one thread.
//!
//! Every host can flood the path with no relay. So what comes that way has a buffer of its own, and only a
//! share of the state machine's time.

use std::{
    io, mem,
    net::SocketAddr,
    sync::{Arc, Condvar, Mutex, MutexGuard},
    thread,
    time::{Duration, Instant},
};

use tallyproof_protocol::{Outbox, wire::is_on_uplink};

use crate::{Link, Waker};

/// What may wait from the relays, and from the path with no relay. More is lost, as at a full socket.
const MOST_BYTES: [usize; 2] = [32 << 20, 4 << 20];

/// After taking what came with no relay, the state machine leaves that for this many times as long.
const REST_FACTOR: u32 = 3;

pub struct Porter {
    shared: Arc<Shared>,
    waker: Waker,
    rests_until: Instant,
}

#[derive(Default)]
struct Shared {
    trays: Mutex<Trays>,
    bell: Condvar,
}

#[derive(Default)]
struct Trays {
    leaving: Outbox,
    /// Each datagram with its sender's address, in the order of [`MOST_BYTES`].
    arrived: [Outbox; 2],
    /// Whether the link has returned since the state machine last looked. It may have been woken.
    has_rung: bool,
    error: Option<io::Error>,
    is_dropped: bool,
}

impl Porter {
    /// `waker` must wake the link that `open` returns. It then wakes this one too.
    pub fn start<L: Link>(
        waker: Waker,
        open: impl FnOnce() -> L + Send + 'static,
    ) -> io::Result<Self> {
        let shared = Arc::<Shared>::default();
        let own = Arc::clone(&shared);
        thread::Builder::new().name("sockets".into()).spawn(move || own.carry(open()))?;
        Ok(Self { shared, waker, rests_until: Instant::now() })
    }
}

impl Shared {
    fn trays(&self) -> MutexGuard<'_, Trays> {
        self.trays.lock().expect("nothing panics while holding the trays")
    }

    fn carry(&self, mut link: impl Link) {
        let (mut arrived, mut leaving) = (Outbox::default(), Outbox::default());
        loop {
            let outcome = link.receive(None, &mut |from, bytes| arrived.push(from, bytes, 1));
            let mut trays = self.trays();
            for it in arrived.iter() {
                let path = usize::from(is_on_uplink(it.bytes));
                if trays.arrived[path].bytes() < MOST_BYTES[path] {
                    trays.arrived[path].push(it.to, it.bytes, 1);
                }
            }
            mem::swap(&mut trays.leaving, &mut leaving);
            let is_over = trays.is_dropped || outcome.is_err();
            (trays.has_rung, trays.error) = (true, outcome.err());
            drop(trays);
            self.bell.notify_one();
            link.send(&leaving);
            [&mut arrived, &mut leaving].into_iter().for_each(Outbox::clear);
            if is_over {
                return;
            }
        }
    }
}

impl Link for Porter {
    fn send(&mut self, outbox: &Outbox) {
        let mut trays = self.shared.trays();
        let was_empty = trays.leaving.is_empty();
        for it in outbox.iter() {
            if trays.leaving.bytes() < MOST_BYTES[0] {
                trays.leaving.push(it.to, it.bytes, it.copies);
            }
        }
        drop(trays);
        if was_empty {
            self.waker.wake();
        }
    }

    fn receive(
        &mut self,
        until: Option<Instant>,
        each: &mut dyn FnMut(SocketAddr, &[u8]),
    ) -> io::Result<()> {
        let trays = self.shared.trays();
        let rest = (!trays.arrived[1].is_empty()).then_some(self.rests_until);
        let until = until.into_iter().chain(rest).min();
        let wait = until.map_or(Duration::MAX, |it| it.saturating_duration_since(Instant::now()));
        let waited = self.shared.bell.wait_timeout_while(trays, wait, |it| !it.has_rung);
        let (mut trays, _) = waited.expect("nothing panics while holding the trays");
        trays.error.take().map_or(Ok(()), Err)?;
        trays.has_rung = false;
        let relayed = mem::take(&mut trays.arrived[0]);
        let direct = (self.rests_until <= Instant::now()).then(|| mem::take(&mut trays.arrived[1]));
        drop(trays);
        relayed.iter().for_each(|it| each(it.to, it.bytes));
        if let Some(direct) = direct {
            let began = Instant::now();
            direct.iter().for_each(|it| each(it.to, it.bytes));
            self.rests_until = Instant::now() + began.elapsed() * REST_FACTOR;
        }
        Ok(())
    }
}

impl Drop for Porter {
    fn drop(&mut self) {
        self.shared.trays().is_dropped = true;
        self.waker.wake();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::UdpLink;

    #[test]
    fn a_porter_carries_every_copy_both_ways_and_is_woken_with_its_link() {
        let [(mut first, from, waker), (mut second, to, _)] = [(); 2].map(|()| {
            let link = UdpLink::bind(([127, 0, 0, 1], 0).into()).unwrap();
            let (address, waker) = (link.local_address().unwrap(), link.waker());
            (Porter::start(waker.clone(), || link).unwrap(), address, waker)
        });
        waker.wake();
        first.receive(None, &mut |_, _| panic!("nothing was sent")).unwrap();

        let (mut outbox, mut came) = (Outbox::default(), Vec::new());
        outbox.push(to, b"orders", 3);
        first.send(&outbox);
        while came.len() < 3 {
            second.receive(None, &mut |from, bytes| came.push((from, bytes.to_vec()))).unwrap();
        }
        assert_eq!(came, vec![(from, b"orders".to_vec()); 3]);
    }
}
