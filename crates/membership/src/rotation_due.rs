//! Who has left the fleet with a question secret, and when a rotation is due to shut them out.
//!
//! It all follows from the ledger, so a new leader neither forgets a rotation nor makes a second.

use std::collections::HashSet;

use jiff::Timestamp;
use tallyproof_ledger::{Ledger, Row, Scan};
use tallyproof_registry::{AgentId, FleetKey, Registry};
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, BARS, KEYS};

use super::bars::Barred;
use super::keys::row_key;
use super::registry::Fleet;
use super::restore::mark::Mark;

const DAY_S: i64 = 24 * 3600;
/// A revocation waits for no spacing until there have been this many rotations within a day. The hosts
/// of one incident are seldom all found at once, so it may use up the day's rotations as fast as it needs.
const UNSPACED_A_DAY: usize = 24;

/// Why somebody outside the fleet may hold a secret. The most urgent is last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    /// A reimaged host took its name. The old disk was most likely wiped.
    Replaced,
    Revoked,
}

impl Cause {
    /// The least time from one rotation to the next. Each costs a request from every host, and
    /// lengthens every relay's view for good. A large fleet reimages hosts all day.
    fn spacing_s(self, within_a_day: usize) -> i64 {
        match self {
            Self::Replaced => DAY_S,
            Self::Revoked if within_a_day < UNSPACED_A_DAY => 0,
            Self::Revoked => 3600,
        }
    }
}

/// The removed hosts that may hold the secrets of `key`. A moved or renamed host also has an ended
/// entry, but its key is still enrolled, so it is left out.
pub fn leavers(fleet: &Fleet, registry: &Registry, key: FleetKey) -> Vec<AgentId> {
    let left = registry.agents.iter().filter(|agent| agent.until > Some(key.staged));
    let keys: HashSet<_> = left.map(|agent| agent.key).collect();
    let latest = keys.iter().filter_map(|key| fleet.latest_with_key(registry, key));
    latest.filter(|id| registry.agents[id.index()].until.is_some()).collect()
}

/// From when the queriers may begin a rotation, if one is needed beyond any that is under way.
pub fn due(ledger: &Ledger, fleet: &Fleet) -> Result<Option<Timestamp>, Refusal> {
    // A rotation would lock out the hosts that the restore has yet to bring back.
    if Mark::read(ledger)?.is_some() {
        return Ok(None);
    }
    let registry = fleet.registry();
    let key = registry.keys().newest();
    let causes = leavers(fleet, &registry, key).into_iter().map(|id| {
        if fleet.successor(&registry, id).is_some() { Cause::Replaced } else { Cause::Revoked }
    });
    let cause = causes.chain(has_barred_since(ledger, key)?.then_some(Cause::Revoked)).max();
    let now_s = (ledger.agreed_time_ms() / 1000) as i64;
    let staged = Vec::from_iter(registry.rotations.iter().map(|it| i64::from(it.staged)));
    Ok(cause.and_then(|it| Timestamp::from_second(earliest_s(it, &staged, now_s)).ok()))
}

/// A revoked host that a restore has forgotten has a bar, and no entry in the registry.
fn has_barred_since(ledger: &Ledger, key: FleetKey) -> Result<bool, Refusal> {
    let made = ledger.get(KEYS, &row_key(&key.key))?.map(|row| row.revision);
    let harmless = [Barred::Token("").row_key(), Barred::Relay("").row_key()];
    let mut bars = ledger.scan(BARS, Scan::default())?.into_iter();
    // Each step of a rotation writes the key's row again, so a bar also goes by the version that it holds.
    let since_staged = u64::from(key.staged)..=ledger.agreed_time_ms() / 1000;
    let is_later = |bar: &Row| {
        Some(bar.revision) > made
            || tables::decode(bar).is_ok_and(|it: u64| since_staged.contains(&it))
    };
    Ok(bars.any(|bar| is_later(&bar) && !harmless.iter().any(|it| bar.key.starts_with(it))))
}

/// A version's number is the time at which it was made. One that is far ahead, because the clocks
/// were, must not put a rotation off.
fn earliest_s(cause: Cause, staged: &[i64], now_s: i64) -> i64 {
    let spacing_s = cause.spacing_s(staged.iter().filter(|&it| (now_s - it).abs() < DAY_S).count());
    let recent = staged.last().filter(|&it| (now_s - it).abs() < spacing_s);
    recent.map_or(now_s, |last_s| last_s + spacing_s)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rotation_follows_the_last_by_an_hour_or_a_day_and_wrong_clocks_do_not_put_it_off() {
        let (now_s, hour) = (1_800_000_000, 3600);
        let wait_s =
            |cause, ago_s: i64| earliest_s(cause, &[now_s - ago_s; UNSPACED_A_DAY], now_s) - now_s;
        let ago = [now_s, 24 * hour, hour, 600, -5, -30 * 24 * hour];
        assert_eq!(ago.map(|it| wait_s(Cause::Revoked, it)), [0, 0, 0, 3000, hour + 5, 0]);
        assert_eq!([24 * hour, hour].map(|it| wait_s(Cause::Replaced, it)), [0, 23 * hour]);
    }

    #[test]
    fn steady_revocations_get_a_days_rotations_at_once_and_then_one_an_hour() {
        let mut staged = Vec::new();
        for now_s in (0..3 * DAY_S).step_by(60) {
            staged.extend((earliest_s(Cause::Revoked, &staged, now_s) <= now_s).then_some(now_s));
        }
        assert_eq!(staged[..24], Vec::from_iter((0..24).map(|it| it * 60)));
        assert!(staged[23..].windows(2).all(|it| it[1] - it[0] == 3600) && staged.len() == 95);
        assert_eq!(earliest_s(Cause::Replaced, &[0], 60), DAY_S);
    }

    #[test]
    // Known bug (access): journal/bugs/r4-fifth-revocation-waits.md
    #[should_panic(expected = "it reads on")]
    fn a_host_that_is_revoked_after_24_rotations_in_a_day_soon_stops_reading_too() {
        let staged = Vec::from_iter((0..24).map(|it| it * 60));
        assert_eq!(earliest_s(Cause::Revoked, &staged, 24 * 60), 24 * 60, "it reads on");
    }

    #[test]
    fn a_host_that_is_revoked_after_four_rotations_soon_stops_reading_too() {
        assert_eq!(earliest_s(Cause::Revoked, &[0, 60, 120, 180], 240), 240, "it reads on");
    }
}
