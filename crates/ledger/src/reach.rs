//! How well this querier reaches each of the others, as its pulses show. It has no I/O and no clock.
//!
//! A *wait* is what a round trip takes beyond the quickest, so it shows loss and queues, and not
//! distance. Times count only while this process is running. So a querier that was itself frozen,
//! or starved of CPU, blames no peer for that.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::NodeId;
use crate::consensus::{LEASE, LogId, Vote};

/// A peer is silent after this long, unless either machine has lately been busy.
const SILENCE: Duration = Duration::from_millis(250);
const PAUSE_MEMORY: Duration = Duration::from_secs(30);
const SHORT_MEMORY: Duration = Duration::from_millis(1500);
const LONG_MEMORY: Duration = Duration::from_secs(30);
/// A wait is far longer than another if it is over twice as long, plus this.
const MARGIN: Duration = Duration::from_millis(75);
/// No one wait counts as longer, so that an outage is forgiven within seconds.
const LONGEST_WAIT: Duration = Duration::from_millis(400);

/// What a querier says of itself in each pulse, and in each reply to one.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pulse {
    /// How long it has lately waited to hear from a majority. `None` if too few reply.
    pub wait: Option<Duration>,
    /// The same at its worst, fading over a minute or so. It shows a link that comes and goes.
    pub worst_wait: Option<Duration>,
    /// False while it catches up or is about to stop, or if its disk has stalled.
    pub is_willing: bool,
    pub last_log_id: Option<LogId>,
    /// The last leader to resign. Its own word of that may be slow to cross its links.
    #[serde(default)]
    pub resigned: Option<Vote>,
}

#[derive(Default)]
struct Link {
    /// `None` once its process is known to have ended.
    heard: Option<(Duration, Pulse)>,
    longest_pause: Duration,
    replies: bool,
    quickest: Option<Duration>,
    /// The mean, weighted by time: what a message sent at a random moment would meet.
    wait: Duration,
    worst_wait: Duration,
}

pub struct Reach {
    own: NodeId,
    links: BTreeMap<NodeId, Link>,
    /// For how long this process has run.
    now: Duration,
    /// The most that a tick has lately been late. A new process assumes the worst.
    lag: Duration,
}

impl Reach {
    pub fn new(own: NodeId, others: impl Iterator<Item = NodeId>) -> Reach {
        Reach {
            own,
            links: others.map(|id| (id, Link::default())).collect(),
            now: Duration::ZERO,
            lag: LEASE,
        }
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    /// Notes a sleep that was to last for `period`.
    pub fn tick(&mut self, period: Duration, took: Duration) {
        self.now += took.min(period * 5 / 4);
        self.lag = fade(self.lag, period, SHORT_MEMORY).max(took.saturating_sub(period).min(LEASE));
    }

    pub fn hear(&mut self, peer: NodeId, pulse: Pulse) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        let pause = link.heard.replace((self.now, pulse)).map(|(at, _)| self.now - at);
        // A longer one was an outage, and says nothing of how busy the peer is.
        if let Some(pause) = pause.filter(|&pause| pause < LEASE) {
            link.longest_pause = fade(link.longest_pause, pause, PAUSE_MEMORY).max(pause);
        }
    }

    /// Notes a pulse that `took` this long to be answered or to time out. The last began `gap` ago.
    pub fn time(&mut self, peer: NodeId, took: Duration, gap: Duration, reply: Option<Pulse>) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        let blend = |old, new, memory| fade(old, gap, memory) + new - fade(new, gap, memory);
        if reply.is_some() {
            link.quickest = Some(blend(link.quickest.unwrap_or(took), took, LONG_MEMORY).min(took));
        }
        let wait = took.saturating_sub(link.quickest.unwrap_or_default()).min(LONGEST_WAIT);
        link.wait = blend(link.wait, wait, SHORT_MEMORY);
        link.worst_wait = fade(link.worst_wait, gap, LONG_MEMORY).max(link.wait);
        link.replies = reply.is_some();
        reply.into_iter().for_each(|pulse| self.hear(peer, pulse));
    }

    /// Notes that a peer turned a pulse away. That is no fault of the link.
    pub fn refused(&mut self, peer: NodeId) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        // Only the first refusal shows an end: a firewall may reject our calls and pass the peer's.
        if std::mem::take(&mut link.replies) {
            link.heard = None;
        }
    }

    pub fn is_silent(&self, peer: NodeId) -> bool {
        self.heard().all(|(id, _)| id != peer)
    }

    pub fn has_heard_within(&self, peer: NodeId, time: Duration) -> bool {
        self.links
            .get(&peer)
            .and_then(|link| link.heard)
            .is_some_and(|(at, _)| self.now - at < time)
    }

    /// How long it takes to hear from a majority, if nothing is lost.
    pub fn round_trip(&self) -> Option<Duration> {
        self.to_majority(|link| link.quickest.unwrap_or_default())
    }

    pub fn wait(&self) -> Option<Duration> {
        self.to_majority(|link| link.wait)
    }

    pub fn worst_wait(&self) -> Option<Duration> {
        self.to_majority(|link| link.worst_wait)
    }

    pub fn hears_a_majority(&self) -> bool {
        self.heard().count() >= self.others_needed()
    }

    pub fn has_an_heir(&self) -> bool {
        self.heard().any(|(_, pulse)| pulse.is_willing)
    }

    /// Whether a querier that is willing to lead has far better links to a majority than this one.
    pub fn is_outdone(&self) -> bool {
        // Over lossy links, every peer is now and then silent.
        let heard = self.links.values().filter_map(|link| link.heard);
        let willing =
            heard.filter(|&(at, pulse)| pulse.is_willing && self.now - at < 2 * SHORT_MEMORY);
        let best = willing.filter_map(|(_, pulse)| pulse.wait).min();
        // A peer that is down does not count, but one whose pulses time out does.
        let own = nth(self.links.values().map(|link| link.wait), self.others_needed());
        own.max(self.wait()).zip(best).is_some_and(|(own, best)| is_far_longer(own, best))
    }

    /// Who should lead after `leader`, best first. Queriers that hear each other agree on the order,
    /// since it ignores small differences. Nobody votes for a querier whose log is behind their own.
    pub fn heirs(&self, leader: NodeId, own: Pulse) -> Vec<NodeId> {
        // The leader's neighbours may have fallen silent with it, a moment later.
        let is_fresh =
            |id| self.links[&id].heard.is_some_and(|(at, _)| self.now - at < SILENCE * 2 / 3);
        let others = self.heard().filter(|&(id, _)| is_fresh(id));
        let mut all = Vec::from_iter(others.chain([(self.own, own)]).filter(|it| it.0 != leader));
        let best = all.iter().filter_map(|(_, pulse)| pulse.wait).min().unwrap_or_default();
        let is_poor = |wait: Option<Duration>| wait.is_none_or(|wait| is_far_longer(wait, best));
        all.sort_by_key(|&(id, Pulse { wait, worst_wait, is_willing, last_log_id, .. })| {
            (!is_willing, is_poor(wait), std::cmp::Reverse(last_log_id), is_poor(worst_wait), id)
        });
        all.into_iter().map(|(id, _)| id).collect()
    }

    fn heard(&self) -> impl Iterator<Item = (NodeId, Pulse)> {
        self.links.iter().filter_map(|(&id, link)| {
            let (at, pulse) = link.heard?;
            let allowed = (link.longest_pause * 3 / 2).max(SILENCE + 2 * self.lag).min(LEASE);
            (self.now - at < allowed).then_some((id, pulse))
        })
    }

    fn to_majority(&self, wait: fn(&Link) -> Duration) -> Option<Duration> {
        nth(self.links.values().filter(|link| link.replies).map(wait), self.others_needed())
    }

    fn others_needed(&self) -> usize {
        self.links.len().div_ceil(2)
    }
}

/// The time until `count` of these waits are over.
fn nth(waits: impl Iterator<Item = Duration>, count: usize) -> Option<Duration> {
    let mut waits = Vec::from_iter(waits.chain([Duration::ZERO]));
    waits.sort_unstable();
    waits.get(count).copied()
}

fn is_far_longer(wait: Duration, other: Duration) -> bool {
    wait > other.saturating_mul(2).saturating_add(MARGIN)
}

fn fade(value: Duration, elapsed: Duration, memory: Duration) -> Duration {
    value.mul_f64((-elapsed.div_duration_f64(memory)).exp()).min(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    const SOUND: Pulse = Pulse {
        wait: Some(ms(1)),
        worst_wait: Some(ms(1)),
        is_willing: true,
        last_log_id: None,
        resigned: None,
    };

    /// Runs querier 1 for a second, with these round trips to queriers 2 to 5.
    fn second(reach: &mut Reach, trips_ms: [u64; 4]) {
        for tick in 1..=100 {
            reach.tick(ms(10), ms(10));
            for (peer, trip) in (2..).zip(trips_ms).filter(|it| 10 * tick % it.1.max(50) == 0) {
                reach.time(peer, ms(trip), ms(trip.max(50)), Some(SOUND));
            }
        }
    }

    fn settled() -> Reach {
        let mut reach = Reach::new(1, 2..=5);
        (0..10).for_each(|_| second(&mut reach, [0, 60, 60, 60]));
        reach
    }

    #[test]
    fn only_slow_links_to_the_majority_make_a_querier_give_way() {
        let mut reach = settled();
        for harmless in [[0, 500, 500, 60], [500, 60, 60, 500], [0, 120, 120, 120]] {
            (0..10).for_each(|_| second(&mut reach, harmless));
            assert!(!reach.is_outdone(), "{harmless:?}");
        }
        let mut reach = settled();
        second(&mut reach, [0, 500, 500, 500]);
        assert!(reach.is_outdone());
        (0..2).for_each(|_| second(&mut reach, [0, 60, 60, 60]));
        assert!(!reach.is_outdone() && reach.worst_wait() > Some(ms(150)));
    }

    #[test]
    fn a_querier_that_is_only_far_away_is_well_connected() {
        let mut reach = Reach::new(1, 2..=5);
        (0..10).for_each(|_| second(&mut reach, [250; 4]));
        assert!(!reach.is_outdone() && reach.hears_a_majority());
        assert_eq!(reach.round_trip(), Some(ms(250)));
    }

    #[test]
    fn a_peer_that_has_paused_before_is_given_longer() {
        let mut reach = settled();
        reach.now += ms(240);
        reach.hear(2, SOUND);
        reach.now += ms(20);
        assert!(reach.is_silent(3));
        reach.now += ms(300);
        assert!(!reach.is_silent(2) && !reach.hears_a_majority());
        reach.now += ms(50);
        assert!(reach.is_silent(2));
    }

    #[test]
    fn a_closed_port_is_silence_unless_the_peer_still_calls() {
        let mut reach = settled();
        reach.refused(2);
        assert!(reach.is_silent(2));
        reach.hear(2, SOUND);
        reach.refused(2);
        assert!(!reach.is_silent(2));
    }

    #[test]
    fn the_heir_is_willing_well_connected_and_up_to_date_in_that_order() {
        let (mut reach, last_log_id) = (settled(), Some(LogId::new(Vote::new(1, 5).leader_id, 9)));
        reach.hear(2, Pulse { wait: Some(ms(500)), last_log_id, ..SOUND });
        reach.hear(3, Pulse { worst_wait: Some(ms(900)), ..SOUND });
        let stopping = Pulse { is_willing: false, last_log_id, ..SOUND };
        assert_eq!(reach.heirs(5, stopping), [4, 3, 2, 1]);
        reach.hear(3, Pulse { worst_wait: Some(ms(900)), last_log_id, ..SOUND });
        assert_eq!(reach.heirs(5, stopping), [3, 4, 2, 1]);
    }
}
