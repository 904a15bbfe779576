//! Which queriers are fit to lead, by their pulses. It has no I/O and no clock.
//!
//! A lost packet makes one pulse far slower than the next, which distance does not. So does a pause of
//! the other querier, which only that one can tell from a loss.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::NodeId;

const PULSES_KEPT: usize = 32;
/// TCP repeats a lone packet no sooner than after 200 ms.
const COST_OF_A_LOSS: Duration = Duration::from_millis(150);
const FEW_LOSSES: usize = 1;
const MANY_LOSSES: usize = 4;
/// Outlasts the pulses that the others keep, even from far away.
const PAUSES_KEPT_FOR: Duration = Duration::from_secs(20);

/// What a querier says of itself in reply to a pulse.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pulse {
    /// False while it catches up, has a failing disk, or is about to stop.
    is_willing: bool,
    /// On the worst link that it needs for a majority. `None` if too few queriers reply.
    losses: Option<usize>,
    /// Whether a low figure means anything: it has timed enough pulses, and does not keep pausing.
    is_settled: bool,
}

pub struct Links {
    others_needed: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_retiring: bool,
    /// How long this querier has run since each of its latest pauses.
    pauses: Vec<Duration>,
    peers: BTreeMap<NodeId, Link>,
}

#[derive(Default)]
struct Link {
    /// Oldest first.
    trips: Vec<Duration>,
    last_reply: Option<Pulse>,
}

impl Link {
    fn losses(&self) -> usize {
        self.trips.windows(2).filter(|it| it[0] > it[1] + COST_OF_A_LOSS).count()
    }
}

impl Links {
    pub fn new(majority: usize) -> Self {
        Self { others_needed: majority - 1, state: Mutex::default() }
    }

    pub fn retire(&self) {
        self.state().is_retiring = true;
    }

    pub fn note(&self, peer: NodeId, took: Duration, reply: Option<Pulse>) {
        let mut state = self.state();
        let link = state.peers.entry(peer).or_default();
        link.last_reply = reply;
        link.trips.extend(reply.map(|_| took));
        link.trips.drain(..link.trips.len().saturating_sub(PULSES_KEPT));
    }

    /// Takes a sleep of this querier, which `took` longer than was `meant` if it was paused.
    pub fn note_sleep(&self, meant: Duration, took: Duration) {
        let pauses = &mut self.state().pauses;
        pauses.iter_mut().for_each(|age| *age += meant);
        pauses.retain(|&age| age < PAUSES_KEPT_FOR);
        pauses.extend((took > COST_OF_A_LOSS).then_some(Duration::ZERO));
    }

    pub fn pulse(&self, is_sound: bool) -> Pulse {
        let state = self.state();
        let replying = state.peers.values().filter(|it| it.last_reply.is_some());
        let mut losses = Vec::from_iter(replying.clone().map(Link::losses).chain([0]));
        losses.sort_unstable();
        let settled = replying.filter(|it| it.trips.len() == PULSES_KEPT).count();
        Pulse {
            is_willing: is_sound && !state.is_retiring,
            losses: losses.get(self.others_needed).copied(),
            is_settled: settled >= self.others_needed && state.pauses.len() <= FEW_LOSSES,
        }
    }

    pub fn are_lossy(&self) -> bool {
        self.pulse(true).losses >= Some(MANY_LOSSES)
    }

    /// The querier that should lead once this one has stopped.
    pub fn heir(&self) -> Option<NodeId> {
        self.best(|_| true)
    }

    /// A querier with sound links, if this one's links are lossy.
    pub fn better_leader(&self) -> Option<NodeId> {
        self.are_lossy().then(|| self.best(|it| it.is_settled && it.losses <= Some(FEW_LOSSES)))?
    }

    fn best(&self, will_do: impl Fn(&Pulse) -> bool) -> Option<NodeId> {
        let state = self.state();
        let replies = state.peers.iter().filter_map(|(&id, link)| Some((id, link.last_reply?)));
        let able = replies.filter(|(_, it)| it.is_willing && it.losses.is_some() && will_do(it));
        able.max_by_key(|(_, it)| (it.is_settled, Reverse(it.losses))).map(|it| it.0)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no panic under this lock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SOUND: Pulse = Pulse { is_willing: true, losses: Some(0), is_settled: true };

    /// One of five queriers, whose `n`th pulse to each peer takes so many milliseconds.
    fn links(reply: Pulse, trip_ms: impl Fn(NodeId, u64) -> u64) -> Links {
        let links = Links::new(3);
        for (peer, n) in (2..=5).flat_map(|peer| (0..40).map(move |n| (peer, n))) {
            links.note(peer, Duration::from_millis(trip_ms(peer, n)), Some(reply));
        }
        links
    }

    fn lossy_from(first: NodeId) -> impl Fn(NodeId, u64) -> u64 {
        move |peer, n| if peer >= first && n % 5 == 0 { 320 } else { 60 }
    }

    #[test]
    fn only_loss_on_a_link_that_the_majority_needs_moves_the_lead() {
        assert!(links(SOUND, lossy_from(3)).better_leader().is_some());
        assert_eq!(links(SOUND, lossy_from(4)).better_leader(), None);
        assert_eq!(links(SOUND, |_, n| if n < 20 { 0 } else { 500 }).better_leader(), None);
    }

    #[test]
    fn a_querier_that_keeps_pausing_is_not_handed_the_lead_until_that_has_stopped() {
        let (follower, ms) = (links(SOUND, |_, _| 0), Duration::from_millis);
        let is_heir_after = |(sleeps, took_ms)| {
            (0..sleeps).for_each(|_| follower.note_sleep(ms(50), ms(took_ms)));
            links(follower.pulse(true), lossy_from(2)).better_leader().is_some()
        };
        let spells = [(1, 300), (3, 300), (200, 55), (200, 55)];
        assert_eq!(spells.map(is_heir_after), [true, false, false, true]);
    }

    #[test]
    fn the_lead_goes_to_no_querier_that_is_lossy_too_or_stopping() {
        for reply in [
            Pulse { losses: Some(3), ..SOUND },
            Pulse { is_settled: false, ..SOUND },
            Pulse { is_willing: false, ..SOUND },
        ] {
            assert_eq!(links(reply, lossy_from(3)).better_leader(), None, "{reply:?}");
        }
    }
}
