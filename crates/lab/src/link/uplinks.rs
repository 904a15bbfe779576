//! The uplinks of one process's stores. Only there does all of a store's traffic meet, so that process
//! queues, loses and delays it in both directions.

use std::time::{Duration, Instant};

use rand::{RngExt, rngs::SmallRng};
use tallyproof_registry::{AgentId, StoreId};

use super::LinkModel;
use crate::{
    absence::unix_ms,
    uneven::{Direction, Uplink},
};

pub struct Uplinks {
    /// Seats are numbered from this agent.
    first: AgentId,
    /// By seat, a position in `lines`.
    line_of: Vec<u32>,
    lines: Vec<Line>,
    tick_us: u64,
    /// Outages go by the wall clock, so that machines that share a store agree on them.
    pub(super) start: Instant,
    start_unix_us: u64,
    rng: SmallRng,
}

struct Line {
    uplink: Uplink,
    /// By direction, when the latest datagram joined the queue. A store's may be read out of order.
    joined_us: [u64; 2],
}

impl Uplinks {
    /// `stores` has each seat's.
    pub fn new(link_model: LinkModel, first: AgentId, stores: &[StoreId]) -> Self {
        let mut distinct = stores.to_vec();
        distinct.sort_unstable();
        distinct.dedup();
        let line = |&store| Line { uplink: Uplink::new(link_model, store), joined_us: [0; 2] };
        let position = |store| distinct.partition_point(|it| it < store) as u32;
        Self {
            first,
            line_of: stores.iter().map(position).collect(),
            lines: distinct.iter().map(line).collect(),
            tick_us: link_model.tick_us(),
            start: Instant::now(),
            start_unix_us: unix_ms() * 1000,
            rng: rand::make_rng(),
        }
    }

    pub(super) fn seat(&self, agent: AgentId) -> Option<usize> {
        agent.index().checked_sub(self.first.index()).filter(|&it| it < self.line_of.len())
    }

    /// How many copies get through, and at which tick. Each is queued and lost on its own. As on other
    /// links, those that are left arrive together, after the shortest of their delays.
    pub(super) fn cross(
        &mut self,
        sent_us: u64,
        (direction, seat): (Direction, usize),
        (bytes, copies): (&[u8], u8),
    ) -> (u8, u64) {
        let (uplink, at_us) =
            self.lines[self.line_of[seat] as usize].join(self.start_unix_us + sent_us, direction);
        let delay_us = u64::from(uplink.delay_ms) * 1000;
        let jitter_us = (u64::from(uplink.jitter_ms) * 1000).saturating_sub(self.tick_us);
        let (mut kept, mut due_us) = (0, u64::MAX);
        for _ in 0..copies {
            let passage = uplink.pass(at_us, direction, bytes, &mut self.rng);
            if let Some(passage) = passage.filter(|it| !it.is_lost) {
                let at_us = passage.left_at_us + delay_us + self.rng.random_range(0..=jitter_us);
                (kept, due_us) = (kept + 1, due_us.min(at_us));
            }
        }
        (kept, (due_us - self.start_unix_us).div_ceil(self.tick_us))
    }

    /// The same for what is sent now, with the time at which it arrives. `None` if no copy does.
    pub fn carry(
        &mut self,
        way: (Direction, usize),
        datagram: (&[u8], u8),
    ) -> Option<(u8, Instant)> {
        let (kept, due_tick) = self.cross(self.start.elapsed().as_micros() as u64, way, datagram);
        (kept > 0).then(|| (kept, self.start + Duration::from_micros(due_tick * self.tick_us)))
    }

    pub fn carries_check_in(&mut self, seat: usize) -> bool {
        let (now_us, line) = (self.now_us(), &mut self.lines[self.line_of[seat] as usize]);
        line.joined_us = line.joined_us.map(|it| it.max(now_us));
        line.uplink.carries_check_in(now_us, &mut self.rng)
    }

    /// Whether a TCP segment gets down the store's uplink.
    pub fn carries_segment(&mut self, seat: usize, segment: &[u8]) -> bool {
        let now_us = self.now_us();
        let (uplink, at_us) = self.lines[self.line_of[seat] as usize].join(now_us, Direction::Down);
        uplink.pass(at_us, Direction::Down, segment, &mut self.rng).is_some_and(|it| !it.is_lost)
    }

    fn now_us(&self) -> u64 {
        self.start_unix_us + self.start.elapsed().as_micros() as u64
    }
}

impl Line {
    /// The uplink, and when a datagram that was sent at this time joins its queue.
    fn join(&mut self, unix_us: u64, direction: Direction) -> (&mut Uplink, u64) {
        let joined_us = &mut self.joined_us[direction as usize];
        *joined_us = unix_us.max(*joined_us);
        (&mut self.uplink, *joined_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Ingredient, Seed, Uneven, uneven::Class};

    #[test]
    fn all_of_a_stores_hosts_share_its_queue() {
        let uneven = Uneven::new(Seed(1), &[Ingredient::Rate]);
        let link_model = LinkModel { loss: 0.0, uneven, ..LinkModel::LARKSPUR };
        let is_dsl = |&store: &StoreId| Uplink::new(link_model, store).class == Class::Dsl;
        let store = (0..).map(StoreId).find(is_dsl).unwrap();
        let mut uplinks = Uplinks::new(link_model, AgentId(0), &[store; 1000]);
        // With its headers, each datagram takes a millisecond of the line.
        let crossed =
            (0..1000).map(|seat| uplinks.cross(0, (Direction::Down, seat), (&[0; 347], 1)));
        let due = Vec::from_iter(crossed.filter(|it| it.0 == 1).map(|it| it.1));

        assert_eq!(due.len(), 250);
        let last_ms = due.into_iter().max().unwrap() * link_model.tick_us() / 1000;
        assert!((250 + 20..=250 + 30).contains(&last_ms), "{last_ms}");
    }
}
