//! The ledger's log of check-ins, as far as it has been read into memory.

use std::collections::VecDeque;
use std::time::Instant;

use jiff::Timestamp;
use tallyproof_ledger::{Change, Ledger, Scan};
use tallyproof_presence::{Batch, CheckIns, Period};
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, CHECK_INS};

/// What has been read of the log.
#[derive(Default)]
pub struct Log {
    pub check_ins: CheckIns,
    /// The keys and times of the rows that may still be in the ledger, oldest first.
    rows: VecDeque<(String, u32)>,
    last_key: Option<String>,
    /// When it was last read, by both clocks.
    read_at: Option<(Instant, u32)>,
}

impl Log {
    /// Merges the rows that are new in this querier's copy of the ledger.
    pub fn read_new(&mut self, ledger: &Ledger) -> Result<(), Refusal> {
        if let Some((then, then_s)) = self.read_at.replace((Instant::now(), now_s())) {
            let lost_s = (then_s + then.elapsed().as_secs() as u32).saturating_sub(now_s());
            if lost_s > 0 {
                self.check_ins.turn_back(now_s(), lost_s);
            }
        }
        let scan = Scan { after: self.last_key.clone(), ..Scan::default() };
        for row in ledger.scan(CHECK_INS, scan)? {
            let batch: Batch = tables::unpack(&row)?;
            self.check_ins.merge(now_s(), &batch);
            self.rows.push_back((row.key.clone(), batch.at_s.min(now_s())));
            self.last_key = Some(row.key);
        }
        let is_gone = |key: &str| matches!(ledger.get(CHECK_INS, key), Ok(None));
        while self.rows.pop_front_if(|(key, _)| is_gone(key)).is_some() {}
        Ok(())
    }

    /// Deletes the rows that are too old to make a difference.
    pub fn trim(&self, period: Period) -> Option<Change> {
        let since_s = now_s().saturating_sub(period.remembered_s());
        let mut old = self.rows.iter().take_while(|&&(_, at_s)| at_s < since_s).peekable();
        old.peek()?;
        Some(old.fold(Change::new(), |change, (key, _)| change.delete(CHECK_INS, key)))
    }
}

pub fn now_s() -> u32 {
    Timestamp::now().as_second() as u32
}
