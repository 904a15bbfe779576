//! Bounds the bytes that grouped answers put in flight, for each asker and in all.
//!
//! Groups can make evidence fifty times its usual size, and every caller's copy is built, passed on
//! and replicated. The sweeper sees them all, so it keeps this account.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tallyproof_serving::deadlines::REPLY_WITHIN;
use tallyproof_serving::refusal::Refusal;
use tallyproof_serving::room::{Held, Room};
use tokio::time::{Instant, sleep};

const ROOM_BYTES: usize = 64 << 20;
/// For so long, an asker's next groups are expected to be as large as its largest.
const REMEMBERED_FOR: Duration = Duration::from_secs(15);

pub struct GroupRoom {
    room: Room,
    largest: Mutex<HashMap<String, (usize, Instant)>>,
}

impl GroupRoom {
    pub fn new() -> Self {
        Self { room: Room::new(ROOM_BYTES), largest: Mutex::default() }
    }

    /// Call it before the fleet is asked, which is work too.
    pub fn reserve(&self, asker: &str) -> Result<Held, Refusal> {
        let expected = self.largest().get(asker).map_or(0, |it| it.0);
        self.room.take(asker, expected).ok_or_else(Refusal::overloaded)
    }

    /// Call it before the evidence is built. The sweeper cannot see when another querier has saved
    /// that, so the bytes count for as long as any request can last.
    pub fn charge(&self, asker: &str, mut held: Held, bytes: usize) -> Result<(), Refusal> {
        let mut largest = self.largest();
        if largest.get(asker).is_none_or(|it| it.0 <= bytes) {
            largest.insert(asker.into(), (bytes, Instant::now()));
        }
        held.resize(bytes).then_some(()).ok_or_else(Refusal::overloaded)?;
        tokio::spawn(async move {
            sleep(REPLY_WITHIN).await;
            drop(held);
        });
        Ok(())
    }

    fn largest(&self) -> MutexGuard<'_, HashMap<String, (usize, Instant)>> {
        let mut largest = self.largest.lock().expect("nothing panics while holding this");
        largest.retain(|_, (_, at)| at.elapsed() < REMEMBERED_FOR);
        largest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_volley_of_large_groups_is_cut_to_its_share_and_the_next_never_reaches_the_fleet() {
        let room = GroupRoom::new();
        let volley = |asker, bytes| {
            let asked = Vec::from_iter((0..200).flat_map(|_| room.reserve(asker)));
            (asked.len(), asked.into_iter().flat_map(|it| room.charge(asker, it, bytes)).count())
        };
        assert_eq!(volley("script", 4 << 20), (200, 8));
        assert_eq!(volley("script", 4 << 20), (0, 0));
        assert_eq!(volley("ann", 10_000), (200, 200));
        assert_eq!(volley("bob", 4 << 20), (200, 4));
        sleep(2 * REPLY_WITHIN).await;
        assert_eq!(volley("script", 4 << 20), (8, 8));
        sleep(2 * REMEMBERED_FOR).await;
        assert_eq!(volley("script", 10_000), (200, 200));
    }
}
