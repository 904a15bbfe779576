//! What a list holds, and how each kind of entry becomes a key.
//!
//! | Kind | Key |
//! |---|---|
//! | addresses | Its length, the first address, and the last if that is another |
//! | domains | A dot and the name, backwards, so that it is how its subdomains' keys begin |
//! | hashes | Its bytes |
//! | text | What its spellings have in common, a zero, and the text if that is another |
//! | packages | What the spellings of its name have in common, a zero, and the entry |

use std::net::IpAddr;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Affected;
use super::table::Key;
use crate::spelling::{Addresses, Meaning, domain_in_ascii, host_in, refang};

pub const MAX_ENTRY_BYTES: usize = 1024;
const MAX_DOMAIN_BYTES: usize = 253;
/// Fewer digits than MD5 has are a MAC address.
const LEAST_HASH_DIGITS: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ListKind {
    /// IP addresses, prefixes and ranges.
    Addresses = 0,
    /// Each with its subdomains.
    Domains = 1,
    Hashes = 2,
    Text = 3,
    /// Each with an ecosystem and the versions that are meant, as in `npm left-pad >=1.1.0 <1.3.0`.
    Packages = 4,
}

impl ListKind {
    pub const ALL: [Self; 5] =
        [Self::Addresses, Self::Domains, Self::Hashes, Self::Text, Self::Packages];

    pub fn name(self) -> &'static str {
        match self {
            Self::Addresses => "addresses",
            Self::Domains => "domains",
            Self::Hashes => "hashes",
            Self::Text => "text",
            Self::Packages => "packages",
        }
    }

    /// An entry as a list shows it, or what it would have to be.
    pub fn usual(self, entry: &str) -> Result<String, &'static str> {
        self.key(entry).map(|key| self.entry(&key))
    }

    pub(super) fn key(self, entry: &str) -> Result<Key, &'static str> {
        let entry = entry.trim();
        match self {
            Self::Addresses => {
                range_key(entry).ok_or("an IP address, or a prefix such as 203.0.113.0/24")
            }
            Self::Domains => listed_domain(entry).ok_or("a domain, such as example.com"),
            Self::Hashes => hash_key(entry).ok_or("an MD5, a SHA-1 or a SHA-2, in hex"),
            Self::Text => text_key(entry),
            Self::Packages => {
                let entry = Affected::parse(entry).filter(|it| it.origin.could_name(&it.name));
                entry.map(|it| it.key()).ok_or(
                    "an ecosystem, a name and any versions, such as `npm left-pad >=1.1.0 <1.3.0`",
                )
            }
        }
    }

    pub(super) fn entry(self, key: &[u8]) -> String {
        match self {
            Self::Addresses => range_of(key).map(written).unwrap_or_default(),
            Self::Domains => key.iter().rev().skip(1).copied().map(char::from).collect(),
            Self::Hashes => hex::encode(key),
            Self::Text | Self::Packages => {
                let text = key.rsplit(|it| *it == 0).find(|it| !it.is_empty());
                String::from_utf8_lossy(text.unwrap_or_default()).into()
            }
        }
    }

    /// Whether all that `later` stands for is within `key`, which does not sort after it.
    pub(super) fn covers(self, key: &[u8], later: &[u8]) -> bool {
        match self {
            Self::Addresses => {
                range_of(key).zip(range_of(later)).is_some_and(|(a, b)| a[1] >= b[1])
            }
            Self::Domains => later.starts_with(key),
            Self::Hashes | Self::Text | Self::Packages => key == later,
        }
    }
}

fn range_key(text: &str) -> Option<Key> {
    let in_link = || {
        let plain = refang(text);
        // `10.0.0.0/33` and `10.0.0.0/8]` are mistaken prefixes.
        let is_mask = |path: &str| {
            let word = path.split_whitespace().next().unwrap_or_default();
            word.starts_with(|it: char| it.is_ascii_digit() || ".-".contains(it))
                && !word.contains(char::is_alphabetic)
        };
        plain.split_once('/').filter(|it| !is_mask(it.1))?;
        Addresses::parse(host_in(&plain))
    };
    let Addresses { first, last, .. } = Addresses::parse(text).or_else(in_link)?;
    let mut key = address_key(first);
    if first != last {
        key.extend_from_slice(&address_key(last)[1..]);
    }
    Some(key)
}

pub(super) fn address_key(address: IpAddr) -> Key {
    match address {
        IpAddr::V4(it) => [4].into_iter().chain(it.octets()).collect(),
        IpAddr::V6(it) => [16].into_iter().chain(it.octets()).collect(),
    }
}

fn range_of(key: &[u8]) -> Option<[IpAddr; 2]> {
    fn ends<const N: usize>(bytes: &[u8]) -> Option<[[u8; N]; 2]> {
        Some([*bytes.first_chunk()?, *bytes.last_chunk()?])
    }
    match key.split_first()? {
        (4, bytes) => Some(ends::<4>(bytes)?.map(IpAddr::from)),
        (_, bytes) => Some(ends::<16>(bytes)?.map(IpAddr::from)),
    }
}

fn written([first, last]: [IpAddr; 2]) -> String {
    if first == last {
        return first.to_string();
    }
    let mut prefixes = (0..=128).map_while(|length| IpNet::new(first, length).ok());
    match prefixes.find(|it| (it.network(), it.broadcast()) == (first, last)) {
        Some(prefix) => prefix.to_string(),
        None => format!("{first}-{last}"),
    }
}

fn listed_domain(text: &str) -> Option<Key> {
    let plain = refang(text);
    let name = domain_in_ascii(host_in(&plain).trim_start_matches("*.").trim_start_matches('.'));
    let is_letter = |it: u8| it.is_ascii_alphanumeric() || b"-_".contains(&it);
    let is_name = name.split('.').all(|label| !label.is_empty() && label.bytes().all(is_letter));
    let has_ending = name.rsplit('.').next()?.starts_with(|it: char| it.is_ascii_alphabetic());
    let is_hash = || !name.contains('.') && hash_key(&name).is_some();
    (is_name && has_ending && name.len() <= MAX_DOMAIN_BYTES && !is_hash())
        .then(|| domain_key(name.as_bytes()))
}

pub(super) fn domain_key(name: &[u8]) -> Key {
    let name = name.strip_suffix(b".").unwrap_or(name);
    name.iter().rev().map(u8::to_ascii_lowercase).chain(*b".").collect()
}

pub(super) fn hash_key(text: &str) -> Option<Key> {
    let decode = |digits: &str| {
        let mut key = Key::from_elem(0, digits.len() / 2);
        hex::decode_to_slice(digits, &mut key).ok().map(|()| key)
    };
    [32, 40, 64].contains(&text.len()).then(|| decode(text)).flatten().or_else(|| {
        let Meaning::Hex(digits) = Meaning::of(text)? else { return None };
        decode(&digits).filter(|_| digits.len() >= LEAST_HASH_DIGITS)
    })
}

fn text_key(text: &str) -> Result<Key, &'static str> {
    if text.is_empty() || text.len() > MAX_ENTRY_BYTES || text.contains(['\0', '\r', '\n']) {
        return Err("one line of 1 to 1,024 bytes");
    }
    if Addresses::parse(text).is_some_and(|it| it.first != it.last) {
        return Err("plain text: a range belongs in a list of addresses");
    }
    let common = in_common(text);
    Ok([common.as_str(), "\0", if common == text { "" } else { text }].concat().into_bytes().into())
}

/// The same for all the spellings of a value, and for any text in either case.
pub(super) fn in_common(text: &str) -> String {
    let usual = Meaning::of(text).and_then(|meaning| match meaning {
        Meaning::Addresses(range) => Some(range.first.to_string()),
        other => other.usual(),
    });
    usual.unwrap_or_else(|| refang(text.trim()).trim_end_matches('.').to_lowercase())
}
