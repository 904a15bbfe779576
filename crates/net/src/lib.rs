//! Runs a protocol state machine on a UDP socket: one thread, blocking, and no work while idle.

mod arrival;
mod bell;
mod called;
mod driver;
mod platform;
mod porter;
mod querier_link;
mod udp;
mod waker;

use std::{io, net::SocketAddr, time::Instant};

use tallyproof_protocol::Outbox;

/// Names a socket to [`UdpLink::wait`], on any system.
pub use rustix::fd::AsFd;

pub use crate::{
    arrival::Arrival,
    bell::Bell,
    driver::{Clock, Driver},
    porter::Porter,
    querier_link::QuerierLink,
    udp::{DEFAULT_OFFLOAD, Intake, UdpLink},
    waker::Waker,
};

/// Takes a datagram with its sender, and when it came if that is known.
pub type TakeDated<'a> = dyn FnMut(Option<Instant>, SocketAddr, &[u8]) + 'a;

/// Carries datagrams. The lab wraps one to lose and delay them.
pub trait Link {
    /// Sends everything in the outbox. A datagram that cannot be sent is lost, like any other.
    fn send(&mut self, outbox: &Outbox);

    /// Waits until something arrives or `until` passes, and hands over what is there.
    /// It may return sooner, and with nothing, as it does when it is woken.
    fn receive(
        &mut self,
        until: Option<Instant>,
        each: &mut dyn FnMut(SocketAddr, &[u8]),
    ) -> io::Result<()>;

    /// Like [`Self::receive`]. A link that holds datagrams for its caller also says when each came.
    fn receive_dated(
        &mut self,
        until: Option<Instant>,
        each: &mut TakeDated<'_>,
    ) -> io::Result<()> {
        self.receive(until, &mut |from, bytes| each(None, from, bytes))
    }
}
