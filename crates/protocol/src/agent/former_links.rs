//! The relays and IDs that a host had before it or its store was moved.
//!
//! A copy of its disk from that time greets there, unless it reaches a querier. So the host greets
//! there too, often enough to keep its NAT open.

use rand::RngExt;
use tallyproof_registry::{AgentId, Neighbour, RelayId};

use super::{Agent, twins::Way, uplink::Uplink};
use crate::{
    Outbox, Time,
    tuning::TUNING,
    wire::{Frame, FromAgent, Greeting, knock_every},
};

pub struct FormerLinks {
    links: Vec<(AgentId, Uplink)>,
    pub greet_at: Time,
}

impl FormerLinks {
    pub fn send(&self, greeting: &FromAgent, copies: u8, out: &mut Outbox) {
        self.links.iter().for_each(|(agent, link)| link.send(*agent, greeting, copies, out));
    }
}

impl Agent {
    /// Takes the links that an older copy of this host's disk would have in place of its own.
    pub fn set_former_links(&mut self, links: Vec<(AgentId, Neighbour)>) {
        let greet_at = Time::default();
        let link =
            |(agent, relay)| Some((agent, Uplink::new(&self.key, relay, greet_at, &mut self.rng)?));
        let links = Vec::from_iter(links.into_iter().filter_map(link));
        self.former = (!links.is_empty()).then(|| FormerLinks { links, greet_at }.into());
        self.set_timer();
    }

    pub(super) fn keep_former_links_open(&mut self, now: Time, out: &mut Outbox) -> Option<()> {
        self.former.as_ref().filter(|it| it.greet_at <= now)?;
        let greeting = FromAgent::Greeting(self.twins().opening());
        let (former, config) = (self.former.as_mut()?, &self.credentials.store_config);
        let keepalive = std::time::Duration::from_secs(config.keepalive_s.max(1).into());
        let pause = knock_every(config.seats).min(keepalive);
        former.greet_at = now + pause.mul_f64(self.rng.random_range(0.75..1.0));
        former.send(&greeting, 1, out);
        Some(())
    }

    /// `None` unless it came over a former link.
    pub(super) fn take_former_greeting(
        &mut self,
        now: Time,
        frame: Frame<'_>,
        (relay, greeting): (RelayId, Greeting),
        out: &mut Outbox,
    ) -> Option<()> {
        let at = self.former.as_ref()?.links.iter().position(|(agent, link)| {
            agent.0 == frame.id && link.relay.relay == relay && link.key.verifies(frame)
        })?;
        if let Some(reply) = self.twins().take(now, Way::FormerRelay(at), greeting) {
            let (agent, link) = &self.former.as_ref()?.links[at];
            link.send(*agent, &FromAgent::Greeting(reply), TUNING.copies, out);
        }
        self.set_timer();
        Some(())
    }
}
