//! The different fingerprints of one query's matches, and which of their texts to seek.

use std::{cmp::Reverse, collections::HashMap, sync::Arc};

use rand::{Rng, RngExt};
use smallvec::SmallVec;
use tallyproof_sketch::{Digest, Fingerprint, MAX_GROUPS, values::HostValue};

use crate::querier::coverage::Named;
use crate::{Time, querier::topology::Place, wire::Seats};

/// The most hosts that one try adds to a search.
const MOST_AT_ONCE: usize = 16;

/// Texts are sought in the order that their fingerprints come, until there are this many or they take
/// this much.
const MAX_TEXTS: usize = 12_000;
const MAX_BYTES: usize = 4 << 20;

/// Beyond those limits, the groups that an answer lists are still sought, and so many of the rarest.
const RAREST: usize = 1000;

pub struct Groups {
    pub named: Named,
    digest: Digest,
    /// In the order that they were first heard of.
    all: Vec<Group>,
    positions: HashMap<Fingerprint, usize>,
    /// How many of `all` have had their turn.
    admitted: usize,
    /// Whether no receipt has come since the largest and the rarest were chosen.
    is_ranked: bool,
    pub(super) searches: Vec<Search>,
    /// How many hosts that do not match have been asked.
    pub(super) decoys: usize,
    /// The hosts that were asked before their receipts came, by part.
    pub(super) asked_ahead: HashMap<usize, Seats>,
    /// When the last of the searches is given up, as of the last tick.
    pub(super) waits_until: Time,
}

struct Group {
    hosts: u32,
    stage: Stage,
    /// Its hosts, until it is named. The first `asked` have been asked.
    holders: SmallVec<[Place; 2]>,
    asked: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Named,
    /// It is sought as one of the largest or the rarest, whatever the limits.
    Needed,
    Sought,
    Unsought,
}

/// The search for one group's text.
#[derive(Clone, Copy)]
pub(super) struct Search {
    pub group: usize,
    /// When to ask more of its hosts.
    pub widen_at: Time,
    /// `None` until a host has been asked.
    pub given_up_at: Option<Time>,
}

impl Groups {
    pub fn new(slot: usize, digest: Digest) -> Self {
        let (all, positions, searches) = Default::default();
        let known =
            [HostValue::failed(), HostValue::too_old()].map(|it| (it.fingerprint(&digest), it));
        Self {
            named: Named { slot, texts: Arc::new(known.into()), text_bytes: 0, member_bits: 0 },
            digest,
            all,
            positions,
            admitted: 0,
            is_ranked: true,
            searches,
            decoys: 0,
            asked_ahead: HashMap::new(),
            waits_until: Time::default(),
        }
    }

    pub(super) fn len(&self) -> usize {
        self.all.len()
    }

    pub fn take_match(&mut self, place: Place, fingerprint: Fingerprint) {
        let at = *self.positions.entry(fingerprint).or_insert(self.all.len());
        if at == self.all.len() {
            let is_named = self.named.texts.contains_key(&fingerprint);
            let stage = if is_named { Stage::Named } else { Stage::Unsought };
            self.all.push(Group { hosts: 0, stage, holders: SmallVec::new(), asked: 0 });
        }
        self.named.member_bits += self.all.len().ilog2() as usize;
        let group = &mut self.all[at];
        (group.hosts, self.is_ranked) = (group.hosts + 1, false);
        group.holders.extend((group.stage != Stage::Named).then_some(place));
    }

    /// Whether an answer must wait for some text.
    pub fn holds_up(&self, now: Time) -> bool {
        now < self.waits_until
    }

    /// Brings `searches` up to date. Returns the hosts that need no longer be asked.
    pub(super) fn review(&mut self, has_all_receipts: impl FnOnce() -> bool) -> Vec<Place> {
        let (is_full, mut spared) = (self.named.text_bytes >= MAX_BYTES, Vec::new());
        self.searches.retain(|search| {
            let group = &mut self.all[search.group];
            if is_full && group.stage == Stage::Sought {
                spared.extend(&group.holders[..std::mem::take(&mut group.asked)]);
                (group.stage, self.is_ranked) = (Stage::Unsought, false);
            }
            matches!(group.stage, Stage::Needed | Stage::Sought)
        });
        while !is_full && self.admitted < self.all.len().min(MAX_TEXTS) {
            self.seek(self.admitted, Stage::Sought);
            self.admitted += 1;
        }
        if (is_full || self.all.len() > MAX_TEXTS) && !self.is_ranked && has_all_receipts() {
            self.is_ranked = true;
            let largest = self.first(MAX_GROUPS, |it| (Reverse(it.hosts), it.stage));
            let rarest = self.first(RAREST, |it| (it.hosts, it.stage));
            largest.into_iter().chain(rarest).for_each(|it| self.seek(it, Stage::Needed));
        }
        spared
    }

    fn first<K: Ord>(&self, count: usize, key: impl Fn(&Group) -> K) -> Vec<usize> {
        let mut all = Vec::from_iter(0..self.all.len());
        if count < all.len() {
            all.select_nth_unstable_by_key(count, |&it| key(&self.all[it]));
            all.truncate(count);
        }
        all
    }

    fn seek(&mut self, group: usize, stage: Stage) {
        let before = self.all[group].stage;
        self.all[group].stage = before.min(stage);
        if before == Stage::Unsought {
            self.searches.push(Search { group, widen_at: Time::default(), given_up_at: None });
        }
    }

    /// Draws as many more of a group's hosts as have been asked, and one. They are drawn at random, so
    /// stolen agents that claim its fingerprint cannot keep the honest ones from being asked.
    pub(super) fn widen(&mut self, group: usize, rng: &mut impl Rng) -> &[Place] {
        let Group { holders, asked, .. } = &mut self.all[group];
        let (before, all) = (*asked, holders.len());
        *asked = all.min(before + (before + 1).min(MOST_AT_ONCE));
        (before..*asked).for_each(|at| holders.swap(at, rng.random_range(at..all)));
        &holders[before..*asked]
    }

    pub(super) fn asked(&self, group: usize) -> &[Place] {
        &self.all[group].holders[..self.all[group].asked]
    }

    /// Takes a text from any host, if a receipt has its fingerprint. Returns all that were asked for it.
    pub(super) fn name(&mut self, value: HostValue) -> Option<SmallVec<[Place; 2]>> {
        let fingerprint = value.fingerprint(&self.digest);
        let group = &mut self.all[*self.positions.get(&fingerprint)?];
        matches!(group.stage, Stage::Needed | Stage::Sought).then_some(())?;
        (group.stage, self.named.text_bytes) =
            (Stage::Named, self.named.text_bytes + value.saved_bytes());
        Arc::make_mut(&mut self.named.texts).insert(fingerprint, value);
        group.holders.truncate(std::mem::take(&mut group.asked));
        Some(std::mem::take(&mut group.holders))
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::SmallRng};

    use super::*;

    /// Hears hosts with these values in turn, and answers every search. Returns which values are named.
    fn named(values: &[usize], bytes: usize) -> impl Fn(usize) -> bool + use<> {
        let (digest, rng) = (Digest::default(), &mut SmallRng::seed_from_u64(1));
        let value = move |n: usize| HostValue::string(&format!("{n:bytes$}"));
        let mut groups = Groups::new(0, digest);
        for (some, is_last) in values.chunks(500).map(|it| (it, false)).chain([(&[][..], true)]) {
            for &n in some {
                groups.take_match(Place { part: n as u32, seat: 0 }, value(n).fingerprint(&digest));
            }
            groups.review(|| is_last);
            for search in groups.searches.clone() {
                let holder = groups.widen(search.group, rng)[0];
                assert!(groups.name(value(holder.part as usize)).is_some());
            }
        }
        move |n| groups.named.texts.contains_key(&value(n).fingerprint(&digest))
    }

    #[test]
    fn past_either_limit_the_largest_and_the_rarest_are_named_though_they_come_last() {
        for (groups, bytes, fewest, most) in
            [(20_000, 100, 12_000, 12_002), (6000, 1024, 4000, 4600)]
        {
            let (large, rare) = (groups, groups + 1);
            let values = (0..groups).chain(0..groups).chain([large; 3]).chain([rare]);
            let is_named = named(&Vec::from_iter(values), bytes);
            assert!(is_named(large) && is_named(rare));
            assert!((fewest..=most).contains(&(0..=rare).filter(|&it| is_named(it)).count()));
        }
    }
}
