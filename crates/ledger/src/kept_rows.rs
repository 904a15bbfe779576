//! The rows without which the answers from a kept store cannot be read, as that store had them.
//!
//! The ledger's own rows may be of another history, in which the same numbers mean other things.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::task::spawn_blocking;

use crate::consensus::Command;
use crate::node::Node;
use crate::store::{Fault, Ruins, View};
use crate::{Change, Scan};

/// By the name of a set of rows, then the table and the key.
const ROWS: &str = "ledger.kept-rows";
/// From an answer's ID to the name of its set.
pub const SETS: &str = "ledger.kept-answers";
const CHANGE_BYTES: usize = 512 << 10;
const TIMEOUT: Duration = Duration::from_secs(60);

/// By table and key.
pub type KeptRows = BTreeMap<(String, String), Bytes>;

/// Copies them into the ledger, and returns the name of the set unless it is empty.
pub async fn save(node: &Node, store: PathBuf) -> io::Result<Option<String>> {
    let tables = node.config.tables_of_answers;
    if tables.is_empty() {
        return Ok(None);
    }
    let rows = spawn_blocking(move || Ruins::of(&store).rows_in(tables)).await?;
    let set = blake3::hash(&postcard::to_stdvec(&rows).map_err(io::Error::other)?).to_string();
    let mut change = Change::new();
    for (number, ((table, key), value)) in (1..).zip(&rows) {
        change = change.put(ROWS, &format!("{set}/{table}/{key}"), value.clone());
        if change.size_bytes() >= CHANGE_BYTES || number == rows.len() {
            commit(node, std::mem::take(&mut change)).await?;
        }
    }
    Ok((!rows.is_empty()).then_some(set))
}

/// Before the answer is saved.
pub async fn attach(node: &Node, set: &str, answer: &str) -> io::Result<()> {
    commit(node, Change::new().put(SETS, answer, set.to_owned())).await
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
