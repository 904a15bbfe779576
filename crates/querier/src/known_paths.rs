//! Keeps the addresses from which hosts have knocked, across a restart.
//!
//! Hosts knock only every 25 s, and a knock may be lost. Without this file, relays could hide a host
//! from a restarted querier for minutes. Losing the file costs no more than that.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tallyproof_files as files;
use tallyproof_protocol::Querier;

use crate::blocking::run_blocking;
use crate::overlay::Overlay;
use crate::refusal::Refusal;

const FILE: &str = "paths.bin";

/// The whole file is written at once, so a larger fleet's is written less often.
const PAUSE: Duration = Duration::from_secs(1);
const PAUSE_PER_HOST: Duration = Duration::from_micros(100);

/// Gives the protocol the saved addresses, and then saves them whenever they change.
pub async fn keep(data_dir: &Path, overlay: Arc<Overlay>) {
    let path = data_dir.join(FILE);
    if let Some(known) = files::read(&path).ok().and_then(|it| postcard::from_bytes(&it).ok()) {
        overlay.tell(move |querier, _, _| querier.restore_paths(known)).await;
    }
    tokio::spawn(save(path, overlay));
}

async fn save(path: PathBuf, overlay: Arc<Overlay>) -> Result<(), Refusal> {
    let (mut saved, mut pause) = (0, PAUSE);
    loop {
        tokio::time::sleep(pause).await;
        let if_changed = move |it: &Querier| {
            (it.path_changes() != saved).then(|| (it.path_changes(), it.known_paths()))
        };
        let Some((changes, known)) = overlay.read(if_changed).await? else { continue };
        pause = PAUSE + PAUSE_PER_HOST * known.len() as u32;
        let path = path.clone();
        let write = move || files::write(&path, &postcard::to_stdvec(&known)?);
        match run_blocking(write).await {
            Ok(()) => saved = changes,
            // The ledger reports a disk that fails.
            Err(error) => tracing::debug!("{error:#}"),
        }
    }
}
