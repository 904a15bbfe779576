//! Holding the queriers' keepsake, which they ask for after their ledger has been restored.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::Result;
use tallyproof_api::client::Client;
use tallyproof_api::restore::{KEEPSAKES, KeeperCall, KeeperReply, Keepsake, Label};
use tallyproof_daemon::background_fetch::Caller;
use tallyproof_files as files;

const RETRY_AFTER: Duration = Duration::from_secs(1);

pub struct Keeper {
    path: PathBuf,
    /// As whom the thread calls. It ends once this is dropped.
    duty: Option<Arc<Caller>>,
}

impl Keeper {
    pub fn new(data_dir: &Path) -> Self {
        Self { path: data_dir.join("keepsake.json"), duty: None }
    }

    /// Keeps the keepsake current, on a thread of its own.
    pub fn keep(&mut self, caller: &Caller) {
        if self.duty.as_ref().is_some_and(|it| it.member == caller.member) {
            return;
        }
        let duty = Arc::new(caller.clone());
        let (shared, path) = (Arc::downgrade(&duty), self.path.clone());
        let thread = thread::Builder::new().name("keepsake".into());
        self.duty = thread.spawn(move || run(&shared, &path)).ok().map(|_| duty);
    }

    pub fn pause(&mut self) {
        self.duty = None;
    }

    /// For a relay that was removed. A restore could make it a keeper again, of something long stale.
    pub fn discard(&mut self) {
        self.pause();
        fs::remove_file(&self.path).ok();
    }
}

fn run(duty: &Weak<Caller>, path: &Path) {
    let (mut label, mut current_at, mut client) = (read(path).map(|it| it.label), None, None);
    // Each querier in turn, since one that is cut off has nothing new to give.
    for querier in 0.. {
        let Some(caller) = duty.upgrade().map(|it| Caller::clone(&it)) else { return };
        client = client.or_else(|| caller.client().ok());
        let outcome = client.as_ref().map(|client| {
            client.prefer(querier);
            call(client, path, &mut label, &mut current_at)
        });
        if !matches!(outcome, Some(Ok(()))) {
            tracing::debug!(?outcome, "cannot keep the keepsake current");
            thread::sleep(RETRY_AFTER);
        }
    }
}

fn call(
    client: &Client,
    path: &Path,
    label: &mut Option<Label>,
    current_at: &mut Option<Instant>,
) -> Result<()> {
    // A relay that is frozen reads its reply long after that was true.
    let asked_at = Some(Instant::now());
    match client.post(KEEPSAKES, &KeeperCall::Holding { label: *label })?.success()?.json()? {
        KeeperReply::Current => *current_at = asked_at,
        KeeperReply::Unchanged => {}
        KeeperReply::Keep { keepsake } => {
            files::write_synced(path, &serde_json::to_vec(&keepsake)?)?;
            (*label, *current_at) = (Some(keepsake.label), asked_at);
        }
        KeeperReply::Wanted => {
            let keepsake = read(path);
            *label = keepsake.as_ref().map(|it| it.label);
            let current_ago_s = current_at.map(|it| it.elapsed().as_secs() as u32);
            client
                .post(KEEPSAKES, &KeeperCall::Returning { keepsake, current_ago_s })?
                .success()?;
        }
    }
    Ok(())
}

fn read(path: &Path) -> Option<Keepsake> {
    serde_json::from_slice(&files::read(path).ok()?).ok()
}
