//! From the account of who was heard and what they said, to a count and its status.

use crate::{Coverage, Doubt, Sketch, Tolerance, Warning};

/// A little over the usual 1.96 for a 95% interval, because the counts involved are small.
pub const STANDARD_ERRORS: f64 = 2.1;

/// The share of the matches that may be withheld or probably hidden.
pub const TOLERATED_LOSS: f64 = 0.1;

/// A question has not been answered if it fails on this share of the heard hosts in its scope.
const MOSTLY_FAILED: f64 = 0.75;

/// The same for a question that reads an indicator. Hosts may lack a fact for good reason, but
/// every host should be scanned.
const UNSCANNED: f64 = 0.2;

/// A question has not been answered if over one in this many of the heard hosts in its scope lack a
/// list. Relays can withhold a list, so it is tolerated as little as silence is.
const HEARD_PER_LACKING: u64 = 50;

/// A question that fails on more than this share has a warning.
const OFTEN_FAILED: f64 = 0.1;

/// The warning of a question whose labels rule out every host.
pub const NO_HOST_IN_SCOPE: &str = "No enrolled host could match, whatever its facts. Check the spelling of any host, store or region.";

/// All that the count and its status depend on.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub coverage: Coverage,
    pub tolerance: Tolerance,
    pub reads_indicators: bool,
    /// How many matches signed.
    pub witnessed: u32,
    /// How many more were waited for, and have no witness.
    pub withheld: u32,
    /// How many more are in the sample, and were not waited for.
    pub not_awaited: u32,
    /// Earlier matches that are now silent or switched off.
    pub missing_matches: u32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Tally {
    pub count: u64,
    pub interval: [u64; 2],
    pub likely_interval: [u64; 2],
    pub alarm: Option<Alarm>,
    pub failure: Option<Failure>,
}

/// Why an answer is suspect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Alarm {
    #[error("{unheard} of the {running} hosts that should be running were not heard")]
    Unheard { unheard: u32, running: u64 },
    #[error(
        "the relays did not bring {missing} of the {running} hosts that should be running, which is more \
         than can be asked without them"
    )]
    Bypassed { missing: u32, running: u64 },
    #[error("{silent} of the {registered} hosts are away or were not heard")]
    Silent { silent: u64, registered: u64 },
    #[error("{absent} of the {registered} hosts are switched off or were not heard")]
    Absent { absent: u64, registered: u64 },
    #[error("{unheard} of the {running} hosts that could match, by their labels, were not heard")]
    UnheardInScope { unheard: u32, running: u64 },
    #[error(
        "{silent} of the {hosts} hosts that could match, by their labels, are away or were not heard"
    )]
    SilentInScope { silent: u64, hosts: u64 },
    #[error("{withheld} of {sampled} hosts said that they match, but no witness of theirs arrived")]
    Withheld { withheld: u32, sampled: u64 },
    #[error("{hosts} hosts that probably match have gone silent together")]
    Hidden { hosts: u32 },
}

/// Why a question counts as not answered, though its hosts were heard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error("the question failed on {failed} of {heard} hosts: check its facts' names and types")]
    MostlyFailed { failed: u32, heard: u32 },
    #[error(
        "the question failed on {failed} of {heard} hosts, as it does where an indicator has not \
         been scanned for: ask again when the scans have finished"
    )]
    Unscanned { failed: u32, heard: u32 },
    #[error(
        "{lacking} of {heard} hosts do not have a list yet: ask again when it has reached them"
    )]
    Lacking { lacking: u32, heard: u32 },
    #[error(
        "in {stores} of the stores, most hosts do not have a list yet: ask again when it has \
         reached them"
    )]
    LackingInStores { stores: u32 },
    #[error("the witnesses of {not_awaited} of {sampled} matches were not waited for: ask again")]
    NotAwaited { not_awaited: u32, sampled: u32 },
}

impl Sample {
    pub fn tally(&self) -> Tally {
        let (count, (failed, heard)) = (u64::from(self.coverage.matched), self.failures());
        let (limit, failure) = match self.reads_indicators {
            true => (UNSCANNED, Failure::Unscanned { failed, heard }),
            false => (MOSTLY_FAILED, Failure::MostlyFailed { failed, heard }),
        };
        let coverage = Coverage { in_unheard_stores: 0, ..self.coverage };
        Tally {
            count,
            interval: [count, count + self.most_missed(count)],
            likely_interval: [count, count + Self { coverage, ..*self }.most_missed(count)],
            alarm: self.alarms().next(),
            failure: (self.lacking())
                .or((f64::from(failed) / f64::from(heard.max(1)) >= limit).then_some(failure))
                .or_else(|| self.unproven()),
        }
    }

    pub(crate) fn alarms(&self) -> impl Iterator<Item = Alarm> {
        self.silence_alarm().into_iter().chain(self.loss_alarm())
    }

    fn lacking(&self) -> Option<Failure> {
        let Coverage { lacking_in_scope: lacking, lacking_stores: stores, scope, .. } =
            self.coverage;
        match u64::from(lacking) * HEARD_PER_LACKING > scope.heard.into() {
            true => Some(Failure::Lacking { lacking, heard: scope.heard }),
            false => (stores > 0).then_some(Failure::LackingInStores { stores }),
        }
    }

    /// Without this limit, a querier could list any matches and prove none.
    fn unproven(&self) -> Option<Failure> {
        let Self { coverage, witnessed, withheld, not_awaited, .. } = *self;
        let sampled = witnessed + withheld + not_awaited;
        let is_full = coverage.matched as usize > Sketch::MATCHES;
        let allowed = if is_full { sampled / Sketch::MATCHES_PER_STRAGGLER as u32 } else { 0 };
        (not_awaited > allowed).then_some(Failure::NotAwaited { not_awaited, sampled })
    }

    /// The figures of `failures`, if they are enough for a warning.
    pub fn often_failed(&self) -> Option<(u32, u32)> {
        let (failed, heard) = self.failures();
        (f64::from(failed) / f64::from(heard.max(1)) > OFTEN_FAILED).then_some((failed, heard))
    }

    /// Whether the question's labels rule out every host of the fleet.
    pub fn has_empty_scope(&self) -> bool {
        let Coverage { scope, dormant_in_scope, .. } = self.coverage;
        scope.total() == 0 && dormant_in_scope == 0 && self.coverage.registered() > 0
    }

    pub(crate) fn warnings(&self) -> Vec<Warning> {
        let Coverage { fleet, scope, .. } = self.coverage;
        let failures = self.often_failed().map(|(failed, heard)| {
            Doubt::HostsFailed.saying(format!(
                "The question failed on {failed} of {heard} hosts. They are not counted, and that \
                 does not mean that they are clean."
            ))
        });
        let nobody = match self.has_empty_scope() {
            true => Some(Doubt::EmptyScope.saying(NO_HOST_IN_SCOPE)),
            false => (scope.heard == 0 && fleet.heard > 0).then(|| {
                Doubt::NoneHeardInScope.saying(
                    "None of the hosts that could match was heard, so nothing is known of them.",
                )
            }),
        };
        let is_exposed = self.coverage.direct_path.was_down && scope.unheard > 0;
        let direct = is_exposed.then(|| Doubt::DirectPathDown.saying(
            "The path with no relay was down, so relays could have hidden any host that was not heard.",
        ));
        [failures, nobody, direct].into_iter().flatten().collect()
    }

    /// On how many hosts the question failed, and of how many that were heard. Those are the hosts
    /// in its scope, unless there are none, as when it misuses a label and so fails everywhere.
    fn failures(&self) -> (u32, u32) {
        let Coverage { fleet, scope, failed, failed_in_scope, .. } = self.coverage;
        if scope.total() > 0 { (failed_in_scope, scope.heard) } else { (failed, fleet.heard) }
    }

    /// An upper bound on the matches that are not counted, given that `matched` are.
    ///
    /// Every member that failed or is dormant may match, and so may every one of `in_unheard_stores`.
    pub(crate) fn most_missed(&self, matched: u64) -> u64 {
        self.coverage.most_absent_matches(matched, self.missing_matches)
            + u64::from(self.coverage.failed_in_scope)
            + u64::from(self.coverage.dormant_in_scope)
    }

    fn silence_alarm(&self) -> Option<Alarm> {
        let (Coverage { fleet, scope, .. }, registered) =
            (self.coverage, self.coverage.not_dormant());
        let is_over =
            |hosts: u64, ppm: u32| hosts as f64 * 1e6 > registered as f64 * f64::from(ppm);
        if fleet.exceeds(self.tolerance) {
            Some(Alarm::Unheard { unheard: fleet.unheard, running: fleet.running() })
        } else if let Some(alone) =
            self.coverage.by_relays_alone().filter(|it| it.exceeds(self.tolerance))
        {
            Some(Alarm::Bypassed { missing: alone.unheard, running: alone.running() })
        } else if is_over(fleet.silent(), self.tolerance.silent_ppm) {
            Some(Alarm::Silent { silent: fleet.silent(), registered })
        } else if is_over(fleet.absent(), self.tolerance.absent_ppm) {
            Some(Alarm::Absent { absent: fleet.absent(), registered })
        } else if scope.exceeds(self.tolerance) {
            Some(Alarm::UnheardInScope { unheard: scope.unheard, running: scope.running() })
        } else if scope.silent() > 0 && scope.silent() * 5 >= scope.total() {
            Some(Alarm::SilentInScope { silent: scope.silent(), hosts: scope.total() })
        } else {
            None
        }
    }

    /// Withheld and hidden matches share one 10% limit, so that a relay cannot meddle with a tenth
    /// in each way.
    fn loss_alarm(&self) -> Option<Alarm> {
        let Self { coverage: Coverage { matched, probably_hidden, .. }, withheld, .. } = *self;
        let sampled = u64::from(self.witnessed) + u64::from(withheld);
        let all_withheld = f64::from(withheld) * f64::from(matched) / sampled.max(1) as f64;
        let hidden = f64::from(probably_hidden);
        let is_too_much = all_withheld + hidden > TOLERATED_LOSS * (f64::from(matched) + hidden);
        is_too_much.then_some(match all_withheld >= hidden {
            true => Alarm::Withheld { withheld, sampled },
            false => Alarm::Hidden { hosts: probably_hidden },
        })
    }
}

impl Coverage {
    /// An upper bound on the matches that were not heard, given that `matched` were, and that
    /// `earlier` matches are missing. Apart from `in_unheard_stores`, absent hosts are assumed to
    /// match at the fleet's rate or at their own store's, whichever gives more.
    pub fn most_absent_matches(&self, matched: u64, earlier: u32) -> u64 {
        let Self { scope, failed_in_scope, in_unheard_stores, probably_hidden, .. } = *self;
        let scattered = scope.absent().saturating_sub(in_unheard_stores.into()) as f64;
        let answered = f64::from(scope.heard.saturating_sub(failed_in_scope));
        let expected = scattered * (matched as f64).max(0.5) / answered.max(0.5);
        let by_chance = (expected + STANDARD_ERRORS * expected.sqrt()).round() as u64;
        let share = if self.matched == 0 { 1.0 } else { matched as f64 / f64::from(self.matched) };
        let by_store = (f64::from(self.possibly_missed) * share).round() as u64;
        let likely = by_chance.max(by_store).max(probably_hidden.max(earlier).into());
        likely.saturating_add(in_unheard_stores.into()).min(scope.absent())
    }
}

#[cfg(test)]
mod tests {
    use tallyproof_registry::Settings;

    use super::*;
    use crate::HostCounts;

    /// A fleet of 100,000 in which every match is in the sample and has signed.
    fn sample(matched: u32, unheard: u32, switched_off: u32) -> Sample {
        let fleet =
            HostCounts { heard: 100_000 - unheard - switched_off, unheard, away: 0, switched_off };
        Sample {
            coverage: Coverage { fleet, scope: fleet, matched, ..Coverage::default() },
            tolerance: Settings::default().into(),
            reads_indicators: false,
            witnessed: matched,
            withheld: 0,
            not_awaited: 0,
            missing_matches: 0,
        }
    }

    fn with_away(mut sample: Sample, away: u32) -> Sample {
        let fleet = sample.coverage.fleet;
        sample.coverage.fleet = HostCounts { heard: fleet.heard - away, away, ..fleet };
        sample.coverage.scope = sample.coverage.fleet;
        sample
    }

    /// A question about a store of 200 hosts, which fails on some of them.
    fn failing(failed: u32, reads_indicators: bool) -> Sample {
        let mut sample = Sample { reads_indicators, ..sample(0, 0, 0) };
        sample.coverage.scope.heard = 200;
        (sample.coverage.failed, sample.coverage.failed_in_scope) = (failed, failed);
        sample
    }

    #[test]
    fn a_question_that_fails_on_three_quarters_of_its_scope_is_not_answered() {
        assert_eq!(failing(149, false).tally().failure, None);
        let failure = Failure::MostlyFailed { failed: 150, heard: 200 };
        assert_eq!(failing(150, false).tally().failure, Some(failure));
    }

    #[test]
    fn a_question_about_an_indicator_is_not_answered_while_a_fifth_is_unscanned() {
        assert_eq!(failing(39, true).tally().failure, None);
        assert!(matches!(failing(40, true).tally().failure, Some(Failure::Unscanned { .. })));
    }

    #[test]
    fn a_question_is_not_answered_while_over_2_percent_or_most_of_a_store_lack_a_list() {
        let tally = |hosts, stores| {
            let mut sample = failing(hosts, false);
            (sample.coverage.lacking_in_scope, sample.coverage.lacking_stores) = (hosts, stores);
            sample.tally()
        };
        assert_eq!((tally(4, 0).failure, tally(4, 0).interval), (None, [0, 4]));
        assert_eq!(tally(5, 0).failure, Some(Failure::Lacking { lacking: 5, heard: 200 }));
        assert_eq!(tally(200, 1).failure, Some(Failure::Lacking { lacking: 200, heard: 200 }));
        assert_eq!(tally(1, 1).failure, Some(Failure::LackingInStores { stores: 1 }));
    }

    #[test]
    fn failures_widen_the_interval_and_over_a_tenth_bring_a_warning() {
        assert_eq!(
            (failing(20, false).tally().interval, failing(20, false).warnings()),
            ([0, 20], vec![])
        );
        assert_eq!(failing(21, false).warnings().len(), 1);
    }

    #[test]
    fn a_count_that_rests_on_no_host_has_a_warning() {
        let warning = |switched_off| {
            let mut sample = sample(0, 0, 500);
            sample.coverage.scope = HostCounts { switched_off, ..HostCounts::default() };
            sample.warnings().remove(0).sentence
        };
        assert!(warning(0).contains("Check the spelling"));
        assert!(warning(200).contains("nothing is known"));
    }

    #[test]
    fn failures_on_other_hosts_do_not_hide_that_nobody_could_match() {
        let mut sample = sample(0, 0, 0);
        (sample.coverage.scope, sample.coverage.failed) = (HostCounts::default(), 15_000);
        assert!(sample.warnings().contains(&Doubt::EmptyScope.saying(NO_HOST_IN_SCOPE)));
    }

    #[test]
    fn away_hosts_are_tolerated_up_to_a_tenth_with_the_unheard_and_widen_the_interval() {
        let tally = |unheard, off, away| with_away(sample(4000, unheard, off), away).tally();
        assert_eq!((tally(1500, 0, 8500).alarm, tally(200, 80_000, 8000).alarm), (None, None));
        assert!(matches!(tally(1500, 0, 8501).alarm, Some(Alarm::Silent { .. })));
        assert!(matches!(tally(360, 80_000, 8000).alarm, Some(Alarm::Unheard { .. })));
        assert_eq!(tally(0, 0, 5000).interval, [4000, 4241]);
    }

    #[test]
    fn hosts_that_were_heard_directly_count_as_unheard_only_if_others_were_left_out() {
        let alarm = |heard, left_out| {
            let mut sample = sample(40, 1000, 0);
            sample.coverage.direct_path = crate::DirectPath { heard, left_out, was_down: false };
            sample.tally().alarm
        };
        let bypassed = Alarm::Bypassed { missing: 3000, running: 100_000 };
        assert_eq!([alarm(2000, 0), alarm(500, 1), alarm(2000, 1)], [None, None, Some(bypassed)]);
    }

    #[test]
    fn a_fifth_of_the_scope_may_not_be_away() {
        let alarm = |away| {
            let mut sample = with_away(sample(0, 0, 0), 5000);
            sample.coverage.scope = HostCounts { heard: 200 - away, away, ..HostCounts::default() };
            sample.tally().alarm
        };
        assert_eq!(
            (alarm(39), alarm(40)),
            (None, Some(Alarm::SilentInScope { silent: 40, hosts: 200 }))
        );
    }

    #[test]
    fn the_interval_allows_for_the_hosts_that_were_not_heard() {
        assert_eq!(sample(40, 0, 0).tally().interval, [40, 40]);
        assert_eq!(sample(40, 700, 0).tally().interval, [40, 41]);
        assert_eq!(sample(40, 20_000, 0).tally().interval, [40, 57]);
        assert_eq!(sample(0, 100_000, 0).tally().interval, [0, 100_000]);
        assert_eq!(Sample { missing_matches: 3, ..sample(4, 700, 0) }.tally().interval, [4, 7]);
    }

    #[test]
    fn every_host_of_an_unheard_store_may_match() {
        let mut dark = sample(0, 190, 0);
        dark.coverage.in_unheard_stores = 190;
        assert_eq!((dark.tally().interval, dark.tally().alarm), ([0, 190], None));
    }

    #[test]
    fn the_count_is_that_of_the_receipts_however_few_signed() {
        let tally = Sample { witnessed: 512, ..sample(40_000, 0, 0) }.tally();
        assert_eq!((tally.count, tally.interval), (40_000, [40_000, 40_000]));
    }

    #[test]
    fn only_a_twentieth_of_a_full_sample_need_not_be_awaited() {
        let is_answered = |matched: u32, not_awaited| {
            let witnessed = matched.min(512) - not_awaited;
            Sample { witnessed, not_awaited, ..sample(matched, 0, 0) }.tally().failure.is_none()
        };
        assert!(is_answered(512, 0) && is_answered(513, 25) && is_answered(40_000, 25));
        assert!(!is_answered(512, 1) && !is_answered(513, 26) && !is_answered(40_000, 512));
    }

    #[test]
    fn hosts_that_are_switched_off_raise_no_alarm_below_the_ceiling() {
        assert_eq!(sample(40, 500, 30_000).tally().alarm, None);
        assert!(matches!(sample(40, 20_000, 30_000).tally().alarm, Some(Alarm::Unheard { .. })));
        assert!(matches!(sample(40, 100, 90_000).tally().alarm, Some(Alarm::Absent { .. })));
    }

    #[test]
    fn more_than_a_tenth_of_the_matches_may_not_be_withheld_or_hidden() {
        let alarm = |withheld, probably_hidden| {
            let mut sample = Sample { witnessed: 40 - withheld, withheld, ..sample(40, 700, 0) };
            sample.coverage.probably_hidden = probably_hidden;
            sample.tally().alarm
        };
        assert_eq!((alarm(4, 0), alarm(0, 4)), (None, None));
        assert_eq!(alarm(5, 0), Some(Alarm::Withheld { withheld: 5, sampled: 40 }));
        assert_eq!(alarm(2, 3), Some(Alarm::Hidden { hosts: 3 }));
    }
}
