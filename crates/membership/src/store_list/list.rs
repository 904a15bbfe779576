//! Works out which store a host is in.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use tallyproof_api::rollout::Imported;
use tallyproof_api::token::Limits;
use tallyproof_presence::Timetable;
use tallyproof_serving::refusal::Refusal;

#[derive(Default)]
pub struct StoreList {
    pub stores: BTreeMap<String, ListedStore>,
    /// Every subnet with its store, in order of address.
    pub(super) subnets: Vec<(IpNet, String)>,
    /// What its file had besides the stores. This is not stored.
    pub(super) left_out: Vec<String>,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub struct ListedStore {
    pub region: Option<String>,
    pub subnets: Vec<IpNet>,
    /// How many hosts to expect.
    pub hosts: Option<u32>,
    /// The ledger has these in a row of their own.
    #[serde(skip)]
    pub hours: Option<ListedHours>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ListedHours {
    pub hours: String,
    pub time_zone: String,
}

impl ListedHours {
    pub fn timetable(&self) -> Result<Timetable, String> {
        Timetable::parse(&self.hours, &self.time_zone)
    }
}

/// What shows where a host is. Only `seen` is more than the host's own word.
pub struct Origin<'a> {
    /// The store that the host names, or empty.
    pub named: &'a str,
    /// The address from which its request came. Behind NAT, that is the router's.
    pub seen: IpAddr,
    pub reported: &'a [IpAddr],
}

impl StoreList {
    pub(super) fn new(stores: BTreeMap<String, ListedStore>) -> Self {
        let mut subnets = Vec::new();
        for (name, store) in &stores {
            subnets.extend(store.subnets.iter().map(|subnet| (*subnet, name.clone())));
        }
        subnets.sort();
        Self { stores, left_out: Vec::new(), subnets }
    }

    /// The store in which a token with these limits may enrol the host.
    pub fn place<'a>(&'a self, origin: &Origin<'a>, limits: &Limits) -> Result<&'a str, Refusal> {
        let Origin { named, seen, reported } = *origin;
        let store = match named {
            "" => self.locate(seen, if limits.on_site { &[] } else { reported })?,
            _ => self.check(named).map(|()| named)?,
        };
        if limits.on_site && self.store_at(seen) != Some(store) {
            return Err(Refusal::forbidden(format!(
                "this token works only from inside the store, and {seen} is not in a subnet of \
                 {store}"
            )));
        }
        if !limits.stores.is_empty() && !limits.stores.iter().any(|it| it == store) {
            return Err(Refusal::forbidden(format!(
                "this token may not enrol hosts in {store}: ask an admin for one that may"
            )));
        }
        Ok(store)
    }

    /// Refuses a store that is not on the list. Until there is a list, any name will do.
    pub fn check(&self, store: &str) -> Result<(), Refusal> {
        if self.stores.is_empty() || self.stores.contains_key(store) {
            return Ok(());
        }
        let nearest = tallyproof_question::nearest(store, self.stores.keys().map(String::as_str));
        let hint = nearest.map(|it| format!("did you mean {it}? If not, ")).unwrap_or_default();
        Err(Refusal::conflict(format!(
            "{store} is not on the list of stores: {hint}add it with `tallyproof store import`"
        )))
    }

    pub(super) fn compared_with(&self, old: &Self) -> Imported {
        let kept = || self.stores.iter().filter_map(|(name, it)| Some((it, old.stores.get(name)?)));
        Imported {
            stores: self.stores.len(),
            added: self.stores.len() - kept().count(),
            changed: kept().filter(|(new, old)| new != old).count(),
            left_out: self.left_out.clone(),
            removed: old.stores.len() - kept().count(),
        }
    }

    /// Addresses that disagree are refused, since either may be the one that misleads: many stores
    /// may share a proxy, or a private range.
    fn locate(&self, seen: IpAddr, reported: &[IpAddr]) -> Result<&str, Refusal> {
        let addresses: BTreeSet<_> = reported.iter().copied().chain([seen]).collect();
        let stores: BTreeSet<_> = addresses.iter().filter_map(|&it| self.store_at(it)).collect();
        let addresses = addresses.iter().map(IpAddr::to_string).collect::<Vec<_>>().join(", ");
        let problem = match Vec::from_iter(stores)[..] {
            [store] => return Ok(store),
            [] if self.stores.is_empty() => "no list of stores has been imported".into(),
            [] => format!("no store's subnets hold this host's addresses ({addresses})"),
            [one, other, ..] => {
                format!("this host's addresses ({addresses}) are in both {one} and {other}")
            }
        };
        Err(Refusal::conflict(format!(
            "{problem}: give --store, or have an admin run `tallyproof store import`"
        )))
    }

    fn store_at(&self, address: IpAddr) -> Option<&str> {
        let after = self.subnets.partition_point(|(subnet, _)| subnet.network() <= address);
        let (subnet, store) = self.subnets[..after].last()?;
        subnet.contains(&address).then_some(store)
    }
}

#[cfg(test)]
mod tests {
    use super::super::parse::parse;
    use super::*;

    fn place(named: &str, seen: &str, reported: &str, limits: &Limits) -> String {
        let csv = "store,subnets\nleeds,10.1.0.0/16 192.0.2.1\nyork,10.2.0.0/24 2001:db8::/48";
        let (seen, reported) = (seen.parse().unwrap(), &[reported.parse().unwrap()]);
        let list = parse(csv).unwrap();
        list.place(&Origin { named, seen, reported }, limits)
            .map_or_else(|it| it.reason, Into::into)
    }

    #[test]
    fn either_address_gives_the_store_unless_they_disagree() {
        let place = |seen, reported| place("", seen, reported, &Limits::default());
        assert_eq!(place("10.1.255.255", "10.1.255.255"), "leeds");
        assert_eq!(place("192.0.2.1", "192.168.1.5"), "leeds");
        assert_eq!(place("203.0.113.9", "10.2.0.0"), "york");
        assert_eq!(place("2001:db8:0:7::", "fd00::1"), "york");
        assert!(place("192.0.2.1", "10.2.0.7").contains("both leeds and york"));
        assert!(place("192.0.2.2", "10.2.1.0").contains("(10.2.1.0, 192.0.2.2)"));
    }

    #[test]
    fn a_token_that_is_tied_to_the_site_believes_nothing_that_the_host_says() {
        let on_site = Limits { on_site: true, ..Limits::default() };
        assert_eq!(place("", "192.0.2.1", "10.2.0.7", &on_site), "leeds");
        assert!(place("", "203.0.113.9", "10.2.0.7", &on_site).contains("no store's subnets"));
        assert!(place("york", "192.0.2.1", "10.2.0.7", &on_site).contains("only from inside"));
    }

    #[test]
    fn a_named_store_must_be_listed_and_within_the_tokens_limits() {
        let york = Limits { stores: vec!["york".into()], ..Limits::default() };
        assert_eq!(place("york", "10.1.0.1", "10.1.0.1", &york), "york");
        assert!(place("yrok", "10.2.0.1", "10.2.0.1", &york).contains("did you mean york?"));
        for named in ["", "leeds"] {
            assert!(place(named, "10.1.0.1", "10.1.0.1", &york).contains("may not enrol"));
        }
    }
}
