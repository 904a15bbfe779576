//! Datagrams that are not yet due: a timing wheel with a slot for each tick. It
//! keeps no spare buffers, or each of thousands of nodes would stay at its peak memory use.

use std::{collections::VecDeque, ops::Range};

const PAGE_BYTES: usize = 16 << 10;
/// Limits a link's queue to 256 MiB, so that a flood cannot exhaust the machine's memory.
const MAX_PAGES: usize = (256 << 20) / PAGE_BYTES;

/// `P` says where a datagram is from, or where it goes.
pub(super) struct Hold<P> {
    /// The first is due at `first_tick`.
    slots: VecDeque<Vec<Held<P>>>,
    first_tick: u64,
    held: usize,
    /// In order of arrival. The first has the number `first_page`.
    pages: VecDeque<Page>,
    first_page: u32,
    /// Where the latest datagram is in the last page. Its copies usually follow it.
    latest: Range<usize>,
}

struct Held<P> {
    peer: P,
    page: u32,
    start: u16,
    len: u16,
    copies: u8,
}

struct Page {
    bytes: Vec<u8>,
    last_due_tick: u64,
}

impl<P> Default for Hold<P> {
    fn default() -> Self {
        let (slots, first_tick, held, pages, first_page, latest) = Default::default();
        Self { slots, first_tick, held, pages, first_page, latest }
    }
}

impl<P: Copy> Hold<P> {
    /// `now_tick` must not go back from one call to the next. Returns false if there is no room.
    pub fn insert(
        &mut self,
        now_tick: u64,
        due_tick: u64,
        peer: P,
        bytes: &[u8],
        copies: u8,
    ) -> bool {
        if self.held == 0 {
            self.first_tick = now_tick;
        }
        let due_tick = due_tick.max(self.first_tick);
        let Some(page) = self.store(bytes) else { return false };
        page.last_due_tick = page.last_due_tick.max(due_tick);

        let slot = (due_tick - self.first_tick) as usize;
        if slot >= self.slots.len() {
            self.slots.resize_with(slot + 1, Vec::new);
        }
        let page = self.first_page.wrapping_add(self.pages.len() as u32 - 1);
        let (start, len) = (self.latest.start as u16, bytes.len() as u16);
        self.slots[slot].push(Held { peer, page, start, len, copies });
        self.held += 1;
        true
    }

    pub fn next_due_tick(&self) -> Option<u64> {
        let slot =
            (self.held > 0).then(|| self.slots.iter().position(|slot| !slot.is_empty()))??;
        Some(self.first_tick + slot as u64)
    }

    /// Puts each tick's datagrams in this order, as far as they are due by `now_tick`.
    pub fn sort_due<K: Ord>(&mut self, now_tick: u64, key: impl Fn(&P) -> K) {
        let due = (now_tick + 1).saturating_sub(self.first_tick) as usize;
        self.slots.iter_mut().take(due).for_each(|slot| slot.sort_by_key(|it| key(&it.peer)));
    }

    /// Passes every datagram that is due by `now_tick` to `each`.
    pub fn release(&mut self, now_tick: u64, mut each: impl FnMut(P, &[u8], u8)) {
        while self.held > 0 && self.first_tick <= now_tick {
            let slot = self.slots.pop_front().unwrap_or_default();
            self.held -= slot.len();
            for Held { peer, page, start, len, copies } in slot {
                let page = &self.pages[page.wrapping_sub(self.first_page) as usize];
                each(peer, &page.bytes[usize::from(start)..][..usize::from(len)], copies);
            }
            self.first_tick += 1;
        }
        while self.pages.pop_front_if(|page| page.last_due_tick < self.first_tick).is_some() {
            self.first_page = self.first_page.wrapping_add(1);
        }
    }

    fn store(&mut self, bytes: &[u8]) -> Option<&mut Page> {
        let last = self.pages.back().map(|page| &page.bytes);
        if last.is_some_and(|last| last[self.latest.clone()] == *bytes) {
            return self.pages.back_mut();
        }
        if last.is_none_or(|last| last.len() + bytes.len() > PAGE_BYTES) {
            if self.pages.len() == MAX_PAGES {
                return None;
            }
            self.pages.push_back(Page { bytes: Vec::with_capacity(PAGE_BYTES), last_due_tick: 0 });
        }
        let page = self.pages.back_mut()?;
        self.latest = page.bytes.len()..page.bytes.len() + bytes.len();
        page.bytes.extend_from_slice(bytes);
        Some(page)
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use rand::RngExt;

    use super::*;
    use crate::Seed;

    #[test]
    fn every_datagram_comes_out_once_unchanged_and_as_soon_as_it_is_due() {
        let mut rng = Seed(1).rng("hold", 0);
        let (mut hold, mut waiting, mut now_tick) = (Hold::default(), Vec::new(), 0);
        for round in 0..2000 {
            let bytes = vec![rng.random::<u8>(); rng.random_range(0..20_000)];
            for port in 0..if round < 1900 { rng.random_range(0..4) } else { 0 } {
                let from = SocketAddr::from(([127, 0, 0, 1], port));
                let due_tick = now_tick + rng.random_range(1..30);
                assert!(hold.insert(now_tick, due_tick, from, &bytes, 1));
                waiting.push((due_tick, from, bytes.clone()));
            }
            waiting.sort_by_key(|&(due_tick, ..)| due_tick);
            assert_eq!(hold.next_due_tick(), waiting.first().map(|&(due_tick, ..)| due_tick));

            now_tick += if rng.random_bool(0.02) { 500 } else { rng.random_range(0..3) };
            let mut due = waiting.drain(..waiting.partition_point(|held| held.0 <= now_tick));
            hold.release(now_tick, |from, bytes, _| {
                assert!(due.next().is_some_and(|due| due.1 == from && due.2 == bytes));
            });
            assert_eq!(due.len(), 0);
        }
        assert!(waiting.is_empty() && hold.pages.is_empty());
    }
}
