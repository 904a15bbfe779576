//! Traffic between queriers: requests and replies over mutually authenticated TLS.

mod address_book;
pub mod ages;
mod connection;
mod identity;
mod message;
mod patience;
mod raft;
mod roster;
mod runs;
mod server;
mod tls;
mod transfer;

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use tokio::sync::oneshot;

pub use address_book::{ADDRESSES, AddressBook};
pub use connection::Connection;
pub use message::{Hello, Reply, Request};
pub use patience::{timeout_for, within};
pub use raft::{Network, VOTE_WINDOW};
pub use roster::{Replacement, Roster};
pub use server::{listen, serve};
pub use tls::PeerTls;
pub use transfer::{PIECE_TIMEOUT, fetch_copy};

use crate::links::Links;
use crate::{Config, NodeId};

const HELLO_TIMEOUT: Duration = Duration::from_secs(3);

/// Idle connections are pooled by use, so that a burst of calls takes none from Raft.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Lane {
    Ledger,
    Calls,
    /// Small and frequent messages, whose delay matters.
    Signals,
    Pulses(u32),
    /// Its calls wait for the peer's disk, and one that times out must not close Raft's connections.
    Applied,
}

impl Lane {
    fn max_idle(self) -> usize {
        match self {
            Lane::Signals => 16,
            Lane::Ledger => 64,
            // A question in flight holds one.
            Lane::Calls => 256,
            Lane::Pulses(_) | Lane::Applied => 1,
        }
    }
}

type Idle = HashMap<(NodeId, Lane), Vec<Connection>>;

/// The client side. Each request has a connection to itself, so a large one delays no other.
pub struct Peers {
    config: Config,
    pub ages: Arc<ages::Ages>,
    known: Mutex<identity::Known>,
    roster_on_disk: Arc<tokio::sync::Mutex<Vec<u8>>>,
    idle: Mutex<Idle>,
    links: Mutex<Links>,
}

impl Peers {
    pub fn new(config: Config) -> Peers {
        let (known, roster_on_disk, idle) = Default::default();
        let memory = ages::Memory::fresh();
        #[cfg(feature = "test-hooks")]
        let memory = config.memory.unwrap_or(memory);
        let links = Links::new(config.id, config.others()).into();
        Peers { config, ages: ages::Ages::new(memory).into(), known, roster_on_disk, idle, links }
    }

    /// Sends a request. If a pooled connection fails, the request is sent again on a new one, so
    /// every request must be idempotent. Opening a connection has a `timeout` to itself.
    pub async fn call(
        self: &Arc<Self>,
        to: NodeId,
        request: &Request,
        timeout: Duration,
    ) -> io::Result<Reply> {
        self.call_on(Lane::Ledger, to, request, timeout).await
    }

    pub async fn call_on(
        self: &Arc<Self>,
        lane: Lane,
        to: NodeId,
        request: &Request,
        timeout: Duration,
    ) -> io::Result<Reply> {
        if let Some(connection) = self.take_idle(to, lane) {
            match within(timeout, self.exchange((to, lane), connection, request)).await {
                Ok(reply) => return Ok(reply),
                Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                    self.close_idle(to, lane);
                    return Err(error);
                }
                Err(_) => {}
            }
        }
        let connection = within(timeout, self.open(to, lane)).await?;
        within(timeout, self.exchange((to, lane), connection, request)).await
    }

    /// Opening takes three round trips. If the caller gives up meanwhile, the next gets the connection.
    /// Otherwise no call might ever have time for one, on a busy machine or a long link.
    async fn open(self: &Arc<Self>, to: NodeId, lane: Lane) -> io::Result<Connection> {
        let (peers, (opened, connection)) = (self.clone(), oneshot::channel());
        tokio::spawn(async move {
            if let Err(Ok(unwanted)) = opened.send(within(HELLO_TIMEOUT, peers.connect(to)).await) {
                peers.keep_idle(to, lane, unwanted);
            }
        });
        connection.await.map_err(io::Error::other)?
    }

    /// Takes a pooled connection, skipping any that the peer has closed or that leads to a replaced
    /// querier.
    pub fn take_idle(&self, to: NodeId, lane: Lane) -> Option<Connection> {
        loop {
            let mut connection = self.idle().get_mut(&(to, lane))?.pop()?;
            if connection.readable().now_or_never().is_none() && self.check(&connection).is_ok() {
                return Some(connection);
            }
        }
    }

    pub fn keep_idle(&self, to: NodeId, lane: Lane, connection: Connection) {
        let mut idle = self.idle();
        let idle = idle.entry((to, lane)).or_default();
        if idle.len() < lane.max_idle() {
            idle.push(connection);
        }
    }

    /// After one connection has failed the others are most likely dead too, and each would cost a timeout.
    /// But a link that stays up and loses packets stalls one at a time, and new ones are slow to open.
    pub fn close_idle(&self, to: NodeId, lane: Lane) {
        if !self.links().is_losing(to, Instant::now()) {
            self.idle().remove(&(to, lane));
        }
    }

    pub fn links(&self) -> MutexGuard<'_, Links> {
        self.links.lock().expect("no panic under this lock")
    }

    async fn exchange(
        &self,
        (to, lane): (NodeId, Lane),
        mut connection: Connection,
        request: &Request,
    ) -> io::Result<Reply> {
        let (began, is_small) = (Instant::now(), matches!(lane, Lane::Signals | Lane::Pulses(_)));
        if is_small {
            self.links().begin(to, began);
        }
        connection.send(request).await?;
        let reply = connection.receive().await?;
        if is_small {
            self.links().end(to, began, Instant::now());
        }
        self.keep_idle(to, lane, connection);
        Ok(reply)
    }

    pub async fn connect(&self, to: NodeId) -> io::Result<Connection> {
        let configured =
            self.config.peers.get(&to).ok_or_else(|| io::Error::other("no such querier"))?;
        let moved = self.known().about(to, None).moved(to, configured);
        let address = moved.unwrap_or_else(|| configured.clone());
        // TCP's handshake is one round trip. TLS and the hellos are two more.
        #[cfg(feature = "test-hooks")]
        crate::link_filter::travel(self.config.link_filter.as_ref(), to, 2).await;
        let dialled = Connection::dial_peer(&address, &self.config, to).await;
        match dialled.as_ref().err().and_then(|error| error.get_ref()?.downcast_ref()) {
            Some(&format) => self.known().other_formats.insert(to, format),
            None => self.known().other_formats.remove(&to),
        };
        let mut connection = dialled?;
        connection.send(&Some(self.hello())).await?;
        let hello: Hello = connection.receive().await?;
        #[cfg(feature = "test-hooks")]
        crate::link_filter::travel(self.config.link_filter.as_ref(), to, 4).await;
        if hello.id != to {
            return Err(io::Error::other(format!(
                "{address} is querier {}, not querier {to}",
                hello.id
            )));
        }
        self.known().answered_as.insert(to, hello.address.clone());
        self.known().runs.entry(to).or_default().answered(hello.run);
        self.meet(&mut connection, hello)?;
        Ok(connection)
    }

    fn idle(&self) -> MutexGuard<'_, Idle> {
        self.idle.lock().expect("no panic under this lock")
    }
}
