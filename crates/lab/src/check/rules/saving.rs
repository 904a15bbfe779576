//! An answer is saved once it and its evidence are on 3 querier replicas. Saved answers survive
//! crashes and always read back the same.

use std::collections::{HashMap, HashSet};

use super::{Ask, Finding, Record};
use crate::check::history::{FaultKind, digest};

const COPIES: usize = 3;

pub fn rule(record: &Record) -> Finding {
    let mut finding = Finding::default();
    // Digests are keyed by answer ID, and by whether they are of the evidence.
    let (mut digests, mut known_since_ms) = (HashMap::new(), HashMap::new());
    let mut without_three = 0;
    for (ask, told) in record.answers() {
        let id = &told.shown.id;
        // An answer that was returned as not saved may have been saved anyway, and then reads back
        // with `saved` true.
        let as_saved = ask.exchange.text.replace(r#""saved":false"#, r#""saved":true"#);
        digests.entry((id, false)).or_insert_with(|| digest(as_saved.as_bytes()));
        if told.saved {
            known_since_ms.entry(id).or_insert(ask.exchange.ended_ms);
        }
        if ask.key.is_none() && disks_in_reach(record, ask) < COPIES {
            without_three += 1;
            if told.saved {
                finding.add(&ask.exchange, format!("{id} is called saved without three disks"));
            }
        }
    }

    let mut read_at_last = HashSet::new();
    for read in &record.reads {
        let (id, exchange) = (&read.id, &read.exchange);
        let part = if read.evidence { "the evidence of" } else { "the answer" };
        if let Some(digest) = &read.digest {
            if digests.entry((id, read.evidence)).or_insert_with(|| digest.clone()) != digest {
                finding.add(exchange, format!("{part} {id} reads back changed"));
            }
            let since_ms = known_since_ms.entry(id).or_insert(exchange.ended_ms);
            *since_ms = exchange.ended_ms.min(*since_ms);
            if record.calm_ms.is_some_and(|calm_ms| calm_ms <= exchange.sent_ms) {
                read_at_last.insert((id, read.evidence, exchange.querier.as_ref()));
            }
        }
        // Reads of an answer are sent only after it came, even if within the same millisecond.
        let was_known =
            known_since_ms.get(id).is_some_and(|&since_ms| since_ms <= exchange.sent_ms);
        if exchange.code == Some(404) && was_known {
            finding.add(exchange, format!("404 for {part} {id}, which was saved"));
        }
    }

    for (&id, &since_ms) in &known_since_ms {
        let has = |querier, evidence| read_at_last.contains(&(id, evidence, Some(querier)));
        if let Some(querier) = record.queriers.iter().find(|q| !has(q, false) || !has(q, true)) {
            finding.violations.push((since_ms, format!("{querier} did not give {id} at the end")));
        }
    }
    finding.basis = format!(
        "{} saved answers, {} reads, {without_three} answers without three disks",
        known_since_ms.len(),
        record.reads.len()
    );
    finding
}

/// The most queriers that could have saved this answer, given the faults in force.
fn disks_in_reach(record: &Record, ask: &Ask) -> usize {
    let in_force: Vec<_> =
        record.injected_faults.iter().filter(|i| i.spans(&ask.exchange)).collect();
    let is_in_reach = |querier: &&String| {
        in_force.iter().all(|injected| match (injected.fault_kind, &ask.exchange.querier) {
            (fault_kind, _) if fault_kind.stops() => !injected.nodes.contains(querier),
            (FaultKind::Isolate | FaultKind::Split, Some(asked)) => {
                injected.nodes.contains(querier) == injected.nodes.contains(asked)
            }
            _ => true,
        })
    };
    record.queriers.iter().filter(is_in_reach).count()
}
