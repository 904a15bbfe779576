//! What the faults cost, and which promises were kept.

use std::{collections::BTreeMap, fmt};

use super::{
    history::{Ask, InjectedFault},
    rules::{Finding, PROMISES, Record, Told},
};

const OUTCOMES: [&str; 6] = ["saved", "not saved", "suspect", "incomplete", "refused", "no reply"];
const VIOLATIONS_SHOWN: usize = 8;

pub struct Report<'a> {
    record: &'a Record,
    findings: [Finding; PROMISES.len()],
}

#[derive(Default)]
struct Row {
    faults: usize,
    outcomes: [usize; OUTCOMES.len()],
    slowest_ms: u64,
}

impl<'a> Report<'a> {
    pub fn new(record: &'a Record) -> Self {
        let mut findings = PROMISES.map(|promise| (promise.rule)(record));
        findings.iter_mut().for_each(|finding| finding.violations.sort_unstable());
        Self { record, findings }
    }

    pub fn is_clean(&self) -> bool {
        self.findings.iter().all(|finding| finding.violations.is_empty())
    }

    /// A question counts in the row of every fault that it met.
    fn rows(&self) -> BTreeMap<String, Row> {
        let mut rows = BTreeMap::<_, Row>::new();
        for injected in &self.record.injected_faults {
            rows.entry(self.label(injected)).or_default().faults += 1;
        }
        for (ask, told) in self.record.asks.iter().filter(|(ask, _)| ask.exchange.querier.is_none())
        {
            let mut labels: Vec<_> =
                self.record.touching(&ask.exchange).map(|injected| self.label(injected)).collect();
            labels.extend(labels.is_empty().then(|| "no fault".into()));
            labels.sort_unstable();
            labels.dedup();
            for label in labels {
                let row = rows.entry(label).or_default();
                row.outcomes[outcome(ask, told.as_ref())] += 1;
                row.slowest_ms = row.slowest_ms.max(ask.exchange.wait_ms());
            }
        }
        rows
    }

    fn label(&self, injected: &InjectedFault) -> String {
        let victims = match (self.record.strikes_queriers(injected), injected.nodes.len()) {
            (true, ..=2) => "1 or 2 queriers",
            (true, _) => "3 to 5 queriers",
            _ if injected.hidden_share > 0.2 => "relays of over 20%",
            _ => "some relays",
        };
        format!("{victims}: {}", injected.fault_kind)
    }
}

/// A position in [`OUTCOMES`].
fn outcome(ask: &Ask, told: Option<&Told>) -> usize {
    match told {
        Some(told) if told.is_verified() => usize::from(!told.saved),
        Some(told) if told.shown.status == "suspect" => 2,
        Some(_) => 3,
        None if ask.exchange.code.is_some() => 4,
        None => 5,
    }
}

impl fmt::Display for Report<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Record { setting, injected_faults, asks, .. } = self.record;
        writeln!(f, "{setting}: {} faults, {} questions\n", injected_faults.len(), asks.len())?;
        write!(f, "{:<30} faults", "Asked with failover, during")?;
        OUTCOMES.iter().try_for_each(|outcome| write!(f, " {outcome:>10}"))?;
        writeln!(f, "   slowest")?;
        for (label, row) in self.rows() {
            write!(f, "{label:<30} {:>6}", row.faults)?;
            row.outcomes.iter().try_for_each(|count| write!(f, " {count:>10}"))?;
            writeln!(f, " {:>6} ms", row.slowest_ms)?;
        }
        writeln!(f)?;
        for ((number, promise), finding) in (1..).zip(PROMISES).zip(&self.findings) {
            let verdict = if finding.violations.is_empty() { "kept  " } else { "BROKEN" };
            writeln!(f, "{verdict} promise {number}: {} ({})", promise.words, finding.basis)?;
            for (at_ms, what) in finding.violations.iter().take(VIOLATIONS_SHOWN) {
                let latest =
                    injected_faults.iter().filter(|injected| injected.possibly_ms[0] <= *at_ms);
                let latest = latest.max_by_key(|injected| injected.possibly_ms[0]);
                let after = latest.map_or("no fault".into(), |injected| self.label(injected));
                writeln!(f, "         at {at_ms}, after {after}: {what}")?;
            }
            if let Some(more @ 1..) = finding.violations.len().checked_sub(VIOLATIONS_SHOWN) {
                writeln!(f, "         and {more} more")?;
            }
        }
        Ok(())
    }
}
