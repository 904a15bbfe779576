//! Where a copy of an agent may be.

use std::net::SocketAddr;

/// A restart leaves a dead address behind, which must not push out that of a copy.
const KEPT: usize = 2;

/// The last addresses, other than its link's, from which an agent's key was used.
#[derive(Clone, Default)]
pub struct Elsewhere {
    /// The latest is first.
    addresses: Vec<SocketAddr>,
    turn: u8,
}

impl Elsewhere {
    pub fn note(&mut self, address: SocketAddr) {
        self.forget(address);
        self.addresses.truncate(KEPT - 1);
        self.addresses.insert(0, address);
    }

    pub fn forget(&mut self, address: SocketAddr) {
        self.addresses.retain(|&it| it != address);
    }

    /// They take turns, so the copies of one greeting reach them all.
    pub fn next_but(&mut self, sender: SocketAddr) -> Option<SocketAddr> {
        self.turn = self.turn.wrapping_add(1);
        let others = self.addresses.iter().copied().filter(|&it| it != sender);
        others.cycle().nth(usize::from(self.turn) % KEPT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_is_still_greeted_after_its_original_has_restarted_on_another_port() {
        let [copy, old, new] = [1, 2, 3].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let mut elsewhere = Elsewhere::default();
        assert_eq!(elsewhere.next_but(old), None);
        [copy, new].into_iter().for_each(|it| elsewhere.note(it));
        elsewhere.forget(new);
        elsewhere.note(old);
        assert!([(); 2].map(|()| elsewhere.next_but(new)).contains(&Some(copy)));
    }
}
