//! The ledger's table of notices: a log of batches, so that a querier reads only what is new.

use serde::{Deserialize, Serialize};
use tallyproof_ledger::{Change, Row};
use tallyproof_registry::AgentId;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::NOTICES;

use super::ended::Ended;
use super::table::{Entry, Handover, Table};

/// A row this old is rewritten without its superseded entries. So the log holds one entry for each
/// host, and an hour's notices.
const COMPACT_AFTER_S: i64 = 3600;
/// About 500 KB, which is small enough not to delay an answer that is saved behind it.
pub const MAX_ENTRIES_PER_ROW: usize = 16_384;

#[derive(Serialize, Deserialize)]
pub struct Batch {
    written_s: i64,
    pub entries: Vec<Entry>,
    /// What those notices have dealt with. Compaction drops it.
    #[serde(skip)]
    pub ended: Vec<(AgentId, Ended)>,
}

impl Batch {
    pub fn new(entries: Vec<Entry>, written_s: i64) -> Self {
        Self { written_s, entries, ended: Vec::new() }
    }
}

pub fn append(change: Change, batch: &Batch) -> Change {
    change.append(NOTICES, encode(batch))
}

pub fn decode(row: &Row) -> Result<Batch, Refusal> {
    let (mut batch, rest): (Batch, _) = postcard::take_from_bytes(&row.value).map_err(|error| {
        Refusal::unavailable(format!("cannot read notices ({error}): upgrade this querier"))
    })?;
    let (runs, rest): (Vec<u32>, _) = postcard::take_from_bytes(rest).unwrap_or_default();
    batch.entries.iter_mut().zip(runs).for_each(|(entry, run)| entry.run = run);
    let (handovers, rest): (Vec<Handover>, _) = postcard::take_from_bytes(rest).unwrap_or_default();
    batch.entries.iter_mut().zip(handovers).for_each(|(entry, it)| entry.handover = it);
    batch.ended = postcard::from_bytes(rest).unwrap_or_default();
    Ok(batch)
}

/// One step of compaction: rows to delete, and those of their entries that must be written again.
#[derive(Default)]
pub struct Compaction {
    keys: Vec<String>,
    kept: Vec<Entry>,
}

impl Compaction {
    /// `oldest` are the first rows of the log.
    pub fn plan(oldest: &[Row], table: &Table, now_s: i64) -> Result<Self, Refusal> {
        let mut plan = Self::default();
        for row in oldest {
            let Batch { written_s, mut entries, .. } = decode(row)?;
            entries.retain(|entry| !table.is_superseded(entry));
            let is_full = plan.kept.len() + entries.len() > MAX_ENTRIES_PER_ROW;
            // The age is an absolute value, so that a row from a querier whose clock was ahead does
            // not block compaction.
            if (now_s - written_s).abs() < COMPACT_AFTER_S || (is_full && !plan.keys.is_empty()) {
                break;
            }
            plan.keys.push(row.key.clone());
            plan.kept.extend(entries);
        }
        Ok(plan)
    }

    pub fn into_change(self, now_s: i64) -> Option<Change> {
        let deletes = self.keys.iter().fold(Change::new(), |all, key| all.delete(NOTICES, key));
        match (self.keys.is_empty(), self.kept.is_empty()) {
            (true, _) => None,
            (false, true) => Some(deletes),
            (false, false) => Some(append(deletes, &Batch::new(self.kept, now_s))),
        }
    }
}

/// The runs, the handovers and what has ended follow the batch, since rows of earlier releases end sooner.
fn encode(batch: &Batch) -> Vec<u8> {
    let (runs, handovers): (Vec<_>, Vec<_>) =
        batch.entries.iter().map(|it| (it.run, it.handover)).unzip();
    postcard::to_stdvec(&(batch, runs, handovers, &batch.ended)).expect("a batch always encodes")
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn a_notice_that_an_earlier_release_saved_has_its_run_and_no_secret() {
        // Written at 1 s: agent 3, serial 2, at 1 s, with a lease of 60 s. Then its run.
        let row = Row { key: "a".into(), value: vec![2, 1, 3, 2, 2, 60, 1, 7].into(), revision: 1 };
        let (agent, handover) = (AgentId(3), Handover::NoSecret);
        let entry = Entry { agent, serial: 2, at_s: 1, lease_s: 60, run: 7, handover };
        assert_eq!(decode(&row).unwrap().entries, [entry]);
    }

    #[test]
    fn compaction_drops_only_superseded_entries_of_old_rows() {
        let entry = |agent, serial| Entry {
            agent: AgentId(agent),
            serial,
            at_s: 0,
            lease_s: 9,
            run: agent,
            handover: Handover::Due { run: agent, turn: <_>::default() },
        };
        let row = |key: &str, written_s, entries| Row {
            key: key.into(),
            value: encode(&Batch::new(entries, written_s)).into(),
            revision: 1,
        };
        let rows = [
            row("a", 0, vec![entry(0, 1), entry(1, 1)]),
            row("b", 1, vec![entry(2, 1)]),
            row("c", 4000, vec![entry(0, 2)]),
        ];
        // The table has no entry for agent 2, and compaction must keep that agent's entry anyway.
        let mut table = Table::default();
        [entry(1, 1), entry(0, 2)].into_iter().for_each(|e| table.merge(e, Instant::now()));

        let plan = Compaction::plan(&rows, &table, 4001).unwrap();
        assert_eq!(plan.keys, ["a", "b"]);
        assert_eq!(plan.kept, [entry(1, 1), entry(2, 1)]);
        assert!(Compaction::plan(&rows, &table, 60).unwrap().into_change(60).is_none());
    }
}
