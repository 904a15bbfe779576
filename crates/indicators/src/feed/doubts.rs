//! Entries that have two readings. The feed is refused until the operator has chosen one.

use std::collections::HashSet;

use anyhow::{Result, bail};
use tallyproof_indicator_types::Doubtful;
use tallyproof_question::list::ListKind;
use tallyproof_question::spelling::Addresses;

use super::labels::{Place, may_hold_anything};
use super::{Doubt, Entry, Kind, ranges};

/// Of the hosts within one network, in search of one that has another label than it.
const HOSTS_TRIED: usize = 64;

impl Doubt {
    fn kind(self) -> Kind {
        if self == Self::Link { Kind::of_link(true) } else { Kind::Address }
    }

    pub(super) fn readings(self) -> &'static str {
        match self {
            Self::Range => "a range, or just two hosts",
            Self::Network => "a network to look for, or just where the host beside it is",
            Self::Link => "a site to look for, or just a source or a package's registry",
        }
    }
}

/// Decides each entry whose reading depends on the whole feed, or on the `choice`. Only doubts about
/// the `wanted` kind refuse it. A feed `is_a_report` if it is more than a list or a table.
pub fn settle(
    entries: &mut Vec<Entry>,
    is_a_report: bool,
    wanted: Option<ListKind>,
    choice: Option<Doubtful>,
) -> Result<()> {
    let count = |is_one: fn(&Entry) -> bool| entries.iter().filter(|it| is_one(it)).count();
    let pairs = count(|it| it.kind == Kind::PerhapsRange);
    let hosts = count(|it| it.kind == Kind::Address && !it.value.contains(['/', '-']));
    // A table of ranges has nothing but pairs, each in ascending order.
    let is_of_pairs = hosts == 2 * pairs && count(|it| it.kind == Kind::Address) - pairs > 1;
    for entry in entries.iter_mut() {
        entry.kind = match entry.kind {
            Kind::PerhapsRange if is_of_pairs => Kind::Doubtful(Doubt::Range),
            Kind::BareLink { .. } if is_a_report => Kind::Doubtful(Doubt::Link),
            Kind::BareLink { has_path } => Kind::of_link(has_path),
            _ => continue,
        };
    }
    let are_near = |it: &Entry| Addresses::parse(&it.value).is_some_and(|it| ranges::is_near(&it));
    entries.retain(|it| it.kind != Kind::PerhapsRange || are_near(it));
    if !entries.iter().any(|it| matches!(it.kind, Kind::Doubtful(_))) {
        return Ok(());
    }
    // Both readings give the same list if the entry is in it anyway.
    let sure = entries.iter().filter(|it| it.kind.list().is_some()).map(|it| it.value.clone());
    let sure = HashSet::<_>::from_iter(sure);
    let mut ends = HashSet::new();
    for entry in entries.iter_mut() {
        let Kind::Doubtful(doubt) = entry.kind else { continue };
        let is_wanted = wanted.is_none_or(|it| doubt.kind().list() == Some(it));
        if choice == Some(Doubtful::Take) || sure.contains(&entry.value) {
            ends.extend(entry.value.split('-').filter(|_| doubt == Doubt::Range).map(String::from));
            entry.kind = doubt.kind();
        } else if choice.is_none() && is_wanted {
            bail!(
                "{} may be {}. Take or skip all such entries (`--doubtful take` or `--doubtful \
                 skip`), or name the column or key to take (`--column`)",
                entry.quoted(),
                doubt.readings()
            );
        }
    }
    entries.retain(|it| it.kind != Kind::Address || !ends.contains(&it.value));
    Ok(())
}

/// A cell or a JSON string that is one address or one network.
pub struct Field {
    addresses: Addresses,
    /// `None` in a line that has no heading.
    label: Option<Box<str>>,
    /// How many JSON arrays it is in.
    lists: u8,
}

impl Field {
    /// `None` too for a network under a label such as `indicator`, which its record is about, and for
    /// a host under a label that says nothing, as in a map from IDs to entries.
    pub fn new(label: Option<&str>, value: &str, lists: u8) -> Option<Self> {
        const MAX_BYTES: usize = 100;
        (value.len() <= MAX_BYTES && value.contains(['.', ':'])).then_some(())?;
        let addresses = Addresses::parse(&ranges::as_words(value.trim()))?;
        let matters = label.is_none_or(|it| match ranges::span(&addresses) {
            0 => may_hold_anything(it) || Place::under(it).is_some(),
            _ => !may_hold_anything(it),
        });
        matters.then(|| Self { addresses, label: label.map(Into::into), lists })
    }

    pub fn is_in(&self, lists: u8) -> bool {
        self.lists == lists
    }
}

/// Marks each network in which one record also gives a host. The record is in so many `lists`. Two
/// fields that are both in further lists are of different records.
pub fn about_networks(found: &mut [Entry], fields: &[Field], lists: u8) {
    let (mut hosts, networks): (Vec<_>, Vec<_>) =
        fields.iter().partition(|it| ranges::span(&it.addresses) == 0);
    if hosts.is_empty() || networks.is_empty() {
        return;
    }
    hosts.sort_by_key(|it| it.addresses.first);
    let own_hosts = Vec::from_iter(hosts.iter().copied().filter(|it| it.lists == lists));
    let holds_a_host = |network: &&Field| {
        let (hosts, all) =
            (if network.lists == lists { &hosts } else { &own_hosts }, &network.addresses);
        let from_first = &hosts[hosts.partition_point(|it| it.addresses.first <= all.first)..];
        let within = from_first.iter().take_while(|it| it.addresses.last < all.last);
        within.take(HOSTS_TRIED).any(|it| it.label.is_none() || it.label != network.label)
    };
    let ends = |it: &Addresses| (it.first, it.last);
    let doubted = networks.into_iter().filter(holds_a_host).map(|it| ends(&it.addresses));
    let doubted = HashSet::<_>::from_iter(doubted);
    for entry in found.iter_mut().filter(|it| !doubted.is_empty() && it.kind == Kind::Address) {
        if Addresses::parse(&entry.value).is_some_and(|it| doubted.contains(&ends(&it))) {
            entry.kind = Kind::Doubtful(Doubt::Network);
        }
    }
}
