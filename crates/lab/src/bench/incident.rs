//! `--mix incident`: all that a team asks at once while it hunts an intruder.

use std::{iter, ops::RangeInclusive, time::Duration};

use rand::{
    Rng, RngExt,
    seq::{IndexedRandom, SliceRandom},
};

use super::load::{Due, Kind};
use crate::{
    Absences, Seed,
    larkspur::{self, Condition, Fleet, Probe, SIGNATURES},
};

pub(super) const RATE_PER_MINUTE: f64 = 120.0;
pub(super) const ANALYSTS: usize = 8;
pub(super) const MONITORS: usize = 500;
pub(super) const MONITOR_EVERY_S: u32 = 180;
const VOLLEY: usize = 20;
const VOLLEY_EVERY: Duration = Duration::from_secs(30);
const HASHES: usize = 10;
const LOOKUPS_PER_S: f64 = 10.0;
/// Signatures from here up are on under 0.1% of the hosts.
const FIRST_RARE_SIGNATURE: u8 = 13;

/// The volleys of long questions. Half of them also name a signature that a few hosts may have.
pub(super) fn volleys(fleet: &Fleet, span: Duration, seed: Seed) -> Vec<Due> {
    let mut rng = seed.rng("volleys", 0);
    let first = VOLLEY_EVERY.min(span).mul_f64(rng.random());
    let times = (0..).map(|beat| first + VOLLEY_EVERY * beat).take_while(|at| *at < span);
    let due = |(at, nth): (Duration, usize)| {
        let hashes = iter::repeat_with(|| rng.random()).take(HASHES).collect();
        let rare = rng.random_range(FIRST_RARE_SIGNATURE..SIGNATURES);
        let condition = Condition::AnyOf(hashes, nth.is_multiple_of(2).then_some(rare));
        Due::new(at, Kind::Long, Probe { truth: fleet.count(&condition), condition })
    };
    times.flat_map(|at| (0..VOLLEY).map(move |nth| (at, nth))).map(due).collect()
}

/// The questions about single hosts. The n-th host is asked about in proportion to 1/n.
///
/// They are hosts that run throughout `unix_ms`, since the right answer about one that is down is
/// `incomplete`, which counts as a miss.
pub(super) fn lookups(
    fleet: &Fleet,
    (absences, unix_ms): (Absences, RangeInclusive<u64>),
    span: Duration,
    seed: Seed,
) -> Vec<Due> {
    let mut rng = seed.rng("lookups", 0);
    let runs = |&host: &usize| !absences.during(host, unix_ms.clone()).any(|is_away| is_away);
    let mut hosts = Vec::from_iter((0..fleet.hosts.len()).filter(runs));
    hosts.shuffle(&mut rng);
    let findings = larkspur::findings();
    let due = |_| {
        let host = fleet.hosts[*hosts.get(zipf(hosts.len(), &mut rng))?];
        let finding = findings.choose(&mut rng)?.clone();
        let finding = if rng.random() { finding.negated() } else { finding };
        let condition = Condition::Host(host).and(finding);
        let probe = Probe { truth: condition.holds(&host).into(), condition };
        Some(Due::new(span.mul_f64(rng.random()), Kind::OneHost, probe))
    };
    (0..(LOOKUPS_PER_S * span.as_secs_f64()) as usize).filter_map(due).collect()
}

fn zipf(count: usize, rng: &mut impl Rng) -> usize {
    (count as f64 + 1.0).powf(rng.random()) as usize - 1
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeSet, HashMap};

    use tallyproof_question::Question;

    use super::*;
    use crate::{Ingredient, Uneven};

    #[test]
    fn an_incident_has_volleys_of_long_questions_and_uneven_lookups_of_running_hosts() {
        let (seed, span) = (Seed(1), Duration::from_secs(120));
        let fleet = Fleet::generate(1000, seed);
        let uneven = Uneven::new(seed, &[Ingredient::Absent]);
        let absences = Absences { seed, per_day: 0.0, uneven };
        let (volleys, lookups) =
            (volleys(&fleet, span, seed), lookups(&fleet, (absences, 0..=0), span, seed));

        let texts = BTreeSet::from_iter(volleys.iter().map(|it| it.probe.condition.to_string()));
        let instants = BTreeSet::from_iter(volleys.iter().map(|it| it.at));
        assert_eq!((texts.len(), instants.len(), lookups.len()), (80, 4, 1200));
        assert!(texts.iter().all(|text| text.len() > 640));

        let mut asked = HashMap::<_, usize>::new();
        for due in &lookups {
            let is_meant = |host| due.probe.condition.is_in_scope(host);
            let host = fleet.hosts.iter().position(is_meant).unwrap();
            assert!(absences.during(host, 0..=0).eq([false]));
            *asked.entry(host).or_default() += 1;
        }
        assert!(asked.len() > 200 && asked.values().max() > Some(&80), "{asked:?}");

        let hosts = Vec::from_iter(fleet.inventory().iter().map(|it| it.to_host().unwrap()));
        let common = Condition::AnyOf(vec![[7; 32]], Some(0));
        let some = volleys[..2].iter().chain(&lookups[..20]).map(|it| it.probe.condition.clone());
        for condition in some.chain([common]) {
            let question = Question::compile(&condition.clone().variant(0).to_string()).unwrap();
            for (host, profile) in hosts.iter().zip(&fleet.hosts) {
                assert_eq!(question.evaluate(host), Ok(condition.holds(profile)), "{condition}");
            }
        }
    }
}
