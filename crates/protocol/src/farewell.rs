//! A notice of switching off in one datagram, on the path with no relay.
//!
//! A notice over HTTPS costs a querier a handshake and a signature, which is too much when a chain's
//! stores close in one instant. A *farewell* costs it one MAC. It is saved as the same notice, and
//! acknowledged only then, so no sweep knows the difference.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, Credentials};

use crate::{
    Node, Outbox, Time, Topology,
    wire::{Frame, Kind, LinkKey},
};

/// A store's hosts may all send at once, on a narrow uplink. At 20% loss, 96% get through at first.
const COPIES: u8 = 2;

/// The queue of a DSL line holds those copies for about this many hosts. In a larger store each try is one
/// copy, at a moment of its own within the pause, so that the line is never idle and seldom full.
const CROWD: u32 = 200;

/// About as long as a querier takes to save one and to say so.
const RETRY_AFTER: Duration = Duration::from_millis(350);

/// Two dead queriers may cost two of these. Sweeps wait 1.6 s for a silent store.
const TRIES: u8 = 4;

/// Anyone on the way can record one. It holds for one run and one serial, so that gains them nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Farewell {
    /// One more than that of the host's last notice.
    pub serial: u32,
    /// The run that is ending, which must have leave.
    pub run: u32,
    /// The last turn that the run has drawn.
    pub turn: u64,
}

/// An agent that has stopped answering. It tells one querier after another, until one has saved that.
pub struct Leaver {
    agent: AgentId,
    /// During a rotation, it does not know which key each querier has in force.
    keys: Vec<LinkKey>,
    farewell: Farewell,
    queriers: Vec<SocketAddr>,
    tries: u8,
    began_at: Time,
    is_in_crowd: bool,
    /// `None` once it has finished.
    wake_at: Option<Time>,
    is_saved: bool,
}

impl Leaver {
    /// Hosts begin at different `queriers`, so that those share the work.
    pub fn new(
        now: Time,
        credentials: &Credentials,
        farewell: Farewell,
        queriers: Vec<SocketAddr>,
    ) -> Self {
        let keys = [credentials.keys].into_iter().chain(credentials.newer_keys);
        let mut leaver = Self {
            agent: credentials.agent,
            keys: keys.map(|it| LinkKey::direct(&it.agent_secret)).collect(),
            farewell,
            tries: 0,
            began_at: now,
            is_in_crowd: credentials.store_config.seats > CROWD,
            wake_at: None,
            queriers,
            is_saved: false,
        };
        leaver.wake_at = (!leaver.queriers.is_empty()).then(|| leaver.next_try_at());
        leaver
    }

    /// After the last, this is when to give up. The hosts come in another order each time, or a full
    /// queue would always drop the same ones.
    fn next_try_at(&self) -> Time {
        let draw = blake3::hash(&[&self.agent.0.to_be_bytes()[..], &[self.tries]].concat());
        let share = if self.tries == TRIES { u8::MAX } else { draw.as_bytes()[0] };
        let own = RETRY_AFTER * u32::from(share) * u32::from(self.is_in_crowd) / 256;
        self.began_at + RETRY_AFTER * self.tries.into() + own
    }

    /// If it has finished without this, the host must give notice over HTTPS.
    pub fn is_saved(&self) -> bool {
        self.is_saved
    }
}

impl Node for Leaver {
    fn receive(&mut self, _: Time, _: SocketAddr, datagram: &[u8], _: &mut Outbox) {
        let frame = Frame::parse(datagram).filter(|it| it.kind == Kind::FarewellSaved);
        if frame.is_some_and(|it| self.keys.iter().any(|key| key.open(it) == Some(self.farewell))) {
            (self.is_saved, self.wake_at) = (true, None);
        }
    }

    fn wake(&mut self, now: Time, out: &mut Outbox) {
        if self.wake_at.take_if(|at| *at <= now).is_none() || self.tries == TRIES {
            return;
        }
        let to =
            self.queriers[(self.agent.index() + usize::from(self.tries)) % self.queriers.len()];
        for key in &self.keys {
            out.write(to, if self.is_in_crowd { 1 } else { COPIES }, |it| {
                key.write(it, Kind::Farewell, self.agent.0, &self.farewell, &[])
            });
        }
        self.tries += 1;
        self.wake_at = Some(self.next_try_at());
    }

    fn wake_at(&self) -> Option<Time> {
        self.wake_at
    }
}

/// The authentic farewells that have reached a querier, with where each came from. A host has one at
/// most, so no flood can fill this, and a recorded one cannot displace a later one.
#[derive(Default)]
pub struct Farewells(BTreeMap<AgentId, (Farewell, SocketAddr)>);

impl Farewells {
    pub(crate) fn take(
        &mut self,
        topology: &Topology,
        from: SocketAddr,
        frame: Frame<'_>,
    ) -> Option<()> {
        let agent = AgentId(frame.id);
        let farewell = topology.direct_key(agent)?.open(frame)?;
        let held = self.0.entry(agent).or_insert((farewell, from));
        if held.0 < farewell {
            *held = (farewell, from);
        }
        Some(())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (AgentId, Farewell)> {
        self.0.iter().map(|(&agent, &(farewell, _))| (agent, farewell))
    }

    /// Replies to those that `is_saved` finds in the ledger.
    pub fn acknowledge(
        &self,
        topology: &Topology,
        is_saved: impl Fn(AgentId, Farewell) -> bool,
        out: &mut Outbox,
    ) {
        for (&agent, (farewell, from)) in self.0.iter().filter(|it| is_saved(*it.0, it.1.0)) {
            let Some(key) = topology.direct_key(agent) else { continue };
            out.write(*from, COPIES, |it| {
                key.write(it, Kind::FarewellSaved, agent.0, farewell, &[])
            });
        }
    }
}
