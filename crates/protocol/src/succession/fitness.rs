//! How well a querier could sweep, by its own account.

use serde::{Deserialize, Serialize};

use crate::Reach;

/// One link loses clearly more than another if it loses twice as much, and this much more.
const LOSS_MARGIN_PERCENT: u16 = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Readiness {
    /// It is starting or stopping.
    #[default]
    Unable,
    /// It can count, but cannot read the ledger. So none of its answers would be saved.
    OutOfTouch,
    Ready,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Fitness {
    pub readiness: Readiness,
    pub fleet: Reach,
    /// How many other queriers it hears, and is heard by.
    pub peers: usize,
    /// On the worst link that it needs for a majority.
    pub peer_loss_percent: u8,
    /// Whether the ledger finds that link so lossy that an answer would take seconds to cross it.
    #[serde(default)]
    pub is_poorly_linked: bool,
}

/// By how much one querier outdoes another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lead {
    None,
    /// Its answers would be quicker, or have more routes to spare.
    Slight,
    /// The other's answers are in danger.
    Wide,
    /// So too, and all queriers agree on the cause, so it is no passing difference of views.
    Certain,
}

impl Fitness {
    /// The first measure on which the two clearly differ decides, so they never both lead.
    pub fn lead_over(self, other: Self) -> Lead {
        let mut measures = self.measures(other).into_iter().zip(other.measures(self));
        match measures.find(|(own, others)| own.0 || others.0) {
            Some(((true, lead), _)) => lead,
            _ => Lead::None,
        }
    }

    /// Every route starts at a top relay, and is the same for all queriers from there on. So one that
    /// reaches more of those may hear a store that pings cannot show the other to have lost.
    fn measures(self, other: Self) -> [(bool, Lead); 11] {
        let loses_less =
            |own: u8, others: u8| 2 * u16::from(own) + LOSS_MARGIN_PERCENT < others.into();
        let (own, mut others) = (self.fleet, other.fleet);
        let has_clearer_link = loses_less(own.loss_percent, others.loss_percent);
        // It is the relays that are behind, and which pongs or replies each has missed is chance.
        if own.is_congested && others.is_congested {
            others = Reach { loss_percent: others.loss_percent, ..own };
        }
        [
            (self.readiness > other.readiness, Lead::Wide),
            (others.is_deaf && !own.is_deaf && own.stores > 0, Lead::Wide),
            (
                own.registry_version == others.registry_version && own.stores > others.stores,
                Lead::Wide,
            ),
            (own.top_relays >= (2 * others.top_relays).max(1), Lead::Wide),
            (other.is_poorly_linked && !self.is_poorly_linked, Lead::Certain),
            (has_clearer_link && others.loss_percent > 50, Lead::Wide),
            (others.answers_poorly && !own.answers_poorly && !own.is_deaf, Lead::Slight),
            (self.peers > other.peers, Lead::Slight),
            (loses_less(self.peer_loss_percent, other.peer_loss_percent), Lead::Slight),
            (has_clearer_link, Lead::Slight),
            (own.top_relays > others.top_relays, Lead::Slight),
        ]
    }
}
