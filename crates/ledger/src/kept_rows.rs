//! The rows without which the answers from a kept store cannot be read, as that store had them.
//!
//! The ledger's own rows may be of another history, in which the same numbers mean other things.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use bytes::Bytes;
use tokio::task::spawn_blocking;

use crate::consensus::Command;
use crate::node::Node;
use crate::store::{Fault, Ruins, Store, View};
use crate::{Change, Scan, Table};

/// By the name of a set of rows, then the table and the key.
const ROWS: Table = Table::named("ledger.kept-rows");
/// From an answer's ID to the name of its set. It is empty while the answer has come back, and its
/// store has not been read.
pub const SETS: Table = Table::named("ledger.kept-answers");
/// In a kept store, a line for each set that was made of it: how many writes it had, and the name.
pub const MADE: &str = "sets-of-rows";
const CHANGE_BYTES: usize = 512 << 10;
const TIMEOUT: Duration = Duration::from_secs(60);

/// By table and key.
pub type KeptRows = BTreeMap<(String, String), Bytes>;

/// Copies them into the ledger, and returns the name of the set. It replaces any that was made when
/// less of this store had been copied in.
pub async fn save(node: &Node, store: PathBuf) -> io::Result<Option<String>> {
    let tables = node.config.tables_of_answers;
    if tables.is_empty() {
        return Ok(None);
    }
    let (list, place) = (store.join(MADE), (node.config.id, store.display().to_string()));
    let read =
        move || (Ruins::of(&store), fs::read_to_string(store.join(MADE)).unwrap_or_default());
    let (ruins, made) = spawn_blocking(read).await?;
    let found = ruins.writes_found();
    let read = move |store: &Arc<Store>| {
        let view = store.view()?;
        Ok((ruins.rows_in(tables, &view)?, view.scan(SETS, &Scan::default())?))
    };
    let (rows, attached) = node.store().map_err(io::Error::other)?.run(read).await?;
    let named = postcard::to_stdvec(&(place, &rows)).map_err(io::Error::other)?;
    let set = blake3::hash(&named).to_string();
    let mut change = Change::new();
    for (number, ((table, key), value)) in (1..).zip(&rows) {
        change = change.put(ROWS, &format!("{set}/{table}/{key}"), value.clone());
        if change.size_bytes() >= CHANGE_BYTES || number == rows.len() {
            commit(node, std::mem::take(&mut change)).await?;
        }
    }
    let lines = format!("{made}{found} {set}\n");
    // A directory that cannot be written to must still give its answers.
    _ = spawn_blocking(move || fs::write(list, lines)).await?;
    let is_outdone = |old: &[u8]| {
        let mut sets = made.lines().filter_map(|line| line.split_once(' '));
        sets.any(|(had, name)| name.as_bytes() == old && had.parse().is_ok_and(|had| found > had))
    };
    for row in attached.iter().filter(|row| row.value != set && is_outdone(&row.value)) {
        attach(node, &set, &row.key).await?;
    }
    Ok(Some(set))
}

/// Before the answer is saved.
pub async fn attach(node: &Node, set: &str, answer: &str) -> io::Result<()> {
    commit(node, Change::new().put(SETS, answer, set.to_owned())).await
}

/// For an answer that is saved again before its store is read.
pub fn still_wanted(answer: &str) -> Change {
    Change::new().expect(SETS, answer, None).put(SETS, answer, "")
}

pub fn is_wanted(view: &View, answer: &str) -> Result<bool, Fault> {
    Ok(view.row(SETS, answer)?.is_some_and(|row| row.value.is_empty()))
}

async fn commit(node: &Node, change: Change) -> io::Result<()> {
    let command = Command::change(change).map_err(io::Error::other)?;
    node.write(command, Instant::now() + TIMEOUT).await.map(drop).map_err(io::Error::other)
}

pub fn read(view: &View, set: &str) -> Result<KeptRows, Fault> {
    let prefix = format!("{set}/");
    let rows = view.scan(ROWS, &Scan { prefix: prefix.clone(), ..Scan::default() })?;
    let named = rows.into_iter().filter_map(|row| {
        let (table, key) = row.key.strip_prefix(&prefix)?.split_once('/')?;
        Some(((table.into(), key.into()), row.value))
    });
    Ok(named.collect())
}
