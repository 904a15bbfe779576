//! Why the last hosts were last.

use std::{cmp::Reverse, collections::BTreeMap, fmt};

use serde::Serialize;
use tallyproof_registry::StoreId;

use super::Timed;
use crate::Uneven;

/// The commonest causes that a line has room for.
const SHOWN: usize = 4;

#[derive(Serialize)]
pub(super) struct Tail {
    /// The last wait that each answer names.
    waited_for: Causes,
    /// The same for the slowest 1% of the answers.
    slowest_waited_for: Causes,
    /// The link of the store that each answer waited for longest.
    slowest_store: Causes,
    /// The host whose receipt came last: a slow one, or else its store's link.
    last_host: Causes,
    /// How that receipt came. A repeated order means a loss, or a delay that looked like one.
    last_receipt: Causes,
}

/// How many answers had each cause.
#[derive(Default, Serialize)]
struct Causes(BTreeMap<String, usize>);

impl Tail {
    pub fn new(timed: &[Timed<'_>], uneven: Uneven) -> Self {
        let mut slowest_first = Vec::from_iter(timed.iter().map(|it| it.outcome));
        slowest_first.sort_by(|a, b| b.wait_s.total_cmp(&a.wait_s));
        let waits = || slowest_first.iter().filter_map(|it| it.waited_for);
        let timelines = || timed.iter().map(|it| it.logged.timeline);
        let lasts = || timelines().filter_map(|it| it.last_receipt);
        let link =
            |store: StoreId| uneven.class_of(store).map_or("even".into(), |it| it.to_string());
        let hosts = lasts().map(|it| match uneven.is_slow(it.host) {
            true => "slow host".into(),
            false => link(it.store),
        });
        let ways = lasts().map(|it| match it.orders {
            _ if it.is_direct => "direct path",
            0 | 1 => "first order",
            2 | 3 => "2 or 3 orders",
            _ => "4+ orders",
        });
        Self {
            waited_for: Causes::count(waits()),
            slowest_waited_for: Causes::count(waits().take(timed.len().div_ceil(100))),
            slowest_store: Causes::count(timelines().filter_map(|it| it.slowest_store).map(link)),
            last_host: Causes::count(hosts),
            last_receipt: Causes::count(ways),
        }
    }
}

impl Causes {
    fn count(causes: impl Iterator<Item = impl ToString>) -> Self {
        let mut all = Self::default();
        causes.for_each(|it| *all.0.entry(it.to_string()).or_default() += 1);
        all
    }
}

impl fmt::Display for Causes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (mut causes, total) = (Vec::from_iter(&self.0), self.0.values().sum::<usize>());
        causes.sort_by_key(|it| Reverse(it.1));
        let share =
            |(cause, count): &(&String, &usize)| format!("{cause} {}%", *count * 100 / total);
        f.write_str(&Vec::from_iter(causes.iter().take(SHOWN).map(share)).join(", "))
    }
}

impl fmt::Display for Tail {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "last wait: {}", self.waited_for)?;
        writeln!(f, "of the slowest 1%: {}", self.slowest_waited_for)?;
        writeln!(f, "slowest store: {}", self.slowest_store)?;
        writeln!(f, "last host: {}", self.last_host)?;
        writeln!(f, "it came by: {}", self.last_receipt)
    }
}
