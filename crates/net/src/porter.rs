//! A thread that does a querier's sending and receiving. Those take over a third of a sweeper's time, and
//! its state machine has only one thread.
//!
//! Every host can flood the path with no relay. So what comes that way has a buffer of its own, and only a
//! share of the state machine's time.
//!
//! Datagrams are dated here, so that the time for which they wait is not taken for their senders'.

use std::{
    collections::VecDeque,
    io, mem,
    net::SocketAddr,
    sync::{Arc, Condvar, Mutex, MutexGuard},
    thread,
    time::{Duration, Instant},
};

use tallyproof_protocol::{Outbox, wire::is_on_uplink};

use crate::{Link, TakeDated, Waker};

/// What may wait from the relays, and from the path with no relay. More is lost, as at a full socket.
const MOST_BYTES: [usize; 2] = [32 << 20, 4 << 20];

/// After taking what came with no relay, the state machine leaves that for this many times as long.
const REST_FACTOR: u32 = 3;

/// The sockets are read again after so many datagrams have been sent, which takes a millisecond or two.
const SENT_AT_ONCE: usize = 128;

pub struct Porter {
    shared: Arc<Shared>,
    waker: Waker,
    rests_until: Instant,
    /// Empty trays, which take the place of full ones.
    spare: [Arrived; 2],
}

#[derive(Default)]
struct Shared {
    trays: Mutex<Trays>,
    bell: Condvar,
}

#[derive(Default)]
struct Trays {
    /// Each has at most [`SENT_AT_ONCE`] datagrams.
    leaving: VecDeque<Outbox>,
    leaving_bytes: usize,
    /// In the order of [`MOST_BYTES`].
    arrived: [Arrived; 2],
    /// Whether the link has returned since the state machine last looked. It may have been woken.
    has_rung: bool,
    error: Option<io::Error>,
    is_dropped: bool,
}

/// Datagrams, each with its sender's address and with when it was read.
#[derive(Default)]
struct Arrived {
    datagrams: Outbox,
    times: Vec<Instant>,
}

impl Arrived {
    fn hand_over(&mut self, each: &mut TakeDated<'_>) {
        let all = self.datagrams.iter().zip(&self.times);
        all.for_each(|(it, &came)| each(Some(came), it.to, it.bytes));
        self.datagrams.clear();
        self.times.clear();
    }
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
        Ok(Self { shared, waker, rests_until: Instant::now(), spare: Default::default() })
    }
}

impl Shared {
    fn trays(&self) -> MutexGuard<'_, Trays> {
        self.trays.lock().expect("nothing panics while holding the trays")
    }

    fn carry(&self, mut link: impl Link) {
        let (mut arrived, mut until) = (Outbox::default(), None);
        loop {
            let outcome = link.receive(until, &mut |from, bytes| arrived.push(from, bytes, 1));
            let (now, mut trays) = (Instant::now(), self.trays());
            for it in arrived.iter() {
                let path = usize::from(is_on_uplink(it.bytes));
                let tray = &mut trays.arrived[path];
                if tray.datagrams.bytes() < MOST_BYTES[path] {
                    tray.datagrams.push(it.to, it.bytes, 1);
                    tray.times.push(now);
                }
            }
            let leaving = trays.leaving.pop_front().unwrap_or_default();
            trays.leaving_bytes -= leaving.bytes();
            until = (!trays.leaving.is_empty()).then_some(now);
            let is_over = (trays.is_dropped && until.is_none()) || outcome.is_err();
            (trays.has_rung, trays.error) = (true, outcome.err());
            drop(trays);
            self.bell.notify_one();
            link.send(&leaving);
            arrived.clear();
            if is_over {
                return;
            }
        }
    }
}

impl Link for Porter {
    fn send(&mut self, outbox: &Outbox) {
        let batches = Vec::from_iter(outbox.batches(SENT_AT_ONCE));
        let mut trays = self.shared.trays();
        let was_empty = trays.leaving.is_empty();
        for batch in batches {
            if trays.leaving_bytes < MOST_BYTES[0] {
                trays.leaving_bytes += batch.bytes();
                trays.leaving.push_back(batch);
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
        self.receive_dated(until, &mut |_, from, bytes| each(from, bytes))
    }

    fn receive_dated(
        &mut self,
        until: Option<Instant>,
        each: &mut TakeDated<'_>,
    ) -> io::Result<()> {
        let trays = self.shared.trays();
        let rest = (!trays.arrived[1].times.is_empty()).then_some(self.rests_until);
        let until = until.into_iter().chain(rest).min();
        let wait = until.map_or(Duration::MAX, |it| it.saturating_duration_since(Instant::now()));
        let waited = self.shared.bell.wait_timeout_while(trays, wait, |it| !it.has_rung);
        let (mut trays, _) = waited.expect("nothing panics while holding the trays");
        trays.error.take().map_or(Ok(()), Err)?;
        trays.has_rung = false;
        let ([relayed, direct], has_rested) = (&mut self.spare, self.rests_until <= Instant::now());
        mem::swap(relayed, &mut trays.arrived[0]);
        if has_rested {
            mem::swap(direct, &mut trays.arrived[1]);
        }
        drop(trays);
        relayed.hand_over(each);
        if has_rested {
            let began = Instant::now();
            direct.hand_over(each);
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

    /// Has one datagram at each read, which gives the number that have been sent.
    struct Counting(usize, std::sync::mpsc::SyncSender<usize>);

    impl Link for Counting {
        fn send(&mut self, outbox: &Outbox) {
            self.0 += outbox.iter().len();
        }

        fn receive(
            &mut self,
            _: Option<Instant>,
            each: &mut dyn FnMut(SocketAddr, &[u8]),
        ) -> io::Result<()> {
            self.1.send(self.0).map_err(io::Error::other)?;
            each(([127, 0, 0, 1], 1).into(), b"reply");
            Ok(())
        }
    }

    #[test]
    fn datagrams_are_dated_as_they_come_even_while_many_wait_to_leave() {
        let waker = UdpLink::bind(([127, 0, 0, 1], 0).into()).unwrap().waker();
        let (told, reads) = std::sync::mpsc::sync_channel(0);
        let mut porter = Porter::start(waker, || Counting(0, told)).unwrap();
        let mut outbox = Outbox::default();
        (0..3 * SENT_AT_ONCE).for_each(|_| outbox.push(([127, 0, 0, 1], 1).into(), b"order", 1));
        porter.send(&outbox);
        assert!(reads.iter().take(4).eq((0..4).map(|it| it * SENT_AT_ONCE)));

        let (before, mut dates) = (Instant::now(), Vec::new());
        porter.receive_dated(None, &mut |came, _, _| dates.extend(came)).unwrap();
        assert!(dates[..3].iter().all(|&it| it <= before), "{dates:?}");
    }
}
