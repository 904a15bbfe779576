//! IP addresses and ranges of them, as reports print them.

use std::net::{IpAddr, Ipv4Addr};

use ipnet::IpNet;

use super::refang;

/// No spelling of a range is longer.
const MAX_BYTES: usize = 128;

/// One address, or all those from `first` to `last`. An IPv4 address that is mapped into IPv6 is
/// held as IPv4.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Addresses {
    pub first: IpAddr,
    pub last: IpAddr,
    /// The address before the `/`, if it is not the first, as in an interface's `10.1.2.3/24`.
    own: Option<IpAddr>,
    port: Option<u16>,
    zone: Option<Box<str>>,
}

impl Addresses {
    /// Reads an address in any case and length, defanged, in brackets, or with a zone or a port. A
    /// range is `10.0.0.0/8`, `10.0.0.0/255.0.0.0`, `10.0.*.*` or `10.0.0.1-10.0.0.9`.
    pub fn parse(text: &str) -> Option<Self> {
        let may_start = |it: char| it.is_ascii_hexdigit() || matches!(it, ':' | '[');
        if text.len() > MAX_BYTES || !text.starts_with(may_start) {
            return None;
        }
        if let Ok(address) = text.parse() {
            return Some(Self::one(address));
        }
        let text = refang(text);
        if let Some((address, mask)) = text.split_once('/') {
            return Self::prefix(bare_address(address)?, mask);
        }
        if let Some(start) = text.strip_suffix(".*") {
            let numbers = start.trim_end_matches(".*");
            let missing = 3_usize.checked_sub(numbers.matches('.').count()).filter(|it| *it > 0)?;
            let [first, last] = [".0", ".255"].map(|it| numbers.to_owned() + &it.repeat(missing));
            return Self::range(&first, &last);
        }
        Self::endpoint(&text).or_else(|| {
            let (first, last) = text.split_once(['-', '–'])?;
            Self::range(first.trim_end(), last.trim_start())
        })
    }

    pub fn holds(&self, address: IpAddr) -> bool {
        (self.first..=self.last).contains(&address.to_canonical())
    }

    /// Whether `other` is the same range, or an address in this one. A port or a zone counts only
    /// if both have one.
    pub fn covers(&self, other: &Self) -> bool {
        let address = other.own.or((other.first == other.last).then_some(other.first));
        let is_same_range = (self.first, self.last) == (other.first, other.last);
        let is_covered = match (self.own, other.own) {
            (Some(ours), Some(theirs)) => ours == theirs && is_same_range,
            _ => is_same_range || address.is_some_and(|it| self.holds(it)),
        };
        is_covered
            && self.port.zip(other.port).is_none_or(|(ours, theirs)| ours == theirs)
            && self.zone.as_ref().zip(other.zone.as_ref()).is_none_or(|it| it.0 == it.1)
    }

    /// How the agent would write it, if it is one address with no port.
    pub(super) fn usual(&self) -> Option<String> {
        (self.first == self.last && self.port.is_none()).then(|| self.first.to_string())
    }

    fn one(address: IpAddr) -> Self {
        let address = address.to_canonical();
        Self { first: address, last: address, own: None, port: None, zone: None }
    }

    fn endpoint(text: &str) -> Option<Self> {
        let (text, port) = match text.rsplit_once(':') {
            Some((host, port)) if host.ends_with(']') || !host.contains(':') => {
                (host, Some(port.parse().ok()?))
            }
            _ => (text, None),
        };
        let text = unbracketed(text);
        let (address, zone) = text.split_once('%').map_or((text, None), |it| (it.0, Some(it.1)));
        let address = bare_address(address)?;
        Some(Self { port, zone: zone.map(Box::from), ..Self::one(address) })
    }

    fn prefix(address: IpAddr, mask: &str) -> Option<Self> {
        let length =
            mask.parse().ok().or_else(|| ipnet::ip_mask_to_prefix(mask.parse().ok()?).ok());
        let network = IpNet::new(address, length?).ok()?;
        let own = (address != network.network()).then(|| address.to_canonical());
        Some(Self { own, ..Self::between(network.network(), network.broadcast()) })
    }

    fn range(first: &str, last: &str) -> Option<Self> {
        let range = Self::between(bare_address(first)?, bare_address(last)?);
        (range.first <= range.last && range.first.is_ipv4() == range.last.is_ipv4())
            .then_some(range)
    }

    fn between(first: IpAddr, last: IpAddr) -> Self {
        let ends = [first, last].map(|it| it.to_canonical());
        let [first, last] = if ends.iter().all(IpAddr::is_ipv4) { ends } else { [first, last] };
        Self { first, last, own: None, port: None, zone: None }
    }
}

fn unbracketed(text: &str) -> &str {
    text.strip_prefix('[').and_then(|it| it.strip_suffix(']')).unwrap_or(text)
}

/// Leading zeros are taken only where all four numbers have three digits, since `1.02.3.4` is
/// likelier to be a version.
fn bare_address(text: &str) -> Option<IpAddr> {
    let padded = || {
        let number = |it: &str| it.parse::<u8>().ok().filter(|_| it.len() == 3);
        let numbers = text.split('.').map(number).collect::<Option<Vec<_>>>()?;
        Some(Ipv4Addr::from(<[u8; 4]>::try_from(numbers).ok()?).into())
    };
    unbracketed(text).parse().ok().or_else(padded)
}
