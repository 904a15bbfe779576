//! Lays out the mesh, in which every store and relay reports to `paths` relays of the layer above.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap},
    hash::Hasher,
};

use siphasher::sip::SipHasher13;

use crate::{MAX_PATHS, Registry, RelayId, StoreId};

/// The layer of a relay that layouts leave out, because it has not been seen to work.
pub(crate) const WAITING: u8 = u8::MAX;
/// The layer of a relay that the next layout will place.
pub(crate) const UNPLACED: u8 = u8::MAX - 1;

impl Registry {
    /// Gives every store and relay its paths, and keeps those that exist where it can. The same
    /// registry always gets the same paths, so queriers need not send them to each other.
    pub fn lay_paths(&mut self) {
        self.lay_paths_without(&BTreeSet::new());
    }

    /// `unfit` relays keep the paths that they have, since a querier that is cut off finds all unfit.
    pub(crate) fn lay_paths_without(&mut self, unfit: &BTreeSet<RelayId>) {
        let paths = usize::from(self.settings.paths).clamp(1, MAX_PATHS);
        let layers = self.place_relays(paths, unfit);

        for relay in self.relays.iter_mut().filter(|relay| relay.removed || relay.layer == 0) {
            relay.parents.clear();
        }
        for (above, below) in layers.iter().zip(layers.iter().skip(1)) {
            let parents = |id: &RelayId| (1, self.relays[id.index()].parents.clone());
            let laid =
                spread(self, below.iter().map(parents).collect(), above, paths, unfit, |_, _| {
                    false
                });
            for (id, parents) in below.iter().zip(laid) {
                self.relays[id.index()].parents = parents;
            }
        }

        let stores = self.stores.iter().map(|s| (u64::from(s.seats.max(1)), s.relays.clone()));
        let lowest = layers.last().map_or(&[][..], Vec::as_slice);
        let shuns = |store, relay| self.shunned.contains(&(StoreId(store as u32), relay));
        let laid = spread(self, stores.collect(), lowest, paths, unfit, shuns);
        for (store, relays) in self.stores.iter_mut().zip(laid) {
            store.relays = relays;
        }
    }

    /// Assigns relays to layers, from the top. Where possible, those that serve stores end up in
    /// the lowest, since agents are slow to follow a move, and the others stay where they are.
    fn place_relays(&mut self, paths: usize, unfit: &BTreeSet<RelayId>) -> Vec<Vec<RelayId>> {
        let paths_at = |at: usize| {
            self.stores.iter().filter_map(move |it| Some((*it.relays.get(at)?, MAX_PATHS - at)))
        };
        // Highest for a relay that is some store's first, and absent for one that serves none.
        let needs: HashMap<_, _> = (0..MAX_PATHS).rev().flat_map(paths_at).collect();
        let mut left: Vec<_> = self.placed().map(|(id, _)| id).collect();
        let parents: BTreeSet<_> = self.placed().flat_map(|it| &it.1.parents).copied().collect();
        let mut layers = Vec::new();
        let widths = widths(left.len(), paths, self.settings.max_children.into());
        for (layer, width) in (0..).zip(widths) {
            // Fill a gap with a new relay if there is one: that changes no path, while promoting a
            // relay from below changes several.
            let was = |id: RelayId| self.relays[id.index()].layer;
            let is_kept_out =
                |id| unfit.contains(&id) && !(was(id) == layer && parents.contains(&id));
            left.sort_by_key(|&id| {
                (is_kept_out(id), needs.get(&id), was(id) != layer, Reverse(was(id)), id)
            });
            let eligible = left.partition_point(|&id| !is_kept_out(id));
            self.spread_over_zones(&mut left[..eligible], width, paths);
            let mut chosen: Vec<_> = left.drain(..width).collect();
            chosen.sort_unstable();
            chosen.iter().for_each(|id| self.relays[id.index()].layer = layer);
            layers.push(chosen);
        }
        layers
    }
}

/// Layer widths from the top: 24 and 2,976 for 3,000 relays and three paths. Each layer adds a
/// round trip to every trip, so a third layer is used only if the top would have too many children.
fn widths(relays: usize, paths: usize, max_children: usize) -> Vec<usize> {
    let per_path = ((relays as f64).sqrt() * 0.146).round() as usize;
    let top = per_path.clamp(1, 8) * paths;
    let middle = relays * 92 / 1000;
    if relays < 3 * top {
        vec![relays]
    } else if middle < 2 * top || (relays - top) * paths <= top * max_children {
        vec![top, relays - top]
    } else {
        vec![top, middle, relays - top - middle]
    }
}

/// Gives each `(weight, current parents)` child `paths` parents from `above`, least loaded first,
/// and in different zones where it can.
/// A child gets a parent that it `shuns` only when there are too few others, and an `unfit` one last.
fn spread(
    registry: &Registry,
    children: Vec<(u64, Vec<RelayId>)>,
    above: &[RelayId],
    paths: usize,
    unfit: &BTreeSet<RelayId>,
    shuns: impl Fn(usize, RelayId) -> bool,
) -> Vec<Vec<RelayId>> {
    let paths = paths.min(above.len());
    let (weights, mut parents): (Vec<u64>, Vec<_>) = children.into_iter().unzip();
    let slot = |relay: &RelayId| above.binary_search(relay).ok();
    let fit = Vec::from_iter(above.iter().copied().filter(|it| !unfit.contains(it)));
    let (allowances, zone_of) = (registry.allowances(&fit, paths), |it| registry.zone_of(it));
    let has_room = |chosen: &[RelayId], zone| {
        let in_zone = chosen.iter().filter(|&&it| zone_of(it) == zone);
        allowances.of(zone).is_none_or(|allowed| in_zone.count() < allowed)
    };
    let mut loads = vec![0; above.len()];
    for (weight, chosen) in weights.iter().zip(&mut parents) {
        for relay in std::mem::take(chosen).into_iter().filter(|relay| slot(relay).is_some()) {
            if unfit.contains(&relay) || has_room(chosen, zone_of(relay)) {
                chosen.push(relay);
            }
        }
        chosen.truncate(paths);
        chosen.iter().filter_map(slot).for_each(|slot| loads[slot] += weight);
    }

    // A relay that joins an existing layout would stay idle, so take one child from the busiest
    // relay for each idle one. A child keeps its first parent, however many relays join, so that
    // agents are heard while they have yet to learn of the others.
    let kept = usize::from(paths > 1);
    for _ in
        0..loads.iter().zip(above).filter(|&(&load, it)| load == 0 && !unfit.contains(it)).count()
    {
        let movable = (0..parents.len()).flat_map(|child| {
            parents[child].iter().skip(kept).filter_map(slot).map(move |slot| (slot, child))
        });
        let movable = movable.filter(|&(slot, child)| weights[child] < loads[slot]);
        let Some((busiest, child)) =
            movable.max_by_key(|&(slot, child)| (loads[slot], Reverse(weights[child])))
        else {
            break;
        };
        parents[child].retain(|&relay| relay != above[busiest]);
        loads[busiest] -= weights[child];
    }

    // Ties are broken by a hash, so that relays which share one child rarely share the next.
    let entry = |load: u64, relay: RelayId| {
        let mut tie = SipHasher13::new_with_keys(load, 0);
        tie.write(&relay.0.to_le_bytes());
        Reverse((load, tie.finish(), relay))
    };
    let mut lightest = BTreeMap::<_, BinaryHeap<_>>::new();
    for (load, &relay) in loads.into_iter().zip(above) {
        lightest.entry(zone_of(relay)).or_default().push(entry(load, relay));
    }
    let mut heaviest_first: Vec<_> = (0..parents.len()).collect();
    heaviest_first.sort_by_key(|&child| Reverse(weights[child]));
    for child in heaviest_first {
        let objection = |relay| (unfit.contains(&relay), shuns(child, relay));
        let (chosen, mut taken) = (&mut parents[child], Vec::new());
        let take = |chosen: &mut Vec<_>, (load, relay): &mut (u64, RelayId)| {
            if chosen.len() < paths && !chosen.contains(relay) {
                chosen.push(*relay);
                *load += weights[child];
            }
        };
        while chosen.len() < paths {
            let heaps = lightest.iter_mut().filter(|(_, heap)| !heap.is_empty());
            let best =
                heaps.max_by_key(|(zone, heap)| (has_room(chosen, **zone), heap.peek().copied()));
            let Some(Reverse((load, _, relay))) = best.and_then(|(_, heap)| heap.pop()) else {
                break;
            };
            let candidate = taken.push_mut((load, relay));
            if objection(relay) == (false, false) {
                take(chosen, candidate);
            }
        }
        if chosen.len() < paths {
            taken.sort_by_key(|&(_, relay)| objection(relay));
            taken.iter_mut().for_each(|candidate| take(chosen, candidate));
        }
        for (load, relay) in taken {
            lightest.entry(zone_of(relay)).or_default().push(entry(load, relay));
        }
    }
    parents
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Edit, SecretKey, Settings};

    fn laid(relays: u32, stores: u32) -> Registry {
        let key = SecretKey::from_seed([1; 32]).public();
        let mut registry = Registry::new(key, Settings::default());
        for n in 0..relays {
            registry.add_relay(format!("r{n}"), key, ([127, 0, 0, 1], 1).into());
        }
        for n in 0..stores {
            let store = registry.add_store(format!("s{n}"));
            registry.stores[store.index()].seats = 1 + n * 7 % 400;
        }
        registry.lay_paths();
        registry
    }

    fn moved(old: &Registry, new: &Registry) -> usize {
        old.stores.iter().zip(&new.stores).filter(|(a, b)| a != b).count()
            + old.relays.iter().zip(&new.relays).filter(|(a, b)| a != b).count()
    }

    #[test]
    fn a_third_layer_is_added_only_when_the_top_would_have_too_many_children() {
        assert_eq!(widths(3000, 3, 512), [24, 2976]);
        assert_eq!(widths(3000, 1, 512), [8, 2992]);
        assert_eq!(widths(3000, 3, 100), [24, 276, 2700]);
        assert_eq!(widths(30_000, 3, 512).len(), 3);
    }

    #[test]
    fn every_store_has_distinct_paths_to_the_top_at_any_size() {
        for relays in [1, 2, 3, 8, 9, 30, 100, 400, 5000] {
            let registry = laid(relays, 50);
            for store in &registry.stores {
                let distinct: std::collections::BTreeSet<_> = store.relays.iter().collect();
                assert_eq!(distinct.len(), 3.min(relays as usize));
            }
            for relay in &registry.relays {
                assert_eq!(relay.parents.len(), if relay.layer == 0 { 0 } else { 3 });
                let above = |id: &RelayId| registry.relays[id.index()].layer + 1 == relay.layer;
                assert!(relay.parents.iter().all(above));
            }
        }
    }

    #[test]
    fn a_moved_store_returns_to_its_old_relays_only_when_there_are_no_others() {
        let mut registry = laid(12, 2);
        let old = registry.stores[1].relays.clone();
        let mut others = registry.lowest_relays();
        others.retain(|relay| !old.contains(relay));
        registry.amend(registry.amendment(&[Edit::MoveStore(StoreId(1), others[..3].to_vec())]));
        assert_eq!(registry.stores[1].relays, others[..3]);

        while let Some(relay) = others.pop() {
            registry.amend(registry.amendment(&[Edit::RemoveRelay(relay)]));
            let usable = registry.lowest_relays().iter().filter(|id| !old.contains(id)).count();
            let relays = &registry.stores[1].relays;
            assert_eq!(relays.len(), 3);
            assert_eq!(relays.iter().filter(|id| !old.contains(id)).count(), usable.min(3));
        }
    }

    #[test]
    fn unfit_relays_get_no_new_path_and_no_higher_place_and_lose_no_path() {
        let mut registry = laid(12, 1);
        let unfit = BTreeSet::from_iter(registry.stores[0].relays.clone());
        let amend = |registry: &mut Registry, edits: &[Edit]| {
            registry.amend(registry.amendment_from(0, &unfit, edits));
        };
        let add_store = |name: &str| {
            let (host, store, region) = (name.into(), name.into(), String::new());
            Edit::AddAgent { host, store, region, key: SecretKey::from_seed([2; 32]).public() }
        };
        amend(&mut registry, &[add_store("a")]);
        assert!(registry.stores[0].relays.iter().all(|it| unfit.contains(it)));

        let mut fit = registry.lowest_relays();
        fit.retain(|it| !unfit.contains(it) && !registry.stores[1].relays.contains(it));
        amend(&mut registry, &[Edit::MoveStore(StoreId(0), fit)]);
        amend(&mut registry, &[add_store("b"), Edit::RemoveRelay(RelayId(0))]);
        let paths = registry.stores.iter().flat_map(|store| &store.relays);
        let mut paths = paths.chain(registry.relays.iter().flat_map(|relay| &relay.parents));
        assert!(paths.all(|relay| !unfit.contains(relay)));
    }

    fn enrol(registry: &mut Registry, relays: u32) -> Vec<RelayId> {
        let (key, address, first) =
            (registry.fleet_key, ([127, 0, 0, 1], 1).into(), registry.relays.len() as u32);
        let add = |n| Edit::AddRelay { name: format!("new{n}"), key, address, zone: None };
        registry.amend(registry.amendment(&Vec::from_iter((0..relays).map(add))));
        (first..first + relays).map(RelayId).collect()
    }

    #[test]
    fn a_waiting_relay_is_on_no_path_even_when_a_store_is_added_or_a_relay_removed() {
        for relays in [0, 3, 12] {
            let before = laid(relays, 4);
            let mut after = before.clone();
            let waiting = enrol(&mut after, 9);
            assert_eq!(moved(&before, &after), 0);

            after.add_store("new".into());
            after.relays[0].removed = true;
            after.lay_paths();
            let paths = after.stores.iter().flat_map(|store| &store.relays);
            let mut paths = paths.chain(after.relays.iter().flat_map(|relay| &relay.parents));
            assert!(paths.all(|relay| !waiting.contains(relay)));
            assert!(after.lowest_relays().iter().all(|relay| !waiting.contains(relay)));
        }
    }

    #[test]
    fn a_store_keeps_a_relay_that_its_agents_know_however_many_join() {
        for (stores, at_once) in [(2, 1), (2, 9), (2, 30), (40, 1), (40, 4), (40, 30)] {
            let before = laid(3, stores);
            let mut after = before.clone();
            for batch in enrol(&mut after, 30).chunks(at_once) {
                let edits = Vec::from_iter(batch.iter().copied().map(Edit::PlaceRelay));
                after.amend(after.amendment(&edits));
            }
            assert_eq!(after.placed().count(), 33);
            for (old, new) in before.stores.iter().zip(&after.stores) {
                assert!(new.relays.iter().any(|it| old.relays.contains(it)), "{at_once}: {new:?}");
            }
            assert!(after.stores.iter().any(|store| store.relays.iter().any(|it| it.0 >= 3)));
        }
    }

    #[test]
    fn adding_or_removing_a_relay_moves_few_paths() {
        let before = laid(1000, 700);
        let mut after = before.clone();
        after.lay_paths();
        assert_eq!(moved(&before, &after), 0);

        let new = after.add_relay("new".into(), before.fleet_key, ([127, 0, 0, 1], 1).into());
        after.relays[900].removed = true;
        after.lay_paths();
        assert!(moved(&before, &after) < 20);
        assert!(after.stores.iter().any(|store| store.relays.contains(&new)));
        assert!(after.stores.iter().all(|store| !store.relays.contains(&RelayId(900))));
    }
}
