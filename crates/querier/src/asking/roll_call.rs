//! After an outage, the leader has the agents that started during it give notice at once.
//!
//! Until then they fail questions, and in a large fleet they would pause for up to 75 s. Each roll
//! call counts those that are left, so that the next can spread their calls.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyproof_api::notice::longest_retry;
use tallyproof_protocol::{Errand, Prompt};
use tallyproof_sketch::HostCounts;
use tokio::time::sleep;

use super::standing::Standing;
use crate::blocking::run_blocking;
use crate::deadlines::REPLY_WITHIN;
use crate::overlay::Asker;

const LOOK_EVERY: Duration = Duration::from_millis(250);
const FIRST_PAUSE: Duration = Duration::from_secs(1);
/// The calls come at 2,000 a second.
const TIME_PER_CALL: Duration = Duration::from_micros(500);
/// So long that the first roll call only counts.
const NO_HURRY: Duration = Duration::from_secs(3600);

pub async fn after_outages(standing: Arc<Standing>) {
    let mut done = None;
    loop {
        sleep(LOOK_EVERY).await;
        let Some(back_at) = standing.leads_after_outage().filter(|it| Some(*it) != done) else {
            continue;
        };
        done = Some(back_at);
        // Agents that pause for no longer than a roll call takes need none.
        let longest_pause = longest_retry(standing.fleet.registry().agents.len() as u32);
        if longest_pause > 2 * FIRST_PAUSE {
            call_the_roll(&standing, back_at + longest_pause.mul_f64(1.25) + REPLY_WITHIN).await;
        }
    }
}

/// By `until` every agent has called anyway.
async fn call_the_roll(standing: &Standing, until: Instant) {
    let (mut within, mut pause) = (NO_HURRY, FIRST_PAUSE);
    while Instant::now() < until && standing.ledger.is_leader() {
        let asker = Asker { held: 0, name: "roll call:".into(), goes_first: false };
        let by = Instant::now() + REPLY_WITHIN;
        let errand = Errand::RollCall { within_ms: within.as_millis() as u32 };
        let asked = standing.overlay.ask(Prompt::with_errand("false", errand), asker, by).await;
        let Ok(collected) = asked else {
            sleep(FIRST_PAUSE).await;
            continue;
        };
        let (counts, failed) = run_blocking(move || collected.failures()).await;
        sleep(pause).await;
        let still_off = standing.leases.switched_off().borrow().len();
        let Some(next) = spread(counts, failed.len() as u32, still_off as u32) else { return };
        (within, pause) = (next, pause * 2);
    }
}

/// The time for all who may call, or `None` if the last roll call showed none. A sweep does not wait
/// for hosts that are switched off, so those that it found running are known only from `still_off`.
fn spread(counts: HostCounts, failed: u32, still_off: u32) -> Option<Duration> {
    let likely = failed + counts.switched_off.saturating_sub(still_off);
    (likely > 0 || counts.unheard > counts.heard / 10)
        .then(|| TIME_PER_CALL * (likely + counts.unheard))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_calls_are_spread_for_every_host_that_may_have_started_in_the_outage() {
        let spread_ms = |[heard, unheard, switched_off, failed, still_off]: [u32; 5]| {
            let counts = HostCounts { heard, unheard, away: 0, switched_off };
            spread(counts, failed, still_off).map(|it| it.as_millis())
        };
        assert_eq!(spread_ms([100_000, 0, 300_000, 200, 300_000]), Some(100));
        assert_eq!(spread_ms([100_000, 0, 300_000, 0, 0]), Some(150_000));
        assert_eq!(spread_ms([0, 400_000, 0, 0, 0]), Some(200_000));
        assert_eq!(spread_ms([398_000, 2000, 0, 0, 0]), None);
    }
}
