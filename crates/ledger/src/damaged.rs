//! What becomes of a damaged store. It is deleted only if it is known to hold no last copy.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use futures_util::StreamExt;

use crate::config::{DAMAGED, KEPT, STORE};
use crate::consensus::{Entry, LEASE, Vote};
use crate::node::Node;
use crate::recovery::ask_everyone;
use crate::store::Store;

/// Long enough for the others to replace this querier, if it led.
const ELECTION: Duration = LEASE.saturating_mul(5);

/// The vote of a querier that leads now. Until this one shows itself with an empty store, the others
/// cannot agree to do without what it held. So that leader has everything that was committed.
pub async fn leader_with_everything(node: &Node) -> Option<Vote> {
    let began = Instant::now();
    loop {
        let (mut replies, mut recovered) = (ask_everyone(node), 0);
        while let Some(reply) = replies.next().await {
            match reply {
                Some(other) if other.leading => return other.vote,
                Some(other) => recovered += usize::from(other.recovered),
                None => {}
            }
        }
        if recovered < node.config.majority() || began.elapsed() > ELECTION {
            return None;
        }
        tokio::time::sleep(LEASE / 10).await;
    }
}

/// Makes way for a new store. `may_have_entries` is false if this one never had a log.
pub fn set_aside(dir: &Path, may_have_entries: bool) -> io::Result<()> {
    let (store, damaged) = (dir.join(STORE), dir.join(DAMAGED));
    match (damaged.exists(), may_have_entries) {
        (false, _) => fs::rename(store, damaged)?,
        (true, true) => keep(&store, DAMAGED)?,
        (true, false) => fs::remove_dir_all(store)?,
    }
    fs::File::open(dir)?.sync_all()
}

/// Once the new store has caught up. `is_spare` says that it has all that the damaged one had.
pub fn put_away(dir: &Path, is_spare: bool) -> io::Result<()> {
    match dir.join(DAMAGED) {
        damaged if !damaged.exists() => Ok(()),
        damaged if is_spare => fs::remove_dir_all(damaged),
        damaged => keep(&damaged, DAMAGED),
    }
}

/// Keeps these entries in a store of their own.
pub fn keep_entries(dir: &Path, entries: &[Entry]) -> io::Result<()> {
    let partial = dir.join("keeping");
    _ = fs::remove_dir_all(&partial);
    Store::open(&partial, Default::default())?.hold(entries)?;
    keep(&partial, KEPT)?;
    fs::File::open(dir)?.sync_all()
}

/// The stores that were kept, by this querier or by an operator.
pub fn kept_in(dir: &Path) -> Vec<PathBuf> {
    let is_kept =
        |name: &str| name.split_once('-').is_some_and(|it| [DAMAGED, KEPT].contains(&it.0));
    let files = fs::read_dir(dir).into_iter().flatten().flatten();
    let named = files.filter(|it| it.file_name().to_str().is_some_and(is_kept));
    named.map(|it| it.path()).filter(|path| path.is_dir()).collect()
}

/// Where a store may be, since an operator may have moved one into a directory that existed.
pub fn stores_in(kept: &Path) -> [PathBuf; 3] {
    [kept.into(), kept.join(STORE), kept.join(DAMAGED)]
}

fn keep(store: &Path, kind: &str) -> io::Result<()> {
    let mut names = (1..).map(|number| store.with_file_name(format!("{kind}-{number}")));
    let name: PathBuf = names.find(|name| !name.exists()).expect("the names never end");
    tracing::warn!("keeping {}, since it may hold the last copy of something", name.display());
    fs::rename(store, name)
}
