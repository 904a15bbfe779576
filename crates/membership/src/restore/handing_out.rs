//! The keepsake that this querier hands out. There is none while it could replace one that the ledger
//! needs.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::select_all;
use tallyproof_api::restore::{Keepsake, Label};
use tallyproof_ledger::{Ledger, Revision};
use tallyproof_registry::{PublicKey, RelayId};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::supervisor::Supervisor;
use tallyproof_tables::AMENDMENTS;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::done_since::DoneSince;
use super::keepsake::{Contents, DATED_BY, keepers, tables_in_it};
use super::mark::Mark;
use super::quorum::is_quorum;
use super::vouched;
use crate::expired::Expired;
use crate::hardware;
use crate::registry::Fleet;

const LOOK_AT_LEAST_EVERY: Duration = Duration::from_millis(500);
/// A keeper calls each querier every second.
const OUT_OF_TOUCH_AFTER: Duration = Duration::from_secs(3);
/// Relays are not trusted, and must not be able to hold up a revocation.
const AWAIT_KEEPERS: Duration = Duration::from_secs(2);

pub struct Keepsakes {
    ledger: Ledger,
    fleet: Arc<Fleet>,
    own: watch::Sender<Option<Arc<Keepsake>>>,
    sources: Vec<watch::Receiver<Revision>>,
    /// The revision that each keeper last said it holds, and when.
    held: watch::Sender<HashMap<RelayId, (Revision, Instant)>>,
}

impl Keepsakes {
    pub fn start(
        tasks: &Supervisor,
        ledger: Ledger,
        fleet: Arc<Fleet>,
        expired: Arc<Expired>,
    ) -> Arc<Self> {
        let sources = tables_in_it().chain(DATED_BY).map(|table| ledger.watch(table)).collect();
        let (own, held) = Default::default();
        let keepsakes = Arc::new(Self { ledger, fleet, own, sources, held });
        let shared = Arc::downgrade(&keepsakes);
        keepsakes.ledger.check_kept_with(move |revision| {
            let keepsakes = shared.upgrade();
            let check = async move {
                let Some(keepsakes) = keepsakes else { return false };
                keepsakes.is_kept_here(revision, AWAIT_KEEPERS).await
            };
            check.boxed()
        });
        tasks.spawn(keepsakes.clone().follow(expired));
        keepsakes
    }

    /// That of the last change which a keepsake has, or soon will.
    pub fn revision(&self) -> Revision {
        self.sources.iter().map(|it| *it.borrow()).max().unwrap_or(0)
    }

    pub fn size_bytes(&self) -> Option<usize> {
        self.own.borrow().as_ref().map(|it| it.sealed.len())
    }

    pub fn is_current(&self, held: Option<Label>) -> bool {
        self.in_this_history(held) >= Some(self.revision())
    }

    /// Its revision, unless it is of an earlier version, and so perhaps from before a restore.
    fn in_this_history(&self, held: Option<Label>) -> Option<Revision> {
        let version = self.own.borrow().as_ref()?.label.version;
        held.filter(|it| it.version >= version).map(|it| it.revision)
    }

    pub fn note(&self, keeper: RelayId, label: Option<Label>) {
        let revision = self.in_this_history(label).unwrap_or(0);
        self.held.send_modify(|held| _ = held.insert(keeper, (revision, Instant::now())));
    }

    /// Waits for the keepers to take every change so far. False if too few are known to have done so.
    pub async fn are_kept(&self, due: Instant) -> bool {
        let (revision, due) = (self.revision(), due.min(Instant::now() + AWAIT_KEEPERS));
        let left = || due.saturating_duration_since(Instant::now());
        self.is_kept_here(revision, left()).await
            || timeout(left(), self.ledger.is_kept_elsewhere(revision)).await == Ok(true)
    }

    /// Whether so many keepers have this revision on their disks that no restore can finish without it, or
    /// the fleet has none. It waits for that, and for most of the holders that call this querier.
    async fn is_kept_here(&self, revision: Revision, within: Duration) -> bool {
        let keepers = Vec::from_iter(keepers(&self.fleet.registry()));
        let is_kept = |held: &HashMap<_, (Revision, Instant)>| {
            is_quorum(keepers.iter().map(|it| held.get(it).is_some_and(|it| it.0 >= revision)))
        };
        let is_over = |held: &HashMap<_, (Revision, Instant)>| {
            let in_touch = held.values().filter(|it| it.1.elapsed() < OUT_OF_TOUCH_AFTER);
            let lacking = in_touch.clone().filter(|it| it.0 < revision).count();
            lacking == 0 || (2 * lacking < in_touch.count() && is_kept(held))
        };
        if self.own.borrow().is_some() {
            timeout(within, self.held.subscribe().wait_for(is_over)).await.ok();
        }
        let is_kept = is_kept(&self.held.borrow());
        is_kept || vouched::read(&self.ledger).is_ok_and(|it| !it.has_keepsakes)
    }

    /// Waits until there is one that should replace the one with this label.
    pub async fn newer_than(
        &self,
        held: Option<Label>,
        lacks_stamp: bool,
    ) -> Option<Arc<Keepsake>> {
        let replaces = |own: Label| {
            let order = |it: Label| (it.version, it.revision);
            held.is_none_or(|held| (own != held || lacks_stamp) && order(own) >= order(held))
        };
        let mut own = self.own.subscribe();
        own.wait_for(|it| it.as_ref().is_some_and(|it| replaces(it.label))).await.ok()?.clone()
    }

    async fn follow(self: Arc<Self>, expired: Arc<Expired>) {
        let fleet = &self.fleet;
        fleet.settled().await;
        let (ledger, mut watches) = (&self.ledger, self.sources.clone());
        loop {
            watches.iter_mut().for_each(watch::Receiver::mark_unchanged);
            let made = self.own.borrow().as_ref().map(|it| it.label.revision);
            if !may_make(ledger) {
                self.own.send_replace(None);
            } else if made < Some(self.revision()) {
                let began = Instant::now();
                fleet.current().await;
                let (ledger, fleet, expired) = (ledger.clone(), fleet.clone(), expired.clone());
                if let Some(keepsake) = run_blocking(move || make(&ledger, &fleet, &expired)).await
                {
                    self.own.send_replace(Some(keepsake.into()));
                }
                // However fast the tables change, this takes at most half a core.
                sleep(began.elapsed().min(LOOK_AT_LEAST_EVERY)).await;
            }
            let changed = select_all(watches.iter_mut().map(|it| Box::pin(it.changed())));
            timeout(LOOK_AT_LEAST_EVERY, changed).await.ok();
        }
    }
}

/// Whether it may replace any that the ledger has not forgotten. Until one has been read, the queriers may
/// only lack the key for the others.
pub fn may_hand_out(ledger: &Ledger) -> bool {
    may_make(ledger)
        && Mark::read(ledger).is_ok_and(|mark| mark.is_none_or(|it| it.0.made_again.is_some()))
}

/// Whether there is one at least for the keepers that have none, or one that the ledger knows.
///
/// A keeper could vouch with whatever it is handed. So the ledger must be vouched for first, unless its
/// mark keeps it locked all the same, and has its keepsakes say that they may be stale.
pub fn may_make(ledger: &Ledger) -> bool {
    let is_vouched_for = vouched::read(ledger).is_ok_and(|it| it.holds);
    Mark::read(ledger).is_ok_and(|mark| match mark {
        None => is_vouched_for,
        Some((mark, _)) => mark.may_replace_keepsakes() && (is_vouched_for || !mark.tokens_known),
    })
}

/// `None` if the registry has changed meanwhile, and so is older than the rows.
fn make(ledger: &Ledger, fleet: &Fleet, expired: &Expired) -> Option<Keepsake> {
    let newest = fleet.newest();
    expired.refresh(ledger, fleet).ok()?;
    let mut contents = Contents::gather(ledger, &newest.registry).ok()?;
    for key in contents.hosts.iter().filter(|it| it.until.is_none()).map(|it| it.key) {
        contents.hardware.extend(hardware::home_of(ledger, key).ok()?.map(|home| (key, home)));
    }
    if let Some((mark @ Mark { rotated_in, .. }, _)) = Mark::read(ledger).ok()? {
        (contents.owed, contents.may_be_stale) = (mark.owed(ledger), !mark.tokens_known);
        contents.chosen = DoneSince::the_restore(ledger).ok()?.only_choices();
        contents.layout.iter_mut().for_each(|it| it.rotated_in = it.rotated_in.max(rotated_in));
    }
    contents
        .expired
        .extend(expired.agents().iter().filter_map(|&id| newest.registry.agent_key(id)));
    let successor = |key: PublicKey| {
        let id =
            fleet.successor(&newest.registry, fleet.latest_with_key(&newest.registry, &key)?)?;
        Some((key, newest.registry.agent_key(id)?))
    };
    let ended = contents.hosts.iter().filter(|it| it.until.is_some());
    contents.reimaged = ended.filter_map(|it| successor(it.key)).collect();
    let amended_at = ledger.snapshot(Vec::new(), vec![AMENDMENTS]).ok()?.revision;
    (amended_at <= newest.revision).then(|| contents.seal(&fleet.files.querier_keys[0]))
}
