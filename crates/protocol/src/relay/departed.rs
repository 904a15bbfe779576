//! The agents that a relay has stopped serving. A copy of such an agent's disk that reaches no querier
//! knows no other ID or relay, so this is the only place where its original can meet it.

use std::{collections::BTreeMap, net::SocketAddr};

use tallyproof_registry::{AgentId, PublicKey, RelayView};

use super::{Contact, Relay, stores::AgentLink};
use crate::{
    Outbox,
    wire::{Frame, FromAgent, LinkKey},
};

/// Beyond this many IDs, the lowest are forgotten.
const MAX_DEPARTED: usize = 1 << 16;

/// A restore can give one ID to several keys in turn.
#[derive(Default)]
pub struct Departed(BTreeMap<AgentId, Vec<(PublicKey, AgentLink)>>);

impl Departed {
    /// Adds the agents that only the `old` view serves, with their `contacts` under it.
    pub fn note(&mut self, old: &RelayView, contacts: Vec<(AgentId, Contact)>, new: &RelayView) {
        let (staying, contacts) = (BTreeMap::from_iter(served(new)), BTreeMap::from_iter(contacts));
        for it in served(old).filter(|(id, key)| staying.get(id) != Some(key)) {
            self.add(it, contacts.get(&it.0));
        }
    }

    fn add(&mut self, (agent, key): (AgentId, PublicKey), contact: Option<&Contact>) {
        let known = self.0.entry(agent).or_default();
        if known.iter().all(|it| it.0 != key) {
            known.reserve_exact(1);
            let (_, link) = known.push_mut((key, AgentLink::new(agent)));
            contact.into_iter().for_each(|it| link.note_elsewhere(it.address));
        }
        if self.0.len() > MAX_DEPARTED {
            self.0.pop_first();
        }
    }
}

fn served(view: &RelayView) -> impl Iterator<Item = (AgentId, PublicKey)> {
    let agents = view.stores.iter().flat_map(|it| &it.agents);
    agents.filter_map(|&(agent, _)| Some((agent, view.agent_key(agent)?)))
}

impl Relay {
    /// The agents that it has stopped serving, to be saved.
    pub fn departed(&self) -> Vec<(AgentId, PublicKey)> {
        let all = self.departed.0.iter();
        all.flat_map(|(&agent, keys)| keys.iter().map(move |it| (agent, it.0))).collect()
    }

    pub fn restore_departed(&mut self, saved: Vec<(AgentId, PublicKey)>) {
        saved.into_iter().for_each(|it| self.departed.add(it, None));
    }

    /// Takes a view that [contradicts](RelayView::contradicts) its own, and keeps only what it saves.
    pub fn start_afresh(&mut self, view: RelayView, seed: u64) {
        let old = std::mem::replace(self, Self::new(self.key.clone(), view, seed));
        self.restore(old.contacts());
        self.restore_replay_window(&old.replay_window());
        self.departed = old.departed;
        self.departed.note(&old.view, old.stores.contacts(), &self.view);
    }

    /// Passes on a departed agent's greeting. A run with leave sends only hellos, which show where to greet it.
    pub(super) fn take_from_departed(
        &mut self,
        from: SocketAddr,
        frame: Frame<'_>,
        out: &mut Outbox,
    ) -> Option<()> {
        let known = self.departed.0.get_mut(&AgentId(frame.id))?;
        let greeting = match frame.peek()? {
            FromAgent::Greeting(greeting) => Some(greeting),
            FromAgent::Hello { .. } => None,
            _ => return None,
        };
        let link = known.iter_mut().find_map(|(key, link)| {
            link.key = link.key.or_else(|| LinkKey::between(&self.key, key));
            link.key?.verifies(frame).then_some(link)
        })?;
        link.note_elsewhere(from);
        link.pass_on(from, self.view.relay, greeting?, out)
    }
}
