//! Answers hunts: over the direct path, or by a call over HTTPS when a sweep summons this host.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use tallyproof_api::client::Client;
use tallyproof_daemon::background_fetch::{self, BackgroundFetch};
use tallyproof_daemon::hunts::{Next, call};
use tallyproof_facts::Watcher;
use tallyproof_hunts::{Answerer, Ask, Caller, Compiler, Responder, answer_each};
use tallyproof_net::Waker;
use tallyproof_protocol::{Agent, Node, Outbox, Time};
use tallyproof_registry::SecretKey;

/// One querier sends one request at a time, in a few copies.
const MAX_WAITING: usize = 16;

pub struct HuntAnswerer {
    responder: Responder,
    /// Requests that have come in this turn of the driver.
    waiting: Vec<(SocketAddr, Vec<u8>)>,
    caller: Caller,
    /// With what the call is to answer.
    calling: Option<(BackgroundFetch<Next>, Vec<Ask>)>,
    key: SecretKey,
    waker: Waker,
}

/// A node whose hunts' requests are put aside, so that any sweep that came with them goes first.
pub struct Hunted<'a, N>(pub N, pub &'a mut HuntAnswerer);

impl HuntAnswerer {
    pub fn new(key: SecretKey, waker: Waker) -> Self {
        let (responder, waiting, caller, calling) = Default::default();
        Self { responder, waiting, caller, calling, key, waker }
    }

    pub fn due(&self, now: Time) -> Option<Instant> {
        match &self.calling {
            Some((fetch, _)) => fetch.due(),
            None => Some(Instant::now() + (self.caller.due()? - now)),
        }
    }

    /// The agent's facts must be up to date.
    pub fn update(
        &mut self,
        now: Time,
        (agent, watcher): (&Agent, &Watcher),
        queriers: &background_fetch::Caller,
        out: &mut Outbox,
    ) {
        let Self { responder, waiting, caller, calling, key, waker } = self;
        let (sign, compiler) = (|text: &[u8]| key.sign(text), &mut Compiler::default());
        let host = Answerer { agent, sign: &sign, is_awaiting: &|fact| watcher.is_awaiting(fact) };
        for (from, datagram) in waiting.drain(..) {
            responder.receive((from, &datagram), host, compiler, out);
        }
        let begin = || BackgroundFetch::new(queriers.clone(), waker.clone(), Duration::ZERO);
        caller.listen(agent, rand::random);
        if calling.is_none() && caller.take_due(now) {
            *calling = Some((begin(), Vec::new()));
        }
        let Some((fetch, asks)) = calling else { return };
        let Some(outcome) = fetch.poll(|_| {
            let replies = answer_each(host, compiler, asks);
            move |client: &Client| call(client, &replies)
        }) else {
            return;
        };
        *calling = None;
        let warn = |error: &_| tracing::warn!("cannot answer the open hunts: {error:#}");
        match outcome.inspect_err(warn).unwrap_or_else(|_| Next::after_failure()) {
            Next::Answer(asks) => *calling = Some((begin(), asks)),
            Next::CallIn(pause) => caller.call_by(now + pause),
            Next::Nothing => {}
        }
    }
}

impl<N: Node> Node for Hunted<'_, N> {
    fn receive(&mut self, now: Time, from: SocketAddr, datagram: &[u8], out: &mut Outbox) {
        if !Responder::takes(datagram) {
            self.0.receive(now, from, datagram, out);
        } else if self.1.waiting.len() < MAX_WAITING {
            self.1.waiting.push((from, datagram.into()));
        }
    }

    fn wake(&mut self, now: Time, out: &mut Outbox) {
        self.0.wake(now, out);
    }

    fn wake_at(&self) -> Option<Time> {
        self.0.wake_at()
    }
}
