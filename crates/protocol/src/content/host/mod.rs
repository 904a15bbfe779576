//! A host's side: it keeps what is in force, fetches what it lacks, and serves its neighbours.

mod assembly;
mod fetch;
mod neighbourhood;
mod pull;
mod shelf;
mod source;

use std::{net::SocketAddr, rc::Rc, sync::Arc, time::Duration};

use tallyproof_registry::StoreConfig;

use self::{
    assembly::Goal,
    fetch::{Fetch, OFFER_WITHIN},
    shelf::Shelf,
    source::Source,
};
pub use self::{
    assembly::{Assemblies, Download, Parcel},
    neighbourhood::{Neighbourhood, RelayLink},
};
use super::{
    MAX_FETCHES,
    catalogue::{Catalogue, ContentId, Purpose},
    piece::{Cover, Label, Piece},
};
use crate::{
    Outbox, Time,
    wire::{Call, Hint, Missing, Stock},
};

/// Bounds what neighbours can make a host broadcast.
const MAX_SOURCES: usize = 2 * MAX_FETCHES;
/// After a false piece, none is checked from that relay, or from the LAN, for this long.
const DISTRUST_FOR: Duration = Duration::from_millis(20);
/// The pause after a download that failed. It doubles, up to the second of these.
const RETRY_AFTER: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(30));

pub struct Holdings {
    shelf: Shelf,
    /// In the order of [`Shelf::goals`].
    fetches: Vec<Fetch>,
    sources: Vec<Source>,
    assemblies: Assemblies,
    /// From the latest sweep.
    spread: Option<Duration>,
    /// The same if the latest news came while the host ran, and so to the whole fleet at once.
    stagger: Duration,
    /// Who has just sent a false piece, and until when it is not heard. The LAN is `None`.
    distrusted: Vec<(Option<u32>, Time)>,
    may_download_at: Time,
    retry_after: Duration,
    changes: u32,
    wake_at: Time,
}

impl Default for Holdings {
    fn default() -> Self {
        Self::restore(Catalogue::default(), [])
    }
}

impl Holdings {
    /// From what a host has saved. An item that is damaged is left out, and so fetched again.
    pub fn restore(catalogue: Catalogue, items: impl IntoIterator<Item = Vec<u8>>) -> Self {
        Self {
            shelf: Shelf::new(catalogue, items),
            fetches: Vec::new(),
            sources: Vec::new(),
            assemblies: Assemblies::default(),
            spread: None,
            stagger: Duration::ZERO,
            distrusted: Vec::new(),
            may_download_at: Time::default(),
            retry_after: RETRY_AFTER.0,
            changes: 0,
            wake_at: Time::NEVER,
        }
    }

    pub fn sharing(assemblies: Assemblies) -> Self {
        Self { assemblies, ..Self::default() }
    }

    /// Fetches no item of this purpose.
    pub fn without(mut self, purpose: Option<Purpose>) -> Self {
        self.shelf.unwanted = purpose;
        self
    }

    /// An item that is in force, or was until a minute ago. It agrees with its name.
    pub fn get(&self, id: &ContentId) -> Option<&Arc<[u8]>> {
        self.shelf.get(id).map(|it| &it.bytes)
    }

    /// The wanted items of this purpose that are in force and have come, oldest first.
    pub fn in_force(&self, purpose: Purpose) -> impl Iterator<Item = (ContentId, &[u8])> {
        let is_wanted = self.shelf.unwanted != Some(purpose);
        let entries = self.catalogue().entries.iter();
        let entries = entries.filter(move |it| is_wanted && it.purpose == purpose);
        entries.filter_map(|it| Some((it.id, &**self.get(&it.id)?)))
    }

    pub fn catalogue(&self) -> &Catalogue {
        &self.shelf.catalogue
    }

    /// Grows whenever a catalogue or an item comes.
    pub fn changes(&self) -> u32 {
        self.changes
    }

    /// Whether the host has all that it has heard of.
    pub fn is_complete(&self) -> bool {
        self.fetches.is_empty()
    }

    pub(crate) fn wake_at(&self) -> Time {
        self.wake_at
    }

    /// Takes a sweep's hint. Returns whether to [`Self::plan`], which new keys may also call for.
    pub(crate) fn hear_of(&mut self, hint: Hint) -> bool {
        let Some(edition) = hint.edition else { return false };
        let is_first = self.spread.replace(hint.spread()).is_none();
        let is_news = self.shelf.hear_of(edition);
        if is_news && !is_first {
            self.stagger = hint.spread();
        }
        is_news || is_first || !self.fetches.is_empty()
    }

    /// Makes the fetches agree with what is lacking.
    pub(crate) fn plan(&mut self, around: &mut Neighbourhood<'_>) {
        let mut old = std::mem::take(&mut self.fetches);
        // Or else a catalogue that keeps changing would keep putting its download off.
        let behind_since =
            old.iter().find(|it| matches!(it.goal(), Goal::Newer(_))).map(|it| it.since);
        let (mut bytes_ahead, mut active) = (0, 0);
        let goals = self.shelf.goals();
        let is_replaced =
            |it: &&Fetch| matches!(it.goal(), Goal::Item(_)) && !goals.contains(&it.goal());
        let turn = old.iter().filter(is_replaced).map(|it| it.begins_at(around.store)).min();
        let start = (self.stagger, turn.unwrap_or(Time::NEVER));
        for goal in goals {
            let cover = Cover::new(around.keys.fleet_key, &around.keys.question_secret, goal.id());
            let download = Download { goal, cover };
            let mut fetch = match old.iter().position(|it| it.assembly.download == download) {
                Some(at) => old.swap_remove(at),
                None => Fetch::new(self.assemblies.begin(download), start, around),
            };
            if let (Goal::Newer(_), Some(since)) = (goal, behind_since) {
                fetch.since = since;
            }
            bytes_ahead += goal.bytes();
            fetch.bytes_ahead = fetch.bytes_ahead.max(bytes_ahead);
            let is_active = active < MAX_FETCHES && !matches!(goal, Goal::Doubted(_));
            active += usize::from(is_active);
            fetch.set_active(is_active, around);
            self.fetches.push(fetch);
        }
        self.set_timer();
    }

    /// What to get from a querier next, and when.
    pub(crate) fn next_download(&self, store: &StoreConfig) -> Option<(Time, Download)> {
        let spread = self.spread?;
        let due = |it: &Fetch| it.download_at(store, spread).max(self.may_download_at);
        let first = self.fetches.iter().min_by_key(|it| due(it))?;
        Some((due(first), first.assembly.download))
    }

    pub(crate) fn take_download(
        &mut self,
        download: Download,
        outcome: Downloaded<Parcel>,
        around: &mut Neighbourhood<'_>,
    ) {
        let (now, label) = (around.now, download.label());
        let pause = match outcome {
            Downloaded::Got(parcel) => {
                self.retry_after = RETRY_AFTER.0;
                if self.fetches.iter().any(|it| it.assembly.download == download)
                    && let Some(parcel) = self.assemblies.keep(label, || Some(parcel))
                {
                    self.source(now, label).into_iter().for_each(|it| it.offer_at = Some(now));
                    self.add(download.goal, parcel, around);
                }
                return;
            }
            Downloaded::Later(pause) => return self.may_download_at = now + pause,
            Downloaded::Unknown => {
                self.shelf.forget(download.goal.id());
                self.plan(around);
                if self.fetches.iter().all(|it| it.label != label) {
                    return;
                }
                self.retry_after
            }
            Downloaded::Failed => self.retry_after,
        };
        self.may_download_at =
            around.within(pause.max(self.spread.unwrap_or_default())) + pause / 2;
        self.retry_after = (2 * pause).min(RETRY_AFTER.1);
    }

    /// Takes a relay's piece, or its word that the host must wait.
    pub(crate) fn take_from_relay(
        &mut self,
        (relay, label): (u32, Option<Label>),
        (stamp, rest): (u32, Duration),
        piece: &[u8],
        around: &mut Neighbourhood<'_>,
        out: &mut Outbox,
    ) -> Option<()> {
        let label = label.or_else(|| Some(Piece::parse(piece)?.label))?;
        let at = self.fetches.iter().position(|it| it.label == label)?;
        self.fetches[at].hear_relay(relay, stamp, rest, around);
        self.take_piece(at, (Some(relay), piece), around, out);
        self.set_timer();
        Some(())
    }

    pub(crate) fn take_call(
        &mut self,
        sender: (u32, SocketAddr),
        (Call { label, offer }, piece): (Call, &[u8]),
        around: &mut Neighbourhood<'_>,
        out: &mut Outbox,
    ) {
        if let Some(at) = self.fetches.iter().position(|it| it.label == label) {
            self.fetches[at].hear_neighbour(sender, offer, around);
            self.take_piece(at, (None, piece), around, out);
        } else if offer == Some(Stock::Whole) {
            let own = self.sources.iter_mut().filter(|it| it.label == label);
            own.for_each(|it| it.offer_at = None);
        } else if piece.is_empty() && self.count(label).is_some() {
            let soon = around.within(OFFER_WITHIN);
            self.source(around.now, label).map(|it| it.offer_at.get_or_insert(soon));
        }
        self.set_timer();
    }

    /// Takes a neighbour's request to this host, as its source.
    pub(crate) fn take_need(&mut self, now: Time, missing: Missing) -> Option<()> {
        let count = self.count(missing.label)?;
        let own = self.fetches.iter_mut().filter(|it| it.label == missing.label);
        own.for_each(|it| it.has_company = true);
        self.source(now, missing.label)?.add(missing.indexes().filter(|&it| it < count));
        self.set_timer();
        Some(())
    }

    pub(crate) fn wake(&mut self, around: &mut Neighbourhood<'_>, out: &mut Outbox) {
        let now = around.now;
        if self.shelf.expires_at() <= now {
            self.shelf.expire(now);
        }
        for fetch in &mut self.fetches {
            while fetch.due() <= now {
                fetch.wake(around, out);
            }
        }
        let mut sources = std::mem::take(&mut self.sources);
        sources.retain_mut(|it| self.serve(it, around, out).is_some() && !it.is_spent(now));
        sources.shrink_to_fit();
        self.sources = sources;
        self.set_timer();
    }

    /// `None` if the host no longer has the item, nor is fetching it.
    fn serve(&self, source: &mut Source, around: &Neighbourhood, out: &mut Outbox) -> Option<()> {
        let (now, label) = (around.now, source.label);
        let fetch = self.fetches.iter().find(|it| it.label == label);
        let parcel = self.shelf.parcels().find(|it| it.pieces_under(label).is_some());
        let call = Call { label, offer: Some(fetch.map_or(Stock::Whole, Fetch::stock)) };
        let has = |index| fetch.is_none_or(|it| it.has().get(index) == Some(&true));
        for index in source.take(now, self.count(label)?, has) {
            let piece = fetch.map_or_else(|| parcel?.piece(index), |it| it.assembly.piece(index));
            around.broadcast(call, &piece?, out);
        }
        if source.offer_at.take_if(|at| *at <= now).is_some() {
            around.broadcast(call, &[], out);
        }
        Some(())
    }

    fn take_piece(
        &mut self,
        at: usize,
        (from, piece): (Option<u32>, &[u8]),
        around: &mut Neighbourhood<'_>,
        out: &mut Outbox,
    ) -> Option<()> {
        let (now, fetch) = (around.now, &mut self.fetches[at]);
        let piece = Piece::parse(piece).filter(|&it| fetch.lacks(it))?;
        self.distrusted.retain(|it| now < it.1);
        let is_doubted = matches!(fetch.goal(), Goal::Doubted(_));
        (!is_doubted && self.distrusted.iter().all(|it| it.0 != from)).then_some(())?;
        if !fetch.take(now, piece) {
            self.distrusted.push((from, now + DISTRUST_FOR));
        }
        (fetch.stock() == Stock::Whole).then_some(())?;
        let (goal, parcel) = (fetch.goal(), self.assemblies.finish(&fetch.assembly)?);
        self.fetches.remove(at).end(around, out);
        self.add(goal, parcel, around);
        Some(())
    }

    fn add(&mut self, goal: Goal, parcel: Rc<Parcel>, around: &mut Neighbourhood<'_>) {
        self.shelf.add(around.now, goal, parcel);
        self.changes += 1;
        self.plan(around);
    }

    /// How many pieces an item has, if this host can be its source.
    fn count(&self, label: Label) -> Option<usize> {
        let fetched = self.fetches.iter().find(|it| it.label == label).map(|it| it.has().len());
        fetched.or_else(|| self.shelf.parcels().find_map(|it| it.pieces_under(label)))
    }

    fn source(&mut self, now: Time, label: Label) -> Option<&mut Source> {
        match self.sources.iter().position(|it| it.label == label) {
            Some(at) => self.sources.get_mut(at),
            None if self.sources.len() == MAX_SOURCES => None,
            None => Some(self.sources.push_mut(Source::new(now, label))),
        }
    }

    fn set_timer(&mut self) {
        let dues = self.fetches.iter().map(Fetch::due).chain(self.sources.iter().map(Source::due));
        self.wake_at = dues.fold(self.shelf.expires_at(), Time::min);
    }
}

/// How a call to the queriers went.
pub enum Downloaded<T> {
    Got(T),
    /// They are busy for this long.
    Later(Duration),
    /// It is not in force.
    Unknown,
    Failed,
}
