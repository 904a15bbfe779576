//! Divides something scarce, such as places for questions or bytes of memory, among callers.
//!
//! A caller may take more only if it then holds no more than was free. So one caller can fill about
//! half of the room, two busy callers get a third each, and so on. There is always room for another
//! caller, and nothing queues.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

#[derive(Clone)]
pub struct Room(Arc<Mutex<Holdings>>);

/// Frees its part of the room when dropped.
pub struct Held {
    room: Room,
    caller: String,
    size: usize,
}

struct Holdings {
    free: usize,
    by_caller: HashMap<String, usize>,
}

impl Room {
    pub fn new(size: usize) -> Self {
        Self(Arc::new(Mutex::new(Holdings { free: size, by_caller: HashMap::new() })))
    }

    pub fn take(&self, caller: &str, size: usize) -> Option<Held> {
        let mut held = Held { room: self.clone(), caller: caller.to_owned(), size: 0 };
        held.resize(size).then_some(held)
    }

    pub fn taken(&self) -> usize {
        self.holdings().by_caller.values().sum()
    }

    fn holdings(&self) -> MutexGuard<'_, Holdings> {
        self.0.lock().expect("nothing panics while dividing a room")
    }
}

impl Held {
    /// False, and nothing changes, if the caller may not have so much more.
    #[must_use]
    pub fn resize(&mut self, size: usize) -> bool {
        let mut holdings = self.room.holdings();
        let total = holdings.by_caller.get(&self.caller).unwrap_or(&0) - self.size + size;
        if size > self.size && total > holdings.free {
            return false;
        }
        holdings.free = holdings.free + self.size - size;
        match total {
            0 => holdings.by_caller.remove(&self.caller),
            _ => holdings.by_caller.insert(self.caller.clone(), total),
        };
        self.size = size;
        true
    }

    /// What its caller holds besides.
    pub fn others(&self) -> usize {
        self.room.holdings().by_caller.get(&self.caller).unwrap_or(&0) - self.size
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        _ = self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn grab(room: &Room, token: &str) -> Vec<Held> {
        std::iter::from_fn(|| room.take(token, 1)).collect()
    }

    #[test]
    fn a_greedy_token_leaves_room_for_others_and_recovery_is_immediate() {
        let room = Room::new(96);
        let greedy = grab(&room, "script");
        assert_eq!(greedy.len(), 48);
        assert!(room.take("ann", 1).is_some());
        drop(greedy);
        assert_eq!(room.taken(), 0);
        assert_eq!(grab(&room, "script").len(), 48);
    }

    #[test]
    fn greedy_tokens_end_up_with_equal_shares_whoever_came_first() {
        let room = Room::new(96);
        let mut held = [("first", grab(&room, "first")), ("second", Vec::new())];
        for _ in 0..100 {
            for (token, places) in &mut held {
                places.pop();
                places.extend(grab(&room, token));
            }
        }
        assert!(held[0].1.len().abs_diff(held[1].1.len()) <= 2);
    }

    #[test]
    fn what_grows_stops_at_its_callers_share_and_leaves_room_for_others() {
        let room = Room::new(100);
        let mut greedy = room.take("script", 0).unwrap();
        let grown_to = (1..=100).take_while(|&size| greedy.resize(size)).last();
        assert_eq!((grown_to, room.taken()), (Some(50), 50));
        assert!(room.take("script", 1).is_none() && room.take("ann", 50).is_some());
        assert!(greedy.resize(10) && room.take("script", 30).is_some());
        drop(greedy);
        assert!(room.take("ann", 101).is_none() && room.take("ann", 100).is_some());
    }
}
