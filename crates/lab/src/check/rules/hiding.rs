//! If relays hide more than 20% of the registered population, the answer is flagged suspect at
//! least 95% of the time.

use std::collections::HashSet;

use super::{Finding, Record};

pub fn rule(record: &Record) -> Finding {
    let (mut finding, mut unflagged) = (Finding::default(), Finding::default());
    let (mut keys, mut cases) = (HashSet::new(), 0);
    for (ask, told) in record.answers() {
        // A repeat may return what was counted before the hiding began.
        let is_first = ask.key.as_ref().is_none_or(|key| keys.insert(key));
        let hiding =
            record.injected_faults.iter().find(|i| i.hidden_share > 0.2 && i.spans(&ask.exchange));
        let Some(hiding) = hiding.filter(|_| is_first) else { continue };
        cases += 1;
        if told.shown.status != "suspect" {
            let (id, status, percent) =
                (&told.shown.id, &told.shown.status, hiding.hidden_share * 1e2);
            unflagged.add(&ask.exchange, format!("{id} is {status} with {percent:.0}% hidden"));
        }
    }
    finding.basis = format!("{} of {cases} answers flagged", cases - unflagged.violations.len());
    finding.allow_one_in_twenty(unflagged, cases);
    finding
}
