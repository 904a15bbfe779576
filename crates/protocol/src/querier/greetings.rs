//! Passes greetings between two machines with one key, as a relay does. So they find each other where
//! they share no relay: when one is on a tunnel, or the fleet has none.

use std::{collections::HashMap, net::SocketAddr, time::Duration};

use tallyproof_registry::AgentId;

use crate::{
    Outbox, Time,
    relay::Elsewhere,
    wire::{DIRECT, Greeting, Kind, LinkKey, ToAgent, tunnel_owner},
};

/// A machine that still runs has knocked or greeted again long before this.
const KEPT_FOR: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Greetings {
    /// Where else than on its path each key has lately been used, and when it last was.
    elsewhere: HashMap<AgentId, (Elsewhere, Time)>,
    pruned_at: Time,
}

impl Greetings {
    /// Takes an address that has used the key. Unless the host's `path` leads there, it may be a second machine's.
    pub fn note(&mut self, now: Time, agent: AgentId, path: Option<SocketAddr>, other: SocketAddr) {
        if now - self.pruned_at > KEPT_FOR {
            self.elsewhere.retain(|_, it| now - it.1 < KEPT_FOR);
            self.pruned_at = now;
        }
        if path != Some(other) {
            let (elsewhere, noted_at) = self.elsewhere.entry(agent).or_default();
            path.into_iter().for_each(|it| elsewhere.forget(it));
            elsewhere.note(other);
            *noted_at = now;
        }
    }

    /// Sends a greeting to one other address, once, so that it amplifies no flood. All the tunnels of a
    /// key have one address, so one that came by a tunnel also goes back there.
    pub fn pass_on(
        &mut self,
        now: Time,
        (agent, key, from): (AgentId, &LinkKey, SocketAddr),
        (path, greeting): (Option<SocketAddr>, Greeting),
        out: &mut Outbox,
    ) {
        self.note(now, agent, path, from);
        let elsewhere = || self.elsewhere.get_mut(&agent)?.0.next_but(from);
        let other = path.filter(|&it| it != from).or_else(elsewhere);
        let message = ToAgent::Greeting { relay: DIRECT, greeting };
        for to in other.into_iter().chain(tunnel_owner(from).map(|_| from)) {
            out.write(to, 1, |to| key.write(to, Kind::ToAgent, agent.0, &message, &[]));
        }
    }
}
