//! What share of calls go unanswered in this fleet, and whether asking again brings them in.

/// How far one answer moves the estimate of lasting silence.
const SMOOTHING: f64 = 0.25;

/// How many sweeps are remembered.
const RECENT: usize = 5;

/// An exact count is asked for again until it would miss fewer matches than this, on average.
const TOLERABLE_MISSES: f64 = 0.03;

#[derive(Clone, Copy, Debug, Default)]
pub struct Silence {
    /// However often they were asked, as offline hosts are.
    pub lasting: f64,
    /// In each recent sweep, until they were asked again. Loss that comes in bursts does that, since
    /// it takes all the copies on a path.
    passing: [f32; RECENT],
}

impl Silence {
    pub fn learn_lasting(&mut self, share: f64) {
        self.lasting += SMOOTHING * (share - self.lasting);
    }

    pub fn learn_passing(&mut self, share: f32) {
        self.passing.rotate_right(1);
        self.passing[0] = share;
    }

    /// How many of these calls may be missing with nothing amiss.
    pub fn usual_among(&self, summoned: usize) -> usize {
        let mean = self.lasting * summoned as f64;
        (1.0 + mean + 3.0 * mean.sqrt()) as usize
    }

    /// Whether a roll call that looks complete may well have left out one of so many matches. One
    /// bad sweep is not believed, since it would slow down the next few for nothing.
    pub fn may_hide_one_of(&self, matches: usize, sendings: u8) -> bool {
        let is_too_much = |share: &&f32| {
            f64::from(**share).powi(sendings.into()) * (matches + 1) as f64 > TOLERABLE_MISSES
        };
        self.passing.iter().filter(is_too_much).count() >= 2
    }
}
