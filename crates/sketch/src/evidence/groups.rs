//! The groups in a statement, and whether its witnesses agree with them.

use std::collections::{HashMap, HashSet};

use tallyproof_registry::{AgentId, Registry};

use super::{Rejection, Statement, Version};
use crate::{
    GroupedHosts, Grouping, Sample, Tally,
    groups::{Breakdown, Draw, Label},
    query::digest_of,
    values::HostValue,
};

impl Statement {
    /// Which group each match is in. `None` without `group_by`, or if the groups were only estimated.
    pub fn grouped(&self, registry: &Registry) -> Result<Option<GroupedHosts>, Rejection> {
        let Some(group_by) = &self.group_by else { return Ok(None) };
        let matches = self.checker(registry)?.members(self.hosts.matched.iter())?;
        let by_label = Label::named(group_by).map(|label| {
            let labels = matches.iter().map(|&it| label.of(registry, it));
            Grouping::new(labels, |it| Some(HostValue::string(it)))
        });
        Ok(by_label.or(self.saved_grouping()?).map(|grouping| GroupedHosts { matches, grouping }))
    }

    fn saved_grouping(&self) -> Result<Option<Grouping>, Rejection> {
        let matches = self.hosts.matched.len() as usize;
        self.groups.as_ref().map(|it| it.open(matches).ok_or(Rejection::WrongGroups)).transpose()
    }

    /// Each match that signed must be in the group of the fingerprint that it signed. An unnamed
    /// group has no fingerprint here, so its witnesses must have one that no other group has.
    /// From version 6, an agent that is too old may have signed any.
    pub(super) fn check_groups(&self) -> Result<(), Rejection> {
        let by_fingerprint = self.group_by.as_deref().filter(|_| self.version >= Version::V5);
        let is_shaped = self.groups.is_some() == by_fingerprint.is_some_and(Label::is_not_one)
            && self.witnesses.iter().all(|it| it.fingerprint.is_some() == by_fingerprint.is_some());
        is_shaped.then_some(()).ok_or(Rejection::WrongGroups)?;
        let Some(grouping) = self.saved_grouping()? else { return Ok(()) };

        let digest = digest_of(&self.query);
        let mut known: HashMap<u32, _> =
            (0..).zip(grouping.values.iter().map(|it| Some(it.fingerprint(&digest)))).collect();
        let mut taken: HashSet<_> = known.values().copied().collect();
        let signed: HashMap<AgentId, _> = self.matches().map(|it| (it.agent, it)).collect();
        let too_old = grouping.values.binary_search(&HostValue::too_old()).ok();
        let set_aside = too_old.filter(|_| self.version >= Version::V6).map(|it| it as u32);
        for (agent, group) in self.hosts.matched.iter().zip(grouping.of_matches) {
            let Some(witness) = signed.get(&agent).filter(|_| Some(group) != set_aside) else {
                continue;
            };
            let agrees = match known.insert(group, witness.fingerprint) {
                Some(fingerprint) => fingerprint == witness.fingerprint,
                None => taken.insert(witness.fingerprint),
            };
            agrees.then_some(()).ok_or_else(|| Rejection::WrongGroup(witness.host.clone()))?;
        }
        Ok(())
    }

    pub(super) fn breakdown(
        &self,
        registry: &Registry,
        sample: &Sample,
        tally: &Tally,
    ) -> Option<Breakdown> {
        let (hosts, group_by) = (&self.hosts, self.group_by.as_deref()?);
        let most_missing = tally.interval[1] - tally.count;
        if let Ok(Some(grouping)) = self.saved_grouping() {
            return Some(Breakdown::of_grouping(
                &grouping,
                most_missing,
                self.version >= Version::V6,
            ));
        }
        let unknown = hosts.unknown().filter(|&agent| !self.ruled_out.contains(agent));
        Breakdown::of_label(group_by, registry, hosts.matched.iter(), unknown, most_missing)
            .or_else(|| {
                let values = self.matches().filter_map(|witness| witness.value);
                let unsigned = sample.withheld + sample.not_awaited;
                let draw = Draw::new(sample.coverage.matched, sample.witnessed, unsigned);
                let most_missed = |it| sample.most_missed(it);
                Some(Breakdown::of_witnesses(values, draw, tally.count, most_missed))
            })
    }
}
