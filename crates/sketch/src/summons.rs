//! Tells a few chosen agents that they must testify, in two bytes each.

use serde::{Deserialize, Serialize};
use tallyproof_registry::Bytes;

use crate::Draw;

pub const SUMMONS_SLOTS: usize = 48;

/// The most earlier matches that one query recalls. A relay that silences a quarter of them is
/// then noticed 99 times in 100, and a few slots are left for other uses.
pub const RECALLED: usize = 44;

/// An agent's draw gives it a fingerprint and three slots, and it is summoned if any of them holds
/// the fingerprint. One agent in 22,000 is so by chance, which only costs a spare witness.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summons(Bytes<{ 2 * SUMMONS_SLOTS }>);

impl Summons {
    pub fn names(&self, draw: &Draw) -> bool {
        let (slots, _) = self.0.0.as_chunks();
        choices(draw).into_iter().any(|at| slots[at] == fingerprint(draw))
    }
}

/// A [`Summons`] in the making.
pub struct Seating([Option<Draw>; SUMMONS_SLOTS]);

impl Default for Seating {
    fn default() -> Self {
        Self([None; SUMMONS_SLOTS])
    }
}

impl Seating {
    /// False if there is no way to fit the agent in, which is rare until it is nearly full.
    pub fn add(&mut self, draw: Draw) -> bool {
        self.seat(draw, &mut [false; SUMMONS_SLOTS])
    }

    pub fn room(&self) -> usize {
        self.0.iter().filter(|slot| slot.is_none()).count()
    }

    pub fn summons(&self) -> Summons {
        let slots = self.0.map(|slot| slot.as_ref().map_or([0; 2], fingerprint));
        Summons(Bytes::truncated(slots.as_flattened()))
    }

    /// Moves others to their other slots if need be, as in cuckoo hashing.
    fn seat(&mut self, draw: Draw, tried: &mut [bool; SUMMONS_SLOTS]) -> bool {
        let slot = choices(&draw).into_iter().find(|&at| {
            !std::mem::replace(&mut tried[at], true)
                && self.0[at].is_none_or(|other| self.seat(other, tried))
        });
        slot.inspect(|&at| self.0[at] = Some(draw)).is_some()
    }
}

/// Never zero, which marks a free slot.
fn fingerprint(draw: &Draw) -> [u8; 2] {
    (draw.tag as u16).max(1).to_be_bytes()
}

fn choices(draw: &Draw) -> [usize; 3] {
    [16, 32, 48].map(|shift| usize::from((draw.tag >> shift) as u16) % SUMMONS_SLOTS)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CallKey;

    #[test]
    fn it_names_all_who_were_added_and_hardly_anyone_else() {
        let key = |n: u32| CallKey::new(&Bytes(blake3::hash(&n.to_be_bytes()).into()));
        let draw = |n| key(n).draw(&Bytes([1; 16]));
        let mut seating = Seating::default();
        assert!((0..36).all(|n| seating.add(draw(n))));
        let added: Vec<_> = (0..36).chain((36..200).filter(|&n| seating.add(draw(n)))).collect();
        assert_eq!((added.len(), seating.room()), (SUMMONS_SLOTS, 0));

        let summons = seating.summons();
        assert!(added.iter().all(|&n| summons.names(&draw(n))));
        assert!((200..100_000).filter(|&n| summons.names(&draw(n))).count() < 15);
    }
}
