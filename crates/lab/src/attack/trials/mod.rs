mod blame;
mod hiding;
mod honest;

use std::sync::Arc;

use anyhow::Result;
use rand::rngs::Xoshiro256PlusPlus;
use tallyproof_registry::{Registry, RelayId};
use tallyproof_sketch::{Answer, Status};

use super::{figure::Figure, rig::Rig};
use crate::{Fault, hostile::Mode, simulator::Lots};

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Trial {
    /// No liars, and counts from none to all
    Honest,
    /// Stores with 2% of the hosts are offline
    Offline,
    /// Some agents turn hostile, in every way at once
    HostileAgents,
    /// A few relays in each layer drop, and other paths cover for them
    MaskedDroppers,
    /// A tenth of the relays frame the others
    Frame,
    /// A tenth of the relays turn hostile, in every mode at once
    AllModes,
    /// `hide-matches` owns every path to half of the fleet, and each question is new
    HideMatches,
    /// The same, and each question is asked 50 times
    Learning,
    /// Stores go dark, and nobody asks anything
    DarkStores,
    /// The top relays drop the fifth of the fleet that ranks highest
    HighRanks,
    /// Upper relays drop an eighth of the fleet. With --paths 1, that is one relay
    Subtree,
    /// The lowest relays drop a fifth of the fleet
    Fifth,
    /// A tenth of the relays forge or replay
    Forgers,
    /// No liars, and only counts that should be exact
    SmallCounts,
}

/// A fleet, for the length of one trial.
pub struct Range<'a> {
    rig: &'a mut dyn Rig,
    registry: Arc<Registry>,
    questions: usize,
    analysts: usize,
    rng: Xoshiro256PlusPlus,
    unanswered: usize,
}

/// A question, and what became of it.
struct Shot {
    question: Lots,
    answer: Option<Answer>,
}

impl<'a> Range<'a> {
    pub fn new(
        rig: &'a mut dyn Rig,
        questions: usize,
        analysts: usize,
        rng: Xoshiro256PlusPlus,
    ) -> Self {
        Self { registry: rig.registry(), rig, questions, analysts, rng, unanswered: 0 }
    }

    pub fn run(mut self, trial: Trial) -> Result<Vec<Figure>> {
        let mut figures = match trial {
            Trial::Honest => self.honest(Self::ask_any),
            Trial::SmallCounts => self.honest(|range| range.ask(&[0, 5, 40, 100])),
            Trial::Offline => self.offline(),
            Trial::HostileAgents => self.hostile_agents(),
            Trial::MaskedDroppers => self.masked_droppers(),
            Trial::Frame => self.tenth_hostile(&[Mode::Frame]),
            Trial::AllModes => self.tenth_hostile(clap::ValueEnum::value_variants()),
            Trial::HideMatches => self.hide_matches(),
            Trial::Learning => self.learning(),
            Trial::DarkStores => self.dark_stores(),
            Trial::HighRanks => self.high_ranks(),
            Trial::Subtree => self.subtree(),
            Trial::Forgers => self.tenth_hostile(&[Mode::Forge, Mode::Replay]),
            Trial::Fifth => self.fifth(),
        }?;
        if self.unanswered > 0 {
            figures.push(Figure::number(
                "refused or unanswered, and counted against",
                self.unanswered,
            ));
        }
        self.rig.fault(Fault::Heal)?;
        Ok(figures)
    }

    fn corrupt<'r>(
        &mut self,
        mode: Mode,
        relays: impl IntoIterator<Item = &'r RelayId>,
    ) -> Result<()> {
        let relays = relays.into_iter().map(|&relay| self.name(relay).into()).collect();
        self.rig.fault(Fault::Corrupt { mode, relays })
    }

    fn name(&self, relay: RelayId) -> &str {
        &self.registry.relays[relay.index()].name
    }

    /// New questions, with counts from none to all.
    fn ask_any(&mut self) -> Vec<Shot> {
        let all = self.registry.agents.len();
        self.ask(&[0, all / 10, 5, all / 100, 40, all / 2, 100, all, 400, all / 25, 1500])
    }

    /// New questions, with these counts in turn.
    fn ask(&mut self, counts: &[usize]) -> Vec<Shot> {
        let draw = |&count| Lots::draw(count, self.registry.agents.len(), &mut self.rng);
        let questions: Vec<_> = counts.iter().cycle().take(self.questions).map(draw).collect();
        self.ask_these(questions, self.analysts)
    }

    fn ask_these(&mut self, questions: Vec<Lots>, analysts: usize) -> Vec<Shot> {
        let answers = self.rig.ask_all(&questions, analysts);
        self.unanswered += answers.iter().filter(|answer| answer.is_none()).count();
        questions
            .into_iter()
            .zip(answers)
            .map(|(question, answer)| Shot { question, answer })
            .collect()
    }
}

impl Shot {
    fn truth(&self) -> usize {
        self.question.0.len()
    }

    fn is(&self, status: Status) -> bool {
        self.answer.as_ref().is_some_and(|answer| answer.status == status)
    }

    fn is_within(&self, percent: u64) -> bool {
        let (count, truth) = (self.answer.as_ref().and_then(|it| it.count), self.truth() as u64);
        count.is_some_and(|count| count.abs_diff(truth) * 100 <= percent * truth)
    }

    /// Verified, saved and within 15%.
    fn is_good(&self) -> bool {
        self.is(Status::Verified) && self.is_within(15) && self.answer.iter().all(|it| it.saved)
    }

    /// The relays that it names, with proof or without.
    fn named(&self, proven: bool) -> impl Iterator<Item = &str> {
        let named = self.answer.iter().flat_map(|answer| &answer.named_relays);
        named.filter(move |it| it.proven == proven).map(|it| it.relay.as_str())
    }
}

fn suspect(shots: &[Shot]) -> Figure {
    Figure::share("suspect", shots.iter().map(|shot| shot.is(Status::Suspect)))
}

fn good(shots: &[Shot]) -> Figure {
    Figure::share("verified, saved and within 15%", shots.iter().map(Shot::is_good))
}
