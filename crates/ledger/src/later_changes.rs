//! The whole changes that follow a destroyed one in a damaged store.
//!
//! Once an operator has accepted the loss they are proposed again, in order. One that cannot be made
//! as it was still takes away what it took away: removal wins. No querier serves until that is done.

use std::cell::Cell;
use std::collections::{BTreeSet, HashMap};
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use bytes::Bytes;
use futures_util::StreamExt;
use tokio::task::spawn_blocking;

use crate::appended::Appended;
use crate::config::DAMAGED;
use crate::consensus::{Command, LEASE, LogId};
use crate::node::Node;
use crate::recovery::ask_everyone;
use crate::retention::SETTINGS;
use crate::store::{Fault, Later, LaterChange, View};
use crate::tables::Write;
use crate::{
    Change, Changed, NodeId, Revision, Scan, Table, Unavailable, damaged, format, whole_file,
};

/// In a damaged store, until its later changes have been made. It holds where the ledger goes on
/// without that store, and a digest of those changes. No other store has it, so a history that was
/// given up changes nothing.
pub const NOTE: &str = "changes-to-repeat";
/// Takes its place, with a line for each change that is left to the operator.
pub const LEFT: &str = "changes-to-make-by-hand";
/// Beside the note, an operator's word that the store will never again have all that it had.
const REST_IS_LOST: &str = "the-rest-is-lost";
/// A row for each change that was made again, by its ID. It is empty unless a part was left out.
/// Each row that was appended again has one too.
pub const REPEATED: Table = Table::named("ledger.repeated");
const TIMEOUT: Duration = Duration::from_secs(60);

/// What may be done with a write, if a change before it was destroyed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Replay {
    /// It takes something away, or is sound by itself. It is made even if the rest of its change is not.
    Always,
    /// The same, together with these tables, keys and values, which a destroyed change had written.
    After(Vec<(Table, String, Vec<u8>)>),
    /// With its whole change, if what that expects still holds and its rows have not changed since.
    IfUnchanged,
    /// The same, and also with any write of its change that is made `Always`. So are appends.
    Along,
    /// It may build on what was destroyed, although its change does not say so.
    Never,
    /// Its change is whole without it.
    Needless,
    /// It records removals, which these other tables, keys and values make again.
    Instead(Vec<(Table, String, Vec<u8>)>),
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
    /// If not, its change is known only by the rows that are left of it.
    pub is_logged: bool,
    /// Whether the damaged store ended with the row as this left it.
    pub is_last: bool,
    /// The tables that its change writes to.
    pub beside: &'a BTreeSet<&'a str>,
    /// What a table holds now under a key. Or else its last row, if the damaged store had that too.
    pub look_up: &'a dyn Fn(&str, Option<&str>) -> Option<Bytes>,
}

pub type Judge = fn(&LaterWrite) -> Replay;
/// What to tell the operator of this write, if its change is not made in full.
pub type Describe = fn(&LaterWrite) -> Option<String>;

/// Notes that the ledger has what this store holds up to `best`, and lacks the rest.
pub fn note(store: &Path, best: Option<LogId>) -> io::Result<()> {
    let note: Note = (best, Appended(Some(digest(&Later::of(store, best)))));
    whole_file::write(store, NOTE, &postcard::to_stdvec(&note).map_err(io::Error::other)?)
}

type Note = (Option<LogId>, Appended<[u8; 32]>);

fn digest(Later { changes, deletions }: &Later) -> [u8; 32] {
    let ids = changes.iter().chain(deletions).flat_map(|it| it.id.to_le_bytes());
    blake3::hash(&Vec::from_iter(ids)).into()
}

/// Fails while the store has less than it had, since the changes must be made in order, and once.
fn read_noted(store: &Path) -> io::Result<(Option<LogId>, Later)> {
    format::check_store(store)?;
    let note = fs::read(store.join(NOTE))?;
    let (best, noted): Note = postcard::from_bytes(&note).map_err(io::Error::other)?;
    let later = Later::of(store, best);
    if noted.0.is_some_and(|it| it != digest(&later)) && !store.join(REST_IS_LOST).exists() {
        return Err(io::Error::other(format!(
            "{} lacks changes that it had: finish copying it, or create the file `{REST_IS_LOST}` there",
            store.display()
        )));
    }
    Ok((best, later))
}

/// The stores that have a note. They may be renamed meanwhile, but only in the order of looking.
async fn noted(node: &Node) -> Vec<PathBuf> {
    let dir = node.config.data_dir.clone();
    let look = move || {
        let has_note = |store: &PathBuf| store.join(NOTE).exists();
        let set_aside = Some(dir.join(DAMAGED)).filter(has_note);
        let kept = damaged::kept_in(&dir).into_iter().flat_map(|it| damaged::stores_in(&it));
        set_aside.into_iter().chain(kept.filter(has_note)).collect()
    };
    spawn_blocking(look).await.unwrap_or_default()
}

/// Has every querier wait for this one, if it has changes to repeat.
pub async fn announce(node: &Node) {
    if !noted(node).await.is_empty() {
        node.set_repeating(node.config.id, true);
    }
}

/// Stops waiting for the queriers that have finished, once their changes are here. Without a leader
/// it asks too, since the others go on only when all know whom to wait for.
pub async fn follow(node: &Node) -> Infallible {
    loop {
        let awaited = node.repeaters();
        if !awaited.is_empty() || node.leader.borrow().is_none() {
            let mut replies = ask_everyone(node);
            while let Some(reply) = replies.next().await {
                if let Some(peer) = reply.filter(|it| awaited.contains(&it.id) && !it.repeats())
                    && node.sync(Instant::now() + 2 * LEASE).await.is_ok()
                {
                    node.set_repeating(peer.id, false);
                }
            }
        }
        tokio::time::sleep(if awaited.is_empty() { LEASE } else { LEASE / 6 }).await;
    }
}

pub fn reason_to_wait(repeaters: &[NodeId]) -> Option<String> {
    let id = repeaters.first()?;
    Some(format!(
        "querier {id} has yet to repeat the changes in its damaged store, which may be revocations"
    ))
}

/// It may be cut short and run again, or run by two queriers: each change is made once.
pub async fn repeat(node: &Node) -> io::Result<()> {
    for store in noted(node).await {
        node.set_repeating(node.config.id, true);
        repeat_from(node, store).await?;
    }
    node.set_repeating(node.config.id, false);
    Ok(())
}

async fn repeat_from(node: &Node, store: PathBuf) -> io::Result<()> {
    let path = store.clone();
    let (best, Later { changes, deletions }) = spawn_blocking(move || read_noted(&path)).await??;
    node.sync(Instant::now() + TIMEOUT).await.map_err(io::Error::other)?;
    let (shared, tokens) = (best.map_or(0, |it| it.index), node.config.tokens);
    let (mut revisions, mut left) =
        (Arc::new(Revisions { shared, tokens, new: HashMap::new() }), Vec::new());
    for later in changes.into_iter().chain(deletions) {
        let was = later.revision;
        let made = repeat_one(node, Arc::new(later), &revisions).await;
        let (revision, lines) = made.map_err(io::Error::other)?;
        Arc::make_mut(&mut revisions).new.extend(was.zip(revision));
        left.extend(lines);
    }
    tracing::warn!(
        repeated = revisions.new.len(),
        left = left.len(),
        "repeated the later changes of a damaged store; those that are left are in {}",
        store.join(LEFT).display()
    );
    spawn_blocking(move || {
        whole_file::write(&store, LEFT, String::from_iter(left).as_bytes())?;
        fs::remove_file(store.join(NOTE))?;
        fs::File::open(store)?.sync_all()
    })
    .await?
}

/// After `shared`, the damaged store and the ledger use the same revisions for other changes.
#[derive(Clone)]
struct Revisions {
    shared: Revision,
    tokens: &'static str,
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

    /// What `change` expected, unless that was a write which has not been made again.
    fn expectations(&self, LaterChange { change, was_made, .. }: &LaterChange) -> Option<Change> {
        let tokens = || change.writes.iter().filter(|it| it.table == self.tokens);
        // A token needs nothing of the one that made it, except that it worked at the time.
        let is_maker = |table: &str, key: &str| {
            (*was_made && table == self.tokens && tokens().next().is_some())
                && tokens().all(|it| it.key.as_deref() != Some(key))
        };
        change.expected.iter().try_fold(Change::new(), |mut all, (table, key, was)| {
            match was.map_or(Some(None), |was| self.translate(was).map(Some)) {
                Some(now) => all.expected.push((table.clone(), key.clone(), now)),
                None => is_maker(table, key).then_some(())?,
            }
            Some(all)
        })
    }
}

enum Step {
    Propose(Change),
    /// With the new revision, if anything was made, and the lines for the operator.
    Done(Option<Revision>, Vec<String>),
}

async fn repeat_one(
    node: &Node,
    later: Arc<LaterChange>,
    revisions: &Arc<Revisions>,
) -> Result<(Option<Revision>, Vec<String>), Unavailable> {
    let rules = (node.config.judge, node.config.describe);
    loop {
        let (later, revisions) = (later.clone(), revisions.clone());
        match node.read(move |store| next_step(&store.view()?, &later, &revisions, rules)).await? {
            Step::Done(revision, lines) => return Ok((revision, lines)),
            Step::Propose(change) => {
                let deadline = Instant::now() + TIMEOUT;
                node.write(Command::change(change)?, deadline).await?;
                node.sync(deadline).await?;
            }
        }
    }
}

fn next_step(
    view: &View,
    later: &LaterChange,
    revisions: &Revisions,
    rules: (Judge, Describe),
) -> Result<Step, Fault> {
    if let Some(Changed::Done(revision)) = view.receipt(later.id)? {
        return Ok(Step::Done(Some(revision), Vec::new()));
    }
    let (id, (mut judged, lines)) =
        (format!("{:x}", later.id), judge(view, later, revisions, rules)?);
    judged.retain(|it| it.replay != Replay::Needless);
    let lines = |end: &str| lines.iter().map(|line| format!("{line}{end}\n")).collect();
    if let Some(row) = view.row(REPEATED, &id)? {
        let left = if row.value.is_empty() { Vec::new() } else { lines(" (in part)") };
        return Ok(Step::Done(Some(row.revision), left));
    }

    let is_unchanged = |it: &Judged| {
        !matches!(it.replay, Replay::Never | Replay::Instead(_))
            && it.present.is_none_or(|it| revisions.is_from_the_store(it))
    };
    // A record is not made without its deed, which may be a deletion that has left no row.
    let is_known = later.is_logged || judged.iter().any(|it| it.write.key.is_some());
    let mut whole = revisions
        .expectations(later)
        .filter(|_| is_known && later.revision.is_some() && judged.iter().all(is_unchanged));
    if !whole.as_ref().map_or(Ok(true), |expected| view.meets(expected))? {
        whole = None;
    }
    let (is_whole, mut again, mut is_in_part) = (whole.is_some(), whole.unwrap_or_default(), false);
    let any_is_made =
        is_whole || judged.iter().any(|it| matches!(it.replay, Replay::Always | Replay::After(_)));
    let mut appends = BTreeSet::new();
    for Judged { write, replay, present } in judged {
        // Another copy of the store, with other damage, may have known its change by another ID.
        if write.key.is_none() && any_is_made && matches!(replay, Replay::Always | Replay::Along) {
            let name = name_of_append(later.revision, write);
            if view.row(REPEATED, &name)?.is_some() {
                continue;
            }
            appends.insert(name);
        }
        match replay {
            Replay::After(lost) => {
                for (table, key, value) in lost {
                    again = again.expect(table, &key, None).put(table, &key, value);
                }
                again = with(again, write, present);
            }
            Replay::Instead(others) => {
                is_in_part = true;
                again = others.into_iter().fold(again, |all, it| all.put(it.0, &it.1, it.2));
            }
            Replay::Always | Replay::Along if any_is_made => again = with(again, write, present),
            Replay::IfUnchanged if is_whole => again = with(again, write, present),
            _ => is_in_part = true,
        }
    }
    if again.writes.is_empty() {
        return Ok(Step::Done(None, lines("")));
    }
    for name in appends {
        again = again.expect(REPEATED, &name, None).put(REPEATED, &name, "");
    }
    let mark = if is_in_part { "in part" } else { "" };
    Ok(Step::Propose(again.expect(REPEATED, &id, None).put(REPEATED, &id, mark)))
}

fn name_of_append(revision: Option<Revision>, write: &Write) -> String {
    let named = postcard::to_stdvec(&(revision, write)).expect("a write always serialises");
    format!("append/{}", blake3::hash(&named))
}

struct Judged<'a> {
    write: &'a Write,
    replay: Replay,
    /// The revision of its row now.
    present: Option<Revision>,
}

/// Also returns how the change is described.
fn judge<'a>(
    view: &View,
    later: &'a LaterChange,
    revisions: &Revisions,
    (judge, describe): (Judge, Describe),
) -> Result<(Vec<Judged<'a>>, Vec<String>), Fault> {
    let &LaterChange { may_be_undone, is_logged, ref change, .. } = later;
    let writes = &change.writes;
    let (beside, fault) = (&writes.iter().map(|it| it.table.as_str()).collect(), Cell::new(None));
    let look_up = &|table: &str, key: Option<&str>| {
        let last = Scan { reverse: true, limit: 1, ..Scan::default() };
        let row = key.map_or_else(|| Ok(view.scan(table, &last)?.pop()), |it| view.row(table, it));
        let row = row.map_err(|it| fault.set(Some(it))).ok()??;
        // If the store turns up late, another change may have taken the place of the destroyed one.
        (key.is_some() || revisions.is_from_the_store(row.revision)).then_some(row.value)
    };
    let (mut judged, mut lines) = (Vec::new(), Vec::new());
    for (write, &is_last) in writes.iter().zip(&later.is_last) {
        let (table, key) = (write.table.as_str(), write.key.as_deref());
        let row = key.map(|key| view.row(table, key)).transpose()?.flatten();
        let (value, present) = (write.value.as_deref(), row.as_ref().map(|it| &it.value[..]));
        let shown = LaterWrite {
            table,
            key,
            value,
            present,
            may_be_undone,
            is_logged,
            is_last,
            beside,
            look_up,
        };
        let replay = match table {
            _ if later.revision.is_none() && present.is_none() => Replay::Never,
            _ if table == SETTINGS.name() => judge_retention(&shown),
            _ if table.starts_with("ledger.") => Replay::Never,
            _ => match judge(&shown) {
                Replay::IfUnchanged if key.is_none() => Replay::Along,
                replay => replay,
            },
        };
        lines.extend(describe(&shown));
        judged.push(Judged { write, replay, present: row.map(|it| it.revision) });
    }
    fault.into_inner().map_or(Ok((judged, lines)), Err)
}

/// Where there is doubt, answers are kept for the longer time.
fn judge_retention(write: &LaterWrite) -> Replay {
    let period = |row: Option<&[u8]>| str::from_utf8(row?).ok()?.parse::<u64>().ok();
    match [write.value, write.present].map(|row| period(row).unwrap_or(u64::MAX)) {
        [new, old] if new >= old => Replay::Always,
        _ if write.may_be_undone => Replay::Never,
        _ => Replay::IfUnchanged,
    }
}

/// Adds a write that is made only if its row is still as it was judged.
fn with(mut change: Change, write: &Write, present: Option<Revision>) -> Change {
    change.expected.extend(write.key.clone().map(|key| (write.table.clone(), key, present)));
    change.writes.push(write.clone());
    change
}
