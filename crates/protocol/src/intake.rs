//! What a relay and a querier both do with news from below: verify it, then merge it.

use std::collections::{BTreeMap, BTreeSet};

use rand::CryptoRng;
use tallyproof_registry::{AgentId, Chart, PublicKey, RelayId, Signature};
use tallyproof_sketch::{Checked, Digest, Query, Report, Sketch, Witness};

use crate::wire::{News, WITNESSES_PER_REPORT};

/// A hostile agent can sign endless witnesses, each less than the last and so worth verifying.
const MAX_REPLACEMENTS: u32 = 64;

/// After this many accusations that came to nothing, a child's others are not looked at.
const MAX_IDLE_ACCUSATIONS: u8 = 8;

/// One query's witnesses so far. The signature checks that it makes are bounded by the number of
/// agents and relays below, whatever is sent to it.
pub struct Intake {
    pub digest: Digest,
    pub sketch: Sketch,
    /// The relays that have reported, by their parents' word.
    pub heard: BTreeSet<RelayId>,
    /// What children that have yet to send a witness have said that they heard.
    hearsay: BTreeMap<RelayId, BTreeSet<RelayId>>,
    /// Children that have shown themselves hostile in this query.
    caught: BTreeSet<RelayId>,
    accused: BTreeMap<RelayId, (Doubt, Signature)>,
    idle_accusations: BTreeMap<RelayId, u8>,
    replacements: u32,
}

/// What was new.
#[derive(Default)]
pub struct Taken {
    pub witnesses: Vec<Checked>,
    pub heard: Vec<RelayId>,
    /// A report, signed by its relay, that the querier should judge.
    pub accusation: Option<Report>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Doubt {
    /// Either the agent was invented, or our view of the registry is behind.
    UnknownAgent,
    Forgery,
}

pub trait Keys {
    fn agent(&self, agent: AgentId) -> Option<PublicKey>;
    fn relay(&self, relay: RelayId) -> Option<PublicKey>;
    fn may_be_below(&self, relay: RelayId, child: RelayId) -> bool;
}

impl Intake {
    pub fn new(query: &Query) -> Self {
        Self {
            digest: query.digest(),
            sketch: Sketch::new(query.id, query.keep.into()),
            heard: BTreeSet::new(),
            hearsay: BTreeMap::new(),
            caught: BTreeSet::new(),
            accused: BTreeMap::new(),
            idle_accusations: BTreeMap::new(),
            replacements: 0,
        }
    }

    /// Takes in what `child` is known, by its link's MAC, to have sent.
    pub fn take(
        &mut self,
        child: RelayId,
        news: News,
        keys: &impl Keys,
        rng: &mut impl CryptoRng,
    ) -> Taken {
        let (News::Report { report, .. } | News::Accusation(report)) = &news;
        if self.caught.contains(&child) || report.witnesses.len() > WITNESSES_PER_REPORT {
            return Taken::default();
        }
        match news {
            News::Report { report, heard } if report.relay == child => {
                self.take_report(report, heard, keys, rng)
            }
            News::Report { .. } => Taken::default(),
            News::Accusation(report) => {
                Taken { accusation: self.take_accusation(child, report, keys), ..Taken::default() }
            }
        }
    }

    /// Whether `witness` is worth verifying.
    pub fn wants(&self, witness: &Witness) -> bool {
        self.sketch.wants(witness)
            && (self.replacements < MAX_REPLACEMENTS || self.sketch.get(witness.agent).is_none())
    }

    pub fn insert(&mut self, witness: Checked) -> bool {
        self.replacements += u32::from(self.sketch.get(witness.agent).is_some());
        self.sketch.insert(witness)
    }

    /// The report's own signature is checked only if there is something to blame it for: valid
    /// witnesses are as good without it.
    fn take_report(
        &mut self,
        report: Report,
        heard: Vec<RelayId>,
        keys: &impl Keys,
        rng: &mut impl CryptoRng,
    ) -> Taken {
        let wanted: Vec<_> = report.witnesses.iter().filter(|w| self.wants(w)).collect();
        let known: Vec<_> =
            wanted.iter().filter_map(|&&w| Some((w, keys.agent(w.agent)?))).collect();
        let all_known = known.len() == wanted.len();

        let Some(mut witnesses) = Witness::check_all(&known, &self.digest, rng) else {
            self.caught.insert(report.relay);
            return Taken {
                accusation: self.accuse(report, Doubt::Forgery, keys),
                ..Taken::default()
            };
        };
        witnesses.retain(|&witness| self.insert(witness));

        let heard = self.take_heard(&report, heard, keys);

        let mut accusation = None;
        if !all_known && !self.accused.contains_key(&report.relay) {
            let child = report.relay;
            accusation = self.accuse(report, Doubt::UnknownAgent, keys);
            if accusation.is_none() {
                self.caught.insert(child);
            }
        }
        Taken { witnesses, heard, accusation }
    }

    /// Returns the relays that are newly heard. A child can vouch only for those below it, and
    /// only once it has sent a witness, or a dropper could clear itself and its accomplices.
    fn take_heard(
        &mut self,
        report: &Report,
        claimed: Vec<RelayId>,
        keys: &impl Keys,
    ) -> Vec<RelayId> {
        let hearsay = self.hearsay.entry(report.relay).or_default();
        hearsay.extend(claimed.into_iter().filter(|&relay| keys.may_be_below(relay, report.relay)));
        if report.witnesses.is_empty() && !self.heard.contains(&report.relay) {
            return Vec::new();
        }
        let heard = std::mem::take(hearsay).into_iter().chain([report.relay]);
        heard.filter(|&relay| self.heard.insert(relay)).collect()
    }

    fn take_accusation(
        &mut self,
        child: RelayId,
        report: Report,
        keys: &impl Keys,
    ) -> Option<Report> {
        let settled = self.accused.get(&report.relay).is_some_and(|&(doubt, signature)| {
            doubt == Doubt::Forgery || signature == report.signature
        });
        if settled || self.idle_accusations.get(&child) == Some(&MAX_IDLE_ACCUSATIONS) {
            return None;
        }
        let doubt_about = |witness: &Witness| match keys.agent(witness.agent) {
            Some(key) => witness.check(&self.digest, &key).is_none().then_some(Doubt::Forgery),
            None => Some(Doubt::UnknownAgent),
        };
        let doubt = report.witnesses.iter().filter_map(doubt_about).max();
        let upheld = doubt.and_then(|doubt| self.accuse(report, doubt, keys));
        if upheld.is_none() {
            *self.idle_accusations.entry(child).or_default() += 1;
        }
        upheld
    }

    /// The report, if its relay really signed it and has not been accused of as much already.
    fn accuse(&mut self, report: Report, doubt: Doubt, keys: &impl Keys) -> Option<Report> {
        let is_news = self.accused.get(&report.relay).is_none_or(|&(known, _)| known < doubt);
        (is_news && report.is_signed_by(&keys.relay(report.relay)?, &self.digest)).then(|| {
            self.accused.insert(report.relay, (doubt, report.signature));
            report
        })
    }
}

impl Keys for Chart {
    fn agent(&self, agent: AgentId) -> Option<PublicKey> {
        self.agent_key(agent)
    }

    fn relay(&self, relay: RelayId) -> Option<PublicKey> {
        self.relay_key(relay)
    }

    /// A chart says which relays are further down, but not under which child.
    fn may_be_below(&self, relay: RelayId, _: RelayId) -> bool {
        self.relay_key(relay).is_some() && self.children.iter().all(|child| child.relay != relay)
    }
}
