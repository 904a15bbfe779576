//! What the querier found between itself and the hosts that an answer lacks.

use serde::{Deserialize, Serialize};

/// It changes an answer's reason, and never its count or status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Obstacle {
    /// No relay answered its pings.
    QuerierCutOff,
    /// The relays that answered had missed most of its pings.
    LossyQuerier,
    /// Most of what is missing had no route but through top relays that answered no pings.
    TopRelaysDown,
    /// The same, for relays of any layer.
    RelaysDown,
    /// What is missing was on its way, but over a second late.
    Overload,
    /// Most of what is missing is in stores that have been given no relay.
    NoRelay,
}

impl Obstacle {
    /// The cause, and what to do about it.
    pub(super) fn advice(self) -> &'static str {
        match self {
            Self::QuerierCutOff => {
                "no relay answers the querier that swept, so it is cut off or they are all down: \
                 ask another querier, and if that says the same, start the relays"
            }
            Self::LossyQuerier => {
                "the querier that swept is losing most of its pings to the relays: repair its \
                 site's network, or stop it so that another takes over"
            }
            Self::TopRelaysDown => {
                "their top relays do not answer the querier, as `tallyproof relay list` shows: ask \
                 again in 30 s, when the queriers will have gone round them"
            }
            Self::RelaysDown => {
                "their relays are down, as `tallyproof relay list` shows: ask again in 30 s, and if \
                 the queriers have found no way round, start those or run `tallyproof store move`"
            }
            Self::Overload => {
                "replies are coming over a second late, so the fleet or some links are overloaded: \
                 ask fewer questions at a time, and see `tallyproof store list --slow`"
            }
            Self::NoRelay => {
                "they do not answer the queriers, and their stores have no relay: see that their agents \
                 run and can reach the queriers, or add a way round with `tallyproof enrol relay`"
            }
        }
    }
}
