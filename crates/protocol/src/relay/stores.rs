//! A relay's dealings with the agents of the stores that it serves.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use tallyproof_registry::{AgentId, Chart, RelayId, SecretKey, StoreId};
use tallyproof_sketch::{Cutoff, QueryId, Rank};

use crate::{
    Outbox, Signed, Time, Wave, copies,
    wire::{self, Ask, Cookie, Frame, FromAgent, LinkKey, Welcome},
};

/// How many agents in each store are sent the first wave whatever their rank, to find out which
/// of the store's other relays are not delivering. All its relays choose the same ones.
const SCOUTS: usize = 4;

/// One scout misses a working path by chance too often to be believed alone.
const SCOUTS_THAT_CONVINCE: usize = 2;

const WELCOME_GAP: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Stores {
    stores: Vec<Store>,
    /// Each agent's store and its position there.
    places: BTreeMap<AgentId, (usize, usize)>,
}

struct Store {
    id: StoreId,
    other_relays: Vec<RelayId>,
    members: Vec<Member>,
}

struct Member {
    agent: AgentId,
    /// Worked out when first needed, so that a relay starts at once.
    link: Option<(LinkKey, Cookie)>,
    address: Option<SocketAddr>,
    next_welcome_at: Time,
}

/// How far one query has been put to the agents.
#[derive(Default)]
pub struct Sweep {
    /// The latest wave's query, width and bytes.
    wave: Option<(QueryId, Cutoff, Vec<u8>)>,
    stores: BTreeMap<StoreId, StoreSweep>,
    pub is_due: bool,
}

#[derive(Default)]
struct StoreSweep {
    asked: Option<Cutoff>,
    /// Each scout, and the relays that it has missed.
    scouts: Vec<(AgentId, Vec<RelayId>)>,
}

impl Stores {
    /// Keeps what is known of the agents that are still served.
    pub fn update(&mut self, chart: &Chart) {
        let old = std::mem::take(self).stores.into_iter().flat_map(|store| store.members);
        let mut old: BTreeMap<_, _> = old.map(|member| (member.agent, member)).collect();
        for (at, served) in chart.stores.iter().enumerate() {
            let member = |&agent: &AgentId| {
                old.remove(&agent).unwrap_or(Member {
                    agent,
                    link: None,
                    address: None,
                    next_welcome_at: Time::default(),
                })
            };
            let other_relays =
                served.relays.iter().copied().filter(|&r| r != chart.relay).collect();
            let members = served.agents.iter().map(member).collect();
            self.stores.push(Store { id: served.store, other_relays, members });
            self.places.extend(served.agents.iter().zip(0..).map(|(&agent, n)| (agent, (at, n))));
        }
    }

    pub fn addresses(&self) -> Vec<(AgentId, SocketAddr)> {
        let members = self.stores.iter().flat_map(|store| &store.members);
        members.filter_map(|member| Some((member.agent, member.address?))).collect()
    }

    pub fn restore(&mut self, key: &SecretKey, chart: &Chart, agent: AgentId, address: SocketAddr) {
        if let Some((member, _)) = self.linked(key, chart, agent) {
            member.address.get_or_insert(address);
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
        let (member, link) = self.linked(key, chart, AgentId(frame.id))?;
        let message = link.open(frame)?;
        member.address = Some(from);
        Some((message, link))
    }

    /// False for the copies of a hello that has just been answered, and so for a flood of them.
    pub fn should_welcome(&mut self, now: Time, agent: AgentId) -> bool {
        let Some(&(store, at)) = self.places.get(&agent) else { return false };
        let next = &mut self.stores[store].members[at].next_welcome_at;
        let is_due = *next <= now;
        if is_due {
            *next = now + WELCOME_GAP;
        }
        is_due
    }

    /// If that leaves fewer paths into the scout's store, the store is asked again, more loudly.
    pub fn take_missing(&self, sweep: &mut Sweep, scout: AgentId, mut relays: Vec<RelayId>) {
        let Some(&(at, _)) = self.places.get(&scout) else { return };
        let store = &self.stores[at];
        let Some(state) = sweep.stores.get_mut(&store.id) else { return };
        let before = state.copies(store);
        let unheard = |(agent, missed): &&mut (_, Vec<_>)| *agent == scout && missed.is_empty();
        if let Some((_, missed)) = state.scouts.iter_mut().find(unheard) {
            relays.retain(|relay| store.other_relays.contains(relay));
            *missed = relays;
        }
        if state.copies(store) > before {
            (state.asked, sweep.is_due) = (None, true);
        }
    }

    /// Sends each agent the waves that newly cover it, together where they fit in one datagram.
    pub fn ask(&self, sweeps: &mut [&mut Sweep], out: &mut Outbox) {
        for store in &self.stores {
            let plans: Vec<_> = sweeps.iter_mut().filter_map(|sweep| sweep.plan(store)).collect();
            let mut waves = Vec::new();
            for member in &store.members {
                let (Some((_, cookie)), Some(address)) = (member.link, member.address) else {
                    continue;
                };
                let mut copies = 0;
                waves.clear();
                for plan in &plans {
                    let rank = Rank::of(&plan.query, member.agent);
                    if plan.scouts.is_some_and(|scouts| scouts.covers(rank)) {
                        out.write(address, plan.copies, |buffer| {
                            let ask = Ask { cookie, scout: true };
                            wire::write_ask(buffer, member.agent, ask, &[plan.bytes]);
                        });
                    } else if plan.width.covers(rank) && !plan.asked.is_some_and(|a| a.covers(rank))
                    {
                        waves.push(plan.bytes);
                        copies = copies.max(plan.copies);
                    }
                }
                let mut rest = waves.as_slice();
                while !rest.is_empty() {
                    out.write(address, copies, |buffer| {
                        rest = wire::write_ask(
                            buffer,
                            member.agent,
                            Ask { cookie, scout: false },
                            rest,
                        );
                    });
                }
            }
        }
        sweeps.iter_mut().for_each(|sweep| sweep.is_due = false);
    }

    fn linked(
        &mut self,
        key: &SecretKey,
        chart: &Chart,
        agent: AgentId,
    ) -> Option<(&mut Member, LinkKey)> {
        let &(store, at) = self.places.get(&agent)?;
        let member = &mut self.stores[store].members[at];
        if member.link.is_none() {
            let link = LinkKey::between(key, &chart.agent_key(agent)?)?;
            member.link = Some((link, link.cookie()));
        }
        let (link, _) = member.link?;
        Some((member, link))
    }
}

/// Asks for the next hello on this relay's own beat, which `relay` staggers against the others'.
pub fn welcome(now: Time, relay: RelayId, keepalive_s: u16) -> Welcome {
    let period_ms = u64::from(keepalive_s.max(1)) * 1000;
    let now_ms = (now + Duration::from_millis(u64::from(relay.0) * 7919)).micros / 1000;
    let soonest_ms = period_ms / 10;
    Welcome { next_hello_ms: (soonest_ms + period_ms - (now_ms + soonest_ms) % period_ms) as u32 }
}

/// Whom one query is about to be put to, in one store.
struct Plan<'a> {
    query: QueryId,
    bytes: &'a [u8],
    asked: Option<Cutoff>,
    width: Cutoff,
    scouts: Option<Cutoff>,
    copies: u8,
}

impl Sweep {
    pub fn begin_round(&mut self, signed: &Signed<Wave>) {
        let Wave { query, width, again, .. } = &signed.content;
        if *again {
            self.stores.values_mut().for_each(|store| store.asked = None);
        }
        (self.wave, self.is_due) = (Some((query.id, *width, signed.to_bytes())), true);
    }

    /// `None` if the store has been asked as widely as the wave wants.
    fn plan(&mut self, store: &Store) -> Option<Plan<'_>> {
        let (query, width, bytes) = self.wave.as_ref()?;
        let mut scouts = None;
        let state = self.stores.entry(store.id).or_insert_with(|| {
            let chosen = store.scouts(query);
            scouts = chosen.iter().map(|&(rank, _)| Cutoff::from(rank)).max();
            let scouts = chosen.into_iter().map(|(_, agent)| (agent, Vec::new())).collect();
            StoreSweep { asked: None, scouts }
        });
        let (asked, copies) = (state.asked, state.copies(store));
        state.asked = asked.max(Some(*width));
        (asked < state.asked).then_some(Plan {
            query: *query,
            bytes,
            asked,
            width: *width,
            scouts,
            copies,
        })
    }
}

impl Store {
    fn scouts(&self, query: &QueryId) -> Vec<(Rank, AgentId)> {
        if self.other_relays.is_empty() {
            return Vec::new();
        }
        let linked = self.members.iter().filter(|member| member.address.is_some());
        let mut ranked: Vec<_> = linked.map(|m| (Rank::of(query, m.agent), m.agent)).collect();
        if ranked.len() > SCOUTS {
            ranked.select_nth_unstable(SCOUTS);
            ranked.truncate(SCOUTS);
        }
        ranked
    }
}

impl StoreSweep {
    /// This relay's part of the copies, shared with the relays that the scouts have not missed.
    fn copies(&self, store: &Store) -> u8 {
        let convincing = SCOUTS_THAT_CONVINCE.min(self.scouts.len()).max(1);
        let is_delivering = |relay: &&RelayId| {
            self.scouts.iter().filter(|(_, missed)| missed.contains(relay)).count() < convincing
        };
        copies::per_path(
            copies::TO_AGENT,
            1 + store.other_relays.iter().filter(is_delivering).count(),
        )
    }
}
