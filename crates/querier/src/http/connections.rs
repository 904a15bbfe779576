//! Which connections may stay open.
//!
//! Every connection is in one of four pools, according to the credentials that it has shown. A full
//! pool accepts a new connection and closes one of its others, so no client waits to be accepted,
//! and a flood can displace only connections in its own pool. No address has a fixed quota, since a
//! whole store may be behind one NAT.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tallyproof_api::enrolment::Member;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

/// The time allowed for the TLS handshake and the first request's headers together.
const FIRST_REQUEST_WITHIN: Duration = Duration::from_secs(10);
/// The idle timeout for a connection that has shown no credentials. Our client reuses a connection
/// for 15 s.
const STRANGER_IDLE: Duration = Duration::from_secs(20);
/// The idle timeout for an authenticated connection. It must cover the longest download.
const AUTHENTICATED_IDLE: Duration = Duration::from_secs(600);
/// Eviction treats all owners with at most this many connections alike. Otherwise, in a flood of
/// one connection from each of many addresses, a team with five would be evicted first.
const MODEST: usize = 32;
/// At least this many authenticated addresses are remembered, and at most twice as many.
const KNOWN_ADDRESSES: usize = 32_768;

/// Each pool's name in `/metrics`, and its size. A connection can hold about 50 KiB. The second
/// has room for all the hosts of the largest store to call one querier at once.
const POOLS: [(&str, usize); 4] =
    [("new_address", 1024), ("known_address", 4096), ("member", 4096), ("token", 4096)];

/// Who a connection is counted against.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Owner {
    /// No connection from this address has shown credentials.
    NewAddress(IpAddr),
    /// This connection has shown no credentials yet, but another from its address has.
    KnownAddress(IpAddr),
    Member(Member),
    Token(String),
}

#[derive(Clone, Default)]
pub struct Connections(Arc<Mutex<Table>>);

/// Gives up its place when dropped.
pub struct Connection {
    connections: Connections,
    /// The caller's address, or for IPv6 its network.
    pub source: IpAddr,
    state: Mutex<State>,
    evicted: Arc<Notify>,
}

pub struct PoolStats {
    pub name: &'static str,
    pub open: usize,
    pub evicted: u64,
}

struct State {
    owner: Owner,
    ticket: u64,
    close_at: Instant,
}

#[derive(Default)]
struct Table {
    pools: [Pool; POOLS.len()],
    /// The addresses that have shown credentials, in two generations, the newer first.
    known: [HashSet<IpAddr>; 2],
    /// Connections get increasing tickets, so the lowest ticket is the oldest connection.
    last_ticket: u64,
}

#[derive(Default)]
struct Pool {
    by_owner: HashMap<Owner, BTreeMap<u64, Arc<Notify>>>,
    open: usize,
    evicted: u64,
}

impl Connections {
    pub fn accept(&self, address: IpAddr) -> Connection {
        let (source, evicted) = (source(address), Arc::<Notify>::default());
        let mut table = lock(&self.0);
        let owner = match table.known.iter().any(|known| known.contains(&source)) {
            true => Owner::KnownAddress(source),
            false => Owner::NewAddress(source),
        };
        let ticket = table.insert(&owner, &evicted);
        let state = State { owner, ticket, close_at: Instant::now() + FIRST_REQUEST_WITHIN };
        Connection { connections: self.clone(), source, state: state.into(), evicted }
    }

    pub fn stats(&self) -> Vec<PoolStats> {
        let stats = |(pool, (name, _)): (&Pool, (&'static str, usize))| PoolStats {
            name,
            open: pool.open,
            evicted: pool.evicted,
        };
        lock(&self.0).pools.iter().zip(POOLS).map(stats).collect()
    }
}

impl Connection {
    /// Extends the idle timeout, once a request's headers have arrived.
    pub fn requested(&self) {
        let mut state = lock(&self.state);
        state.close_at = state.close_at.max(Instant::now() + STRANGER_IDLE);
    }

    /// Records a request with valid credentials, which makes this the newest connection in
    /// `owner`'s pool.
    pub fn authenticated(&self, owner: Owner) {
        let (mut state, mut table) = (lock(&self.state), lock(&self.connections.0));
        if table.known[0].len() == KNOWN_ADDRESSES {
            table.known[1] = std::mem::take(&mut table.known[0]);
        }
        table.known[0].insert(self.source);
        table.pools[state.owner.pool()].remove(&state.owner, state.ticket);
        let ticket = table.insert(&owner, &self.evicted);
        *state = State { owner, ticket, close_at: Instant::now() + AUTHENTICATED_IDLE };
    }

    /// Resolves when the connection has been idle for too long, or has been evicted.
    pub async fn must_close(&self) {
        let close_at = || lock(&self.state).close_at;
        while Instant::now() < close_at() {
            tokio::select! {
                () = self.evicted.notified() => return,
                () = sleep_until(close_at()) => {}
            }
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let state = lock(&self.state);
        lock(&self.connections.0).pools[state.owner.pool()].remove(&state.owner, state.ticket);
    }
}

impl Owner {
    /// A position in [`POOLS`].
    fn pool(&self) -> usize {
        match self {
            Self::NewAddress(_) => 0,
            Self::KnownAddress(_) => 1,
            Self::Member(_) => 2,
            Self::Token(_) => 3,
        }
    }
}

impl Table {
    fn insert(&mut self, owner: &Owner, evicted: &Arc<Notify>) -> u64 {
        let (pool, (_, size)) = (&mut self.pools[owner.pool()], POOLS[owner.pool()]);
        if pool.open == size {
            pool.evict();
        }
        self.last_ticket += 1;
        pool.by_owner.entry(owner.clone()).or_default().insert(self.last_ticket, evicted.clone());
        pool.open += 1;
        self.last_ticket
    }
}

impl Pool {
    /// Closes the oldest connection of the owner that has most.
    fn evict(&mut self) {
        let oldest = self.by_owner.iter().filter_map(|(owner, held)| {
            Some((held.len().max(MODEST), *held.first_key_value()?.0, owner))
        });
        let victim = oldest.max_by_key(|&(held, ticket, _)| (held, Reverse(ticket)));
        if let Some((ticket, owner)) = victim.map(|(_, ticket, owner)| (ticket, owner.clone()))
            && let Some(evicted) = self.remove(&owner, ticket)
        {
            evicted.notify_one();
            self.evicted += 1;
        }
    }

    fn remove(&mut self, owner: &Owner, ticket: u64) -> Option<Arc<Notify>> {
        let held = self.by_owner.get_mut(owner)?;
        let removed = held.remove(&ticket)?;
        if held.is_empty() {
            self.by_owner.remove(owner);
        }
        self.open -= 1;
        Some(removed)
    }
}

/// The address that a connection is counted under. For IPv6 that is the /64, since one host can use
/// any address in it.
fn source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while holding a connection's place")
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use tallyproof_registry::RelayId;

    use super::*;

    const OFFICE: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1));

    fn open(table: &Connections, n: u32, address: impl Fn(u32) -> IpAddr) -> Vec<Connection> {
        (0..n).map(|n| table.accept(address(n))).collect()
    }

    fn anywhere(n: u32) -> IpAddr {
        Ipv4Addr::from_bits(n).into()
    }

    fn kept(connections: &[Connection]) -> usize {
        let is_kept = |connection: &&Connection| {
            let (state, table) = (lock(&connection.state), lock(&connection.connections.0));
            let held = table.pools[state.owner.pool()].by_owner.get(&state.owner);
            held.is_some_and(|held| held.contains_key(&state.ticket))
        };
        connections.iter().filter(is_kept).count()
    }

    #[test]
    fn a_flood_from_one_address_or_one_ipv6_network_closes_only_its_own() {
        let table = Connections::default();
        let team = open(&table, 100, |_| OFFICE);
        let flood = open(&table, 5000, |n| Ipv6Addr::from_bits(1 << 125 | u128::from(n)).into());
        assert_eq!((kept(&team), kept(&flood)), (100, 924));
        drop((team, flood));
        assert!(table.stats().iter().all(|pool| pool.open == 0));
    }

    #[test]
    fn a_flood_from_many_addresses_evicts_older_connections_before_a_new_teams() {
        let table = Connections::default();
        let _before = open(&table, 2000, anywhere);
        let team = open(&table, 20, |_| OFFICE);
        let _after = open(&table, 1000, anywhere);
        assert_eq!(kept(&team), 20);
    }

    #[test]
    fn strangers_elsewhere_cannot_crowd_out_an_address_that_has_shown_credentials() {
        let table = Connections::default();
        table.accept(OFFICE).authenticated(Owner::Member(Member::Relay(RelayId(0))));
        let store = open(&table, 4000, |_| OFFICE);
        let flood = open(&table, 5000, anywhere);
        assert_eq!((kept(&store), kept(&flood)), (4000, 1024));
    }

    #[test]
    fn enrolled_nodes_are_bounded_too_and_cannot_crowd_out_an_analyst() {
        let table = Connections::default();
        let analyst = open(&table, 1, |_| OFFICE);
        analyst[0].authenticated(Owner::Token("ann".into()));
        let relay = |n: u32| {
            let connection = table.accept(OFFICE);
            connection.authenticated(Owner::Member(Member::Relay(RelayId(n % 500))));
            connection
        };
        let relays: Vec<_> = (0..6000).map(relay).collect();
        assert_eq!((kept(&analyst), kept(&relays)), (1, 4096));
    }
}
