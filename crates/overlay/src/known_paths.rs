//! Keeps the addresses from which hosts have knocked, across a restart or a power cut.
//!
//! Hosts knock only every 25 s, and a knock may be lost. A querier that has neither this file nor the
//! leader's addresses cannot ask hosts that relays hide, so it verifies few answers until they knock.
//! Meanwhile it borrows whatever its last run and the other queriers have learned.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tallyproof_files as files;
use tallyproof_ledger::{HistoryFilter, Ledger};
use tallyproof_protocol::Contact;
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::refusal::Refusal;
use tallyproof_serving::supervisor::Supervisor;
use tokio::sync::oneshot;

use crate::Overlay;

const FILE: &str = "paths.bin";
/// For the addresses of a run in which hosts have not all had the time to knock.
const PARTIAL_FILE: &str = "some-paths.bin";

/// The whole file is written at once, so a larger fleet's is written less often.
const PAUSE: Duration = Duration::from_secs(1);
const PAUSE_PER_HOST: Duration = Duration::from_micros(100);

/// Gives the protocol the saved addresses, and then saves them whenever they change.
pub async fn keep(tasks: &Supervisor, data_dir: &Path, overlay: Arc<Overlay>) {
    let read = |name| postcard::from_bytes(&files::read(&data_dir.join(name)).ok()?).ok();
    if let Some(known) = read(FILE) {
        overlay.tell(move |querier, _, _| querier.restore_paths(known)).await;
    } else {
        overlay.tell(|querier, _, _| querier.lose_paths()).await;
        if let Some(known) = read(PARTIAL_FILE) {
            overlay.tell(|querier, _, _| querier.borrow_paths(known)).await;
        }
    }
    let data_dir = data_dir.to_owned();
    tasks.spawn(async { _ = save(data_dir, overlay).await });
}

/// A fleet that has never been asked anything is new, and has lost no addresses.
pub async fn begin_if_new(ledger: &Ledger, overlay: &Overlay) {
    let newest = ledger.history(HistoryFilter { limit: 1, ..<_>::default() }).await;
    if newest.is_ok_and(|it| it.items.is_empty()) {
        overlay.tell(|querier, _, _| querier.restore_paths(Vec::new())).await;
    }
}

/// The addresses, unless hosts have yet to knock since those were lost.
pub async fn whole(overlay: &Overlay) -> Option<Vec<Option<Contact>>> {
    (!are_lacking(overlay).await).then_some(())?;
    overlay.read(|it| it.known_paths()).await.ok()
}

pub async fn are_lacking(overlay: &Overlay) -> bool {
    let (reply, are_lacking) = oneshot::channel();
    overlay.tell(|it, now, _| _ = reply.send(it.lacks_paths(now))).await;
    are_lacking.await.unwrap_or(true)
}

async fn save(data_dir: PathBuf, overlay: Arc<Overlay>) -> Result<(), Refusal> {
    let (mut saved, mut pause) = (None, PAUSE);
    loop {
        tokio::time::sleep(pause).await;
        let file = if are_lacking(&overlay).await { PARTIAL_FILE } else { FILE };
        let changes = overlay.read(|it| it.path_changes()).await?;
        if changes == 0 || saved == Some((file, changes)) {
            continue;
        }
        let known = overlay.read(|it| it.known_paths()).await?;
        pause = PAUSE + PAUSE_PER_HOST * known.len() as u32;
        let path = data_dir.join(file);
        let write = move || files::write_synced(&path, &postcard::to_stdvec(&known)?);
        match run_blocking(write).await {
            Ok(()) => saved = Some((file, changes)),
            // The ledger reports a disk that fails.
            Err(error) => tracing::debug!("{error:#}"),
        }
    }
}
