//! What a host has, and what it should have.

use std::{rc::Rc, time::Duration};

use super::assembly::{Goal, Parcel};
use crate::{
    Time,
    content::{
        MAX_KEPT_BYTES,
        catalogue::{Catalogue, ContentId, Entry, Purpose},
    },
    wire::Edition,
};

/// Questions that are in flight may still name an item that has been withdrawn.
const KEEP_WITHDRAWN: Duration = Duration::from_secs(60);

pub struct Shelf {
    pub catalogue: Catalogue,
    edition: Edition,
    /// The highest edition that a sweep has named, while that is above the host's.
    newer: Option<Edition>,
    /// The edition of the latest sweep, if it is neither of those.
    doubted: Option<Edition>,
    /// Each with the time at which it goes, once it is no longer in force.
    parcels: Vec<(Rc<Parcel>, Time)>,
    pub unwanted: Option<Purpose>,
}

impl Shelf {
    pub fn new(catalogue: Catalogue, items: impl IntoIterator<Item = Vec<u8>>) -> Self {
        let is_listed = |it: &Parcel| catalogue.entries.iter().any(|entry| entry.id == it.id);
        let parcels = items.into_iter().map(Parcel::unsealed).filter(is_listed);
        let parcels = parcels.map(|it| (it.into(), Time::NEVER)).collect();
        let edition = catalogue.edition();
        Self { catalogue, edition, newer: None, doubted: None, parcels, unwanted: None }
    }

    pub fn parcels(&self) -> impl Iterator<Item = &Parcel> {
        self.parcels.iter().map(|it| &*it.0)
    }

    pub fn get(&self, id: &ContentId) -> Option<&Parcel> {
        self.parcels().find(|it| it.id == *id)
    }

    /// Takes the edition that a sweep names, and returns whether the goals have changed. A relay can
    /// deliver sweeps in any order, so an older one cancels nothing.
    pub fn hear_of(&mut self, edition: Edition) -> bool {
        let before = (self.newer, self.doubted);
        if edition.version > self.newer.unwrap_or(self.edition).version {
            self.newer = Some(edition);
        }
        self.doubted = Some(edition).filter(|&it| it != self.edition && Some(it) != self.newer);
        before != (self.newer, self.doubted)
    }

    /// For a catalogue that the queriers do not have. Any later sweep that names it brings it back.
    pub fn forget(&mut self, id: ContentId) {
        self.newer.take_if(|it| it.id() == id);
        self.doubted.take_if(|it| it.id() == id);
    }

    pub fn add(&mut self, now: Time, goal: Goal, parcel: Rc<Parcel>) {
        if let Goal::Newer(edition) | Goal::Doubted(edition) = goal {
            self.catalogue = Catalogue::from_bytes(&parcel.bytes).expect("it agrees with its name");
            (self.edition, self.newer, self.doubted) = (edition, None, None);
        }
        self.parcels.retain(|it| it.0.id != parcel.id);
        self.parcels.push((parcel, Time::NEVER));
        for (parcel, until) in &mut self.parcels {
            let mut ids = self.catalogue.entries.iter().map(|it| it.id).chain([self.edition.id()]);
            let is_in_force = ids.any(|id| id == parcel.id);
            *until = if is_in_force { Time::NEVER } else { (*until).min(now + KEEP_WITHDRAWN) };
        }
        self.expire(now);
    }

    /// Drops what has been withdrawn for long enough, and sooner if there is too much.
    pub fn expire(&mut self, now: Time) {
        self.parcels.sort_by_key(|it| std::cmp::Reverse(it.1));
        let mut kept = 0;
        self.parcels.retain(|&(ref parcel, until)| {
            kept += parcel.bytes.len();
            until == Time::NEVER || (now < until && kept <= MAX_KEPT_BYTES)
        });
    }

    pub fn expires_at(&self) -> Time {
        self.parcels.iter().map(|it| it.1).min().unwrap_or(Time::NEVER)
    }

    /// Catalogues first, and then the smallest item.
    pub fn goals(&self) -> Vec<Goal> {
        let is_wanted = |it: &Entry| Some(it.purpose) != self.unwanted;
        let mut entries = Vec::from_iter(self.catalogue.entries.iter().copied().filter(is_wanted));
        entries.sort_by_key(|it| (it.bytes, it.id));
        entries.dedup_by_key(|it| it.id);
        let mut total = 0;
        entries.retain(|it| {
            total += it.bytes as usize;
            total <= MAX_KEPT_BYTES && self.get(&it.id).is_none()
        });
        let catalogues = [self.newer.map(Goal::Newer), self.doubted.map(Goal::Doubted)];
        catalogues.into_iter().flatten().chain(entries.into_iter().map(Goal::Item)).collect()
    }
}
