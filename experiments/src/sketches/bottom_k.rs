//! The open sketch of commit de8f9df: the lowest 256 ranks, with the estimator of Beyer and
//! others (SIGMOD 2007).

use std::collections::BinaryHeap;

use tallyproof_sketch::Rank;

use super::Counter;

const KEPT: usize = 256;

#[derive(Default)]
pub struct BottomK(BinaryHeap<Rank>);

impl BottomK {
    fn cutoff(&self) -> Option<Rank> {
        self.0.peek().copied().filter(|_| self.0.len() == KEPT)
    }
}

impl Counter for BottomK {
    fn add(&mut self, rank: Rank) {
        if self.cutoff().is_none_or(|cutoff| rank < cutoff) {
            self.0.push(rank);
        }
        if self.0.len() > KEPT {
            self.0.pop();
        }
    }

    fn count(&self) -> f64 {
        let kept = self.0.len() as f64;
        self.cutoff().map_or(kept, |cutoff| ((kept - 1.0) / cutoff.share()).max(kept))
    }

    fn standard_error(&self) -> f64 {
        let (count, kept) = (self.count(), KEPT as f64);
        self.cutoff().map_or(0.0, |_| (count * (count - kept + 1.0) / (kept - 2.0)).sqrt())
    }

    fn witnesses(&self) -> usize {
        self.0.len()
    }
}
