//! Which parts of a large store share their collectors in one sweep.
//!
//! Every host of a segment receives every poll. If each part polled for itself, a store's hosts would do
//! work that grows with the square of its size. See journal/teams.md.

use std::{collections::BTreeMap, hash::Hasher, net::SocketAddr, ops::Range};

use siphasher::sip::SipHasher13;
use tallyproof_registry::AgentId;

use super::stores::Part;
use crate::{
    Time,
    wire::{LinkKey, StandIn, SweepId},
};

/// One host hears no more neighbours at once. Linux keeps the hardware addresses of 1,024 by default, and
/// answers no further ones.
const MAX_HOSTS: usize = 512;

/// A part joins a team if at most one in so many of its hosts there is too old to answer a stand-in.
const HOSTS_PER_OLD_ONE: usize = 10;

/// A part of a large store tries no more collectors, and then asks its hosts directly.
pub const COLLECTORS: usize = 3;

/// Consecutive parts, as far as they are on one segment.
#[derive(Clone)]
pub struct Team {
    pub segment: u32,
    pub parts: Range<u32>,
    /// Best first.
    pub stand_ins: Vec<Addressee>,
}

pub type Addressee = (AgentId, SocketAddr, LinkKey);

/// One part's hosts on one segment, or a team's.
#[derive(Default)]
struct Hosts {
    all: usize,
    /// Those that know of teams, each behind its lot.
    able: Vec<((u8, u64), Addressee)>,
}

/// The teams of a store, whose `parts` are in order. Its stand-ins are drawn as a part's collectors are:
/// afresh for each sweep, and alike by every relay.
pub fn draw<'a>(
    now: Time,
    sweep: SweepId,
    parts: impl Iterator<Item = (u32, &'a Part)>,
) -> Vec<Team> {
    let mut hasher = SipHasher13::new();
    hasher.write(&sweep.0);
    let mut segments = BTreeMap::<u32, Vec<(Range<u32>, Hosts)>>::new();
    for (number, part) in parts.filter(|it| it.1.is_crowded()) {
        let mut own = BTreeMap::<u32, Hosts>::new();
        for link in part.links().iter().filter(|it| now <= it.hello_due_at) {
            let Some((contact, key)) = link.contact.zip(link.key) else { continue };
            let Some(hosts) = contact.segment.map(|it| own.entry(it).or_default()) else {
                continue;
            };
            hosts.all += 1;
            if link.joins_teams {
                let mut hasher = hasher;
                hasher.write_u32(link.agent.0);
                let lot = (link.lan_misses, hasher.finish());
                hosts.able.push((lot, (link.agent, contact.address, key)));
            }
        }
        own.retain(|_, it| (it.all - it.able.len()) * HOSTS_PER_OLD_ONE <= it.all);
        for (segment, hosts) in own {
            let teams = segments.entry(segment).or_default();
            match teams.last_mut() {
                Some((parts, team))
                    if parts.end == number
                        && parts.len() < StandIn::MAX_PARTS.into()
                        && team.all + hosts.all <= MAX_HOSTS =>
                {
                    (parts.end, team.all) = (number + 1, team.all + hosts.all);
                    team.able.extend(hosts.able);
                }
                _ => teams.push((number..number + 1, hosts)),
            }
        }
    }
    let all =
        segments.into_iter().flat_map(|(id, teams)| teams.into_iter().map(move |it| (id, it)));
    let team = |(segment, (parts, mut hosts)): (u32, (Range<u32>, Hosts))| {
        hosts.able.sort_unstable_by_key(|it| it.0);
        Team {
            segment,
            parts,
            stand_ins: hosts.able.iter().take(COLLECTORS).map(|it| it.1).collect(),
        }
    };
    all.filter(|(_, (parts, _))| parts.len() > 1).map(team).collect()
}
