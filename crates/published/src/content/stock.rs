//! This querier's copy of the catalogue, and the pieces of all that it lists.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tallyproof_ledger::{Ledger, Revision};
use tallyproof_membership::registry::Fleet;
use tallyproof_overlay::Overlay;
use tallyproof_protocol::content::{Catalogue, ContentId, Cover, Entry, Label, Purpose};
use tallyproof_protocol::wire::{Definitions, Hint};
use tallyproof_registry::SecretKey;
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::refusal::Refusal;
use tallyproof_serving::supervisor::Supervisor;
use tallyproof_tables::{CONTENT_VERSION, INDICATOR_VERSION};
use tokio::sync::{OnceCell, watch};

use super::pace::{Downloader, Pace};
use super::rows;
use crate::indicators;

/// How often to look for new keys and a new size of the fleet, or to try again.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A node can hear of an item a moment before this querier does.
const CATCH_UP_WAIT: Duration = Duration::from_millis(600);

pub struct Content {
    ledger: Ledger,
    fleet: Arc<Fleet>,
    /// Under each fleet key that is accepted. `None` until the ledger has been read.
    items: watch::Sender<Option<HashMap<Label, Arc<Item>>>>,
    told: watch::Sender<Revision>,
    pace: Mutex<Pace>,
}

struct Item {
    id: ContentId,
    key: SecretKey,
    /// `None` if they are in the ledger as they are.
    bytes: Option<Bytes>,
    /// Made when first asked for. All replies share them, so slow readers cost no memory.
    pieces: OnceCell<Bytes>,
}

/// What is in force, as of one version.
struct Reading {
    catalogue: Catalogue,
    /// The bytes of the catalogue and of each indicator.
    made: HashMap<ContentId, Bytes>,
    definitions: Definitions,
}

impl Reading {
    fn of(ledger: &Ledger) -> Result<Self, Refusal> {
        // The version is read first, so a reading that a change overtakes is followed by a newer one.
        let (version, mut entries) = (rows::version(ledger)?, rows::entries(ledger)?);
        let (mut made, mut definitions) = (HashMap::new(), Definitions::default());
        for indicator in indicators::in_force(ledger)? {
            let bytes = indicator.to_bytes();
            made.insert(entries.push_mut(Entry::of(&bytes, Purpose::INDICATOR)).id, bytes.into());
            definitions.0.insert(indicator.name, indicator.definition.digest());
        }
        let catalogue = Catalogue { version, entries };
        made.insert(catalogue.edition().id(), catalogue.to_bytes().into());
        Ok(Self { catalogue, made, definitions })
    }
}

impl Content {
    pub fn start(
        tasks: &Supervisor,
        ledger: Ledger,
        fleet: Arc<Fleet>,
        overlay: Arc<Overlay>,
    ) -> Arc<Self> {
        let (items, pace, told) = Default::default();
        let content = Arc::new(Self { ledger, fleet, items, pace, told });
        tasks.spawn(content.clone().follow(overlay));
        content
    }

    /// The revision of the indicators whose definitions this querier's next sweep would name.
    pub fn indicators_told(&self) -> watch::Receiver<Revision> {
        self.told.subscribe()
    }

    pub fn labels(&self) -> Result<Vec<Label>, Refusal> {
        let labels = self.items.borrow().as_ref().map(|all| all.keys().copied().collect());
        labels.ok_or_else(|| Refusal::not_ready(None))
    }

    pub async fn pieces(&self, label: Label) -> Result<Bytes, Refusal> {
        let (mut copies, mut found) = (self.items.subscribe(), None);
        let is_known = copies.wait_for(|all| {
            found = all.as_ref().and_then(|all| all.get(&label).cloned());
            found.is_some()
        });
        drop(tokio::time::timeout(CATCH_UP_WAIT, is_known).await);
        let Some(item) = found else {
            return self.labels().and(Err(Refusal::not_found("nothing in force has that label")));
        };
        let (ledger, shared) = (self.ledger.clone(), item.clone());
        let seal = move || {
            let Item { id, key, bytes, .. } = &*shared;
            let bytes =
                bytes.clone().map_or_else(|| rows::read(&ledger, *id).map(Bytes::from), Ok)?;
            Ok(Cover::under(key, *id).seal(key, &bytes).into())
        };
        item.pieces.get_or_try_init(|| run_blocking(seal)).await.cloned()
    }

    /// Counts these bytes against the downloader's shares, or says how long it must wait.
    pub fn admit(&self, downloader: Downloader, bytes: usize) -> Result<(), Duration> {
        // Each querier has its part of every share.
        let bytes = bytes * self.fleet.registry().queriers.len();
        let mut pace = self.pace.lock().expect("nothing panics while holding the pace");
        pace.admit(Instant::now(), downloader, bytes)
    }

    /// Keeps the items, and what this querier's sweeps tell agents, in step with the ledger.
    async fn follow(self: Arc<Self>, overlay: Arc<Overlay>) {
        self.fleet.settled().await;
        let [mut items, mut indicators] =
            [CONTENT_VERSION, INDICATOR_VERSION].map(|table| self.ledger.watch(table));
        let (mut reading, mut announced_to, mut revision) = (None, None, 0);
        loop {
            if reading.is_none() {
                revision = *indicators.borrow();
                let ledger = self.ledger.clone();
                let warn = |it: &Refusal| tracing::warn!(it.reason, "cannot read the content");
                reading = run_blocking(move || Reading::of(&ledger)).await.inspect_err(warn).ok();
                announced_to = None;
            }
            let (keys, agents) = {
                let newest = self.fleet.newest();
                (newest.secrets.accepted, newest.registered)
            };
            let audience = Some((Vec::from_iter(keys.iter().map(SecretKey::public)), agents));
            if let Some(reading) = reading.as_ref().filter(|_| announced_to != audience) {
                announced_to = audience;
                self.restock(reading, &keys);
                let hint = Hint::new(reading.catalogue.edition(), agents);
                let definitions = reading.definitions.clone();
                overlay.tell(move |querier, _, _| querier.set_definitions(definitions)).await;
                overlay.tell(move |querier, now, _| querier.set_content(now, hint)).await;
                self.told.send_replace(revision);
            }
            let changed = tokio::select! {
                changed = items.changed() => changed,
                changed = indicators.changed() => changed,
                () = tokio::time::sleep(LOOK_EVERY) => continue,
            };
            match changed {
                Ok(()) => reading = None,
                Err(_) => return,
            }
        }
    }

    fn restock(&self, Reading { catalogue, made, .. }: &Reading, keys: &[SecretKey]) {
        let ids = catalogue.entries.iter().map(|it| it.id).chain([catalogue.edition().id()]);
        self.items.send_modify(|items| {
            let old = items.take().unwrap_or_default();
            let item = |(id, key): (ContentId, &SecretKey)| {
                let (label, bytes) = (Cover::under(key, id).label, made.get(&id).cloned());
                let new = || Item { id, key: key.clone(), bytes, pieces: OnceCell::new() }.into();
                (label, old.get(&label).cloned().unwrap_or_else(new))
            };
            *items =
                Some(ids.flat_map(|id| keys.iter().map(move |key| (id, key))).map(item).collect());
        });
    }
}
