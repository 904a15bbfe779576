//! One query's witnesses at the querier, where their seals can be opened.

use std::{collections::BTreeMap, sync::Arc};

use rand::CryptoRng;
use tallyproof_registry::{AgentId, RelayId, SecretKey};
use tallyproof_sketch::{
    Absence, Cutoff, Line, Opening, Proof, Query, Rank, RollCall, Sample, Testimony, Verdict,
    sketch_size,
};

use super::{progress::Progress, roster::Roster};
use crate::{Time, intake::Intake, wire::News};

pub struct Collection {
    pub query: Query,
    pub expression: String,
    pub roster: Arc<Roster>,
    pub intake: Intake,
    pub proofs: Vec<Proof>,
    /// Every agent that has testified or has to.
    entries: BTreeMap<(Rank, AgentId), Entry>,
    /// How far the roll call has been worked out.
    called_to: Option<Cutoff>,
    last_news_at: Time,
}

#[derive(Clone, Copy, Default)]
struct Entry {
    called: bool,
    recalled: bool,
    /// `None` if it has not testified, or sealed nonsense, which counts as silence.
    opening: Option<Opening>,
}

impl Entry {
    fn verdict(&self) -> Option<Verdict> {
        self.opening.map(|opening| opening.verdict)
    }

    fn is_summoned(&self) -> bool {
        self.called || self.recalled
    }
}

/// The part of a collection that an answer rests on.
pub struct View {
    pub cutoff: Cutoff,
    entries: Vec<(Rank, AgentId, Entry)>,
}

impl Collection {
    pub fn new(
        now: Time,
        query: Query,
        expression: String,
        roster: Arc<Roster>,
        recalled: &[AgentId],
    ) -> Self {
        let entry = Entry { recalled: true, ..Entry::default() };
        Self {
            entries: recalled
                .iter()
                .map(|&agent| ((Rank::of(&query.id, agent), agent), entry))
                .collect(),
            intake: Intake::new(&query),
            query,
            expression,
            roster,
            proofs: Vec::new(),
            called_to: None,
            last_news_at: now,
        }
    }

    /// Returns a proof that is new to this query.
    pub fn take(
        &mut self,
        now: Time,
        fleet: &SecretKey,
        child: RelayId,
        news: News,
        rng: &mut impl CryptoRng,
    ) -> Option<&Proof> {
        let registry = &*self.roster.registry;
        let taken = self.intake.take(child, news, &*self.roster, rng);
        let digest = self.intake.digest;
        for witness in &taken.witnesses {
            let (agent, secret) = (witness.agent, registry.agent_secret(fleet, witness.agent));
            let entry = self.entries.entry((Rank::of(&self.query.id, agent), agent)).or_default();
            entry.opening = Opening::of(witness, &secret, &digest, &self.expression);
            self.last_news_at = now;
        }
        let proof = Proof { query_digest: digest, report: taken.accusation? };
        proof.holds(registry).then(|| &*self.proofs.push_mut(proof))
    }

    pub fn last_news_at(&self) -> Time {
        self.last_news_at
    }

    /// Works out who is called under `width`. It takes a pass over the fleet, so it is done while
    /// the wave is on its way.
    pub fn call_roll(&mut self, width: Cutoff) {
        if self.called_to >= Some(width) {
            return;
        }
        let (id, roster) = (&self.query.id, &self.roster);
        for &agent in &roster.members {
            let rank = Rank::of(id, agent);
            if width.covers(rank)
                && roster.call_keys[agent.index()].draw(id).is_called(rank, roster.registered())
            {
                self.entries.entry((rank, agent)).or_default().called = true;
            }
        }
        self.called_to = Some(width);
    }

    /// The matches and the summoned agents under `width`, as far as one sketch holds them. It is
    /// the same however wide the waves were, once they have filled the sketch.
    pub fn view(&self, width: Cutoff) -> View {
        let mut cutoff = width.min(self.intake.sketch.cutoff());
        let mut room = sketch_size(self.roster.registered());
        let mut entries = Vec::with_capacity(room);
        for (&(rank, agent), entry) in &self.entries {
            if !cutoff.covers(rank) {
                break;
            }
            if entry.is_summoned() || entry.verdict() == Some(Verdict::Match) {
                entries.push((rank, agent, *entry));
                room -= usize::from(entry.opening.is_some());
                if room == 0 {
                    cutoff = rank.into();
                }
            }
        }
        View { cutoff, entries }
    }

    pub fn progress(&self, width: Cutoff, narrower: Option<Cutoff>) -> Progress {
        let view = self.view(width);
        let mut progress = Progress {
            is_full: view.cutoff < width,
            is_alarming: RollCall::take(&self.sample(&view)).alarm.is_some(),
            last_news_at: self.last_news_at,
            ..Progress::default()
        };
        for (rank, _, entry) in &view.entries {
            let is_new = !narrower.is_some_and(|narrower| narrower.covers(*rank));
            progress.matches += usize::from(entry.verdict() == Some(Verdict::Match));
            progress.summoned += usize::from(entry.is_summoned());
            progress.newly_summoned += usize::from(entry.is_summoned() && is_new);
            progress.missing += usize::from(entry.opening.is_none());
            progress.newly_missing += usize::from(entry.opening.is_none() && is_new);
            progress.missing_calls[usize::from(is_new)] +=
                usize::from(entry.called && entry.opening.is_none());
        }
        progress
    }

    pub fn witnesses_and_absences(&self, view: &View) -> (Vec<Testimony>, Vec<Absence>) {
        let (mut witnesses, mut silent) = (Vec::new(), Vec::new());
        for &(_, agent, Entry { called, recalled, opening }) in &view.entries {
            let host = self.roster.registry.agents[agent.index()].host.clone();
            match opening.zip(self.intake.sketch.get(agent)) {
                Some((Opening { salt, verdict }, witness)) => {
                    let signature = witness.signature;
                    witnesses.push(Testimony {
                        host,
                        agent,
                        verdict,
                        salt,
                        signature,
                        called,
                        recalled,
                    });
                }
                None => silent.push(Absence { host, agent, called, recalled }),
            }
        }
        (witnesses, silent)
    }

    /// Everyone who has testified, whether or not the answer needs them.
    pub fn verdicts(&self) -> impl Iterator<Item = (Rank, AgentId, Verdict)> {
        let entries = self.entries.iter();
        entries.filter_map(|(&(rank, agent), entry)| Some((rank, agent, entry.verdict()?)))
    }

    /// Good for the roll call only: counting the covered agents takes a pass over the fleet.
    fn sample(&self, view: &View) -> Sample {
        let line = |&(rank, _, entry): &(_, _, Entry)| Line {
            rank,
            verdict: entry.verdict(),
            called: entry.called,
            recalled: entry.recalled,
        };
        Sample {
            registered: self.roster.registered(),
            tolerated_offline: self.roster.registry.settings.tolerated_offline,
            cutoff: view.cutoff,
            covered: 0,
            complete: false,
            lines: view.entries.iter().map(line).collect(),
        }
    }
}

impl View {
    /// The agents that had to testify and have not.
    pub fn silent(&self) -> impl Iterator<Item = AgentId> {
        let silent = self.entries.iter().filter(|(_, _, entry)| entry.opening.is_none());
        silent.map(|&(_, agent, _)| agent)
    }
}
