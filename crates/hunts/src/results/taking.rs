//! Who owes a hunt an answer, and what each answer changes.

use roaring::RoaringBitmap;
use tallyproof_registry::AgentId;

use super::{Results, SIGNED_MATCHES, Taken};
use crate::batch::{Kept, Release};
use crate::messages::{Ask, Outcome, Spell, Wait};
use crate::patience::{Standing, pause_s};
use crate::terms::HuntId;
use crate::texts::{Element, shortened};
use crate::value::Sent;

/// A host's later reasons for waiting are not saved, or a stolen agent could fill the ledger with them.
const MAX_REASONS: u8 = 8;

/// For a host that has its row.
const STILL_A_MATCH: Outcome<Kept<Element>> = Outcome::Match(Kept::Nothing, None);

impl Results {
    /// Whether the host has yet to give its last word.
    pub fn follows(&self, AgentId(host): AgentId) -> bool {
        let owes = self.pending.contains(host) || self.not_final().any(|it| it.contains(host));
        owes && !self.ruled_out.contains(host)
    }

    /// The hosts that have answered, and are asked again.
    fn not_final(&self) -> impl Iterator<Item = &RoaringBitmap> {
        let without_a_no = self.patience.until_no.then_some([&self.matched, &self.failed]);
        without_a_no.into_iter().flatten().chain([&self.unsettled])
    }

    fn may_answer(&self, agent: AgentId) -> bool {
        self.follows(agent) && matches!(self.unsaved.get(&agent), None | Some(Outcome::Waiting(_)))
    }

    /// Whether to ask the host now.
    pub fn is_owed_by(&self, agent: AgentId) -> bool {
        self.may_answer(agent) && !self.rests.contains_key(&agent)
    }

    /// What an answer names, if it is to the terms as they are now.
    pub fn asked_id(&self) -> HuntId {
        self.asked.0
    }

    /// What to ask a host at this time, if it owes an answer.
    pub fn ask(&self, agent: AgentId, now_s: i64, spell: Spell) -> Option<Ask> {
        self.is_owed_by(agent).then(|| Ask {
            terms: self.asked.1.clone(),
            age_s: (now_s + 1 - self.terms.started_s).try_into().unwrap_or(0),
            wants_signature: self.signed < SIGNED_MATCHES,
            spell,
        })
    }

    /// Ends the rests that are over, and returns the hosts to ask.
    pub fn wake(&mut self, now_s: i64) -> RoaringBitmap {
        self.rests.retain(|_, until_s| now_s < *until_s);
        let owing = self.not_final().fold(self.pending.clone(), |all, it| all | it);
        owing - &self.ruled_out - RoaringBitmap::from_iter(self.rests.keys().map(|it| it.0))
    }

    /// How many hosts have answered, and have yet to give their last word.
    pub fn asked_again(&self) -> u64 {
        self.waiting.len() as u64 + self.not_final().map(RoaringBitmap::len).sum::<u64>()
    }

    /// For a host that calls by itself.
    pub fn end_rest(&mut self, agent: AgentId) {
        self.rests.remove(&agent);
    }

    /// Whether the hunt has nothing left to wait for.
    pub fn is_done(&self) -> bool {
        self.pending.is_empty()
            && !self.has_unsaved()
            && self.unsettled.is_empty()
            && (self.matched.is_empty() || !self.patience.until_no)
    }

    /// Takes an answer that is known to be this host's.
    pub fn take(&mut self, agent: AgentId, outcome: Outcome<Sent>, host: Standing) -> Taken {
        if !self.may_answer(agent) {
            return Taken::Done;
        }
        let is_matched = self.matched.contains(agent.0);
        match outcome {
            Outcome::Waiting(wait) => return self.wait(agent, wait),
            Outcome::NoMatch if host.now_s < self.current_from_s => return Taken::Later,
            Outcome::NoMatch if host.is_doubted => return self.wait(agent, Wait::Leave),
            Outcome::NoMatch if is_matched => self.take_no_of_a_match(agent, host),
            Outcome::NoMatch => self.take_no(agent, host),
            // Only a no ends a match, and anything else interrupts that.
            _ if is_matched && !self.saying_no.contains_key(&agent) => {}
            Outcome::Failed(_) if self.failed.contains(agent.0) => {}
            Outcome::Failed(_) if is_matched => self.save_later(agent, STILL_A_MATCH),
            Outcome::Match(..) if self.has_its_row(agent) => self.save_later(agent, STILL_A_MATCH),
            Outcome::Failed(cause) => self.save_later(agent, Outcome::Failed(shortened(cause))),
            Outcome::Match(sent, signature) => match self.texts.resolve(&self.terms, sent) {
                Ok(value) => self.save_later(agent, Outcome::Match(value, signature)),
                Err(spell) => return Taken::Again(spell),
            },
        }
        self.rest(agent, host);
        Taken::Done
    }

    /// What matched is also gone for a while as a host shuts down or starts. So a match ends only on a
    /// second no, from the same run, a settling time after the first was saved.
    fn take_no_of_a_match(&mut self, agent: AgentId, host: Standing) {
        let lasts_at_s = self.no_lasts_at_s(agent, host);
        if lasts_at_s.is_none_or(|it| it <= host.now_s) {
            self.save_later(agent, Outcome::NoMatch);
            self.unsaved_unsettled.extend(lasts_at_s.is_none().then_some(agent.0));
        }
    }

    /// `None` unless the host matched, and its present run has said no while it was watched. Times are rounded down.
    fn no_lasts_at_s(&self, agent: AgentId, host: Standing) -> Option<i64> {
        let earliest_s = host.on_since_s.max(host.watched_since_s);
        let since_s = self.saying_no.get(&agent).filter(|&&it| it >= earliest_s)?;
        Some(since_s + self.patience.settle.seconds().unwrap_or(0) + 1)
    }

    fn take_no(&mut self, agent: AgentId, host: Standing) {
        let settle = self.patience.settle;
        if settle.settles_at_s(host).is_none() {
            self.save_later(agent, Outcome::NoMatch);
        } else if settle.is_awaited() && host.on_since_s > self.terms.started_s {
            self.wait(agent, Wait::Settling);
        } else if !self.unsettled.contains(agent.0) {
            self.save_later(agent, Outcome::NoMatch);
            self.unsaved_unsettled.insert(agent.0);
        }
    }

    fn wait(&mut self, agent: AgentId, wait: Wait) -> Taken {
        let is_news = self.pending.contains(agent.0) && self.waiting.get(&agent) != Some(&wait);
        if is_news && self.reasons.get(&agent) < Some(&MAX_REASONS) {
            self.save_later(agent, Outcome::Waiting(wait));
        }
        Taken::Later
    }

    /// Puts off the next question to a host that has answered, if there may be one.
    pub fn rest(&mut self, agent: AgentId, host: Standing) {
        let lasts_at_s = self.no_lasts_at_s(agent, host).filter(|&it| host.now_s < it);
        let settles_at_s = lasts_at_s.or(self.patience.settle.settles_at_s(host));
        if settles_at_s.is_some() || self.patience.until_no {
            let followed_for_s = host.now_s - host.on_since_s.max(self.terms.started_s);
            let until_s = host.now_s + pause_s(followed_for_s, self.asked_again());
            self.rests.insert(agent, until_s.min(settles_at_s.unwrap_or(until_s)));
        }
    }

    /// Takes back the no of each of these hosts, since another machine may be the host.
    pub fn doubt(&mut self, hosts: &RoaringBitmap) {
        self.take_back(hosts, Wait::Leave);
    }

    /// Takes back each no that may be from an older agent than this, since an earlier release saved it.
    pub fn believe_only(&mut self, oldest: Release) {
        let hosts = self.noes.range(..oldest).fold(RoaringBitmap::new(), |all, it| all | it.1);
        self.take_back(&hosts, Wait::Upgrade);
    }

    fn take_back(&mut self, hosts: &RoaringBitmap, wait: Wait) {
        for agent in hosts.iter().map(AgentId) {
            let unsaved = self.unsaved.get(&agent);
            let has_said_no =
                self.not_matched.contains(agent.0) || self.saying_no.contains_key(&agent);
            if unsaved.map_or(has_said_no, |it| *it == Outcome::NoMatch) {
                let outcome =
                    if self.has_its_row(agent) { STILL_A_MATCH } else { Outcome::Waiting(wait) };
                self.save_later(agent, outcome);
            }
        }
    }

    /// Gives up on a host that has left the fleet. A match stays one, since it has not said no.
    pub fn give_up_on(&mut self, agent: AgentId, cause: &str) {
        if self.may_answer(agent)
            && !self.failed.contains(agent.0)
            && !self.matched.contains(agent.0)
        {
            self.save_later(agent, Outcome::Failed(cause.into()));
        }
    }
}
