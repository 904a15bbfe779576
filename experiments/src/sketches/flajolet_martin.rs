//! Probabilistic counting with stochastic averaging (Flajolet and Martin, 1985), on which proof
//! sketches were first built. Every bit that is set needs a witness.

use tallyproof_sketch::Rank;

use super::{Counter, from_empty_buckets};

const BITMAPS: usize = 128;
const PHI: f64 = 0.77351;
/// The small-range term of Scheuermann and Mauve (2007).
const KAPPA: f64 = 1.75;

pub struct FlajoletMartin([u64; BITMAPS]);

impl Default for FlajoletMartin {
    fn default() -> Self {
        Self([0; BITMAPS])
    }
}

impl Counter for FlajoletMartin {
    fn add(&mut self, rank: Rank) {
        self.0[rank.0 as usize % BITMAPS] |= 1 << rank.0.leading_zeros().min(63);
    }

    fn count(&self) -> f64 {
        let empty = self.0.iter().filter(|&&bitmap| bitmap == 0).count();
        if empty > BITMAPS / 4 {
            return from_empty_buckets(BITMAPS, empty);
        }
        let runs: u32 = self.0.iter().map(|bitmap| bitmap.trailing_ones()).sum();
        let mean = f64::from(runs) / BITMAPS as f64;
        BITMAPS as f64 / PHI * (mean.exp2() - (-KAPPA * mean).exp2())
    }

    fn standard_error(&self) -> f64 {
        self.count() * 0.78 / (BITMAPS as f64).sqrt()
    }

    fn witnesses(&self) -> usize {
        self.0.iter().map(|bitmap| bitmap.count_ones() as usize).sum()
    }
}
