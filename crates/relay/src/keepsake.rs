//! Holding the queriers' keepsake, which they ask for once their ledger has forgotten something.
//!
//! Each querier is watched by a thread of its own, so that one which is frozen delays no news.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::Result;
use tallyproof_api::client::Client;
use tallyproof_api::restore::{KEEPSAKES, KeeperCall, KeeperReply, Keepsake, Label};
use tallyproof_daemon::background_fetch::Caller;
use tallyproof_files as files;

/// Queriers that have all restarted wait for this relay's call before they serve.
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// A new client reads the certificate authorities again, which may have been replaced.
const RECONNECT_EVERY: Duration = Duration::from_secs(60);
/// How long one thread has a download to itself, unless it is done sooner.
const FETCH_ALONE_FOR: Duration = Duration::from_secs(2);

pub struct Keeper {
    shelf: Arc<Shelf>,
    /// As whom the threads call. They end once this is dropped.
    duty: Option<Arc<Caller>>,
}

struct Shelf {
    path: PathBuf,
    held: Mutex<Held>,
    replaced: Condvar,
}

#[derive(Clone, Default)]
struct Held {
    label: Option<Label>,
    stamp: String,
    current_at: Option<Instant>,
    fetching_since: Option<Instant>,
    /// Whether the last querier to reply saw the stamp, and said that this relay is no keeper.
    is_dismissed: bool,
}

impl Keeper {
    /// A relay that has a keepsake shows it at once, since the ledger may not know it for a keeper.
    pub fn new(data_dir: &Path, caller: &Caller) -> Self {
        let path = data_dir.join("keepsake.json");
        let held = Mutex::new(read(&path).as_ref().map(Held::of).unwrap_or_default());
        let shelf = Arc::new(Shelf { path, held, replaced: Condvar::new() });
        let mut keeper = Self { shelf, duty: None };
        if keeper.shelf.held().label.is_some() {
            keeper.keep(caller);
        }
        keeper
    }

    /// Keeps the keepsake current, on threads of its own.
    pub fn keep(&mut self, caller: &Caller) {
        if self.duty.as_ref().is_some_and(|it| it.member == caller.member) {
            return;
        }
        let duty = Arc::new(caller.clone());
        let start = |querier: &String| {
            let caller = Caller { queriers: vec![querier.clone()], ..caller.clone() };
            let (duty, shelf) = (Arc::downgrade(&duty), self.shelf.clone());
            let thread = thread::Builder::new().name("keepsake".into());
            thread.spawn(move || shelf.watch(&duty, &caller)).is_ok()
        };
        self.duty = caller.queriers.iter().all(start).then_some(duty);
    }

    /// Stops calling, unless the ledger may yet need the keepsake. Returns whether it has stopped.
    pub fn pause(&mut self) -> bool {
        let held = self.shelf.held();
        self.duty.take_if(|_| held.is_dismissed || held.label.is_none());
        self.duty.is_none()
    }

    /// For a relay that was removed. A restore could make it a keeper again, of something long stale.
    pub fn discard(&mut self) {
        if self.pause() {
            *self.shelf.held() = Held::default();
            fs::remove_file(&self.shelf.path).ok();
        }
    }
}

impl Held {
    fn of(keepsake: &Keepsake) -> Self {
        Self { label: Some(keepsake.label), stamp: keepsake.stamp.clone(), ..Self::default() }
    }
}

impl Shelf {
    fn watch(&self, duty: &Weak<Caller>, caller: &Caller) {
        let mut milestone = String::new();
        while duty.strong_count() > 0 {
            let began = Instant::now();
            let outcome = caller.client().and_then(|client| {
                while duty.strong_count() > 0 && began.elapsed() < RECONNECT_EVERY {
                    self.call(&client, &mut milestone)?;
                }
                Ok(())
            });
            if let Err(error) = outcome {
                tracing::debug!("cannot keep the keepsake current: {error:#}");
                thread::sleep(RETRY_AFTER);
            }
        }
    }

    /// `milestone` is the last that this querier gave.
    fn call(&self, client: &Client, milestone: &mut String) -> Result<()> {
        let Held { label, stamp, .. } = self.held().clone();
        let path = format!("{KEEPSAKES}?stamp={stamp}&milestone={milestone}");
        let post = |call: KeeperCall| {
            let reply = client.post(&path, &call)?;
            self.held().is_dismissed = matches!(reply.status, 401 | 403);
            reply.success()?.json::<KeeperReply>()
        };
        // A relay that is frozen reads its reply long after that was true.
        let asked_at = Some(Instant::now());
        let reply = match post(KeeperCall::Watching { label })? {
            KeeperReply::Newer if self.takes_turn_to_replace(label) => {
                post(KeeperCall::Holding { label })?
            }
            reply => reply,
        };
        let mut held = self.held();
        if (held.label, &held.stamp) != (label, &stamp) {
            return Ok(());
        }
        match reply {
            KeeperReply::Current { milestone: latest } => {
                held.current_at = held.current_at.max(asked_at);
                *milestone = latest.unwrap_or_default();
            }
            KeeperReply::Unchanged | KeeperReply::Newer => {}
            KeeperReply::Keep { keepsake } => {
                // If the write fails, this relay must not pass its old one off as the last.
                held.current_at = None;
                files::write_synced(&self.path, &serde_json::to_vec(&keepsake)?)?;
                *held = Held { current_at: asked_at, ..Held::of(&keepsake) };
                self.replaced.notify_all();
            }
            KeeperReply::Wanted => {
                let keepsake = read(&self.path);
                if keepsake.as_ref().map(|it| it.label) != label {
                    *held = keepsake.as_ref().map(Held::of).unwrap_or_default();
                }
                let current_ago_s = held.current_at.map(|it| it.elapsed().as_secs() as u32);
                drop(held);
                // The stamp of one that is damaged would keep it from ever being replaced.
                if let KeeperReply::Newer = post(KeeperCall::Returning { keepsake, current_ago_s })?
                {
                    self.held().stamp.clear();
                }
            }
        }
        Ok(())
    }

    /// Waits for another thread's download, if there is one.
    fn takes_turn_to_replace(&self, label: Option<Label>) -> bool {
        let is_being_fetched = |held: &mut Held| {
            held.label == label
                && held.fetching_since.is_some_and(|it| it.elapsed() < FETCH_ALONE_FOR)
        };
        let waited =
            self.replaced.wait_timeout_while(self.held(), FETCH_ALONE_FOR, is_being_fetched);
        let Ok((mut held, wait)) = waited else { return false };
        let is_its_turn = held.label == label && !wait.timed_out();
        if is_its_turn {
            held.fetching_since = Some(Instant::now());
        }
        is_its_turn
    }

    fn held(&self) -> MutexGuard<'_, Held> {
        self.held.lock().expect("nothing panics while holding the keepsake")
    }
}

fn read(path: &Path) -> Option<Keepsake> {
    serde_json::from_slice(&files::read(path).ok()?).ok()
}
