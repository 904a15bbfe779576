//! No fault crashes a node, and only a majority of damaged disks needs an operator. Without this rule, a
//! fleet that refused every question would keep all the other promises.

use super::{Finding, Record};
use crate::check::history::FaultKind;

pub fn rule(record: &Record) -> Finding {
    let mut finding = Finding { violations: record.crashes.clone(), ..Finding::default() };
    for (at_ms, took_ms, unready) in &record.recoveries {
        let stuck = |why| (*at_ms, format!("not ready after {took_ms} ms without faults: {why}"));
        finding.violations.extend(unready.iter().map(stuck));
    }
    for (at_ms, damaged) in &record.rescues {
        let known = damaged.iter().filter(|querier| may_be_damaged(record, querier, *at_ms));
        if known.count() <= record.queriers.len() / 2 {
            finding.violations.push((*at_ms, format!("an operator was needed for {damaged:?}")));
        }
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
    let (recoveries, rescues) = (record.recoveries.len(), record.rescues.len());
    finding.basis =
        format!("{recoveries} recoveries, slowest {slowest_ms} ms, {rescues} with an operator");
    finding
}

/// Whether the querier's disk may be damaged at `at_ms`. An operator's rescue clears earlier
/// damage, but an old disk may be a copy of a damaged one.
fn may_be_damaged(record: &Record, querier: &String, at_ms: u64) -> bool {
    let injected_faults =
        record.injected_faults.iter().filter(|injected| injected.nodes.contains(querier));
    let rescues = record.rescues.iter().filter(|(_, damaged)| damaged.contains(querier));
    let mut fault_kinds: Vec<_> = (injected_faults
        .map(|injected| (injected.possibly_ms[0], injected.fault_kind)))
    .chain(rescues.map(|&(rescued_ms, _)| (rescued_ms, FaultKind::EmptyDisk)))
    .filter(|&(from_ms, fault_kind)| from_ms < at_ms && fault_kind.loses_data())
    .collect();
    fault_kinds.sort_by_key(|&(from_ms, _)| from_ms);
    fault_kinds.last().is_some_and(|&(_, fault_kind)| fault_kind != FaultKind::EmptyDisk)
        && fault_kinds
            .iter()
            .any(|(_, fault_kind)| matches!(fault_kind, FaultKind::Damage | FaultKind::Rot))
}
