//! What a querier must remember of an outage if it restarts. The ledger takes no writes during one, so
//! this is a file in `data_dir`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tallyproof_files as files;
use tokio::sync::Mutex;

use crate::blocking::run_blocking;

const FILE: &str = "outage.json";
const WRITE_WAIT: Duration = Duration::from_secs(2);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Notes {
    /// When this querier last knew its monitors to be current.
    pub in_touch_at: Timestamp,
    /// The monitors, by name, whose webhooks may have been told of an outage, and not of its end.
    pub told: BTreeMap<String, Outage>,
}

/// The same at every querier.
#[derive(Clone, Serialize, Deserialize)]
pub struct Outage {
    pub monitor_id: String,
    /// How many checks there had been.
    pub checks: u64,
}

pub struct NotesFile {
    path: PathBuf,
    notes: Mutex<Notes>,
}

impl NotesFile {
    /// Also returns what the last run left.
    pub fn open(data_dir: &Path) -> (Self, Notes) {
        let path = data_dir.join(FILE);
        let notes = files::read(&path).ok().and_then(|it| serde_json::from_slice(&it).ok());
        let notes: Notes = notes.unwrap_or_default();
        (Self { path, notes: notes.clone().into() }, notes)
    }

    /// A disk that hangs may be the cause of the outage, so it must not hold up the calls.
    pub async fn change(self: &Arc<Self>, change: impl FnOnce(&mut Notes) + Send + 'static) {
        tokio::time::timeout(WRITE_WAIT, tokio::spawn(self.clone().write(change))).await.ok();
    }

    async fn write(self: Arc<Self>, change: impl FnOnce(&mut Notes)) {
        let mut notes = self.notes.lock().await;
        change(&mut notes);
        let (path, json) = (self.path.clone(), crate::tables::encode(&*notes));
        if let Err(error) = run_blocking(move || files::write_synced(&path, &json)).await {
            // The ledger reports a disk that fails.
            tracing::debug!("{error:#}");
        }
    }
}
