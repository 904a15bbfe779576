//! Relays that turn hostile and keep their real keys. Each runs the shipped relay, and tampers with
//! the orders that it takes and the replies that it sends. They know our source, and those in one
//! mode collude by making the same choices.

mod agent;
mod compromised;
mod duplicator;
mod flooder;
mod forger;
mod framer;
#[cfg(test)]
mod group_tests;
mod hider;
mod mode;
mod resend_queue;
mod staller;
mod starver;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;

use tallyproof_protocol::{
    Datagram, Node, Outbox, Relay, Time,
    wire::{Aggregate, Down, Frame, Order, Reply, SignedSweep},
};
use tallyproof_registry::{RelayView, SecretKey};

pub use self::{
    agent::{AgentMode, CorruptibleAgent, Stolen},
    mode::Mode,
};
use self::{
    compromised::CompromisedRelay,
    hider::{Hider, Strategy},
};

pub const DEFAULT_FLOOD_MBIT_S: f64 = 20.0;

/// Enough for a lie to survive a lossy link.
const COPIES: u8 = 7;

pub struct Hostile {
    compromised: CompromisedRelay,
    behaviour: Box<dyn Behaviour>,
    honest: Outbox,
}

/// How one mode departs from the protocol. The defaults are what an honest relay does.
trait Behaviour {
    /// Called with each new set of orders from a parent. The shipped relay gets the orders that
    /// this leaves in the list.
    fn on_orders(&mut self, _me: &mut CompromisedRelay, _at: StepContext<'_>, _: &mut Vec<Order>) {}

    /// Called with the replies that the shipped relay wants to send up. Those left in the list are
    /// sent.
    fn on_replies(&mut self, _me: &mut CompromisedRelay, _at: StepContext<'_>, _: &mut Vec<Reply>) {
    }

    /// Every datagram of the shipped relay's leaves through here, after `on_replies`.
    fn send(
        &mut self,
        _me: &mut CompromisedRelay,
        _now: Time,
        datagram: Datagram<'_>,
        out: &mut Outbox,
    ) {
        out.push(datagram.to, datagram.bytes, datagram.copies);
    }

    fn wake(&mut self, _me: &mut CompromisedRelay, _relay: &Relay, _now: Time, _out: &mut Outbox) {}

    fn wake_at(&self) -> Option<Time> {
        None
    }
}

/// The time, the current sweep, and an outbox for datagrams that the mode itself creates.
struct StepContext<'a> {
    now: Time,
    sweep: &'a SignedSweep,
    out: &'a mut Outbox,
}

/// Gives an aggregate a wrong tag, which blames nobody. The querier then orders single receipts.
/// Unlike a flipped bit, a second hostile relay on the route does not undo it.
fn spoil(receipts: &mut Aggregate) {
    receipts.tag = 0;
}

struct Dropper;

impl Behaviour for Dropper {
    fn on_replies(
        &mut self,
        _: &mut CompromisedRelay,
        _: StepContext<'_>,
        replies: &mut Vec<Reply>,
    ) {
        replies.clear();
    }
}

impl Hostile {
    pub fn new(mode: Mode, key: SecretKey, view: RelayView, seed: u64) -> Self {
        Self::with_flood_rate(mode, key, view, seed, DEFAULT_FLOOD_MBIT_S)
    }

    pub fn with_flood_rate(
        mode: Mode,
        key: SecretKey,
        view: RelayView,
        seed: u64,
        flood_mbit_s: f64,
    ) -> Self {
        let hider = |strategy| Box::new(Hider::new(strategy));
        let behaviour: Box<dyn Behaviour> = match mode {
            Mode::Drop => Box::new(Dropper),
            Mode::Stall => Box::<staller::Staller>::default(),
            Mode::Forge => Box::new(forger::Forger),
            Mode::Replay => Box::<forger::Replayer>::default(),
            Mode::Duplicate => Box::<duplicator::Duplicator>::default(),
            Mode::HideMatches => hider(Strategy::Skim),
            Mode::HideOutbreak => hider(Strategy::Outbreak),
            Mode::HideLearned => hider(Strategy::Learned),
            Mode::HideStores => hider(Strategy::Stores),
            Mode::HideProbing => hider(Strategy::Probe),
            Mode::HideFifth => hider(Strategy::Fifth),
            Mode::WithholdContent => Box::new(starver::Starver::Withholding),
            Mode::AlterContent => Box::new(starver::Starver::Altering),
            Mode::Frame => Box::<framer::Framer>::default(),
            Mode::Flood => Box::new(flooder::Flooder::new(flood_mbit_s)),
        };
        Self {
            compromised: CompromisedRelay::new(key, view, seed),
            behaviour,
            honest: Outbox::default(),
        }
    }

    pub fn receive(
        &mut self,
        relay: &mut Relay,
        now: Time,
        from: SocketAddr,
        datagram: &[u8],
        out: &mut Outbox,
    ) {
        let (me, Some(frame)) = (&mut self.compromised, Frame::parse(datagram)) else { return };
        if me.is_copy(frame) {
            return;
        }
        match me.open_orders(frame) {
            None => relay.receive(now, from, datagram, &mut self.honest),
            Some((link, sweep, mut orders)) => {
                self.behaviour.on_orders(me, StepContext { now, sweep: &sweep, out }, &mut orders);
                let (message, mut bytes) =
                    (Down::Orders { sweep: sweep.id(), orders: orders.into() }, Vec::new());
                link.key.write(&mut bytes, frame.kind, frame.id, &message, frame.sweep);
                relay.receive(now, from, &bytes, &mut self.honest);
            }
        }
        self.tamper(now, out);
    }

    pub fn wake(&mut self, relay: &mut Relay, now: Time, out: &mut Outbox) {
        relay.wake(now, &mut self.honest);
        self.tamper(now, out);
        if self.behaviour.wake_at().is_some_and(|due| due <= now) {
            self.behaviour.wake(&mut self.compromised, relay, now, out);
        }
    }

    pub fn wake_at(&self, relay: &Relay) -> Option<Time> {
        relay.wake_at().into_iter().chain(self.behaviour.wake_at()).min()
    }

    fn tamper(&mut self, now: Time, out: &mut Outbox) {
        let me = &mut self.compromised;
        for datagram in self.honest.iter() {
            let Some((sweep, mut replies)) = me.open_own_replies(datagram) else {
                self.behaviour.send(me, now, datagram, out);
                continue;
            };
            self.behaviour.on_replies(me, StepContext { now, sweep: &sweep, out }, &mut replies);
            let mut left = Outbox::default();
            me.send_up(&sweep, &replies, &mut left);
            for it in left.iter() {
                self.behaviour.send(me, now, Datagram { copies: datagram.copies, ..it }, out);
            }
        }
        self.honest.clear();
    }
}
