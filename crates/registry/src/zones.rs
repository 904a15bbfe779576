//! How paths are spread over zones, which are groups of relays that can fail together.

use std::collections::BTreeMap;

use crate::{Registry, RelayId};

/// The most zones in a fleet. Laying out a path takes a look at each.
pub const MAX_ZONES: usize = 64;

/// A zone with more of the relays than this may get all of a child's paths. Otherwise the few
/// relays outside it would carry the whole fleet, and a hostile one could ask for just that.
const DOMINANT: f64 = 0.9;

/// How many of one child's paths each zone may have. Relays with no zone have no limit.
#[derive(Default)]
pub(crate) struct Allowances<'a>(BTreeMap<&'a str, usize>);

impl Registry {
    pub fn zone_of(&self, relay: RelayId) -> Option<&str> {
        self.zones.get(&relay).map(String::as_str)
    }

    /// Each zone is allowed about its share of `relays`. There is no limit if none could be kept.
    pub(crate) fn allowances(&self, relays: &[RelayId], paths: usize) -> Allowances<'_> {
        let mut sizes = BTreeMap::<_, usize>::new();
        relays.iter().for_each(|&it| *sizes.entry(self.zone_of(it)).or_default() += 1);
        let allowance = |size: usize| {
            let share = size as f64 / relays.len() as f64;
            let most = if share > DOMINANT { paths } else { paths - 1 };
            ((paths as f64 * share - 0.25).ceil() as usize).min(most).clamp(1, size)
        };
        let allowed = sizes.iter().filter_map(|(&zone, &size)| Some((zone?, allowance(size))));
        let allowed = BTreeMap::from_iter(allowed);
        let room = allowed.values().sum::<usize>() + sizes.get(&None).unwrap_or(&0);
        if room >= paths { Allowances(allowed) } else { Allowances::default() }
    }

    /// Brings to the front the first of `relays` that are spread over the zones: `wanted` of them, for
    /// children that have `paths` each. The order is otherwise kept.
    pub fn spread_over_zones(&self, relays: &mut [RelayId], wanted: usize, paths: usize) {
        let (allowances, mut counts) = (self.allowances(relays, paths), BTreeMap::new());
        let (within, over): (Vec<_>, Vec<_>) = relays.iter().partition(|&&relay| {
            let zone = self.zone_of(relay);
            let count = counts.entry(zone).or_insert(0);
            *count += 1;
            allowances.of(zone).is_none_or(|it| *count <= (wanted * it).div_ceil(paths))
        });
        relays.copy_from_slice(&[within, over].concat());
    }
}

impl Allowances<'_> {
    pub fn of(&self, zone: Option<&str>) -> Option<usize> {
        self.0.get(zone?).copied()
    }
}
