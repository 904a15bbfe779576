//! The questions that Larkspur's analysts ask. Half match under 0.1% of hosts, and some are asked
//! far more often than the rest.

use std::str::FromStr;

use rand::{RngExt, seq::SliceRandom};
use rayon::prelude::*;

use super::{Condition, Fleet, PATCHES, REGIONS, ROLES, SIGNATURES};
use crate::Seed;

const RARE_SHARE: f64 = 0.001;
/// The number of distinct rare questions, and also of common ones.
const DISTINCT_QUESTIONS: usize = 60;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mix {
    Larkspur,
    Rare,
    Common,
    /// As `Larkspur`, beside which `bench` runs the rest of an incident's load.
    Incident,
    /// One question, which this many hosts match.
    Matching(usize),
}

/// A question whose answer we know.
#[derive(Clone, Debug)]
pub struct Probe {
    pub condition: Condition,
    pub truth: usize,
}

pub struct Catalogue {
    /// Each list starts with the question that is asked most.
    rare: Vec<Probe>,
    common: Vec<Probe>,
    /// Longest first.
    uptimes_s: Vec<u32>,
    seed: Seed,
}

impl Catalogue {
    /// How many hosts the n-th most popular question matches is about the same for every seed, so
    /// that runs on fresh data are comparable.
    pub fn new(fleet: &Fleet, seed: Seed) -> Self {
        let mut uptimes_s: Vec<_> = fleet.hosts.iter().map(|host| host.uptime_s).collect();
        uptimes_s.sort_unstable_by(|a, b| b.cmp(a));
        let mut catalogue = Self { rare: Vec::new(), common: Vec::new(), uptimes_s, seed };

        let probe = |condition| Probe { truth: fleet.count(&condition), condition };
        let mut unused: Vec<_> = everyday_conditions().into_par_iter().map(probe).collect();
        unused.shuffle(&mut seed.rng("catalogue", 0));
        let hosts = fleet.hosts.len() as f64;
        let boundary = (hosts * RARE_SHARE).ceil();
        let is_rare = |count: usize| (count as f64) < boundary;
        let mut near = |catalogue: &Self, target: f64| {
            let target = target as usize;
            let fits = |probe: &Probe| {
                probe.truth.abs_diff(target) <= target / 5
                    && is_rare(probe.truth) == is_rare(target)
            };
            match unused.iter().position(fits) {
                Some(found) => unused.swap_remove(found),
                None => catalogue.matching(target),
            }
        };
        for popularity in 0..DISTINCT_QUESTIONS {
            // Multiples of the golden ratio cover [0, 1) evenly, however few are taken.
            let spot = (0.7 + popularity as f64 * 0.618_033_988_75).fract();
            let rare = if spot < 0.12 { 0.0 } else { boundary.powf((spot - 0.12) / 0.88) };
            let rare = near(&catalogue, rare.min(boundary - 1.0));
            let common = near(&catalogue, boundary * (hosts / boundary).powf(1.0 - spot));
            catalogue.rare.push(rare);
            catalogue.common.push(common);
        }
        catalogue
    }

    pub fn draw(&self, mix: Mix, questions: usize) -> Vec<Probe> {
        let rare = match mix {
            Mix::Larkspur | Mix::Incident => questions.div_ceil(2),
            Mix::Rare => questions,
            Mix::Common => 0,
            Mix::Matching(hosts) => return vec![self.matching(hosts); questions],
        };
        let mut rng = self.seed.rng("questions", 0);
        let mut drawn = zipf(&self.rare, rare, rng.random());
        drawn.extend(zipf(&self.common, questions - rare, rng.random()));
        drawn.shuffle(&mut rng);
        drawn
    }

    pub fn hosts(&self) -> usize {
        self.uptimes_s.len()
    }

    /// A question that `hosts` hosts match, give or take a tie.
    pub fn matching(&self, hosts: usize) -> Probe {
        let least_s = match hosts.min(self.uptimes_s.len()) {
            0 => self.uptimes_s[0] + 1,
            hosts => self.uptimes_s[hosts - 1],
        };
        let truth = self.uptimes_s.partition_point(|&uptime_s| uptime_s >= least_s);
        Probe { condition: Condition::UptimeAtLeast(least_s), truth }
    }
}

impl FromStr for Mix {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "larkspur" => Ok(Self::Larkspur),
            "incident" => Ok(Self::Incident),
            "rare" => Ok(Self::Rare),
            "common" => Ok(Self::Common),
            _ => (text.parse().map(Self::Matching)).map_err(
                |_| "give larkspur, rare, common, incident, or how many hosts should match",
            ),
        }
    }
}

/// Picks the n-th probe in proportion to 1/n, by even steps from `offset`, so that a short run has
/// the same make-up as a long one.
fn zipf(probes: &[Probe], count: usize, offset: f64) -> Vec<Probe> {
    let add = |sum: &mut f64, n: usize| {
        *sum += 1.0 / n as f64;
        Some(*sum)
    };
    let sums: Vec<f64> = (1..=probes.len()).scan(0.0, add).collect();
    let pick = |step: usize| {
        let spot = (step as f64 + offset) / count as f64 * sums[sums.len() - 1];
        probes[sums.partition_point(|&sum| sum < spot).min(probes.len() - 1)].clone()
    };
    (0..count).map(pick).collect()
}

/// What an analyst may look for on a host.
pub fn findings() -> Vec<Condition> {
    let findings = (0..SIGNATURES + 4).map(Condition::Signature);
    let findings = findings.chain([3, 5, 10, 20, 40].map(Condition::DiskFreeBelow));
    findings.chain([Condition::Encrypted.negated()]).collect()
}

fn everyday_conditions() -> Vec<Condition> {
    let patches = (0..PATCHES.len() as u8).map(Condition::Patch);
    let scopes: Vec<_> = (patches.chain((0..ROLES.len() as u8).map(Condition::Role)))
        .chain((0..REGIONS.len() as u8).map(Condition::Region))
        .collect();

    let mut conditions = vec![Condition::Encrypted, Condition::Store(1), Condition::Store(7)];
    conditions.extend(scopes.iter().flat_map(|scope| [scope.clone(), scope.clone().negated()]));
    for finding in findings() {
        conditions.extend(scopes.iter().map(|scope| scope.clone().and(finding.clone())));
        conditions.push(finding);
    }
    conditions
}

#[cfg(test)]
mod tests {
    use tallyproof_question::Question;

    use super::*;

    #[test]
    fn half_of_the_mix_is_rare_and_it_runs_from_no_host_to_nearly_all() {
        let fleet = Fleet::generate(20_000, Seed(3));
        let drawn = Catalogue::new(&fleet, Seed(3)).draw(Mix::Larkspur, 600);
        let matching = |range: std::ops::Range<usize>| {
            drawn.iter().filter(|probe| range.contains(&probe.truth)).count()
        };
        assert_eq!(matching(0..20), 300);
        assert!(matching(0..1) > 0 && matching(1..2) > 0 && matching(17_000..20_001) > 0);
        let repeats =
            |probe: &Probe| drawn.iter().filter(|p| p.condition == probe.condition).count();
        assert!(drawn.iter().map(repeats).max() > Some(50));
    }

    #[test]
    fn agents_and_the_lab_agree_on_what_every_question_means() {
        let fleet = Fleet::generate(1000, Seed(4));
        let hosts: Vec<_> = fleet.inventory().iter().map(|e| e.to_host().unwrap()).collect();
        let catalogue = Catalogue::new(&fleet, Seed(4));
        let asked = catalogue.rare.into_iter().chain(catalogue.common).map(|probe| probe.condition);
        for condition in asked.chain(everyday_conditions()) {
            let question = Question::compile(&condition.to_string()).unwrap();
            for (host, profile) in hosts.iter().zip(&fleet.hosts) {
                assert_eq!(question.evaluate(host), Ok(condition.holds(profile)), "{condition}");
            }
        }
    }
}
