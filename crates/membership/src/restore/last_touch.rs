//! Whether the keepers were in touch with the lost ledger until its end.
//!
//! A keepsake cannot show that it is the last. So each keeper says when its own was last known to be
//! current, and some other relays, the *bystanders*, say when they last reached a querier.

use tallyproof_ledger::{Change, Ledger};
use tallyproof_registry::{Registry, RelayId};
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, LAST_TOUCHES};

use super::keepsake::KEEPERS;

const MAX_BYSTANDERS: usize = 32;
/// A keeper calls every second or two, and may wait on a querier that was lost before the others.
const SLACK_S: u64 = 5;

/// They are spread over all ages of relay, and so over the fleet's sites.
pub fn bystanders(registry: &Registry) -> impl Iterator<Item = RelayId> {
    let others = registry.serving().count().saturating_sub(KEEPERS);
    registry
        .serving()
        .map(|(id, _)| id)
        .skip(KEEPERS)
        .step_by(others.div_ceil(MAX_BYSTANDERS).max(1))
}

pub fn note(ledger: &Ledger, change: Change, relay: RelayId, ago_s: Option<u32>) -> Change {
    let at_s = ago_s.map(|it| (ledger.agreed_time_ms() / 1000).saturating_sub(it.into()));
    change.put(LAST_TOUCHES, &relay.0.to_string(), tables::encode(&at_s))
}

/// For each of these relays that has called, the time that it gave in Unix seconds, if it knew any.
pub fn of(
    ledger: &Ledger,
    relays: impl IntoIterator<Item = RelayId>,
) -> Result<Vec<Option<u64>>, Refusal> {
    let read = |relay: RelayId| tables::get(ledger, LAST_TOUCHES, &relay.0.to_string()).transpose();
    relays.into_iter().filter_map(read).collect()
}

/// It takes most of the bystanders, so that no few hostile ones can hold up a restore.
pub fn may_be_stale(keepers: &[Option<u64>], bystanders: &[Option<u64>]) -> bool {
    keepers.iter().flatten().max().is_none_or(|current_s| {
        let times = bystanders.iter().flatten();
        2 * times.clone().filter(|&&it| it > current_s + SLACK_S).count() > times.count()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keepers_are_stale_if_all_have_restarted_or_most_bystanders_were_in_touch_later() {
        assert!(may_be_stale(&[None, None], &[]));
        assert!(may_be_stale(&[Some(100), None], &[Some(200), Some(190), Some(90), None]));
        assert!(!may_be_stale(&[Some(100), Some(199)], &[Some(200), Some(190), Some(900)]));
        assert!(!may_be_stale(&[Some(100)], &[None]));
    }
}
