//! Duplicates, retries and replays never change a result. A count lacks no more matches than it
//! has hosts missing. With honest relays, 95% of counts and of estimates are within 15%.

use std::collections::{HashMap, HashSet};

use super::{Ask, Finding, Record, Told};
use crate::check::history::FaultKind;

pub fn rule(record: &Record) -> Finding {
    let (mut finding, mut far) = (Finding::default(), Finding::default());
    let repeats = check_repeats(record, &mut finding);
    let (mut seen, mut counted) = (HashSet::new(), 0);
    for (ask, told) in record.answers().filter(|(_, told)| seen.insert(&told.shown.id)) {
        let (id, truth, count) = (&told.shown.id, ask.truth, told.shown.count.unwrap_or(0));
        let listed = told.hosts.iter().collect::<HashSet<_>>().len();
        if listed != told.hosts.len() || told.exact && count != listed as u64 {
            let what = format!("{id} counts {count} from {listed} hosts, when {truth} match");
            finding.add(&ask.exchange, what);
        }
        let missing = told.unheard_count + told.switched_off;
        if count > truth || count + missing < truth {
            let what = format!("{id} counts {count} with {missing} missing, when {truth} match");
            finding.add(&ask.exchange, what);
        }
        // Only verified counts are checked. Any other status already says that the count is
        // unreliable.
        let mut injected_faults = record.touching(&ask.exchange);
        if told.is_verified()
            && !injected_faults.any(|injected| matches!(injected.fault_kind, FaultKind::Hostile(_)))
        {
            counted += 1;
            let estimate = told.estimate.unwrap_or(count);
            if [count, estimate].iter().any(|it| it.abs_diff(truth) * 100 > truth * 15) {
                let what = format!("{id} counts {count} and estimates {estimate}, of {truth}");
                far.add(&ask.exchange, what);
            }
        }
    }
    let close = counted - far.violations.len();
    finding.basis =
        format!("{repeats} repeats; {close} of {counted} verified counts and estimates within 15%");
    finding.allow_one_in_twenty(far, counted);
    finding
}

/// Every answer under a key must be saved, and the same bytes as the first. No fault excuses a
/// different answer. Returns how many answers came under a key that already had one.
fn check_repeats(record: &Record, finding: &mut Finding) -> usize {
    let (mut first_by_key, mut repeats) = (HashMap::<_, (&Ask, &Told)>::new(), 0);
    for (ask, told) in record.answers() {
        let (Some(key), id) = (&ask.key, &told.shown.id) else { continue };
        if !told.saved {
            finding.add(&ask.exchange, format!("{id} was given under {key}, and is not saved"));
        }
        let Some((first, first_told)) = first_by_key.get(key) else {
            first_by_key.insert(key, (ask, told));
            continue;
        };
        repeats += 1;
        let first_id = &first_told.shown.id;
        if id != first_id {
            finding.add(&ask.exchange, format!("a repeat under {key} gave {id}, not {first_id}"));
        } else if ask.exchange.text != first.exchange.text {
            finding.add(&ask.exchange, format!("a repeat under {key} changed {id}"));
        }
    }
    repeats
}
