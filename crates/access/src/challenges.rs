//! The challenges that make nodes' requests fresh. See [`tallyproof_api::signed_request`].
//!
//! A challenge is a time on this process's clock, and a MAC of it under a key that dies with the
//! process. So giving one out stores nothing, and no other querier or later run accepts it.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use constant_time_eq::constant_time_eq;
use tallyproof_api::signed_request::Challenge;
use tallyproof_registry::Bytes;

/// As long as a connection may wait between two requests before it has shown any credentials.
const LIFETIME: Duration = Duration::from_secs(20);

pub struct Challenges {
    key: [u8; 32],
    started: Instant,
    /// The time of the latest challenge. No two have the same.
    latest_ns: AtomicU64,
    used: Mutex<Used>,
}

/// The challenges that have been used and have not expired. Only a request with a good signature
/// adds one, so the time that those take to check bounds the size.
#[derive(Default)]
struct Used {
    times_ns: BTreeSet<u64>,
    expired_before_ns: u64,
}

impl Default for Challenges {
    fn default() -> Self {
        let (latest_ns, used) = Default::default();
        Self { key: rand::random(), started: Instant::now(), latest_ns, used }
    }
}

impl Challenges {
    pub fn issue(&self, now: Instant) -> Challenge {
        self.latest_ns.fetch_max((now - self.started).as_nanos() as u64, Ordering::Relaxed);
        self.dated(self.latest_ns.fetch_add(1, Ordering::Relaxed))
    }

    /// Uses up a challenge. False if it is not ours, has expired, or has been used.
    pub fn redeem(&self, Challenge { challenge }: Challenge, now: Instant) -> bool {
        let time_ns = u64::from_be_bytes(Bytes::truncated(&challenge.0).0);
        if !constant_time_eq(&challenge.0, &self.dated(time_ns).challenge.0) {
            return false;
        }
        let mut used = self.used.lock().expect("nothing panics while holding the challenges");
        let oldest_ns = (now - self.started).saturating_sub(LIFETIME).as_nanos() as u64;
        // This never goes back, though threads may come here out of order.
        used.expired_before_ns = used.expired_before_ns.max(oldest_ns);
        while used.times_ns.first().is_some_and(|&first| first < used.expired_before_ns) {
            used.times_ns.pop_first();
        }
        time_ns >= used.expired_before_ns && used.times_ns.insert(time_ns)
    }

    fn dated(&self, time_ns: u64) -> Challenge {
        let time = time_ns.to_be_bytes();
        let mac = blake3::keyed_hash(&self.key, &time);
        Challenge { challenge: Bytes::truncated(&[&time[..], mac.as_bytes()].concat()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_challenge_works_once_where_it_was_given_and_until_it_expires() {
        let (here, elsewhere, now) = (Challenges::default(), Challenges::default(), Instant::now());
        let [used, kept] = [(); 2].map(|()| here.issue(now));
        assert!(!elsewhere.redeem(used, now));
        assert!(here.redeem(used, now) && !here.redeem(used, now));

        let later = now + LIFETIME + Duration::from_secs(1);
        assert!(!here.redeem(kept, later) && !here.redeem(used, now));
        assert!(here.used.lock().unwrap().times_ns.is_empty());
        assert!(here.redeem(here.issue(later), later));
    }
}
