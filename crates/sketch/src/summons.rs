//! Tells a few chosen agents that they must testify, in two bytes each.

use serde::{Deserialize, Serialize};
use tallyproof_registry::Bytes;

use crate::Draw;

pub const SUMMONS_SLOTS: usize = 48;

/// The most earlier matches that one query recalls. A relay that silences a quarter of them is
/// then noticed 99 times in 100, and a few slots are left for other uses.
pub const RECALLED: usize = 44;

/// An agent's draw gives it a fingerprint and two slots, and it is summoned if either slot holds
/// the fingerprint. One agent in 32,768 is so by chance, which only costs a spare witness.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summons(Bytes<{ 2 * SUMMONS_SLOTS }>);

/// Marks a free slot, and is nobody's fingerprint.
const FREE: [u8; 2] = [0; 2];

impl Default for Summons {
    fn default() -> Self {
        Self(Bytes([0; 2 * SUMMONS_SLOTS]))
    }
}

impl Summons {
    /// False if both of the agent's slots are taken. Whom that befalls is as secret as the draw.
    pub fn add(&mut self, draw: &Draw) -> bool {
        let ((fingerprint, choices), (slots, _)) = (place(draw), self.0.0.as_chunks_mut());
        let free = choices.into_iter().find(|&at| slots[at] == FREE);
        free.inspect(|&at| slots[at] = fingerprint).is_some()
    }

    pub fn names(&self, draw: &Draw) -> bool {
        let ((fingerprint, choices), (slots, _)) = (place(draw), self.0.0.as_chunks());
        choices.into_iter().any(|at| slots[at] == fingerprint)
    }

    pub fn room(&self) -> usize {
        self.0.0.as_chunks().0.iter().filter(|&&slot| slot == FREE).count()
    }
}

fn place(draw: &Draw) -> ([u8; 2], [usize; 2]) {
    let part = |at: u32| (draw.tag >> (16 * at)) as u16;
    (part(0).max(1).to_be_bytes(), [1, 2].map(|at| usize::from(part(at)) % SUMMONS_SLOTS))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CallKey;

    #[test]
    fn it_names_all_who_were_added_and_hardly_anyone_else() {
        let draw = |n: u32| {
            CallKey::new(&Bytes(blake3::hash(&n.to_be_bytes()).into())).draw(&Bytes([1; 16]))
        };
        let mut summons = Summons::default();
        let added: Vec<_> = (0..200).filter(|&n| summons.add(&draw(n))).collect();
        assert!(added.len() >= RECALLED && added.len() + summons.room() == SUMMONS_SLOTS);
        assert!(added.iter().all(|&n| summons.names(&draw(n))));
        assert!((200..100_000).filter(|&n| summons.names(&draw(n))).count() < 12);
    }
}
