//! The whole changes that follow a destroyed one in a damaged store.
//!
//! Once an operator has accepted the loss they are proposed again, in order. One that cannot be made
//! as it was still takes away what it took away: removal wins.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use tokio::task::spawn_blocking;

use crate::consensus::{Command, LogId, Outcome};
use crate::node::Node;
use crate::retention::SETTINGS;
use crate::store::{Fault, Later, Logged, View};
use crate::tables::Write;
use crate::{Change, Changed, Revision, Unavailable};

/// In a damaged store, until its later changes have been made. It holds where the ledger goes on
/// without that store. No other store has it, so a history that was given up changes nothing.
pub const NOTE: &str = "changes-to-repeat";
const TIMEOUT: Duration = Duration::from_secs(60);

/// What may be done with a write, if a change before it was destroyed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Replay {
    /// It takes something away, so it is made even if the rest of its change is not.
    Always,
    /// With its whole change, if what that expects still holds and its rows have not changed since.
    IfUnchanged,
    /// It may build on what was destroyed, although its change does not say so.
    Never,
    /// It records a removal, which this other write makes again.
    Instead { table: &'static str, key: String, value: Vec<u8> },
}

/// A write from a damaged store.
pub struct LaterWrite<'a> {
    pub table: &'a str,
    /// `None` appends.
    pub key: Option<&'a str>,
    /// `None` deletes.
    pub value: Option<&'a [u8]>,
    /// What the row holds now.
    pub present: Option<&'a [u8]>,
    /// Whether a destroyed change may come after it, and so may have taken back what it gave.
    pub may_be_undone: bool,
}

pub type Judge = fn(&LaterWrite) -> Replay;

/// Notes that the ledger has what this store holds up to `best`, and lacks the rest.
pub fn note(store: &Path, best: Option<LogId>) -> io::Result<()> {
    let partial = store.join(NOTE).with_extension("new");
    fs::write(&partial, postcard::to_stdvec(&best).map_err(io::Error::other)?)?;
    fs::File::open(&partial)?.sync_all()?;
    fs::rename(partial, store.join(NOTE))?;
    fs::File::open(store)?.sync_all()
}

/// It may be cut short and run again, or run by two queriers: a change keeps its receipt.
pub async fn repeat(node: &Node, store: &Path) -> io::Result<()> {
    let path = store.to_path_buf();
    let read = spawn_blocking(move || {
        let best: Option<LogId> = postcard::from_bytes(&fs::read(path.join(NOTE)).ok()?).ok()?;
        Some((best, Later::of(&path, best)))
    });
    let Some((best, Later { logged, rows })) = read.await? else { return Ok(()) };
    let mut revisions = Revisions { shared: best.map_or(0, |it| it.index), new: HashMap::new() };
    let (mut whole, mut in_part) = (0, 0);
    for logged in logged {
        let was = logged.revision;
        let made = repeat_whole(node, &logged, &revisions).await.map_err(io::Error::other);
        if let Some(revision) = made? {
            revisions.new.insert(was, revision);
            whole += 1;
        } else if let Some(revision) =
            remove(node, logged.change.writes).await.map_err(io::Error::other)?
        {
            revisions.new.insert(was, revision);
            in_part += 1;
        }
    }
    for write in rows {
        in_part += u64::from(remove(node, vec![write]).await.map_err(io::Error::other)?.is_some());
    }
    tracing::warn!(whole, in_part, "repeated the later changes in {}", store.display());
    let store = store.to_path_buf();
    spawn_blocking(move || {
        fs::remove_file(store.join(NOTE))?;
        fs::File::open(store)?.sync_all()
    })
    .await?
}

/// After `shared`, the damaged store and the ledger use the same revisions for other changes.
struct Revisions {
    shared: Revision,
    /// Of the changes that have been made again, by the revisions that they had.
    new: HashMap<Revision, Revision>,
}

impl Revisions {
    fn translate(&self, was: Revision) -> Option<Revision> {
        if was <= self.shared { Some(was) } else { self.new.get(&was).copied() }
    }

    fn is_from_the_store(&self, revision: Revision) -> bool {
        revision <= self.shared || self.new.values().any(|it| *it == revision)
    }
}

/// A write, what may be done with it, and the revision of its row now.
type Judged = (Write, Replay, Option<Revision>);

async fn judge(
    node: &Node,
    writes: &[Write],
    may_be_undone: bool,
) -> Result<Vec<Judged>, Unavailable> {
    let (judge, writes) = (node.config.judge, writes.to_vec());
    let one = move |view: &View, write: &Write| -> Result<Judged, Fault> {
        let (table, key) = (write.table.as_str(), write.key.as_deref());
        let row = key.map(|key| view.row(table, key)).transpose()?.flatten();
        let (value, present) = (write.value.as_deref(), row.as_ref().map(|it| &it.value[..]));
        let replay = match table {
            SETTINGS => Replay::IfUnchanged,
            _ if table.starts_with("ledger.") => Replay::Never,
            _ => match judge(&LaterWrite { table, key, value, present, may_be_undone }) {
                Replay::Instead { table, key, value } => {
                    let present = view.row(table, &key)?.map(|it| it.revision);
                    let write =
                        Write { table: table.into(), key: Some(key), value: Some(value.into()) };
                    return Ok((write, Replay::Always, present));
                }
                Replay::Always if value == present => Replay::IfUnchanged,
                replay => replay,
            },
        };
        Ok((write.clone(), replay, row.map(|it| it.revision)))
    };
    node.read(move |store| {
        let view = store.view()?;
        writes.iter().map(|write| one(&view, write)).collect()
    })
    .await
}

async fn repeat_whole(
    node: &Node,
    &Logged { receipt, ref change, may_be_undone, .. }: &Logged,
    revisions: &Revisions,
) -> Result<Option<Revision>, Unavailable> {
    if let Some(earlier) = node.read(move |store| store.view()?.receipt(receipt)).await? {
        return Ok(revision(earlier));
    }
    let mut again = Change::new();
    for (table, key, was) in &change.expected {
        match was.map(|was| revisions.translate(was)) {
            Some(None) => return Ok(None),
            expected => again = again.expect(table, key, expected.flatten()),
        }
    }
    for (write, replay, present) in judge(node, &change.writes, may_be_undone).await? {
        if replay == Replay::Never || present.is_some_and(|it| !revisions.is_from_the_store(it)) {
            return Ok(None);
        }
        again = with(again, write, present);
    }
    commit(node, Command::Change { receipt, change: Arc::new(again) }).await
}

/// Makes the writes that take something away, with the appends that record them.
async fn remove(node: &Node, writes: Vec<Write>) -> Result<Option<Revision>, Unavailable> {
    loop {
        let mut judged = judge(node, &writes, true).await?;
        if judged.iter().all(|(_, replay, _)| *replay != Replay::Always) {
            return Ok(None);
        }
        judged.retain(|(write, replay, _)| {
            *replay == Replay::Always || (*replay == Replay::IfUnchanged && write.key.is_none())
        });
        let add = |change, (write, _, present)| with(change, write, present);
        let change = Command::change(judged.into_iter().fold(Change::new(), add))?;
        if let Some(revision) = commit(node, change).await? {
            return Ok(Some(revision));
        }
    }
}

/// Adds a write that is made only if its row is still as it was judged.
fn with(mut change: Change, write: Write, present: Option<Revision>) -> Change {
    change.expected.extend(write.key.clone().map(|key| (write.table.clone(), key, present)));
    change.writes.push(write);
    change
}

async fn commit(node: &Node, command: Command) -> Result<Option<Revision>, Unavailable> {
    let deadline = Instant::now() + TIMEOUT;
    let outcome = node.write(command, deadline).await?;
    node.sync(deadline).await?;
    Ok(if let Outcome::Changed(changed) = outcome { revision(changed) } else { None })
}

fn revision(changed: Changed) -> Option<Revision> {
    if let Changed::Done(revision) = changed { Some(revision) } else { None }
}
