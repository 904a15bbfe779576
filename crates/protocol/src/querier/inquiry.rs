//! One query's life at the querier, from its first wave to its answer.

use std::{sync::Arc, time::Duration};

use rand::Rng;
use tallyproof_registry::{AgentId, SecretKey};
use tallyproof_sketch::{
    Answer, Evidence, Query, QueryId, RECALLED, Seating, Serial, Statement, sketch_size,
};

use super::{
    collection::Collection,
    hearing::{Climb, Hearing},
    lookout::Lookout,
    note::{Note, Occasion},
    pace::{Pace, Step},
    progress::Progress,
    roster::Roster,
    store_watch::Look,
    tempo::Tempo,
};
use crate::{QUERY_LIFETIME, Time, Wave, brief::Brief};

/// While witnesses pour in, progress is reviewed no more often than this.
const REVIEW_GAP: Duration = Duration::from_millis(4);

const LINGER: Duration = Duration::from_millis(400);

/// A relay's room beyond what honest agents are expected to send. If hostile agents take more,
/// the cutoff falls and the interval widens, but the count stays fair.
const SPARE_ROOM: usize = 128;

pub struct Inquiry {
    pub collection: Collection,
    pub pace: Pace,
    pub look: Look,
    pub stage: Stage,
    /// Whether its first wave had the network to itself.
    pub began_alone: bool,
    /// `None` for a store check, which nobody is waiting for.
    asked_at_unix_ms: Option<u64>,
    asked_at: Time,
    round: u8,
    reviewed_at: Time,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    Collecting {
        review_at: Time,
    },
    /// Answered, but still listening, so that a slow relay is not taken for a silent one.
    Lingering {
        until: Time,
    },
}

/// What a question is asked with.
pub struct Request<'a> {
    pub id: QueryId,
    pub expression: &'a str,
    pub unix_ms: Option<u64>,
    pub budget: Duration,
    pub serial: Serial,
}

impl Inquiry {
    pub fn new(
        now: Time,
        request: Request<'_>,
        fleet: &SecretKey,
        roster: &Arc<Roster>,
        lookout: &Lookout,
        rng: &mut impl Rng,
    ) -> Self {
        let Request { id, expression, unix_ms, budget, serial } = request;

        let mut seating = Seating::default();
        let draw = |agent: AgentId| roster.call_keys[agent.index()].draw(&id);
        // Only a liar has ever matched a store check.
        let earlier_matches = (lookout.recall.candidates(now, expression, &id, roster, rng))
            .into_iter()
            .filter(|_| unix_ms.is_some());
        let recalled: Vec<_> =
            earlier_matches.filter(|&agent| seating.add(draw(agent))).take(RECALLED).collect();
        let room = seating.room();
        let summon = |agent| seating.add(draw(agent));
        let occasion = if unix_ms.is_some() { Occasion::Question } else { Occasion::Check };
        let look = lookout.stores.look(now, occasion, roster, room, summon, rng);

        let registered = roster.registered();
        let brief = Brief {
            registered,
            store_groups: look.groups,
            summons: seating.summons(),
            expression: expression.into(),
        };

        let speakers = roster.stores.iter().filter(|store| store.group & look.groups != 0).count();
        let query = Query {
            id,
            serial,
            registry_version: roster.registry.version,
            keep: u16::try_from(sketch_size(registered) + speakers + SPARE_ROOM)
                .unwrap_or(u16::MAX),
            brief: brief.encrypt(&fleet.question_secret(), &id),
        };
        Self {
            collection: Collection::new(
                now,
                query,
                brief.expression,
                Arc::clone(roster),
                &recalled,
            ),
            pace: Pace::new(now, budget.min(QUERY_LIFETIME), registered, lookout.silence),
            look,
            stage: Stage::Collecting { review_at: now },
            began_alone: lookout.admission.in_flight(now) == 0.0
                && (unix_ms.is_none() || !lookout.stores.is_checking(now)),
            asked_at_unix_ms: unix_ms,
            asked_at: now,
            round: 0,
            reviewed_at: now,
        }
    }

    pub fn next_wave(&mut self, now: Time, again: bool, lookout: &Lookout) -> Wave {
        let period =
            lookout.tempo.period_for(self.pace.share_asked(), lookout.admission.in_flight(now));
        self.pace.begin_wave(now, period);
        self.stage = Stage::Collecting { review_at: self.pace.deadline().min(now + REVIEW_GAP) };
        self.reviewed_at = now;
        let round = self.round;
        self.round = round.saturating_add(1);
        Wave {
            round,
            query: self.collection.query.clone(),
            width: self.pace.width,
            again,
            every_path: self.pace.every_path,
            period_ms: self.pace.period().as_millis() as u16,
            quarantine_epoch: lookout.quarantine_epoch,
        }
    }

    pub fn is_check(&self) -> bool {
        self.asked_at_unix_ms.is_none()
    }

    pub fn wake_at(&self) -> Time {
        match self.stage {
            Stage::Collecting { review_at }
                if self.collection.last_news_at() > self.reviewed_at =>
            {
                review_at.min(self.reviewed_at + REVIEW_GAP)
            }
            Stage::Collecting { review_at } => review_at,
            Stage::Lingering { until } => until,
        }
    }

    pub fn review(
        &mut self,
        now: Time,
        rivals: u32,
        is_congested: bool,
        tempo: &mut Tempo,
    ) -> (Step, Progress, Vec<Note>) {
        self.collection.call_roll(self.pace.width);
        let progress = Progress {
            rivals,
            is_congested,
            ..self.collection.progress(self.pace.width, self.pace.narrower)
        };
        let timing = self.pace.take_timing(now, &progress);
        let notes = timing.map_or_else(Vec::new, |timing| tempo.notes(&timing));
        let step = self.pace.step(now, &progress, tempo);
        self.reviewed_at = now;
        match step {
            Step::WaitUntil(review_at) => self.stage = Stage::Collecting { review_at },
            Step::Widen | Step::Repeat => {}
            Step::Finish { .. } => self.stage = Stage::Lingering { until: now + LINGER },
        }
        (step, progress, notes)
    }

    pub fn hearing(&self) -> Hearing<'_> {
        let Self { collection, pace, .. } = self;
        let registry = &*collection.roster.registry;
        let store_of = |agent: AgentId| registry.agents[agent.index()].store;
        let climb = |rank| {
            // What came before the last wave may have come before the query turned to every path.
            let is_early = pace.narrower.is_some_and(|narrower| narrower.covers(rank));
            if pace.every_path && !is_early { Climb::EveryPath } else { Climb::Chains }
        };
        let witnesses = collection.verdicts().map(|(rank, it, _)| (store_of(it), climb(rank)));
        Hearing {
            registry,
            query: collection.query.id,
            heard: &collection.intake.heard,
            witnesses: witnesses.collect(),
            silent_stores: collection.view(pace.width).silent().map(store_of).collect(),
        }
    }

    /// `None` for a store check.
    pub fn conclude(
        &self,
        now: Time,
        complete: bool,
        is_suspect: bool,
        fleet: &SecretKey,
        lookout: &Lookout,
    ) -> Option<(Answer, Evidence)> {
        let asked_at_ms = self.asked_at_unix_ms?;
        let Collection { query, expression, roster, proofs, .. } = &self.collection;
        let view = self.collection.view(self.pace.width);
        let (witnesses, silent) = self.collection.witnesses_and_absences(&view);
        let droppers = lookout.droppers.named_in(now, &self.hearing(), is_suspect);
        let (proofs, suspected_relays) = lookout.accusations(proofs, droppers, roster);
        let statement = Statement {
            id: query.id,
            expression: expression.clone(),
            asked_at: rfc3339(asked_at_ms),
            answered_at: rfc3339(asked_at_ms + (now - self.asked_at).as_millis() as u64),
            query: query.to_bytes(),
            registry_version: query.registry_version,
            tolerated_offline_ppm: (roster.registry.settings.tolerated_offline * 1e6).round()
                as u32,
            cutoff: view.cutoff,
            complete,
            witnesses,
            silent,
            proofs,
            suspected_relays,
            unheard_stores: lookout.stores.unheard(roster),
        };
        Some(statement.conclude(&roster.registry, &roster.members, fleet))
    }
}

fn rfc3339(unix_ms: u64) -> String {
    let time =
        i64::try_from(unix_ms).ok().and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
    format!("{:.3}", time.unwrap_or(jiff::Timestamp::MAX))
}
