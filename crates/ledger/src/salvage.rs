//! Bringing back what has its last copy in a damaged store.
//!
//! The querier copies the state of a peer, and appends the rest of its old log from the damaged
//! store's journal. If the log does not reach that far, it puts its old state together from whatever
//! is unharmed. Either way it has a disk that it had before, and recovery goes on as after a restart.
//! Where a change may be missing, an operator must accept that. The answers then come back, and
//! `later_changes.rs` sees to the other changes.

use std::collections::HashMap;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{fs, io};

use futures_util::StreamExt;
use tokio::task::spawn_blocking;

use crate::absence::save_again;
use crate::config::DAMAGED;
use crate::consensus::LogId;
use crate::kept_rows::MADE;
use crate::later_changes::{LEFT, NOTE};
use crate::node::Node;
use crate::peers::fetch_copy;
use crate::recovery::ask_everyone;
use crate::retention::{expired_before_ms, retention_ms};
use crate::store::{Head, OldLog, Remains, Ruins, Serial, Store, strays};
use crate::{NodeId, Summary, damaged, format, kept_rows, later_changes};

/// In a kept store, once its answers are in the ledger. It holds the stamp that the store had.
const SAVED: &str = "answers-are-saved";
const RETRY: Duration = Duration::from_secs(5);
const SAVE_TIMEOUT: Duration = Duration::from_secs(60);

/// Where each querier's log ends, best first.
pub type Disks = Vec<(Option<LogId>, NodeId)>;

/// Only while Raft is not running. Does nothing unless every other disk may be behind. `searched`
/// has the peers' disks as they were when the whole store was last read, which takes long.
pub async fn salvage(node: &Node, searched: &mut Option<Disks>) -> io::Result<()> {
    let (remains, Ok(store)) = (*node.remains.borrow(), node.store()) else { return Ok(()) };
    let (mut replies, mut peers) = (ask_everyone(node), Disks::new());
    let mut origins = Vec::new();
    while let Some(reply) = replies.next().await {
        let Some(other) = reply else { return Ok(()) };
        peers.push((other.last_log_id, other.id));
        origins.extend(other.origin);
    }
    peers.sort_by(|a, b| b.cmp(a));
    let best = peers.first().and_then(|it| it.0).max(store.position().1);
    let done = || node.lifecycle.send_modify(|lifecycle| lifecycle.has_searched = true);
    let dir = node.config.data_dir.join(DAMAGED);
    if !node.is_among_kin() {
        return Ok(());
    } else if remains.is_some_and(|it| best >= Some(it.last)) {
        _ = spawn_blocking(move || fs::remove_file(dir.join(NOTE))).await?;
        done();
        return Ok(());
    }
    let path = dir.clone();
    let log = spawn_blocking(move || OldLog::of(&path)).await?.unwrap_or_default();
    let head = store.run(|store| store.view()).await?.head;
    let follows = |head: &Head| log.follows(head);
    if log.last() > best && (follows(&head) || copy_a_state(node, &store, &peers, follows).await?) {
        tracing::warn!("taking back the newest entries from the damaged store, their last copy");
        store.run(move |store| store.resume(log)).await?;
    } else if searched.as_ref() != Some(&peers) {
        let path = dir.clone();
        let ruins = spawn_blocking(move || Ruins::of(&path)).await?;
        if ruins.newest().is_some_and(|head| head.applied.max(log.last()) > best) {
            // A peer may have what the damage took.
            if copy_a_state(node, &store, &peers, |head| ruins.come_after(head)).await? {
                store.run(|store| store.resume(OldLog::default())).await?;
            }
            let (origin, end) =
                (ruins.newest().and_then(|it| it.origin), remains.map(|it| it.last));
            let remains = node.remains.clone();
            let on_loss = move || _ = remains.send_replace(Some(Remains::beyond_all()));
            let is_kin = store.run(move |store| ruins.rebuild(store, log, best, on_loss)).await?;
            let best = best.max(store.position().1);
            if is_kin && origins.iter().all(|it| Some(*it) == origin) && end != best {
                spawn_blocking(move || later_changes::note(&dir, best)).await??;
                later_changes::announce(node).await;
            }
        }
        *searched = Some(peers);
    }
    done();
    Ok(())
}

/// False if no peer has a state that `fits`.
async fn copy_a_state(
    node: &Node,
    store: &Arc<Store>,
    peers: &Disks,
    fits: impl Fn(&Head) -> bool,
) -> io::Result<bool> {
    let fits = |head: &Head| fits(head) && head.applied >= store.position().1;
    let mut copied = Ok(false);
    for &(_, peer) in peers.iter().filter(|(last, _)| last.is_some()) {
        copied = fetch_copy(node, store, peer, fits).await;
        if let Ok(true) = copied {
            break;
        }
    }
    copied
}

/// The kept stores that have answers which are older than the retention period, while that may still be
/// wrong. Each has its stamp and the period, as they were when it was read.
type PutOff = HashMap<PathBuf, (String, Option<u64>)>;

/// Makes the changes and saves the answers that only a kept store has.
pub async fn save_strays(node: &Node) -> Infallible {
    let mut put_off = PutOff::new();
    loop {
        while let Err(error) = later_changes::repeat(node).await {
            tracing::warn!(%error, "cannot repeat the changes in a damaged store yet");
            tokio::time::sleep(RETRY).await;
        }
        let dir = node.config.data_dir.clone();
        for kept in spawn_blocking(move || damaged::kept_in(&dir)).await.unwrap_or_default() {
            if let Err(error) = read_if_changed(node, &kept, &mut put_off).await {
                tracing::warn!(%error, "cannot save the answers in {} yet", kept.display());
            }
        }
        tokio::time::sleep(RETRY).await;
    }
}

/// An operator may still be copying a store in, or may move one into a directory that was read.
async fn read_if_changed(node: &Node, kept: &Path, put_off: &mut PutOff) -> io::Result<()> {
    let (path, done) = (kept.to_path_buf(), kept.join(SAVED));
    let unread = spawn_blocking(move || {
        let (stamp, done) = (stamp_of(&path)?.to_string(), path.join(SAVED));
        let is_read = fs::read_to_string(&done).is_ok_and(|read| read == stamp);
        _ = (!is_read).then(|| fs::remove_file(done));
        io::Result::Ok((!is_read).then_some(stamp))
    });
    let Some(stamp) = unread.await?? else { return Ok(()) };
    let expired_before_ms = expired_before_ms(node);
    let period_ms = node.peek(retention_ms).map_err(io::Error::other)?;
    let reading = (stamp.clone(), period_ms);
    if expired_before_ms.is_none() && put_off.get(kept) == Some(&reading) {
        return Ok(());
    }
    // An answer that is saved again is deleted only after all the others, so an old one waits.
    let now_ms = node.clocks.median_ms(node.config.unix_ms());
    let oldest_ms = expired_before_ms.or(period_ms.map(|it| now_ms.saturating_sub(it)));
    let (mut answers, mut has_older) = (0, false);
    for store in damaged::stores_in(kept) {
        let path = store.clone();
        spawn_blocking(move || format::check_store(&path)).await??;
        let (saved, has_more) = save_strays_in(node, store, oldest_ms.unwrap_or(0)).await?;
        (answers, has_older) = (answers + saved, has_older || has_more);
    }
    if has_older && expired_before_ms.is_none() {
        let place = kept.display();
        tracing::info!(answers, "older answers in {place} wait until the retention period is sure");
        put_off.insert(kept.into(), reading);
        return Ok(());
    }
    tracing::info!(answers, "saved the answers that only {} had", kept.display());
    spawn_blocking(move || fs::write(done, stamp)).await?
}

/// The sum of the files' sizes and dates. Fails if a file is only out of this user's reach, which
/// would pass for damage.
fn stamp_of(path: &Path) -> io::Result<u128> {
    let stamp = || match path.is_dir() {
        true => fs::read_dir(path)?.map(|file| stamp_of(&file?.path())).sum(),
        false if [SAVED, NOTE, LEFT, MADE].iter().any(|name| path.ends_with(name)) => Ok(0),
        false => {
            let file = fs::File::open(path)?.metadata()?;
            let date = file.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default();
            Ok(u128::from(file.len()) + date.as_nanos())
        }
    };
    stamp().or_else(|it| if it.kind() == io::ErrorKind::PermissionDenied { Err(it) } else { Ok(0) })
}

/// Returns how many it saved, and whether it passed over any only for being asked before `oldest_ms`.
async fn save_strays_in(node: &Node, path: PathBuf, oldest_ms: u64) -> io::Result<(u64, bool)> {
    let store = node.store().map_err(io::Error::other)?;
    // The search must not keep the store from closing.
    let live = Arc::downgrade(&store);
    drop(store);
    let (sender, mut found) = tokio::sync::mpsc::channel(1);
    let kept = path.clone();
    let search = spawn_blocking(move || {
        let has_older = AtomicBool::new(false);
        let is_missing = |summary: &Summary, serial: Option<Serial>| {
            let store = live.upgrade().ok_or_else(|| io::Error::other("the store has closed"))?;
            let view = store.view()?;
            // Another history may have used an expired serial for a newer answer.
            let (first, at) = (view.head.serials.start, summary.asked_at_ms);
            let has_expired = serial.is_some_and(|serial| serial < first)
                && Some(at) <= view.head.expired_to_ms.0;
            let is_whole =
                view.has_answer(&summary.id)? && !kept_rows::is_wanted(&view, &summary.id)?;
            let is_lacking = !has_expired && !is_whole;
            has_older.fetch_or(is_lacking && at < oldest_ms, Relaxed);
            Ok(is_lacking && at >= oldest_ms)
        };
        strays(&path, is_missing, |stray| sender.blocking_send(stray).map_err(io::Error::other))?;
        io::Result::Ok(has_older.into_inner())
    });
    let (mut answers, mut set) = (0, None);
    while let Some((packed, may_be_confirmed)) = found.recv().await {
        if answers == 0 {
            set = kept_rows::save(node, kept.clone()).await?;
        }
        if let Some(set) = &set {
            kept_rows::attach(node, set, &packed.label.summary.id).await?;
        }
        let deadline = Instant::now() + SAVE_TIMEOUT;
        save_again(node, packed, may_be_confirmed, deadline).await.map_err(io::Error::other)?;
        answers += 1;
    }
    let has_older = search.await??;
    if answers == 0 && kept.join(MADE).exists() {
        kept_rows::save(node, kept).await?;
    }
    Ok((answers, has_older))
}
