//! Brings the answers of one chosen fleet before the judge, and sums them up.

use std::{collections::BTreeSet, time::Duration};

use anyhow::Result;
use tallyproof_protocol::Time;
use tallyproof_registry::AgentId;
use tallyproof_sketch::{Answer, Evidence};

use super::{Reply, World, link_meter::LinkMeter};
use crate::{
    damage::Damage,
    judge::{Case, Damaged, GroupTally, Hearing, Held, Record, Roll, RollCall, Truth},
    larkspur::Spread,
    summary::{Fate, Summary},
};

/// The time allowed for a host that churn has brought back to link again.
const RELINK_MS: u64 = 30_000;

pub struct Judge<'a> {
    pub damage: &'a Damage,
    pub damaged_at: Option<Time>,
    /// What every question is grouped by, if anything.
    pub spread: Option<Spread>,
    pub groups: GroupTally,
    /// Whether to describe every answer on standard error, and not only the wrong ones.
    verbose: bool,
    roll: Roll,
    judged: Vec<Judged>,
}

pub struct Asked {
    pub at: Time,
    pub expression: String,
    /// In order, and whether they run or not.
    pub matches: Vec<AgentId>,
}

struct Judged {
    asked_at: Time,
    wait: Duration,
    status: String,
    is_wrong: bool,
    hearing: Hearing,
}

impl<'a> Judge<'a> {
    pub fn new(world: &World<'_>, damage: &'a Damage, verbose: bool) -> Self {
        let roll = Roll::new(&world.plan.registry, world.plan.absences(), damage);
        Self {
            damage,
            damaged_at: None,
            spread: None,
            groups: GroupTally::default(),
            verbose,
            roll,
            judged: Vec::new(),
        }
    }

    /// `reply` is `None` if the querier had no room for the question.
    pub fn judge(&mut self, world: &World<'_>, asked: &Asked, reply: Option<&Reply>) {
        let (asked_at, at) = (asked.at, reply.map_or(asked.at, |reply| reply.at));
        let (wait, status, hearing) = (at - asked_at, "refused".into(), Hearing::default());
        let mut judged = Judged { asked_at, wait, status, is_wrong: false, hearing };
        if let Some((answer, evidence)) = reply.and_then(|reply| reply.answered.as_ref()) {
            let unheard: BTreeSet<_> = evidence.statement.hosts.silent().collect();
            let case = RollCall {
                answer,
                span_ms: (asked_at.micros / 1000).saturating_sub(RELINK_MS)..=at.micros / 1000,
                damaged: match self.damaged_at {
                    Some(damaged_at) if damaged_at <= asked_at => Damaged::Earlier,
                    Some(damaged_at) if damaged_at <= at => Damaged::Meanwhile,
                    _ => Damaged::Later,
                },
                is_unheard: &|host| unheard.contains(&host),
                is_excused: &|host| world.ledger.notices.get(&host).is_some_and(|&it| it <= at),
            };
            let wrong = self.check(world, asked, &case, evidence).err();
            judged.status = format!("{:?}", answer.status).to_lowercase();
            (judged.is_wrong, judged.hearing) = (wrong.is_some(), self.roll.call(&case));
            if self.verbose || judged.is_wrong {
                wrong.iter().for_each(|why| eprintln!("WRONG: {why:#}"));
                describe(asked, answer, &judged);
            }
        }
        self.judged.push(judged);
    }

    /// Of the questions since the last call, during which `meter` ran.
    pub fn summarise(&mut self, world: &World<'_>, meter: &LinkMeter) -> Summary {
        if self.verbose {
            eprintln!("{meter}");
        }
        let mut judged = std::mem::take(&mut self.judged);
        judged.sort_by_key(|it| it.asked_at);
        let fates = judged.iter().map(|it| Fate {
            status: &it.status,
            wait_s: it.wait.as_secs_f64(),
            is_wrong: it.is_wrong,
            is_under_faults: self.damaged_at.is_some_and(|at| at <= it.asked_at),
            hearing: &it.hearing,
        });
        Summary::new(&fates.collect::<Vec<_>>(), &meter.carried(world.lots.len()))
    }

    /// No fact changes, and no agent lies.
    fn check(
        &mut self,
        world: &World<'_>,
        asked: &Asked,
        call: &RollCall<'_>,
        evidence: &Evidence,
    ) -> Result<()> {
        let ran = |host: AgentId| match world.ledger.notices.get(&host) {
            Some(&at) if at <= asked.at => Held::Never,
            _ => {
                let absences = world.plan.absences().during(host.index(), call.span_ms.clone());
                Held::of(absences.map(|is_down| !is_down))
            }
        };
        let case = Case {
            registry: &world.plan.registry,
            expression: &asked.expression,
            truth: &Truth::steady(&asked.matches, ran),
            may_be_off: call.is_excused,
            is_stolen: &|_| false,
            may_be_convicted: &|relay| self.damage.hostile_relays().any(|it| it == relay),
        };
        case.judge(call.answer, Record::Collected(evidence))?;
        if let Some(spread) = self.spread {
            let values = |host: AgentId| vec![spread.of(world.lots[host.index()])];
            let groups = case.judge_groups((call.answer, evidence), values)?;
            self.groups = [self.groups, groups].into_iter().sum();
        }
        Ok(())
    }
}

fn describe(asked: &Asked, answer: &Answer, judged: &Judged) {
    eprint!(
        "at {:.1} s, of {} matches: {} in {} ms, counts {}, {} withheld. {}\n{}",
        asked.at.micros as f64 / 1e6,
        asked.matches.len(),
        judged.status,
        judged.wait.as_millis(),
        answer.count.unwrap_or(0),
        answer.withheld_hosts.len(),
        answer.reason.as_deref().unwrap_or(""),
        judged.hearing,
    );
}
