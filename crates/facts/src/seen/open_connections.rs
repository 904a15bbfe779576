//! The connections that were open in a period. The recorder hears only of those that send.
//!
//! One list from any moment of the period completes its record: a connection that was opened after
//! that moment, or closed before it, has sent a packet in the period.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::IpAddr;
use std::sync::{Arc, Mutex};

use tallyproof_history::{Connection, Direction, Moment};

use crate::Config;
use crate::patient::Patient;
use crate::platform::Sockets;
use crate::sources::sockets::{Kind, State};

const TCP: u8 = 6;
/// For how long a list serves if it has a gap, or the question has no period.
const SHORT_USE_S: u32 = 60;

pub struct OpenConnections {
    config: Config,
    last: Arc<Mutex<Option<Arc<Listed>>>>,
    listing: Patient<Arc<Listed>>,
}

pub struct Listed {
    pub at: Moment,
    pub connections: BTreeMap<Key, Connection>,
    /// Why there may have been more.
    pub gap: Option<&'static str>,
}

pub type Key = (IpAddr, u16, u8, bool);

pub fn key(it: &Connection) -> Key {
    (it.remote_address, it.port, it.protocol, it.direction == Direction::Inbound)
}

impl OpenConnections {
    pub fn new(config: &Config) -> Self {
        Self { config: config.clone(), last: Arc::default(), listing: Patient::default() }
    }

    pub fn during(&self, since_s: Option<u32>, now: Moment) -> io::Result<Arc<Listed>> {
        let serves = |it: &Arc<Listed>| {
            let longest_s = if it.gap.is_some() { SHORT_USE_S } else { u32::MAX };
            let period_s = since_s.unwrap_or(SHORT_USE_S).min(longest_s);
            now.since_boot_ms - it.at.since_boot_ms <= i64::from(period_s) * 1000
        };
        if let Some(listed) = self.last.lock().expect("nothing here panics").clone().filter(serves)
        {
            return Ok(listed);
        }
        let (config, last) = (self.config.clone(), self.last.clone());
        // A list that comes too late for this question still serves the next.
        self.listing.wait_for(move || {
            let listed = Arc::new(list(&config, now).map_err(io::Error::other)?);
            *last.lock().expect("nothing here panics") = Some(listed.clone());
            Ok(listed)
        })
    }
}

fn list(config: &Config, at: Moment) -> anyhow::Result<Listed> {
    let mut sockets = Sockets::new(config);
    let [listeners, all] = sockets.list([Kind::TcpListener, Kind::TcpConnection])?;
    let served = BTreeSet::from_iter(listeners.iter().map(|it| it.local.1));
    // One that only the peer has closed can still be held, and be as quiet.
    let open = all.iter().filter(|it| it.state == State::Established || it.handle != 0);
    let connections = open.filter(|it| it.remote.1 != 0).map(|it| {
        let (direction, port) = match served.contains(&it.local.1) {
            true => (Direction::Inbound, it.local.1),
            false => (Direction::Outbound, it.remote.1),
        };
        Connection { remote_address: it.remote.0.to_canonical(), protocol: TCP, direction, port }
    });
    Ok(Listed {
        at,
        connections: connections.map(|it| (key(&it), it)).collect(),
        gap: sockets.gap(),
    })
}
