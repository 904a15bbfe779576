//! For the simulator. Packages are built without it.

use std::{
    cell::{Cell, RefCell},
    collections::{HashMap, HashSet},
    sync::{LazyLock, Mutex},
};

use crate::{PublicKey, Secret, Signature};

/// With this many remembered, all are forgotten.
const MOST_REMEMBERED: usize = 1 << 21;

/// By the two public keys, in order.
type Agreed = HashMap<[[u8; 32]; 2], Option<Secret>>;

static AGREED: LazyLock<Mutex<Agreed>> = LazyLock::new(Mutex::default);

thread_local! {
    static CHECKED: Cell<u64> = const { Cell::new(0) };
    static MADE: Cell<u64> = const { Cell::new(0) };
    static REMEMBERED: RefCell<Option<HashSet<blake3::Hash>>> = const { RefCell::new(None) };
}

/// How many signatures this thread has checked, which is most of what a relay costs.
pub fn signatures_checked() -> u64 {
    CHECKED.get()
}

pub fn signatures_made() -> u64 {
    MADE.get()
}

/// From now on, this thread knows the signatures that it makes, and takes them for valid without
/// the arithmetic. Any other is checked in full, so no verdict changes. The threads that call this
/// also work out each link's secret only once between them.
///
/// That takes a quarter off a simulation that runs all its nodes on one thread. It is off by default,
/// since it spoils measurements of CPU time. See `journal/scoreboard.md`.
pub fn remember_own_signatures() {
    REMEMBERED.set(Some(HashSet::new()));
}

pub(crate) fn note_made(key: impl FnOnce() -> PublicKey, message: &[u8], signature: &Signature) {
    MADE.set(MADE.get() + 1);
    REMEMBERED.with_borrow_mut(|remembered| {
        let Some(remembered) = remembered else { return };
        if remembered.len() == MOST_REMEMBERED {
            remembered.clear();
        }
        remembered.insert(digest(&key(), message, signature));
    });
}

/// Counts these checks, and returns whether this thread remembers making all the signatures.
pub(crate) fn note_checked<M: AsRef<[u8]>>(items: &[(PublicKey, M, Signature)]) -> bool {
    CHECKED.set(CHECKED.get() + items.len() as u64);
    REMEMBERED.with_borrow(|remembered| {
        remembered.as_ref().is_some_and(|remembered| {
            items.iter().all(|(key, text, it)| remembered.contains(&digest(key, text.as_ref(), it)))
        })
    })
}

/// The secret of the link between two keys, which `agree` works out.
pub(crate) fn agreed(
    ends: [PublicKey; 2],
    agree: impl FnOnce() -> Option<Secret>,
) -> Option<Secret> {
    if REMEMBERED.with_borrow(Option::is_none) {
        return agree();
    }
    let mut ends = ends.map(|it| it.0.0);
    ends.sort_unstable();
    let all = || AGREED.lock().expect("no holder panics");
    let known = all().get(&ends).copied();
    known.unwrap_or_else(|| {
        let (secret, mut all) = (agree(), all());
        if all.len() == MOST_REMEMBERED / 3 {
            all.clear();
        }
        all.insert(ends, secret);
        secret
    })
}

fn digest(key: &PublicKey, message: &[u8], signature: &Signature) -> blake3::Hash {
    blake3::Hasher::new().update(&key.0.0).update(&signature.0).update(message).finalize()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{SecretKey, verify_each};

    #[test]
    fn remembering_changes_no_verdict() {
        let [ours, theirs] = [1, 2].map(|n| SecretKey::from_seed([n; 32]));
        let unknown = theirs.sign(b"yes");
        remember_own_signatures();
        let known = ours.sign(b"yes");
        let items = [
            (ours.public(), *b"yes", known),
            (theirs.public(), *b"yes", unknown),
            (ours.public(), *b"no!", known),
            (theirs.public(), *b"yes", known),
            (ours.public(), *b"yes", unknown),
        ];
        assert_eq!(verify_each(&items), [true, true, false, false, false]);
        assert!(note_checked(&items[..1]) && !note_checked(&items[..2]));
    }
}
