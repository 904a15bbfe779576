//! HyperLogLog (Flajolet, Fusy, Gandouet and Meunier, 2007), with one witness for each register.

use tallyproof_sketch::Rank;

use super::{Counter, from_empty_buckets};

const REGISTERS: usize = 256;

pub struct HyperLogLog([u32; REGISTERS]);

impl Default for HyperLogLog {
    fn default() -> Self {
        Self([0; REGISTERS])
    }
}

impl Counter for HyperLogLog {
    fn add(&mut self, rank: Rank) {
        let register = &mut self.0[rank.0 as usize % REGISTERS];
        *register = (*register).max(rank.0.leading_zeros() + 1);
    }

    fn count(&self) -> f64 {
        let registers = REGISTERS as f64;
        let alpha = 0.7213 / (1.0 + 1.079 / registers);
        let sum: f64 = self.0.iter().map(|&level| (-f64::from(level)).exp2()).sum();
        let (raw, empty) = (alpha * registers * registers / sum, REGISTERS - self.witnesses());
        if raw <= 2.5 * registers && empty > 0 { from_empty_buckets(REGISTERS, empty) } else { raw }
    }

    fn standard_error(&self) -> f64 {
        self.count() * 1.04 / (REGISTERS as f64).sqrt()
    }

    fn witnesses(&self) -> usize {
        self.0.iter().filter(|&&level| level > 0).count()
    }
}
