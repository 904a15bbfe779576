use std::fmt;

use super::{PATCHES, Profile, REGIONS, ROLES, signature_name, store_name};

/// Something to ask about a host. It prints as CEL, and is evaluated here without CEL, so that the
/// true count does not depend on the code that it checks.
#[derive(Clone, Debug, PartialEq)]
pub enum Condition {
    Region(u8),
    Store(u32),
    /// The host of this name, whatever its facts.
    Host(Profile),
    Role(u8),
    Patch(u8),
    Signature(u8),
    /// Hashes that no host has, and perhaps a signature.
    AnyOf(Vec<[u8; 32]>, Option<u8>),
    Encrypted,
    DiskFreeBelow(u8),
    UptimeAtLeast(u32),
    Not(Box<Condition>),
    Both(Box<[Condition; 2]>),
}

impl Condition {
    pub fn holds(&self, host: &Profile) -> bool {
        match self {
            Self::Region(region) => host.region == *region,
            Self::Store(store) => host.store == *store,
            Self::Host(it) => {
                (it.store, it.role, it.number) == (host.store, host.role, host.number)
            }
            Self::AnyOf(_, signature) => {
                signature.is_some_and(|it| Self::Signature(it).holds(host))
            }
            Self::Role(role) => host.role == *role,
            Self::Patch(patch) => host.patch == *patch,
            Self::Signature(signature) => host.signatures >> signature & 1 == 1,
            Self::Encrypted => host.encrypted,
            Self::DiskFreeBelow(pct) => host.disk_free_pct < *pct,
            Self::UptimeAtLeast(seconds) => host.uptime_s >= *seconds,
            Self::Not(condition) => !condition.holds(host),
            Self::Both(both) => both.iter().all(|condition| condition.holds(host)),
        }
    }

    /// False if the question is about one host, and that is another.
    pub fn is_in_scope(&self, host: &Profile) -> bool {
        match self {
            Self::Host(_) => self.holds(host),
            Self::Both(both) => both.iter().all(|condition| condition.is_in_scope(host)),
            _ => true,
        }
    }

    pub fn and(self, other: Self) -> Self {
        Self::Both(Box::new([self, other]))
    }

    /// One of many questions that the same hosts match, since none has been up for a century.
    pub fn variant(self, number: u32) -> Self {
        self.and(Self::UptimeAtLeast(u32::MAX - number).negated())
    }

    pub fn negated(self) -> Self {
        Self::Not(Box::new(self))
    }
}

impl fmt::Display for Condition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Region(region) => write!(f, "region == {:?}", REGIONS[usize::from(*region)]),
            Self::Store(store) => write!(f, "store == {:?}", store_name(*store)),
            Self::Host(host) => write!(f, "host == {:?}", host.name()),
            Self::AnyOf(hashes, signature) => {
                let names = hashes.iter().map(hex::encode).chain(signature.map(signature_name));
                write!(f, "signatures.exists(s, s in {:?})", Vec::from_iter(names))
            }
            Self::Role(role) => write!(f, "role == {:?}", ROLES[usize::from(*role)].0),
            Self::Patch(patch) => write!(f, "patch == {:?}", PATCHES[usize::from(*patch)].0),
            Self::Signature(signature) => {
                write!(f, "{:?} in signatures", signature_name(*signature))
            }
            Self::Encrypted => write!(f, "encrypted"),
            Self::DiskFreeBelow(pct) => write!(f, "disk_free_pct < {pct}"),
            Self::UptimeAtLeast(seconds) => write!(f, "uptime_s >= {seconds}"),
            Self::Not(condition) if **condition == Self::Encrypted => write!(f, "!encrypted"),
            Self::Not(condition) => write!(f, "!({condition})"),
            Self::Both(both) => write!(f, "{} && {}", both[0], both[1]),
        }
    }
}
