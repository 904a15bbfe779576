//! The row that says that an alarm is open. Unlike the monitor's state it seldom changes, so keepsakes
//! have it, and an alarm that began since a backup still gets its `recovered`.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tallyproof_ledger::{Change, Ledger, Revision};
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, OPEN_ALARMS};

use super::state::{Redefined, State};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Began {
    monitor_id: String,
    at: Timestamp,
}

/// One monitor's row, as it was read.
#[derive(Clone, Default)]
pub struct OpenAlarm {
    began: Option<Began>,
    pub revision: Option<Revision>,
}

impl OpenAlarm {
    pub fn read(ledger: &Ledger, name: &str) -> Result<Self, Refusal> {
        let row = ledger.get(OPEN_ALARMS, name)?;
        let began = row.as_ref().map(tables::decode).transpose()?;
        Ok(Self { began, revision: row.map(|it| it.revision) })
    }

    pub fn began_at(&self) -> Option<Timestamp> {
        self.began.as_ref().map(|it| it.at)
    }

    /// Ends the backup's alarm, if the keepsake that had a later definition did not have that alarm.
    pub fn end_if_outlived(&self, state: &mut State) {
        let Some(Redefined { alarm, keeps_matches }) = state.redefined else { return };
        if self.began_at() != Some(alarm) && state.firing_since == Some(alarm) {
            (state.firing_since, state.clearing_since, state.owes_recovery) = (None, None, true);
            (state.awaited_count, state.awaited_hosts) = (0, Vec::new());
            if !keeps_matches {
                (state.unconfirmed_count, state.unconfirmed_hosts) = (0, Vec::new());
            }
        }
    }

    /// Opens the alarm in a state that is no newer than the row. Which hosts matched is lost, so all are
    /// awaited. Whether the webhook ever accepted its `firing` is lost too, so that is owed.
    pub fn reopen(&self, monitor_id: &str, state: &mut State, state_revision: Option<Revision>) {
        let began = self.began.as_ref().filter(|it| it.monitor_id == monitor_id);
        let Some(began) = began.filter(|_| self.revision >= state_revision) else { return };
        if state.firing_since != Some(began.at) {
            (state.firing_since, state.clearing_since) = (Some(began.at), None);
            (state.was_restored, state.is_from_backup, state.has_new_webhook) = (true, true, true);
        }
    }

    /// Makes `change` bring the row into line with `state`.
    pub fn follow(
        &self,
        change: Change,
        (name, monitor_id): (&str, &str),
        state: &State,
    ) -> Change {
        match state.firing_since.map(|at| Began { monitor_id: monitor_id.into(), at }) {
            Some(began) if self.began.as_ref() != Some(&began) => {
                change.put(OPEN_ALARMS, name, tables::encode(&began))
            }
            None if self.began.is_some() => change.delete(OPEN_ALARMS, name),
            _ => change,
        }
    }
}
