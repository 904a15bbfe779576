//! A querier's sockets: one for the top relays, and one for the path with no relay.
//!
//! Every host can reach the second, so it can be flooded. It therefore has a buffer of its own.

use std::{
    io,
    net::SocketAddr,
    time::{Duration, Instant},
};

use tallyproof_protocol::{Outbox, wire::is_on_uplink};

use crate::{AsFd, Link, UdpLink};

/// Knocks come all the time, and waking for each would cost more than reading it.
const REST: Duration = Duration::from_millis(1);

pub struct QuerierLink {
    pub relays: UdpLink,
    pub direct: Option<UdpLink>,
    rests_until: Instant,
}

impl QuerierLink {
    pub fn new(relays: UdpLink, direct: Option<UdpLink>) -> Self {
        Self { relays, direct, rests_until: Instant::now() }
    }
}

impl Link for QuerierLink {
    fn send(&mut self, outbox: &Outbox) {
        self.relays.send_all(outbox.iter().filter(|it| !is_on_uplink(it.bytes)));
        if let Some(direct) = &mut self.direct {
            direct.send_all(outbox.iter().filter(|it| is_on_uplink(it.bytes)));
        }
    }

    fn receive(
        &mut self,
        until: Option<Instant>,
        each: &mut dyn FnMut(SocketAddr, &[u8]),
    ) -> io::Result<()> {
        let rest = Some(self.rests_until).filter(|&it| it > Instant::now());
        let watched =
            [&self.relays].into_iter().chain(self.direct.as_ref().filter(|_| rest.is_none()));
        let until = until.into_iter().chain(rest).min();
        let readable = Vec::from_iter(self.relays.wait(watched.map(AsFd::as_fd), until)?);
        let mut drain = |socket: &mut UdpLink, is_direct: bool| {
            socket.drain(|it| {
                let copies = if is_on_uplink(it.bytes) == is_direct { it.copies } else { 0 };
                (0..copies).for_each(|_| each(it.from, it.bytes));
            })
        };
        if readable[0] {
            drain(&mut self.relays, false)?;
        }
        if let Some(direct) = self.direct.as_mut().filter(|_| readable.get(1) == Some(&true)) {
            drain(direct, true)?;
            self.rests_until = Instant::now() + REST;
        }
        Ok(())
    }
}
