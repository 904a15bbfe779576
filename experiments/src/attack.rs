//! Ways for relays to hide agents.

use crate::agent::Agent;

/// What colluding relays do with the agents whose every path they own.
#[derive(Clone, Copy, PartialEq)]
pub enum Attack {
    None,
    /// Drops this share of the fleet, whatever their ranks, as the relay above a subtree can.
    Subtree(f64),
    /// Drops this share of the ranks under the cutoff, at the top, where agents are least likely to
    /// be called.
    TopRanks(f64),
    /// Drops this share of the ranks at the bottom, where a witness is surest to be in the sample.
    LowRanks(f64),
    /// Drops this share of the ranks under the cutoff, with a probability that grows with the rank.
    Graded(f64),
    /// Owns half of the fleet. Where verdicts are open it drops just the matches there. Where they
    /// are sealed it drops all above `from` times the honest cutoff, the likeliest to be matches.
    HideMatches {
        owned: Owned,
        from: f64,
    },
}

#[derive(Clone, Copy, PartialEq)]
pub enum Owned {
    AnyHalf,
    /// A half that happens to hold every match.
    HalfWithAllMatches,
}

/// What the relays can see of one query.
#[derive(Clone, Copy)]
pub struct View {
    pub registered: u32,
    /// The cutoff that the sketch would have if the relays dropped nothing.
    pub honest_cutoff: f64,
}

impl Attack {
    /// `is_match` is `None` where verdicts are sealed.
    pub fn hides(self, agent: &Agent, is_match: Option<bool>, view: View) -> bool {
        let (rank, place) = (agent.rank.share(), f64::from(agent.place));
        // Dropping witnesses pushes the cutoff up to about here. A band must begin a little under
        // the honest cutoff, or the sketch would be full before it.
        let end = |share: f64| (0.99 * view.honest_cutoff / (1.0 - share)).min(1.0);
        match self {
            Self::None => false,
            Self::Subtree(share) => place < share,
            Self::TopRanks(share) => ((1.0 - share) * end(share)..=end(share)).contains(&rank),
            Self::LowRanks(share) => rank < share * end(share),
            Self::Graded(share) => place < 2.0 * share * (rank / end(share)).min(1.0),
            Self::HideMatches { owned, from } => {
                let is_owned = match owned {
                    Owned::AnyHalf => place < 0.5,
                    Owned::HalfWithAllMatches => agent.id.0 < view.registered / 2,
                };
                is_owned && is_match.unwrap_or(rank >= from * view.honest_cutoff)
            }
        }
    }
}
