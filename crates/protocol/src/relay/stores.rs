//! A relay's links to the agents of the stores that it serves.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use tallyproof_registry::{AgentId, Chart, RelayId, SecretKey, StoreId};

use crate::{
    Time,
    wire::{Cookie, Frame, FromAgent, LinkKey, Welcome},
};

const WELCOME_GAP: Duration = Duration::from_millis(100);

/// A larger store is swept in parts, each in its own turn. In one burst it would hold up its relays,
/// and overrun its own link.
const MAX_AGENTS_PER_PART: usize = 256;

#[derive(Default)]
pub struct Stores {
    pub parts: Vec<Part>,
    /// Each agent's part and its position there.
    places: BTreeMap<AgentId, (usize, usize)>,
}

/// A store, and which part of it.
pub type PartId = (StoreId, u32);

/// The agents of one store that are asked together. All its relays divide it alike.
pub struct Part {
    pub id: PartId,
    pub other_relays: Vec<RelayId>,
    /// Apart from their links, because a narrow wave ranks them all and sends to few.
    pub agents: Vec<AgentId>,
    links: Vec<Link>,
    /// Where this relay starts asking. Its fellows start elsewhere, so that a store's link, if it
    /// overflows for a moment, does not lose all that was sent to the same agents.
    pub first: usize,
}

#[derive(Clone, Copy, Default)]
struct Link {
    /// Worked out when first needed, so that a relay starts at once.
    key: Option<(LinkKey, Cookie)>,
    address: Option<SocketAddr>,
    next_welcome_at: Time,
}

impl Part {
    /// How to reach the agent at this position, if it has ever said hello.
    pub fn route(&self, at: usize) -> Option<(SocketAddr, Cookie)> {
        let link = &self.links[at];
        Some((link.address?, link.key?.1))
    }
}

impl Stores {
    /// Keeps what is known of the agents that are still served.
    pub fn update(&mut self, chart: &Chart) {
        let old = std::mem::take(self);
        let known = |agent| old.places.get(&agent).map(|&(part, at)| old.parts[part].links[at]);
        for served in &chart.stores {
            let size = served.agents.len().max(1);
            let part_size = size.div_ceil(size.div_ceil(MAX_AGENTS_PER_PART));
            let place = served.relays.iter().position(|&r| r == chart.relay).unwrap_or(0);
            let ids: Vec<_> = served.agents.iter().map(|&(agent, _)| agent).collect();
            for (number, agents) in (0..).zip(ids.chunks(part_size)) {
                let at = self.parts.len();
                self.places.extend(agents.iter().zip(0..).map(|(&agent, n)| (agent, (at, n))));
                self.parts.push(Part {
                    id: (served.store, number),
                    other_relays: served
                        .relays
                        .iter()
                        .copied()
                        .filter(|&r| r != chart.relay)
                        .collect(),
                    first: agents.len() * place / served.relays.len().max(1),
                    agents: agents.to_vec(),
                    links: agents.iter().map(|&agent| known(agent).unwrap_or_default()).collect(),
                });
            }
        }
    }

    pub fn of(&self, agent: AgentId) -> Option<&Part> {
        self.places.get(&agent).map(|&(part, _)| &self.parts[part])
    }

    pub fn addresses(&self) -> Vec<(AgentId, SocketAddr)> {
        let links = self.parts.iter().flat_map(|part| part.agents.iter().zip(&part.links));
        links.filter_map(|(&agent, link)| Some((agent, link.address?))).collect()
    }

    pub fn restore(&mut self, key: &SecretKey, chart: &Chart, agent: AgentId, address: SocketAddr) {
        if let Some((link, _)) = self.keyed(key, chart, agent) {
            link.address.get_or_insert(address);
        }
    }

    /// The message, if it is from one of our agents, which is then known to be at `from`.
    pub fn open(
        &mut self,
        key: &SecretKey,
        chart: &Chart,
        from: SocketAddr,
        frame: Frame<'_>,
    ) -> Option<(FromAgent, LinkKey)> {
        let (link, key) = self.keyed(key, chart, AgentId(frame.id))?;
        let message = key.open(frame)?;
        link.address = Some(from);
        Some((message, key))
    }

    /// False for the copies of a hello that has just been answered, and so for a flood of them.
    pub fn should_welcome(&mut self, now: Time, agent: AgentId) -> bool {
        let due = self.link(agent).filter(|link| link.next_welcome_at <= now);
        due.map(|link| link.next_welcome_at = now + WELCOME_GAP).is_some()
    }

    fn link(&mut self, agent: AgentId) -> Option<&mut Link> {
        self.places.get(&agent).map(|&(part, at)| &mut self.parts[part].links[at])
    }

    fn keyed(
        &mut self,
        own: &SecretKey,
        chart: &Chart,
        agent: AgentId,
    ) -> Option<(&mut Link, LinkKey)> {
        let link = self.link(agent)?;
        if link.key.is_none() {
            let key = LinkKey::between(own, &chart.agent_key(agent)?)?;
            link.key = Some((key, key.cookie()));
        }
        let (key, _) = link.key?;
        Some((link, key))
    }
}

/// Asks for the next hello on this relay's own beat, which `relay` staggers against the others'.
pub fn welcome(now: Time, relay: RelayId, keepalive_s: u16) -> Welcome {
    let period_ms = u64::from(keepalive_s.max(1)) * 1000;
    let now_ms = (now + Duration::from_millis(u64::from(relay.0) * 7919)).micros / 1000;
    let soonest_ms = period_ms / 10;
    Welcome { next_hello_ms: (soonest_ms + period_ms - (now_ms + soonest_ms) % period_ms) as u32 }
}
