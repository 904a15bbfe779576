//! An answer is accepted only if every witness has a valid agent signature bound to that query's
//! ID. Otherwise it is rejected and the relay is named.

use std::collections::HashMap;

use super::{Finding, InjectedFault, Record};
use crate::{check::history::FaultKind, hostile::Mode};

/// If this many answers are verified while relays forge, at least one forger must have been
/// convicted.
const ENOUGH_TO_CONVICT: usize = 5;

pub fn rule(record: &Record) -> Finding {
    let mut finding = Finding::default();
    let told: HashMap<_, _> = record.answers().map(|(_, told)| (&told.shown.id, told)).collect();
    let mut examined = 0;
    for read in &record.reads {
        let (id, Some(shows)) = (&read.id, &read.shows) else { continue };
        examined += 1;
        match (shows, told.get(id)) {
            (Err(why), _) => finding.add(&read.exchange, format!("the evidence of {id}: {why}")),
            (Ok(shown), Some(told)) if *shown != told.shown => {
                finding.add(&read.exchange, format!("{:?} has evidence of {shown:?}", told.shown));
            }
            _ => {}
        }
    }

    let hostile =
        || record.injected_faults.iter().filter(|i| matches!(i.fault_kind, FaultKind::Hostile(_)));
    let mut convictions = Vec::new();
    for (ask, told) in record.answers() {
        for relay in told.named_relays.iter().filter(|n| n.proven).map(|named| &named.relay) {
            let by_then =
                |injected: &InjectedFault| injected.possibly_ms[0] <= ask.exchange.ended_ms;
            if !hostile().any(|injected| by_then(injected) && injected.nodes.contains(relay)) {
                finding.add(&ask.exchange, format!("{} convicts honest {relay}", told.shown.id));
            }
            convictions.push((relay, &ask.exchange));
        }
    }
    let mut forgeries = 0;
    for injected in
        hostile().filter(|injected| injected.fault_kind == FaultKind::Hostile(Mode::Forge))
    {
        let during = record.answers().filter(|(ask, _)| injected.spans(&ask.exchange));
        if during.filter(|(_, told)| told.is_verified()).count() >= ENOUGH_TO_CONVICT {
            forgeries += 1;
            if !convictions.iter().any(|(r, at)| injected.nodes.contains(r) && injected.touches(at))
            {
                let what = format!("none of the forgers {:?} was named", injected.nodes);
                finding.violations.push((injected.surely_ms[0], what));
            }
        }
    }
    finding.basis = format!(
        "{examined} pieces of evidence, {} convictions, {forgeries} spells of forging",
        convictions.len()
    );
    finding
}
