//! No fault crashes a node or needs an operator. Without this rule, a fleet that refused every
//! question would keep all the other promises.

use super::{Finding, Record};

pub fn rule(record: &Record) -> Finding {
    let mut finding = Finding { violations: record.crashes.clone(), ..Finding::default() };
    for (at_ms, took_ms, unready) in &record.recoveries {
        let stuck = |why| (*at_ms, format!("not ready after {took_ms} ms without faults: {why}"));
        finding.violations.extend(unready.iter().map(stuck));
    }
    let calm_ms = record.calm_ms.unwrap_or(u64::MAX);
    for querier in &record.queriers {
        let answered = record.answers().any(|(ask, told)| {
            (ask.exchange.querier.as_ref() == Some(querier) && ask.exchange.sent_ms >= calm_ms)
                && (told.is_verified() && told.saved)
        });
        if !answered {
            let what = format!("{querier} gave no verified, saved answer at the end");
            finding.violations.push((record.calm_ms.unwrap_or(0), what));
        }
    }
    let slowest_ms = record.recoveries.iter().map(|&(_, took_ms, _)| took_ms).max().unwrap_or(0);
    finding.basis = format!("{} recoveries, slowest {slowest_ms} ms", record.recoveries.len());
    finding
}
