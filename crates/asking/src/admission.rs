//! Admission control: which tokens may have another question in flight.
//!
//! Each question in flight holds a *place*. A token is admitted while it holds fewer places than
//! are free. So one token can fill half of the places, two busy tokens get a third each, and so on.
//! There is always room for another token, nothing queues, and a place is freed as soon as its
//! question ends.
//!
//! A large or struggling fleet has time for fewer questions than there are places. The protocol
//! measures that, and its `is_fair_share` divides it in the same way.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

#[derive(Clone)]
pub struct Admission {
    places: Arc<Mutex<Places>>,
}

/// Frees its place when dropped.
pub struct Permit {
    admission: Admission,
    token: String,
    /// How many places the token already held.
    pub others_held: usize,
}

struct Places {
    free: usize,
    held: HashMap<String, usize>,
}

impl Admission {
    pub fn new(places: usize) -> Self {
        Self { places: Arc::new(Mutex::new(Places { free: places, held: HashMap::new() })) }
    }

    pub fn admit(&self, token: &str) -> Option<Permit> {
        let mut places = self.places();
        let others_held = places.held.get(token).copied().unwrap_or(0);
        if others_held >= places.free {
            return None;
        }
        places.free -= 1;
        *places.held.entry(token.to_owned()).or_default() += 1;
        Some(Permit { admission: self.clone(), token: token.to_owned(), others_held })
    }

    pub fn in_flight(&self) -> usize {
        self.places().held.values().sum()
    }

    fn places(&self) -> MutexGuard<'_, Places> {
        self.places.lock().expect("nothing panics while holding the places")
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut places = self.admission.places();
        places.free += 1;
        let held = places.held.get_mut(&self.token).expect("a permit holds a place");
        *held -= 1;
        if *held == 0 {
            places.held.remove(&self.token);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn grab(admission: &Admission, token: &str) -> Vec<Permit> {
        std::iter::from_fn(|| admission.admit(token)).collect()
    }

    #[test]
    fn a_greedy_token_leaves_room_for_others_and_recovery_is_immediate() {
        let admission = Admission::new(96);
        let greedy = grab(&admission, "script");
        assert_eq!(greedy.len(), 48);
        assert!(admission.admit("ann").is_some());
        drop(greedy);
        assert_eq!(admission.in_flight(), 0);
        assert_eq!(grab(&admission, "script").len(), 48);
    }

    #[test]
    fn greedy_tokens_end_up_with_equal_shares_whoever_came_first() {
        let admission = Admission::new(96);
        let mut held = [("first", grab(&admission, "first")), ("second", Vec::new())];
        for _ in 0..100 {
            for (token, permits) in &mut held {
                permits.pop();
                permits.extend(grab(&admission, token));
            }
        }
        assert!(held[0].1.len().abs_diff(held[1].1.len()) <= 2);
    }
}
