//! Streams: what the ledger has recorded, in order, for a log shipper to follow.

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Stream {
    /// Every saved answer
    Answers,
    /// Every monitor's events
    Events,
    /// Every hunt's matches
    Hunts,
    /// The audit log. Needs the admin role
    Audit,
}

impl Stream {
    pub fn name(self) -> &'static str {
        match self {
            Self::Answers => "answers",
            Self::Events => "events",
            Self::Hunts => "hunts",
            Self::Audit => "audit",
        }
    }
}
