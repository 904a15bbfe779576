//! One page of values, from the rarest or from the commonest.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Shown;

/// The most hosts that a page names for one value.
pub const HOSTS_PER_VALUE: usize = 10;

const DEFAULT_LIMIT: usize = 50;
const MAX_LIMIT: usize = 1000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    Rarest,
    #[default]
    Commonest,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Paging {
    /// `commonest` if not given. Ties are in the order of their values.
    #[param(inline)]
    pub order: Option<Order>,
    /// 50 if not given, and at most 1,000.
    pub limit: Option<usize>,
    /// The `next` of the page before.
    #[serde(alias = "before")]
    pub after: Option<usize>,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Page<K> {
    /// Each with its count.
    pub keys: Vec<(u64, K)>,
    /// How many there are on all the pages.
    pub total: usize,
    pub next: Option<usize>,
}

/// A value, and the hosts that have it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ValueCount {
    #[serde(flatten)]
    pub shown: Shown,
    pub count: u64,
    /// The first ten by name.
    pub hosts: Vec<String>,
}

impl Paging {
    /// Takes every value's count and key. Keys must sort as their values do.
    pub fn page<K: Ord>(self, all: impl IntoIterator<Item = (u64, K)>) -> Page<K> {
        let compare = |a: &(u64, K), b: &(u64, K)| {
            let by_count = match self.order.unwrap_or_default() {
                Order::Rarest => a.0.cmp(&b.0),
                Order::Commonest => b.0.cmp(&a.0),
            };
            by_count.then_with(|| a.1.cmp(&b.1))
        };
        let mut keys = Vec::from_iter(all);
        let (total, start) = (keys.len(), self.after.unwrap_or(0).min(keys.len()));
        let limit = self.limit.filter(|&it| it > 0).unwrap_or(DEFAULT_LIMIT).min(MAX_LIMIT);
        let next = Some(start + limit).filter(|&end| end < total);
        if let Some(end) = next {
            keys.select_nth_unstable_by(end, compare);
            keys.truncate(end);
        }
        keys.sort_unstable_by(compare);
        Page { keys: keys.split_off(start), total, next }
    }
}

impl Order {
    pub fn name(self) -> &'static str {
        match self {
            Self::Rarest => "rarest",
            Self::Commonest => "commonest",
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pages_hold_each_value_once_with_ties_in_the_order_of_their_values() {
        let all = [(2, 'd'), (1, 'e'), (9, 'c'), (2, 'a'), (1, 'b')];
        for (order, expected) in [(Order::Rarest, "beadc"), (Order::Commonest, "cadbe")] {
            for limit in [0, 1, 2, 5, usize::MAX] {
                let (mut after, mut listed) = (Some(0), String::new());
                while after.is_some() {
                    let page = Paging { order: Some(order), limit: Some(limit), after }.page(all);
                    listed.extend(page.keys.iter().map(|it| it.1));
                    after = page.next;
                }
                assert_eq!(listed, expected);
            }
        }
        let beyond = Paging { after: Some(usize::MAX), ..Paging::default() }.page(all);
        assert_eq!(beyond, Page { keys: vec![], total: 5, next: None });
    }
}
