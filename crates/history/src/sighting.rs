//! What is recorded. Files hold these types in postcard, so a change to one is a new format.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Processes,
    Connections,
    Domains,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sighting<'a> {
    #[serde(borrow)]
    Process(Process<'a>),
    Connection(Connection),
    /// In lower case, with no final dot.
    Domain(&'a str),
}

/// What is `None` is not known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process<'a> {
    pub name: &'a str,
    /// Whether only the 15 bytes that Linux keeps of the name are known.
    pub name_is_cut: bool,
    pub path: Option<&'a str>,
    pub uid: u32,
    pub sha256: Option<[u8; 32]>,
    pub command: Option<&'a str>,
    /// It follows the sighting's other bytes, where an earlier release does not look.
    #[serde(skip)]
    pub parent: Option<Parent<'a>>,
}

/// The name that a process's parent had when it was seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parent<'a> {
    pub name: &'a str,
    pub is_cut: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Connection {
    pub remote_address: IpAddr,
    /// The number that IP gives it, such as 6 for TCP.
    pub protocol: u8,
    pub direction: Direction,
    /// The port that was called. The caller's own differs each time, and is not kept.
    pub port: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Direction {
    Outbound,
    Inbound,
}

/// When and how often one thing was seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub first: i64,
    pub last: i64,
    /// How often it was seen to begin. 0 if it was only found under way.
    pub starts: u64,
}

impl Kind {
    pub const ALL: [Self; 3] = [Self::Processes, Self::Connections, Self::Domains];

    /// The name of its list in `seen`, and of its file.
    pub fn name(self) -> &'static str {
        ["processes", "connections", "domains"][self as usize]
    }

    /// The most that its entries may weigh. Its file grows to half as much again.
    pub fn max_bytes(self) -> usize {
        [10_000_000, 8_000_000, 4_000_000][self as usize]
    }

    /// How long a program may run, or a connection send, after it was last seen.
    pub fn slack_ms(self) -> i64 {
        [30_000, 5_000, 0][self as usize]
    }
}

impl<'a> Sighting<'a> {
    pub fn kind(&self) -> Kind {
        match self {
            Self::Process(_) => Kind::Processes,
            Self::Connection(_) => Kind::Connections,
            Self::Domain(_) => Kind::Domains,
        }
    }

    pub(crate) fn key(&self) -> Box<[u8]> {
        let key = match self {
            Self::Process(Process { parent: Some(parent), .. }) => {
                postcard::to_stdvec(&(self, parent))
            }
            _ => postcard::to_stdvec(self),
        };
        key.expect("a sighting always encodes").as_slice().into()
    }

    pub(crate) fn from_key(key: &'a [u8]) -> Option<Self> {
        Some(match postcard::take_from_bytes(key).ok()? {
            (Self::Process(it), rest) => {
                Self::Process(Process { parent: postcard::from_bytes(rest).ok(), ..it })
            }
            (other, _) => other,
        })
    }
}

impl Tally {
    pub fn started(at: i64) -> Self {
        Self { first: at, last: at, starts: 1 }
    }

    pub fn under_way(at: i64) -> Self {
        Self { first: at, last: at, starts: 0 }
    }

    pub fn add(&mut self, other: Self) {
        self.first = self.first.min(other.first);
        self.last = self.last.max(other.last);
        self.starts = self.starts.saturating_add(other.starts);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_reads_the_same_with_or_without_its_parent_in_releases_that_keep_none() {
        let orphan = Process { name: "sh", ..Process::default() };
        let child = Process { parent: Some(Parent { name: "java", is_cut: false }), ..orphan };
        for process in [orphan, child] {
            let key = Sighting::Process(process).key();
            assert_eq!(Sighting::from_key(&key), Some(Sighting::Process(process)));
            assert_eq!(postcard::from_bytes(&key), Ok(Sighting::Process(orphan)));
        }
    }
}
