//! How a hunt keeps up with the fleet and its lists, and what has become of each saved match.

use roaring::RoaringBitmap;
use tallyproof_registry::AgentId;
use tallyproof_sketch::values::HOSTS_PER_VALUE;

use super::{Results, hosts_with};
use crate::batch::Followed;
use crate::row::RowState;
use crate::terms::{HuntId, Tags, Terms};

/// After this long, no querier asks as it did before a batch.
const READ_BY_ALL_WITHIN_S: i64 = 5;
const RULED_OUT: &str =
    "it had the key of another of the hunt's hosts, and its new labels rule it out";

impl Results {
    /// Each is in one state.
    pub fn hosts(&self) -> RoaringBitmap {
        &self.matched | &self.not_matched | &self.failed | &self.pending
    }

    /// What the hosts of this batch were asked.
    pub fn terms_of_batch(&self, number: usize) -> Terms {
        let later = match self.outdated_batches.contains(number as u32) {
            true => 0,
            false => self.earlier_terms.partition_point(|it| it.0 <= number),
        };
        self.earlier_terms.get(later).map_or(&self.terms, |it| &it.1).clone()
    }

    /// Whether a match of this host would be the one that its row tells of.
    pub(super) fn has_its_row(&self, AgentId(host): AgentId) -> bool {
        self.ever_matched.contains(host) && !self.spent.contains(host)
    }

    /// For a host that is in no state, and gets a row in the next batch.
    pub(super) fn retire_any_row(&mut self, agent: AgentId) {
        if self.ever_matched.contains(agent.0) {
            self.last_rows.insert(agent, self.next_batch());
            self.held.remove(&agent);
            let marks = self.without_value.values_mut().chain([&mut self.partial]);
            marks.for_each(|it| _ = it.remove(agent.0));
        }
    }

    /// For the host of a row in this batch: what its machine is now, and how that row's match stands.
    pub fn present(&self, first: AgentId, batch: usize) -> (AgentId, RowState) {
        let ids = |agent| std::iter::successors(Some(agent), |it| self.successors.get(it).copied());
        let last_id = |agent| ids(agent).last().unwrap_or(agent);
        let agent = last_id(first);
        if self.last_rows.get(&agent).is_some_and(|&last| batch < last) {
            return (agent, RowState::Cleared);
        }
        // The row may be of any machine that had the key.
        let heirs =
            ids(first).flat_map(|it| self.heirs.range((it, AgentId(0))..=(it, AgentId(!0))));
        let mut machines = [agent].into_iter().chain(heirs.map(|it| last_id(it.1)));
        let agent = machines.find(|it| self.matched.contains(it.0)).unwrap_or(agent);
        let states = [
            (&self.matched, RowState::Matched),
            (&self.not_matched, RowState::Cleared),
            (&self.failed, RowState::Failed),
        ];
        let state = states.into_iter().find(|it| it.0.contains(agent.0));
        (agent, state.map_or(RowState::Pending, |it| it.1))
    }

    /// Up to ten of the `count` matches that have an element.
    pub fn holders(&self, text: &str, count: u64) -> Vec<AgentId> {
        let (first, wanted) = (self.texts.first_holders(text), HOSTS_PER_VALUE.min(count as usize));
        let Some(number) = self.texts.number(text).filter(|_| first.len() < wanted) else {
            return first.into();
        };
        let held = self.held.iter().filter(|it| it.1.binary_search(&number).is_ok());
        held.map(|it| *it.0).filter(|it| self.matched.contains(it.0)).take(wanted).collect()
    }

    pub(super) fn follow(&mut self, at_s: i64, followed: Followed) {
        let Followed { saying_no, joined, successors, revised } = followed;
        self.saying_no.extend(saying_no.into_iter().map(|it| (AgentId(it), at_s)));
        for (old, new) in successors.into_iter().filter(|(old, new)| old < new) {
            self.succeed(old, new);
        }
        self.pending |= joined;
        if let Some(revised) = revised {
            let terms = revised.of(&self.terms);
            // An answer names its terms, and not their tags.
            if terms == self.terms {
                self.current_from_s = at_s + READ_BY_ALL_WITHIN_S;
            }
            self.asked = asked(&terms, &revised.tags);
            let earlier = std::mem::replace(&mut self.terms, terms);
            self.earlier_terms.push((self.next_batch(), earlier));
            let said_no = self.not_matched.clone();
            self.spent |= &said_no & &self.ever_matched;
            self.take_out(&said_no);
            self.pending |= said_no;
            (self.saying_no, self.rests) = Default::default();
            self.drop_unsaved();
        }
    }

    /// Either machine may be the one that matched, and this one cannot say no.
    pub(super) fn rule_out(&mut self, host: AgentId, parted: AgentId) {
        self.ruled_out.insert(parted.0);
        if self.patience.until_no && self.ever_matched.contains(host.0) {
            self.heirs.insert((host, parted));
            self.count_as_matches(&[parted.0].into());
        } else {
            hosts_with(&mut self.failures, RULED_OUT.into()).insert(parted.0);
            self.failed.insert(parted.0);
        }
    }

    /// A match passes to the successor. Any other answer does not, since the labels or the disk differ.
    fn succeed(&mut self, old: AgentId, new: AgentId) {
        let both = RoaringBitmap::from([old.0, new.0]);
        let is_a_match = !self.matched.is_disjoint(&both);
        self.spent |= &both & &self.not_matched & &self.ever_matched;
        self.take_out(&both);
        for agent in [old, new] {
            self.waiting.remove(&agent);
            self.forget(agent);
        }
        if let Some(elements) = self.held.remove(&old) {
            self.held.entry(new).or_insert(elements);
        }
        if let Some(batch) = self.last_rows.remove(&old) {
            self.last_rows.entry(new).or_insert(batch);
        }
        if self.ever_matched.contains(old.0) {
            self.successors.insert(old, new);
        }
        let marks = [&mut self.ever_matched, &mut self.spent, &mut self.partial].into_iter();
        for hosts in marks.chain(self.without_value.values_mut()) {
            if hosts.remove(old.0) {
                hosts.insert(new.0);
            }
        }
        match is_a_match {
            true => self.count_as_matches(&[new.0].into()),
            false => _ = self.pending.insert(new.0),
        }
    }
}

pub(super) fn asked(terms: &Terms, tags: &Tags) -> (HuntId, Vec<u8>) {
    (terms.id(), terms.pack(tags).unwrap_or_default())
}
