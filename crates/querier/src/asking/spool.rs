//! What a querier hears while it does not lead a majority. That waits on its own disk, and goes into the
//! ledger as soon as the ledger takes it, even after a restart.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tallyproof_files as files;
use tallyproof_ledger::{Change, Ledger, Revision, Table};
use tokio::sync::Notify;

use crate::blocking::run_blocking;
use crate::deadlines::ledger_deadline;
use crate::fleet::bars::last_restore;
use crate::refusal::Refusal;
use crate::tables;

const DIRECTORY: &str = "heard-alone";
const EXTENSION: &str = "row";
const RETRY_AFTER: Duration = Duration::from_millis(250);
const ROWS_PER_CHANGE: usize = 64;

pub struct Spool {
    ledger: Ledger,
    /// Locked while its files change.
    directory: Mutex<PathBuf>,
    /// A row replaces only one of the same process, which knew no more.
    process: u64,
    added: Notify,
    /// Held from reading a row out of memory until it is written, so that none replaces a newer one.
    turn: tokio::sync::Mutex<()>,
}

/// One that is to be appended to its table. It takes the place of any that waits under the same name.
pub struct Row {
    pub table: Table,
    pub name: String,
    pub value: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
struct Waiting {
    history: History,
    table: String,
    value: Vec<u8>,
}

impl Waiting {
    fn to_bytes(&self) -> Result<Vec<u8>> {
        let bytes = postcard::to_stdvec(self)?;
        Ok([blake3::hash(&bytes).as_bytes(), &bytes[..]].concat())
    }

    /// `None` if the file is damaged. In the ledger, its row would stop every reader of the table.
    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (hash, bytes) = bytes.split_first_chunk::<{ blake3::OUT_LEN }>()?;
        postcard::from_bytes(bytes).ok().filter(|_| blake3::hash(bytes) == *hash)
    }
}

/// The rows name hosts by ID, and a restore gives IDs again.
#[derive(PartialEq, Serialize, Deserialize)]
struct History(Option<u128>, Option<Revision>);

impl History {
    fn of(ledger: &Ledger) -> Result<Self, Refusal> {
        Ok(Self(ledger.restored(), last_restore(ledger)?))
    }
}

impl Spool {
    pub fn start(ledger: Ledger, data_dir: &Path) -> Arc<Self> {
        let (directory, (added, turn)) = (data_dir.join(DIRECTORY).into(), Default::default());
        let spool = Arc::new(Self { ledger, directory, process: rand::random(), added, turn });
        let shared = spool.clone();
        tokio::spawn(async move {
            loop {
                match shared.hand_in_some().await {
                    Ok(0) => shared.added.notified().await,
                    _ => tokio::time::sleep(RETRY_AFTER).await,
                }
            }
        });
        spool
    }

    pub async fn add(self: Arc<Self>, rows: impl Future<Output = Vec<Row>>) {
        let (_turn, shared) = (self.turn.lock().await, self.clone());
        let rows = rows.await;
        let write = move || rows.into_iter().try_for_each(|row| shared.write(row));
        if let Err(error) = run_blocking(write).await {
            tracing::warn!("cannot keep what was heard without a majority: {error:#}");
        }
        self.added.notify_one();
    }

    fn write(&self, Row { table, name, value }: Row) -> Result<()> {
        let history = History::of(&self.ledger).map_err(|it| anyhow::anyhow!(it.reason))?;
        let bytes = Waiting { history, table: table.name().into(), value }.to_bytes()?;
        let directory = self.directory();
        fs::create_dir_all(&*directory)?;
        files::write_synced(
            &directory.join(format!("{:x}-{name}.{EXTENSION}", self.process)),
            &bytes,
        )
    }

    /// Returns how many files that has dealt with.
    async fn hand_in_some(self: &Arc<Self>) -> Result<usize, Refusal> {
        let shared = self.clone();
        let some = run_blocking(move || shared.read_some()).await;
        let count = some.len();
        if count == 0 {
            return Ok(0);
        }
        self.ledger.sync(ledger_deadline()).await?;
        let history = History::of(&self.ledger)?;
        let waiting = some.iter().filter_map(|it| Waiting::from_bytes(&it.1));
        let mut change = Change::new();
        for Waiting { table, value, .. } in waiting.filter(|it| it.history == history) {
            if let Some(declared) = tables::declared(&table) {
                change = change.append(declared.table, value);
            }
        }
        self.ledger.change(change, ledger_deadline()).await?;
        let shared = self.clone();
        if let Err(error) = run_blocking(move || shared.remove_unchanged(some)).await {
            // Handing them in again is harmless, but not four times a second.
            tracing::warn!(%error, "cannot empty {DIRECTORY}");
            return Ok(0);
        }
        Ok(count)
    }

    fn read_some(&self) -> Vec<(PathBuf, Vec<u8>)> {
        let directory = self.directory();
        let paths = fs::read_dir(&*directory).into_iter().flatten().flatten().map(|it| it.path());
        let rows = paths.filter(|path| path.extension().is_some_and(|it| it == EXTENSION));
        let read = |path| fs::read(&path).ok().map(|bytes| (path, bytes));
        rows.filter_map(read).take(ROWS_PER_CHANGE).collect()
    }

    fn remove_unchanged(&self, handed_in: Vec<(PathBuf, Vec<u8>)>) -> std::io::Result<()> {
        let _directory = self.directory();
        for (path, bytes) in handed_in {
            if fs::read(&path).is_ok_and(|it| it == bytes) {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    fn directory(&self) -> MutexGuard<'_, PathBuf> {
        self.directory.lock().expect("nothing panics while holding the directory")
    }
}
