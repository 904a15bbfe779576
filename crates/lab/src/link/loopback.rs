//! A lossy link from a socket to itself, with a fixed delay. It carries the LANs of one process.

use std::{
    collections::VecDeque,
    io::{self, IoSlice},
    net::SocketAddr,
    ops::Range,
    os::fd::{AsFd, AsRawFd},
    time::{Duration, Instant},
};

use nix::sys::socket::{ControlMessage, MsgFlags, sendmsg};
use rustix::net::{SendFlags, connect, send};
use tallyproof_net::UdpLink;
use tallyproof_protocol::{Datagram, Time, addressee};

use super::{LinkModel, link_model::LossGenerator};

const DELAY: Duration = Duration::from_millis(1);

/// A busy kernel may deliver on loopback this long after the send has returned.
const DELIVERED_WITHIN: Duration = Duration::from_millis(20);

/// Read the socket after this many packets, while they and the kernel's buffers are still in the
/// CPU cache.
const READ_EVERY: usize = 48;

const MAX_COPIES_PER_PACKET: usize = 8;

pub struct Loopback {
    socket: UdpLink,
    pub address: SocketAddr,
    loss_generator: LossGenerator,
    start: Instant,
    /// How many datagrams have yet to be read, and when the first of them should ideally arrive.
    unread: Option<(usize, Time)>,
    read_until: Option<Instant>,
    /// Oldest first.
    held: VecDeque<Arrivals>,
}

/// What one read of the socket found.
pub struct Arrivals {
    due: Instant,
    /// When the first datagram would have arrived, if no host had waited for the processor.
    pub ideally_at: Time,
    bytes: Vec<u8>,
    /// Each datagram, and how many copies of it came.
    datagrams: Vec<(Range<usize>, u8)>,
}

impl Loopback {
    pub fn new(mut socket: UdpLink, link_model: LinkModel) -> io::Result<Self> {
        let address = socket.local_address()?;
        socket.set_offload(link_model.offload);
        // Connecting spares the kernel a route look-up for each datagram.
        connect(&socket, &address)?;
        let (loss_generator, start) = (LossGenerator::new(link_model), Instant::now());
        let (unread, read_until, held) = Default::default();
        Ok(Self { socket, address, loss_generator, start, unread, read_until, held })
    }

    /// How many of `copies` get through. `host` is the sender, or one receiver of a broadcast.
    pub fn survivors(&mut self, host: usize, bytes: &[u8], copies: u8) -> u8 {
        let link = || ((host, addressee(bytes)), self.start.elapsed().as_millis() as u64);
        let (kept, added) = self.loss_generator.survivors(copies, link);
        kept + added
    }

    /// Sends every copy, in a system call of its own. `ideally_at` is when it would have left if no
    /// host had waited for the processor.
    pub fn send(&mut self, ideally_at: Time, Datagram { bytes, copies, .. }: Datagram<'_>) {
        let per_packet = if self.socket.offloads() { MAX_COPIES_PER_PACKET } else { 1 };
        let (mut left, arrives_at) = (usize::from(copies), ideally_at + DELAY);
        while left > 0 {
            let copies = left.min(per_packet);
            left -= copies;
            if self.send_packet(bytes, copies).is_ok() {
                let (unread, first_at) = self.unread.unwrap_or((0, arrives_at));
                self.unread = Some((unread + copies, first_at.min(arrives_at)));
                self.read_until = None;
            }
        }
        if self.unread.is_some_and(|(unread, _)| unread >= READ_EVERY) {
            // A persistent error is reported by the next call to `read` from the main loop.
            let _ = self.read();
        }
    }

    /// Reads what has been sent. Only this process sends to the socket, so it knows when to read
    /// without polling. The delay counts from now, so it can be longer than `DELAY` but never
    /// shorter.
    pub fn read(&mut self) -> io::Result<()> {
        let Some((mut unread, ideally_at)) = self.unread else { return Ok(()) };
        let (mut bytes, mut datagrams) = (Vec::with_capacity(4096), Vec::with_capacity(unread));
        self.socket.drain(|arrival| {
            unread = unread.saturating_sub(arrival.copies.into());
            datagrams.push((bytes.len()..bytes.len() + arrival.bytes.len(), arrival.copies));
            bytes.extend_from_slice(arrival.bytes);
        })?;
        let now = Instant::now();
        if !datagrams.is_empty() {
            self.held.push_back(Arrivals { due: now + DELAY, ideally_at, bytes, datagrams });
        }
        let read_until = *self.read_until.get_or_insert(now + DELIVERED_WITHIN);
        self.unread = (unread > 0 && now < read_until).then_some((unread, ideally_at));
        Ok(())
    }

    pub fn wake_at(&self) -> Option<Instant> {
        let look_again = || self.unread.map(|_| Instant::now() + DELAY);
        self.held.front().map(|first| first.due).or_else(look_again)
    }

    /// The earliest `ideally_at` among the held datagrams.
    pub fn ideally_next_at(&self) -> Option<Time> {
        self.held.iter().map(|arrivals| arrivals.ideally_at).min()
    }

    pub fn take_due(&mut self, now: Instant) -> Option<Arrivals> {
        self.held.pop_front_if(|first| first.due <= now)
    }

    fn send_packet(&self, bytes: &[u8], copies: usize) -> io::Result<usize> {
        if copies == 1 {
            return Ok(send(&self.socket, bytes, SendFlags::empty())?);
        }
        let (slices, segment) = ([IoSlice::new(bytes); MAX_COPIES_PER_PACKET], bytes.len() as u16);
        let (socket, split) =
            (self.socket.as_fd().as_raw_fd(), [ControlMessage::UdpGsoSegments(&segment)]);
        Ok(sendmsg::<()>(socket, &slices[..copies], &split, MsgFlags::empty(), None)?)
    }
}

impl Arrivals {
    /// Each datagram, and how many copies of it came.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], u8)> {
        self.datagrams.iter().map(|(range, copies)| (&self.bytes[range.clone()], *copies))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_copy_that_is_sent_arrives_and_none_early() {
        for offload in [true, false] {
            let socket = UdpLink::bind(([127, 0, 0, 1], 0).into()).unwrap();
            let mut link =
                Loopback::new(socket, LinkModel { offload, ..LinkModel::LARKSPUR }).unwrap();
            let (mut sent_at, mut arrived) = (Vec::new(), [0; 20]);
            for copies in 0..20 {
                sent_at.push(Instant::now());
                link.send(Time::default(), Datagram { to: link.address, bytes: &[copies], copies });
            }
            while link.wake_at().is_some() {
                link.read().unwrap();
                let now = Instant::now();
                for (bytes, copies) in link.take_due(now).iter().flat_map(Arrivals::iter) {
                    assert!(now >= sent_at[usize::from(bytes[0])] + DELAY);
                    arrived[usize::from(bytes[0])] += copies;
                }
            }
            assert!(arrived.into_iter().eq(0..20), "{arrived:?}");
        }
    }
}
