//! Real sockets, made lossy and slow.
//!
//! The sender draws loss, so a lost datagram costs nothing. The receiver applies delay, counted
//! from the kernel's timestamp, so that a sender needs no timer and copies can travel together.

mod hold;
mod weather;

use std::{
    io,
    net::SocketAddr,
    os::fd::{AsFd, BorrowedFd},
    time::{Duration, Instant, SystemTime},
};

use serde::{Deserialize, Serialize};
use tallyproof_net::UdpLink;
use tallyproof_protocol::{Datagram, Outbox, addressee};

pub use self::weather::Weather;
use self::{hold::Hold, weather::Dice};
use crate::meter::{Flow, Traffic};

pub struct LossyLink {
    /// Never empty. Simulated agents need several, because one socket's buffer is too small.
    sockets: Vec<UdpLink>,
    weather: Weather,
    dice: Dice,
    hold: Hold,
    start: Instant,
    /// Whatever arrived before this has been taken from the sockets.
    drained_at: Instant,
    readable: Vec<bool>,
    pub cuts: Cuts,
    pub traffic: Traffic,
}

/// The links of one node that are down.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cuts {
    /// If set, the node reaches and hears these alone.
    pub island: Option<Vec<SocketAddr>>,
    /// The node still hears these, but they do not hear it.
    pub unreachable: Vec<SocketAddr>,
}

impl Cuts {
    pub fn hears(&self, from: SocketAddr) -> bool {
        self.island.as_ref().is_none_or(|island| island.contains(&from))
    }

    pub fn reaches(&self, to: SocketAddr) -> bool {
        self.hears(to) && !self.unreachable.contains(&to)
    }
}

impl LossyLink {
    pub fn new(mut sockets: Vec<UdpLink>, weather: Weather) -> Self {
        // Loss is drawn for each copy before it is sent, so offload cannot change it.
        sockets.iter_mut().for_each(|socket| socket.set_offload(weather.offload));
        let start = Instant::now();
        Self {
            sockets,
            weather,
            dice: Dice::new(weather),
            hold: Hold::default(),
            start,
            drained_at: start,
            readable: Vec::new(),
            cuts: Cuts::default(),
            traffic: Traffic::default(),
        }
    }

    pub fn ports(&self) -> Vec<u16> {
        self.sockets.iter().filter_map(|socket| Some(socket.local_address().ok()?.port())).collect()
    }

    /// Each entry of the outbox is a send of its own. `sender` tells apart those who share a socket.
    pub fn send(&mut self, socket: usize, sender: usize, outbox: &Outbox) {
        let Self { dice, cuts, traffic, .. } = self;
        let now_ms = self.start.elapsed().as_millis() as u64;
        let survivors =
            outbox.iter().filter(|datagram| cuts.reaches(datagram.to)).map(|datagram| {
                let link = || (sender, datagram.to, addressee(datagram.bytes));
                let (kept, added) = dice.survivors(datagram.copies, now_ms, link);
                traffic.sent += Flow::of(datagram.bytes, datagram.copies);
                traffic.lost += u64::from(datagram.copies - kept);
                traffic.duplicated += u64::from(added);
                Datagram { copies: kept + added, ..datagram }
            });
        self.sockets[socket].send_all(survivors);
    }

    /// Waits no longer than `until`, and takes in what has arrived. Says if `also` is readable.
    pub fn wait(&mut self, until: Option<Instant>, also: BorrowedFd<'_>) -> io::Result<bool> {
        let due = self.hold.next_due_ms().map(|ms| self.start + Duration::from_millis(ms));
        let until = until.into_iter().chain(due).min();
        // Nothing that is still to be read can be due before this. If we are to wake sooner anyway,
        // being woken by its arrival would only add a cost that a real network does not have.
        let delay = Duration::from_millis(self.weather.delay_ms.into());
        let deaf = until.is_some_and(|until| until.max(Instant::now()) < self.drained_at + delay);

        let watched = self.sockets.iter().filter(|_| !deaf).map(AsFd::as_fd);
        self.readable.clear();
        self.readable.extend(self.sockets[0].wait([also].into_iter().chain(watched), until)?);
        // Reading well ahead of time keeps a burst from piling up and then coming out late.
        if !deaf || self.drained_at.elapsed() > delay / 4 {
            self.readable.resize(1 + self.sockets.len(), true);
            self.drain()?;
        }
        Ok(self.readable[0])
    }

    /// Hands over the datagrams that are due.
    pub fn deliver(&mut self, mut each: impl FnMut(SocketAddr, &[u8])) {
        let Self { hold, cuts, traffic, .. } = self;
        let now_ms = self.start.elapsed().as_millis() as u64;
        hold.release(now_ms, |from, bytes| {
            if cuts.hears(from) {
                traffic.received += Flow::of(bytes, 1);
                each(from, bytes);
            }
        });
    }

    fn drain(&mut self) -> io::Result<()> {
        let Self { sockets, dice, hold, start, traffic, .. } = self;
        // Read in this order, the two clocks can make a datagram seem newer but never older.
        let (wall, now) = (SystemTime::now(), Instant::now());
        let now_us = (now - *start).as_micros() as u64;
        let instant = self.weather.longest_delay().is_zero();
        let mut emptied = true;
        for (socket, _) in sockets.iter_mut().zip(&self.readable[1..]).filter(|(_, is)| **is) {
            emptied &= socket.drain(|arrival| {
                let sent_us = match arrival.at.and_then(|at| wall.duration_since(at).ok()) {
                    Some(age) => now_us.saturating_sub(age.as_micros() as u64),
                    None => start.elapsed().as_micros() as u64,
                };
                let due_ms = if instant { 0 } else { dice.due_ms(sent_us + 1) };
                if !hold.insert(now_us / 1000, due_ms, arrival.from, arrival.bytes) {
                    traffic.overflowed += 1;
                }
            })?;
        }
        if emptied {
            self.drained_at = now;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_datagram_is_early_and_all_that_were_not_lost_arrive() {
        let bind = || UdpLink::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (socket, quiet) = (bind(), bind());
        let to = socket.local_address().unwrap();
        let mut link = LossyLink::new(vec![socket], Weather::LARKSPUR);
        let (mut sent_at, mut outbox) = (Vec::new(), Outbox::default());
        let deadline = Instant::now() + Duration::from_secs(30);

        while sent_at.len() < 200 || link.traffic.received.datagrams + link.traffic.lost < 600 {
            assert!(Instant::now() < deadline, "{:?}", link.traffic);
            if sent_at.len() < 200 {
                outbox.clear();
                outbox.push(to, &[sent_at.len() as u8], 3);
                sent_at.push(Instant::now());
                link.send(0, 0, &outbox);
            }
            link.wait(Some(Instant::now() + Duration::from_micros(300)), quiet.as_fd()).unwrap();
            link.deliver(|_, bytes| {
                assert!(sent_at[usize::from(bytes[0])].elapsed() >= Duration::from_millis(20));
            });
        }
        assert!((60..180).contains(&link.traffic.lost), "{:?}", link.traffic);
    }
}
