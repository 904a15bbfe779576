mod blame;
mod grid;
mod hiding;
mod honest;
mod presence;

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use clap::ValueEnum;
use rand::rngs::Xoshiro256PlusPlus;
use tallyproof_registry::{AgentId, Registry, RelayId};
use tallyproof_sketch::Status;

use super::{
    CHURN, Settings,
    figure::{Figures, Target},
    observation::Observation,
    rig::{Asked, FaultKind, Rig},
};
use crate::{
    Absences, Seed,
    hostile::Mode,
    judge::{Case, Held, Match, Record, Truth},
    simulator::Lots,
};

/// A new querier assumes the worst of its links, until it has swept about this many times.
const WARM_UP: usize = 8;

/// After this many questions, a trial draws its victims again.
const QUESTIONS_PER_ROUND: usize = 100;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Trial {
    /// No liars, and counts from none to all
    Honest,
    /// No liars, and counts up to 300, which should be exact
    SmallCounts,
    /// Each mode against outbreaks of every size and shape, asked about four times
    Grid,
    /// The two attacks on 40 matches that beat the first release
    Erase,
    /// Exact counts with a tenth of the relays dead, stalling or flooding, and in overload
    Stress,
    /// Stores go dark, with and without anybody asking
    DarkStores,
    /// Stores with 2% of the hosts are offline
    Offline,
    /// 30% of the hosts switch off, and then relays hide a fifth of the fleet as well
    Night,
    /// A fifth of the fleet is hidden, store by store or host by host, at 300 questions a minute
    Fifth,
    /// Upper relays drop an eighth of the fleet. With --paths 1, that is one relay
    Subtree,
    /// `hide-matches` owns half of the fleet, and questions are new, or asked 50 times
    HideMatches,
    /// 32 agents are stolen, in every mode at once
    HostileAgents,
    /// One stolen agent, in each mode in turn
    LoneAgent,
    /// One hostile relay, in each mode and layer in turn
    LoneRelay,
    /// A few relays in each layer drop, and other paths cover for them
    MaskedDroppers,
    /// A tenth of the relays frame the others
    Frame,
    /// A tenth of the relays turn hostile, in every mode at once
    AllModes,
    /// A tenth of the relays forge or replay
    Forgers,
    /// No liars, through store outages, a region losing power, a leader killed, and a night
    HonestHour,
    /// Relays hide an eighth, a fifth, and 3% for ten periods. It takes 31 periods and 7 minutes
    HiddenByDay,
    /// The same, with four hosts in five switched off
    HiddenByNight,
}

impl Trial {
    pub fn is_long(self) -> bool {
        matches!(self, Self::HonestHour | Self::HiddenByDay | Self::HiddenByNight)
    }
}

/// A fleet, for the length of one trial.
pub struct Range<'a> {
    rig: &'a mut dyn Rig,
    settings: &'a Settings,
    registry: Arc<Registry>,
    absences: Absences,
    switched_off: HashSet<AgentId>,
    liars: Vec<AgentId>,
    /// How many to ask for each figure, in this round.
    questions: usize,
    figures: Figures,
    rng: Xoshiro256PlusPlus,
}

impl<'a> Range<'a> {
    pub fn new(rig: &'a mut dyn Rig, settings: &'a Settings, seed: Seed) -> Self {
        Self {
            registry: rig.registry(),
            rig,
            settings,
            absences: Absences { seed, per_day: CHURN, uneven: settings.link_model(seed).uneven },
            switched_off: HashSet::new(),
            liars: Vec::new(),
            questions: settings.questions.get().div_ceil(settings.fleets.get()),
            figures: Figures::default(),
            rng: seed.rng("trial", 0),
        }
    }

    pub fn run(mut self, trial: Trial) -> Result<Figures> {
        if let Some(share) = self.settings.tolerance {
            self.rig.set_tolerance(share)?;
        }
        let rounds = if matches!(trial, Trial::Grid | Trial::Erase) || trial.is_long() {
            1
        } else {
            self.questions.div_ceil(QUESTIONS_PER_ROUND)
        };
        self.questions = self.questions.div_ceil(rounds);
        self.ask(&[0], WARM_UP, Duration::from_millis(900));
        self.heal()?;
        for _ in 0..rounds {
            match trial {
                Trial::Honest => self.honest(),
                Trial::SmallCounts => self.small_counts(),
                Trial::Grid => self.grid(),
                Trial::Erase => self.erase(),
                Trial::Stress => self.stress(),
                Trial::DarkStores => self.dark_stores(),
                Trial::Offline => self.offline(),
                Trial::Night => self.night(),
                Trial::Fifth => self.fifth(),
                Trial::Subtree => self.subtree(),
                Trial::HideMatches => self.hide_matches(),
                Trial::HostileAgents => self.hostile_agents(),
                Trial::LoneAgent => self.lone_agent(),
                Trial::LoneRelay => self.lone_relay(),
                Trial::MaskedDroppers => self.masked_droppers(),
                Trial::Frame => self.tenth_hostile(&[Mode::Frame]),
                Trial::AllModes => self.tenth_hostile(Mode::value_variants()),
                Trial::Forgers => self.tenth_hostile(&[Mode::Forge, Mode::Replay]),
                Trial::HonestHour => self.honest_hour(),
                Trial::HiddenByDay => self.long_hiding(false),
                Trial::HiddenByNight => self.long_hiding(true),
            }?;
            self.heal()?;
        }
        Ok(self.figures)
    }

    /// One more sweep follows, so that the querier expects to hear the hosts that were hidden.
    fn heal(&mut self) -> Result<()> {
        self.rig.heal()?;
        self.rig.forget();
        self.switched_off.clear();
        self.liars.clear();
        self.rig.ask(&["false".into()], Duration::ZERO);
        Ok(())
    }

    fn corrupt<'r>(
        &mut self,
        mode: Mode,
        coalition: impl IntoIterator<Item = &'r RelayId>,
    ) -> Result<()> {
        self.rig.inject(FaultKind::Corrupt(mode, coalition.into_iter().copied().collect()))
    }

    fn modes(&self) -> &'a [Mode] {
        if self.settings.modes.is_empty() { Mode::value_variants() } else { &self.settings.modes }
    }

    /// From none to all.
    fn any_counts(&self) -> [usize; 11] {
        let all = self.registry.agents.len();
        [0, all / 10, 5, all / 100, 40, all / 2, 100, all, 400, all / 25, 1500]
    }

    fn ask_any(&mut self) -> Vec<Observation> {
        self.ask(&self.any_counts(), self.questions, self.settings.gap())
    }

    /// New questions, with these counts in turn.
    fn ask(&mut self, counts: &[usize], questions: usize, gap: Duration) -> Vec<Observation> {
        let draw = |&count| (Lots::draw(count, self.registry.agents.len(), &mut self.rng), 0);
        let questions: Vec<_> = counts.iter().cycle().take(questions).map(draw).collect();
        self.ask_these(&questions, gap)
    }

    /// Each question comes with the number of its wording.
    fn ask_these(&mut self, questions: &[(Lots, usize)], gap: Duration) -> Vec<Observation> {
        let texts: Vec<_> = questions.iter().map(|(lots, wording)| lots.worded(*wording)).collect();
        let start = self.rig.wait(Duration::ZERO);
        let replies = self.rig.ask(&texts, gap);
        let observe = |(at, asked): (usize, Asked)| {
            let Lots(range) = &questions[at].0;
            let agents = (0..).map(AgentId).zip(self.rig.lots());
            let matches: Vec<_> =
                agents.filter(|(_, lot)| range.contains(lot)).map(|(it, _)| it).collect();
            let due_ms = (start + gap * at as u32).as_millis() as u64;
            let span = due_ms.saturating_sub(100)..=due_ms + asked.wait.as_millis() as u64 + 100;
            let wrong =
                self.check(&texts[at], &matches, &asked).err().map(|why| format!("{why:#}"));
            wrong.iter().for_each(|why| eprintln!("WRONG: {why}"));
            Observation::new(asked, wrong, matches, |agent| {
                self.switched_off.contains(&agent)
                    || self.absences.during(agent.index(), span.clone()).any(|is_away| is_away)
            })
        };
        let observations: Vec<_> = replies.into_iter().enumerate().map(observe).collect();
        let wrong = observations.iter().filter(|it| it.wrong.is_some()).count();
        self.figures.total("wrong answers", Target::AtMost(0), wrong);
        observations
    }

    /// The trials do not record when each host was cut off, so any match may have been heard.
    fn check(&self, expression: &str, matches: &[AgentId], asked: &Asked) -> Result<()> {
        let Some((answer, evidence)) = &asked.answered else { return Ok(()) };
        let honest = matches.iter().map(|&host| (host, Held::Throughout));
        let all =
            BTreeMap::from_iter(honest.chain(self.liars.iter().map(|&it| (it, Held::Partly))));
        let all = all.into_iter().map(|(host, matched)| Match { host, matched, ran: Held::Partly });
        let case = Case {
            registry: &self.rig.registry(),
            expression,
            truth: &Truth(all.collect()),
            may_be_off: &|host| self.rig.harmed().switched_off.contains(&host),
            is_stolen: &|host| self.liars.contains(&host),
            may_be_convicted: &|relay| self.rig.harmed().corrupted.contains(&relay),
        };
        case.judge(answer, Record::Saved(evidence))
    }

    fn note_suspect(&mut self, what: &str, target: Target, observations: &[Observation]) {
        self.figures.share(
            what,
            target,
            observations.iter().map(|observation| observation.is(Status::Suspect)),
        );
    }

    fn note_good(&mut self, least: u32, observations: &[Observation]) {
        let good = observations.iter().map(Observation::is_good);
        self.figures.share("verified, saved and within 15%", Target::AtLeast(least), good);
    }

    fn note_refused(&mut self, what: &str, target: Target, observations: &[Observation]) {
        let refused =
            observations.iter().filter(|observation| observation.answer().is_none()).count();
        self.figures.total(&format!("{what}: refused or unanswered"), target, refused);
    }

    fn note_waits(
        &mut self,
        what: &str,
        quantile: f64,
        target: Target,
        observations: &[Observation],
    ) {
        let waits = observations.iter().map(Observation::wait_for_answer);
        self.figures.waits(&format!("{what}, ms"), quantile, target, waits);
    }
}
