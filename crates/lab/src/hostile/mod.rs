//! Relays that turn hostile and keep their real keys. Each runs the shipped relay, watches what it
//! is sent, and tampers with what it would have sent. They know our source, and those in one mode
//! collude by making the same choices.

mod agent;
mod dropper;
mod duplicator;
mod echoes;
mod flooder;
mod forger;
mod framer;
mod hider;
mod insider;
mod mode;
mod replayer;
mod skimmer;
mod staller;

use std::net::SocketAddr;

use tallyproof_protocol::{
    Datagram, Node, Outbox, Relay, Time,
    wire::{Frame, Kind, News, Up},
};
use tallyproof_registry::{Chart, SecretKey};

use self::insider::{Insider, Sighting};
pub use self::{
    agent::{AgentMode, CorruptibleAgent},
    mode::Mode,
};

pub const DEFAULT_FLOOD_MBIT_S: f64 = 20.0;

pub struct Hostile {
    insider: Insider,
    conduct: Box<dyn Conduct>,
    honest: Outbox,
}

/// How one mode departs from the protocol. The defaults are what an honest relay does.
trait Conduct {
    /// A parent has brought a round of a query for the first time.
    fn on_wave(&mut self, _me: &mut Insider, _now: Time, _query: &Sighting, _out: &mut Outbox) {}

    fn on_news_from_child(&mut self, _me: &mut Insider, _up: Up, _out: &mut Outbox) {}

    /// The shipped relay wants to send `up` to a parent, as `datagram`.
    fn report(&mut self, me: &mut Insider, now: Time, _: Up, it: Datagram<'_>, out: &mut Outbox) {
        self.send(me, now, it, out);
    }

    /// The shipped relay wants to send anything else.
    fn send(&mut self, _me: &mut Insider, _now: Time, datagram: Datagram<'_>, out: &mut Outbox) {
        out.push(datagram.to, datagram.bytes, datagram.copies);
    }

    fn wake(&mut self, _me: &mut Insider, _relay: &Relay, _now: Time, _out: &mut Outbox) {}

    fn wake_at(&self) -> Option<Time> {
        None
    }
}

impl Hostile {
    pub fn new(mode: Mode, key: SecretKey, chart: Chart, seed: u64) -> Self {
        Self::with_flood_rate(mode, key, chart, seed, DEFAULT_FLOOD_MBIT_S)
    }

    pub fn with_flood_rate(
        mode: Mode,
        key: SecretKey,
        chart: Chart,
        seed: u64,
        flood_mbit_s: f64,
    ) -> Self {
        let conduct: Box<dyn Conduct> = match mode {
            Mode::Drop => Box::new(dropper::Dropper),
            Mode::Stall => Box::<staller::Staller>::default(),
            Mode::Forge => Box::<forger::Forger>::default(),
            Mode::Replay => Box::<replayer::Replayer>::default(),
            Mode::Duplicate => Box::<duplicator::Duplicator>::default(),
            Mode::HideMatches => Box::<hider::Hider>::default(),
            Mode::HideHighRanks => Box::new(skimmer::Skimmer),
            Mode::Frame => Box::<framer::Framer>::default(),
            Mode::Flood => Box::new(flooder::Flooder::new(flood_mbit_s)),
        };
        Self { insider: Insider::new(key, chart, seed), conduct, honest: Outbox::default() }
    }

    pub fn receive(
        &mut self,
        relay: &mut Relay,
        now: Time,
        from: SocketAddr,
        datagram: &[u8],
        out: &mut Outbox,
    ) {
        let me = &mut self.insider;
        if let Some(frame) = Frame::parse(datagram) {
            if let Some(query) = me.watch(now, frame) {
                self.conduct.on_wave(me, now, &query, out);
            } else if let Some(up) = me.open_from_child(frame) {
                self.conduct.on_news_from_child(me, up, out);
            }
        }
        relay.receive(now, from, datagram, &mut self.honest);
        self.tamper(now, out);
    }

    pub fn wake(&mut self, relay: &mut Relay, now: Time, out: &mut Outbox) {
        relay.wake(now, &mut self.honest);
        self.tamper(now, out);
        if self.conduct.wake_at().is_some_and(|due| due <= now) {
            self.conduct.wake(&mut self.insider, relay, now, out);
        }
    }

    pub fn wake_at(&self, relay: &Relay) -> Option<Time> {
        relay.wake_at().into_iter().chain(self.conduct.wake_at()).min()
    }

    fn tamper(&mut self, now: Time, out: &mut Outbox) {
        for datagram in self.honest.iter() {
            match self.insider.open_own_report(datagram) {
                Some(up) => self.conduct.report(&mut self.insider, now, up, datagram, out),
                None => self.conduct.send(&mut self.insider, now, datagram, out),
            }
        }
        self.honest.clear();
    }
}

/// The witnesses that a relay offers as its own.
fn witnesses(up: &Up) -> &[tallyproof_sketch::Witness] {
    match &up.news {
        News::Report { report, .. } => &report.witnesses,
        News::Accusation(_) => &[],
    }
}

fn frame_of_kind(datagram: &[u8], kind: Kind) -> Option<Frame<'_>> {
    Frame::parse(datagram).filter(|frame| frame.kind == kind)
}
