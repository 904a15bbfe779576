use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tallyproof_sketch::Serial;

/// Exceeds the number of sweeps that one querier can have open at once.
const MAX_OPEN_IN_RUN: usize = 16;

/// Records which sweeps have been seen, without trusting any clock. There is one sliding window, as
/// in IPsec (RFC 4303, section 3.4.3), for each of the last `BOOTS` querier runs. A run lasts from
/// a querier's start to its exit.
#[derive(Default, Serialize, Deserialize)]
pub struct ReplayWindow<const BOOTS: usize> {
    /// In the order in which the runs were first seen.
    windows: SmallVec<[Window; 1]>,
}

#[derive(Serialize, Deserialize)]
struct Window {
    newest: Serial,
    /// Bit `n` stands for the sweep `n` before the newest.
    seen: u128,
}

impl<const BOOTS: usize> ReplayWindow<BOOTS> {
    pub fn is_new(&self, serial: Serial) -> bool {
        let Some(window) = self.windows.iter().rfind(|window| window.is_for(serial)) else {
            return true;
        };
        match window.newest.number.checked_sub(serial.number) {
            Some(age) => age < u128::BITS && (window.seen >> age) & 1 == 0,
            None => true,
        }
    }

    /// Marks a sweep as seen. Call it only after the sweep has been authenticated.
    pub fn mark(&mut self, serial: Serial) {
        let Some(window) = self.windows.iter_mut().rfind(|window| window.is_for(serial)) else {
            if self.windows.len() == BOOTS {
                self.windows.remove(0);
            }
            return self.windows.push(Window { newest: serial, seen: 1 });
        };
        if let Some(ahead) = serial.number.checked_sub(window.newest.number) {
            *window = Window { newest: serial, seen: window.seen.unbounded_shl(ahead) };
        }
        window.seen |= 1_u128.unbounded_shl(window.newest.number - serial.number);
    }
}

impl Window {
    fn is_for(&self, serial: Serial) -> bool {
        is_same_run(self.newest, serial)
    }
}

/// Which open sweep to evict to make room: the lowest-numbered sweep of the querier run that has
/// the most open, if so many have followed it that it must be over.
///
/// An evicted sweep is never answered again. With eviction in order of arrival, a neighbour could
/// push out the current sweep by replaying old sweeps that the node had missed.
pub fn least_needed(open: impl Iterator<Item = Serial>) -> Option<usize> {
    let mut open: Vec<_> = open.zip(0..).collect();
    open.sort_unstable_by_key(|(it, _)| (it.querier.0, it.boot, it.number));
    let runs = open.chunk_by(|a, b| is_same_run(a.0, b.0));
    runs.max_by_key(|run| run.len()).filter(|run| run.len() > MAX_OPEN_IN_RUN).map(|run| run[0].1)
}

fn is_same_run(a: Serial, b: Serial) -> bool {
    (a.querier, a.boot) == (b.querier, b.boot)
}

#[cfg(test)]
mod tests {
    use tallyproof_registry::{Bytes, QuerierId};

    use super::*;

    fn serial(boot: u8, number: u32) -> Serial {
        Serial { querier: QuerierId(0), boot: Bytes([boot; 4]), number }
    }

    #[test]
    fn each_sweep_is_accepted_once_in_any_order_unless_it_is_older_than_the_window() {
        let mut window = ReplayWindow::<4>::default();
        for number in [500, 503, 501, 400] {
            assert!(window.is_new(serial(1, number)));
            window.mark(serial(1, number));
            assert!(!window.is_new(serial(1, number)));
        }
        assert!(window.is_new(serial(1, 502)));
        assert!(!window.is_new(serial(1, 500)));
        assert!(!window.is_new(serial(1, 300)));
    }

    #[test]
    fn a_restarted_querier_starts_afresh_and_its_old_sweeps_stay_old() {
        let mut window = ReplayWindow::<4>::default();
        window.mark(serial(1, 500));
        assert!(window.is_new(serial(2, 0)));
        window.mark(serial(2, 0));
        assert!(!window.is_new(serial(1, 500)));
    }
}
