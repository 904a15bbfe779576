//! How many keepers must hold a change for it to count as kept, and be heard before a restore finishes.

/// It is given the keepers, oldest first. That one breaks a tie, so any two quorums have a keeper in common.
pub fn is_quorum(keepers: impl IntoIterator<Item = bool>) -> bool {
    let keepers = Vec::from_iter(keepers);
    let votes = 2 * keepers.iter().filter(|it| **it).count();
    votes + usize::from(keepers.first() == Some(&true)) > keepers.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn either_the_keepers_that_have_a_change_are_a_quorum_or_those_that_lack_it() {
        for (keepers, holding) in (1..=8).flat_map(|n| (0..1u32 << n).map(move |it| (n, it))) {
            let side = |bit| is_quorum((0..keepers).map(|at| (holding >> at) & 1 == bit));
            assert_ne!(side(0), side(1), "{holding:b} of {keepers}");
        }
    }
}
