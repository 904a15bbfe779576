use serde::Deserialize;
use smallvec::SmallVec;
use tallyproof_registry::{Bytes, PublicKey, QuerierId};
use tallyproof_sketch::Serial;

/// Exceeds the number of sweeps that one querier can have open at once.
const MAX_OPEN_IN_RUN: usize = 16;

/// A saved run takes this many bytes, so that none lies across two sectors of a disk.
const SLOT_BYTES: usize = 32;

/// A slot ends in a check of this many bytes before it. A damaged number could otherwise refuse the
/// rest of its run.
const CHECKED_BYTES: usize = 25;

/// Takes the first slot. Release 0.2.0 reads it as an empty list.
const HEADER: &[u8; SLOT_BYTES] = b"\0tallyproof replay window 2\0\0\0\0\0";

/// The slot with this querier, which no fleet has, says that another machine has the key whose first
/// bytes are its `boot`.
const TWIN: QuerierId = QuerierId(u8::MAX - 1);

/// Records which sweeps have been seen, without trusting any clock. There is one sliding window, as
/// in IPsec (RFC 4303, section 3.4.3), for each querier run. A run lasts from a querier's start to
/// its exit.
///
/// No run is ever forgotten, which costs little since only a querier can start one. To refuse runs
/// by their age instead would take an order that a restore or a wrong clock could upset.
#[derive(Clone, Default)]
pub struct ReplayWindow {
    /// In the order in which the runs were first seen.
    windows: SmallVec<[Window; 1]>,
    /// The start of the key that had a twin when this was saved.
    twin_of: Option<Bytes<4>>,
}

#[derive(Clone, Deserialize)]
struct Window {
    newest: Serial,
    /// Bit `n` stands for the sweep `n` before the newest.
    seen: u128,
}

impl ReplayWindow {
    /// Each run keeps its place, so a write that is torn leaves every run as it was, or as it is.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.to_bytes_with(None)
    }

    /// Also saves that this key has a twin. A copy that is given a key of its own keeps its disk.
    pub fn to_bytes_with(&self, twin_of: Option<PublicKey>) -> Vec<u8> {
        let twin = |key| Serial { querier: TWIN, boot: start_of(key), number: 0 };
        let twin = twin_of.map(|it| Window { newest: twin(it), seen: 0 });
        let mut bytes = HEADER.to_vec();
        for Window { newest: Serial { querier, boot, number }, seen } in
            self.windows.iter().chain(&twin)
        {
            bytes.extend([querier.0].into_iter().chain(boot.0).chain(number.to_be_bytes()));
            bytes.extend(seen.to_be_bytes());
            bytes.extend(check(&bytes[bytes.len() - CHECKED_BYTES..]));
        }
        bytes
    }

    /// Also reads what 0.2.0 saved. Zeros may follow.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let Some(slots) = bytes.strip_prefix(HEADER) else {
            return Self {
                windows: postcard::from_bytes(bytes).unwrap_or_default(),
                twin_of: None,
            };
        };
        let window = |slot: &[u8; SLOT_BYTES]| {
            (slot[CHECKED_BYTES..] == check(&slot[..CHECKED_BYTES])).then_some(())?;
            let [querier, a, b, c, d, e, f, g, h, rest @ ..] = *slot;
            let (boot, number) = (Bytes([a, b, c, d]), u32::from_be_bytes([e, f, g, h]));
            let newest = Serial { querier: QuerierId(querier), boot, number };
            Some(Window { newest, seen: u128::from_be_bytes(*rest.first_chunk()?) })
        };
        let windows = slots.as_chunks().0.iter().filter_map(window);
        let twin = windows.clone().map(|it| it.newest).find(|it| it.querier == TWIN);
        // This also drops the slots in which earlier releases kept dates.
        let windows = windows.filter(|it| it.seen != 0).collect();
        Self { windows, twin_of: twin.map(|it| it.boot) }
    }

    pub fn had_a_twin(&self, key: PublicKey) -> bool {
        self.twin_of == Some(start_of(key))
    }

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
            return self.windows.push(Window { newest: serial, seen: 1 });
        };
        if let Some(ahead) = serial.number.checked_sub(window.newest.number) {
            *window = Window { newest: serial, seen: window.seen.unbounded_shl(ahead) };
        }
        window.seen |= 1_u128.unbounded_shl(window.newest.number - serial.number);
    }

    /// Undoes [`Self::mark`].
    pub fn unmark(&mut self, serial: Serial) {
        if let Some(window) = self.windows.iter_mut().rfind(|window| window.is_for(serial)) {
            window.seen &= !1_u128.unbounded_shl(window.newest.number.wrapping_sub(serial.number));
        }
    }
}

impl Window {
    fn is_for(&self, serial: Serial) -> bool {
        is_same_run(self.newest, serial)
    }
}

fn start_of(key: PublicKey) -> Bytes<4> {
    Bytes::truncated(&key.0.0)
}

fn check(run: &[u8]) -> [u8; SLOT_BYTES - CHECKED_BYTES] {
    Bytes::truncated(blake3::hash(run).as_bytes()).0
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

pub fn is_same_run(a: Serial, b: Serial) -> bool {
    (a.querier, a.boot) == (b.querier, b.boot)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn serial(boot: u8, number: u32) -> Serial {
        Serial { querier: QuerierId(0), boot: Bytes([boot; 4]), number }
    }

    #[test]
    fn each_sweep_is_accepted_once_in_any_order_unless_it_is_older_than_the_window() {
        let mut window = ReplayWindow::default();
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
        let mut window = ReplayWindow::default();
        window.mark(serial(1, 500));
        assert!(window.is_new(serial(2, 0)));
        window.mark(serial(2, 0));
        assert!(!window.is_new(serial(1, 500)));
    }

    #[test]
    fn the_dates_that_an_earlier_release_saved_are_dropped_and_its_sweeps_are_kept() {
        let date = |querier| Window {
            newest: Serial { querier: QuerierId(querier), boot: Bytes([0; 4]), number: 9000 },
            seen: 0,
        };
        let sweeps = Window { newest: serial(1, 500), seen: 1 };
        let windows = [date(u8::MAX), sweeps, date(u8::MAX - 2)].into_iter().collect();
        let window = ReplayWindow::from_bytes(&ReplayWindow { windows, twin_of: None }.to_bytes());
        assert!(window.windows.len() == 1 && !window.is_new(serial(1, 500)));
    }

    #[test]
    fn no_damage_to_the_file_makes_a_later_sweep_old() {
        let mut window = ReplayWindow::default();
        (0..3).for_each(|boot| window.mark(serial(boot, 500)));
        let whole = window.to_bytes();
        for at in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[at] ^= 0x40;
            for damaged in [&flipped, &whole[..at]].map(ReplayWindow::from_bytes) {
                assert!((0..3).all(|boot| damaged.is_new(serial(boot, 501))), "byte {at}");
            }
        }
    }

    #[test]
    fn every_run_is_saved_and_what_an_earlier_release_saved_is_read() {
        let old = postcard::to_stdvec(&vec![(serial(0, 500), 0b101_u128)]).unwrap();
        let mut window = ReplayWindow::from_bytes(&[old, vec![0; 99]].concat());
        (1..=255).for_each(|boot| window.mark(serial(boot, 500)));
        let window = ReplayWindow::from_bytes(&[window.to_bytes(), vec![0; 99]].concat());
        assert_eq!(window.windows.len(), 256);
        assert!(!window.is_new(serial(0, 498)));
        for boot in 0..=255 {
            assert!(!window.is_new(serial(boot, 500)) && window.is_new(serial(boot, 499)));
        }
    }
}
