//! Which links between queriers lose packets, and which queriers that leaves without a sound majority.
//! It has no I/O and no clock.
//!
//! Small exchanges with a peer each have a connection to themselves. TCP repeats a lost packet no sooner
//! than after 200 ms, so a later exchange overtakes that one. Distance, a full queue and a pause of either
//! querier hold all up alike. Each querier passes its counts on in its pulses, so the others can agree
//! that it is poorly linked even if they hear little from it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// An exchange has lost a packet if it ends this long after a later one.
const OVERTAKEN_BY: Duration = Duration::from_millis(70);
/// A link is lossy if its two ends have seen `MANY_LOSSES` in their latest few exchanges, and sound if
/// they have seen `FEW_LOSSES` at most in all that they keep. A little loss everywhere is thus neither.
const LATEST_FEW: usize = 12;
const MANY_LOSSES: usize = 3;
const EXCHANGES_KEPT: usize = 64;
const FEW_LOSSES: usize = 1;
/// A thread that is held up this long can have its exchanges overtaken by those of another thread. None
/// counts as lost while such a pause may be among the latest few.
const PAUSE: Duration = Duration::from_millis(50);
const PAUSE_EXCUSES_FOR: Duration = Duration::from_millis(1500);
/// A querier that has paused twice within this time keeps pausing.
const PAUSES_KEPT_FOR: Duration = Duration::from_secs(20);
/// A lossy link has lucky moments.
const POOR_FOR_AT_LEAST: Duration = Duration::from_secs(2);
/// A peer's first pulse after a start, a pause or an outage may take a while to get through.
const UNCALLED_FOR_AT_LEAST: Duration = Duration::from_secs(3);
/// Every request waits for a few of its leader's writes, and of its own querier's.
const SLOW_WRITE: Duration = Duration::from_millis(400);
/// Another's disk is better only if it is so many times as fast.
const CLEARLY_FASTER: u32 = 4;

/// How long a querier's writes take, with their syncs. A disk is slow by its quickest, and fast by its
/// latest. So disks that slow down together never seem to differ, whichever has written more since.
#[derive(Clone, Copy, Debug, Default)]
pub struct WriteTime {
    /// Of the last few, or nothing if there have lately been none.
    pub quickest: Duration,
    /// The last, or the one under way if that has taken longer.
    pub latest: Duration,
}

/// What a querier says of itself in reply to a pulse.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pulse {
    /// False while it catches up, has a failing disk, or is about to stop.
    is_willing: bool,
    #[serde(default)]
    has_paused: bool,
    #[serde(default)]
    keeps_pausing: bool,
    /// For each querier that replies to it.
    #[serde(default)]
    seen: BTreeMap<NodeId, Losses>,
    /// Its [`WriteTime::latest`].
    #[serde(default)]
    write_time: Duration,
}

/// Losses in a row count as one, so that a short outage makes no link lossy.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Losses {
    lately: usize,
    in_all: usize,
    exchanges: usize,
}

pub struct Links {
    own: NodeId,
    others_needed: usize,
    is_retiring: bool,
    pub write_time: WriteTime,
    /// Its last pause, and the one before.
    paused_at: [Option<Instant>; 2],
    peers: BTreeMap<NodeId, Link>,
    poor_until: BTreeMap<NodeId, Instant>,
    fittest: BTreeSet<NodeId>,
}

#[derive(Default)]
struct Link {
    /// Oldest first.
    exchanges: VecDeque<Exchange>,
    /// `None` if it has failed to reply since.
    last_reply: Option<Pulse>,
    replied_at: Option<Instant>,
    /// Since when it has said that others reply to its pulses, and this querier does not.
    cannot_call_since: Option<Instant>,
}

struct Exchange {
    began: Instant,
    overtaken_at: Option<Instant>,
    ended: Option<Instant>,
}

impl Link {
    fn losses(&self, now: Instant) -> Losses {
        let is_lost = |it: &Exchange| {
            it.overtaken_at.is_some_and(|at| at + OVERTAKEN_BY <= it.ended.unwrap_or(now))
        };
        let lost = Vec::from_iter(self.exchanges.iter().rev().map(is_lost));
        let runs = |lost: &[bool]| lost.chunk_by(PartialEq::eq).filter(|it| it[0]).count();
        let lately = runs(&lost[..lost.len().min(LATEST_FEW)]);
        Losses { lately, in_all: runs(&lost), exchanges: lost.len() }
    }
}

impl Links {
    pub fn new(own: NodeId, others: impl Iterator<Item = NodeId>) -> Self {
        let peers = BTreeMap::from_iter(others.map(|it| (it, Link::default())));
        let others_needed = peers.len().div_ceil(2);
        Self {
            own,
            others_needed,
            is_retiring: false,
            write_time: WriteTime::default(),
            paused_at: [None; 2],
            peers,
            poor_until: BTreeMap::new(),
            fittest: BTreeSet::new(),
        }
    }

    pub fn retire(&mut self) {
        self.is_retiring = true;
    }

    /// Notes that a sleep of this querier has ended, which was `due` to then.
    pub fn wake(&mut self, due: Instant, now: Instant) {
        if now >= due + PAUSE {
            self.paused_at = [Some(now), self.paused_at[0]];
        }
    }

    /// Notes a small request, on a connection that is already open.
    pub fn begin(&mut self, peer: NodeId, now: Instant) {
        let Some(Link { exchanges, .. }) = self.peers.get_mut(&peer) else { return };
        exchanges.push_back(Exchange { began: now, overtaken_at: None, ended: None });
        exchanges.drain(..exchanges.len().saturating_sub(EXCHANGES_KEPT));
    }

    /// Notes the reply to the request that `began` then. One that gets none stays open.
    pub fn end(&mut self, peer: NodeId, began: Instant, now: Instant) {
        let Some(link) = self.peers.get_mut(&peer) else { return };
        link.replied_at = Some(now);
        for exchange in link.exchanges.iter_mut().filter(|it| it.ended.is_none()) {
            if exchange.began < began {
                exchange.overtaken_at.get_or_insert(now);
            } else if exchange.began == began {
                exchange.ended = Some(now);
            }
        }
    }

    /// Whether the peer replies, but some exchanges with it have lately been held up, and others have not.
    pub fn is_losing(&self, peer: NodeId, now: Instant) -> bool {
        self.replies(peer) && self.peers[&peer].losses(now).lately > FEW_LOSSES
    }

    pub fn has_replied_since(&self, peer: NodeId, since: Instant) -> bool {
        self.peers.get(&peer).is_some_and(|it| it.replied_at >= Some(since))
    }

    /// Takes the peer's pulse, or `None` once it has stopped replying.
    pub fn hear(&mut self, peer: NodeId, reply: Option<Pulse>) {
        let Some(link) = self.peers.get_mut(&peer) else { return };
        if reply.is_none() {
            link.exchanges.retain(|it| it.ended.is_some());
        }
        let cannot_call =
            |it: &Pulse| it.is_willing && !it.seen.is_empty() && !it.seen.contains_key(&self.own);
        link.cannot_call_since = (reply.as_ref().is_some_and(cannot_call))
            .then_some(link.cannot_call_since.or(link.replied_at))
            .flatten();
        link.last_reply = reply;
    }

    /// Whether this querier would hold the others up, although they get its heartbeats. So only it can know.
    pub fn is_a_drag(&self, now: Instant) -> bool {
        let own = self.write_time.quickest;
        let is_faster = |it: &Pulse| it.is_willing && CLEARLY_FASTER * it.write_time < own;
        let faster = self.replies_heard().filter(|it| is_faster(it.1)).count();
        own > SLOW_WRITE && faster > self.others_needed || self.cannot_be_called(now)
    }

    /// How long it takes for enough of the others to save a vote.
    pub fn voters_write_time(&self) -> Duration {
        let mut times = Vec::from_iter(self.replies_heard().map(|it| it.1.write_time));
        times.sort();
        times.into_iter().take(self.others_needed).max().unwrap_or_default()
    }

    /// Whether every majority that this querier can call has some that cannot call it, as behind a firewall.
    fn cannot_be_called(&self, now: Instant) -> bool {
        let is_one_way =
            |it: &&Link| it.cannot_call_since.is_some_and(|at| at + UNCALLED_FOR_AT_LEAST <= now);
        let replying = self.peers.values().filter(|it| it.last_reply.is_some());
        let (one_way, others): (Vec<_>, Vec<_>) = replying.partition(is_one_way);
        !one_way.is_empty() && others.len() < self.others_needed
    }

    pub fn replies(&self, peer: NodeId) -> bool {
        self.peers.get(&peer).is_some_and(|it| it.last_reply.is_some())
    }

    pub fn pulse(&self, is_sound: bool, now: Instant) -> Pulse {
        let replying = self.peers.iter().filter(|(_, it)| it.last_reply.is_some());
        let seen = replying.map(|(&id, it)| (id, it.losses(now))).collect();
        let has_paused = self.paused_at[0].is_some_and(|at| now < at + PAUSE_EXCUSES_FOR);
        let keeps_pausing = self.paused_at[1].is_some_and(|at| now < at + PAUSES_KEPT_FOR);
        let (is_willing, write_time) = (is_sound && !self.is_retiring, self.write_time.latest);
        Pulse { is_willing, has_paused, keeps_pausing, seen, write_time }
    }

    /// The queriers that need a lossy link for a majority, and this one if it is a drag, while a willing one has
    /// sound links to a majority.
    pub fn poorly_linked(&mut self, is_sound: bool, now: Instant) -> BTreeSet<NodeId> {
        let own = self.pulse(is_sound, now);
        let all = BTreeMap::from_iter(self.replies_heard().chain([(self.own, &own)]));
        // What both ends of each link of a querier have seen.
        let links = |id: NodeId| {
            let all = &all;
            let seen = move |by: NodeId, of: NodeId| {
                let (losses, is_excused) =
                    (*all[&by].seen.get(&of)?, all[&by].has_paused || all[&of].has_paused);
                Some(if is_excused { Losses { lately: 0, ..losses } } else { losses })
            };
            let ends = all.keys().map(move |&other| [seen(id, other), seen(other, id)]);
            ends.filter(|it| it.iter().any(Option::is_some))
                .map(|it| it.map(Option::unwrap_or_default))
        };
        let is_well_linked = |id| {
            let is_sound = |[a, b]: &[Losses; 2]| {
                a.in_all + b.in_all <= FEW_LOSSES && a.exchanges.min(b.exchanges) >= LATEST_FEW
            };
            links(id).filter(is_sound).count() >= self.others_needed
        };
        let is_poor = |&&id: &&NodeId| {
            let is_lossy = |[a, b]: &[Losses; 2]| a.lately + b.lately >= MANY_LOSSES;
            let (lossy, others): (Vec<_>, Vec<_>) = links(id).partition(is_lossy);
            !lossy.is_empty() && others.len() < self.others_needed
        };
        let fit = all.iter().filter(|&(&id, it)| it.is_willing && is_well_linked(id));
        let are_all_pausing = fit.clone().all(|(_, it)| it.keeps_pausing);
        let fittest = fit.filter(|(_, it)| are_all_pausing || !it.keeps_pausing);
        let fittest = BTreeSet::from_iter(fittest.map(|(&id, _)| id));
        if !fittest.is_empty() {
            let mut poor = Vec::from_iter(all.keys().filter(is_poor).copied());
            poor.extend(self.is_a_drag(now).then_some(self.own));
            self.fittest = fittest;
            self.poor_until.extend(poor.into_iter().map(|id| (id, now + POOR_FOR_AT_LEAST)));
        }
        self.poor_until.retain(|_, until| now < *until);
        self.poor_until.keys().copied().collect()
    }

    /// Those that stand first to take the lead from a poorly linked querier: willing, with sound links to a majority,
    /// and not pausing unless all such are.
    pub fn fittest(&self) -> &BTreeSet<NodeId> {
        &self.fittest
    }

    /// The querier that should lead once this one has stopped.
    pub fn heir(&self) -> Option<NodeId> {
        let able = |(_, it): &(_, &Pulse)| it.is_willing && it.seen.len() >= self.others_needed;
        let rank = |&(id, it): &(NodeId, &Pulse)| {
            let losses: usize = it.seen.values().map(|it| it.lately).sum();
            let is_fit = !self.poor_until.contains_key(&id) && it.write_time <= SLOW_WRITE;
            (is_fit, it.seen.len(), !it.keeps_pausing, Reverse(losses))
        };
        self.replies_heard().filter(able).max_by_key(rank).map(|it| it.0)
    }

    fn replies_heard(&self) -> impl Iterator<Item = (NodeId, &Pulse)> {
        self.peers.iter().filter_map(|(&id, link)| Some((id, link.last_reply.as_ref()?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Five queriers exchange pulses every 100 ms for 10 s. `trip_ms` is given the two ends, the lower
    /// first, and when an exchange begins. Returns whom querier 5 ever takes for poorly linked, and when first.
    fn poorly_linked(
        is_willing: impl Fn(NodeId) -> bool,
        trip_ms: impl Fn([NodeId; 2], u64) -> u64,
    ) -> Vec<(NodeId, u64)> {
        poorly_linked_while_starved(&[], is_willing, trip_ms)
    }

    /// Those that are `starved` wake 100 ms late once a second, until 7 s.
    fn poorly_linked_while_starved(
        starved: &[NodeId],
        is_willing: impl Fn(NodeId) -> bool,
        trip_ms: impl Fn([NodeId; 2], u64) -> u64,
    ) -> Vec<(NodeId, u64)> {
        play(10_000, starved, is_willing, trip_ms).0
    }

    /// Also returns querier 5 as it is in the end.
    fn play(
        until_ms: u64,
        starved: &[NodeId],
        is_willing: impl Fn(NodeId) -> bool,
        trip_ms: impl Fn([NodeId; 2], u64) -> u64,
    ) -> (Vec<(NodeId, u64)>, Links) {
        let start = Instant::now();
        let at = |ms| start + Duration::from_millis(ms);
        let others = |id| (1..=5).filter(move |&it| it != id);
        let mut all = BTreeMap::from_iter((1..=5).map(|id| (id, Links::new(id, others(id)))));
        let (mut open, mut found) = (Vec::new(), BTreeMap::new());
        for ms in (0..until_ms).step_by(10) {
            for id in starved.iter().filter(|_| ms % 1000 == 100 && ms < 7000) {
                all.get_mut(id).unwrap().wake(at(ms - 100), at(ms));
            }
            for (from, to) in (1..=5).flat_map(|id| others(id).map(move |to| (id, to))) {
                if ms % 100 == 0 {
                    all.get_mut(&from).unwrap().begin(to, at(ms));
                    open.push((ms + trip_ms([from.min(to), from.max(to)], ms), from, to, ms));
                }
            }
            // Those that end together may do so in any order.
            for (_, from, to, began) in
                Vec::from_iter(open.extract_if(.., |it| it.0 <= ms)).into_iter().rev()
            {
                let reply = all[&to].pulse(is_willing(to), at(ms));
                let links = all.get_mut(&from).unwrap();
                links.end(to, at(began), at(ms));
                links.hear(to, Some(reply));
            }
            for id in all.get_mut(&5).unwrap().poorly_linked(is_willing(5), at(ms)) {
                found.entry(id).or_insert(ms);
            }
        }
        (found.into_iter().collect(), all.remove(&5).unwrap())
    }

    /// From 5 s on, these links lose every third exchange.
    fn losing(is_lossy: impl Fn([NodeId; 2]) -> bool) -> impl Fn([NodeId; 2], u64) -> u64 {
        move |ends, ms| if is_lossy(ends) && ms >= 5000 && ms % 300 == 0 { 260 } else { 30 }
    }

    fn leaves_the_first_site([low, high]: [NodeId; 2]) -> bool {
        low <= 2 && high > 2
    }

    #[test]
    fn a_site_that_loses_packets_is_known_to_the_others_within_a_second() {
        let found = poorly_linked(|_| true, losing(leaves_the_first_site));
        assert!(matches!(found[..], [(1, ..6000), (2, ..6000)]), "{found:?}");
    }

    #[test]
    fn only_loss_on_a_link_that_the_majority_needs_makes_a_querier_poorly_linked() {
        let lossy_from = |first| {
            move |[low, high]: [NodeId; 2], ms: u64| {
                let is_lost = low == 1 && high >= first && ms >= 5000 && ms.is_multiple_of(500);
                if is_lost { 320 } else { 60 }
            }
        };
        assert!(matches!(poorly_linked(|_| true, lossy_from(3))[..], [(1, _)]));
        assert_eq!(poorly_linked(|_| true, lossy_from(4)), []);
        assert_eq!(
            poorly_linked(|_| true, |[low, _], ms| if low == 1 && ms > 5000 { 500 } else { 0 }),
            []
        );
    }

    #[test]
    fn queriers_that_keep_pausing_or_are_briefly_cut_off_make_none_poorly_linked() {
        let pausing =
            |[_, high]: [NodeId; 2], ms| 300u64.saturating_sub(ms % 800) * u64::from(high < 5);
        assert_eq!(poorly_linked(|_| true, pausing), []);
        let cut = |ends, ms| {
            if leaves_the_first_site(ends) && (5000..5400).contains(&ms) { 720 } else { 30 }
        };
        assert_eq!(poorly_linked(|_| true, cut), []);
    }

    #[test]
    fn a_starved_querier_at_either_end_makes_no_link_lossy_until_its_pauses_have_stopped() {
        for starved in [&[1, 2][..], &[3, 4, 5]] {
            let found =
                poorly_linked_while_starved(starved, |_| true, losing(leaves_the_first_site));
            assert!(matches!(found[..], [(1, 7500..), (2, 7500..)]), "{found:?}");
        }
    }

    #[test]
    fn a_querier_that_keeps_pausing_is_not_handed_the_lead_until_that_has_stopped() {
        let after = |ms, starved| play(ms, starved, |_| true, losing(leaves_the_first_site)).1;
        for (starved, other) in [(&[3, 5], 4), (&[4, 5], 3)] {
            let links = after(20_000, starved);
            assert_eq!((links.fittest(), links.heir()), (&[other].into(), Some(other)));
        }
        assert_eq!(after(30_000, &[3, 5]).fittest(), &[3, 4, 5].into());
        // A leader that loses packets is worse than any of them.
        assert_eq!(after(10_000, &[3, 4, 5]).fittest(), &[3, 4, 5].into());
    }

    #[test]
    fn the_lead_goes_to_no_querier_that_is_lossy_too_or_stopping() {
        for (stopping, other) in [(3, 4), (4, 3)] {
            let links = play(10_000, &[], |id| id != stopping, losing(leaves_the_first_site)).1;
            assert_eq!((links.fittest(), links.heir()), (&[other, 5].into(), Some(other)));
        }
        let is_lossy = |ends| leaves_the_first_site(ends) || ends == [3, 4];
        assert_eq!(play(10_000, &[], |_| true, losing(is_lossy)).1.fittest(), &[5].into());
        assert_eq!(play(10_000, &[], |id| id == 5, |_, _| 30).1.heir(), None);
    }

    #[test]
    fn a_querier_with_a_slow_disk_steps_back_only_if_the_others_have_a_majority_of_fast_ones() {
        for (ms, is_poor, heir) in [
            ([800, 5, 5, 5, 800], true, 2..5),
            ([800, 5, 5, 800, 800], false, 2..4),
            ([300, 300, 300, 300, 800], false, 1..5),
            ([5, 5, 5, 5, 300], false, 1..5),
        ] {
            let (mut links, times) =
                (play(5000, &[], |_| true, |_, _| 30).1, ms.map(Duration::from_millis));
            for (link, time) in links.peers.values_mut().zip(times) {
                link.last_reply.as_mut().unwrap().write_time = time;
            }
            links.write_time.quickest = times[4];
            assert_eq!(links.poorly_linked(true, Instant::now()).contains(&5), is_poor, "{ms:?}");
            assert!(heir.contains(&links.heir().unwrap()), "{ms:?}");
        }
    }

    #[test]
    fn the_first_querier_to_have_only_slow_writes_stays_if_the_others_have_had_one() {
        let (mut links, now) = (play(5000, &[], |_| true, |_, _| 30).1, Instant::now());
        let [fast, slow] = [5, 600].map(Duration::from_millis);
        links.write_time = WriteTime { quickest: fast, latest: slow };
        let of_the_others = links.pulse(true, now);
        (1..5).for_each(|peer| links.hear(peer, Some(of_the_others.clone())));
        links.write_time.quickest = slow;
        assert!(!links.is_a_drag(now));
    }

    #[test]
    fn no_querier_is_poorly_linked_if_the_others_are_lossy_too_or_stopping() {
        assert_eq!(poorly_linked(|_| true, losing(|_| true)), []);
        assert_eq!(poorly_linked(|id| id <= 2, losing(leaves_the_first_site)), []);
    }
}
