//! Receipts, witnesses, the count, and the evidence for it. There is no I/O and no clock here.
//! `docs/evidence.md` specifies every byte that is hashed or signed.

mod agent_set;
mod answer;
mod ask_options;
mod coverage;
mod doubt;
mod evidence;
mod groups;
mod late;
mod missed;
mod more;
mod query;
mod rank;
mod receipt;
mod report;
mod seal;
mod sketch;
mod tally;
pub mod values;
mod verdict;
mod waited_for;
mod witness;

pub use agent_set::AgentSet;
pub use answer::{ANY_NUMBER, Answer, NamedRelay, Offence, Status};
pub use ask_options::{AskOptions, ListVersion, Wording};
pub use coverage::{Coverage, DirectPath, HostCounts, Tolerance, chance_of_at_least};
pub use doubt::{Doubt, Warning};
pub use evidence::{
    Absence, AgentList, Evidence, Extensions, HostList, HostLists, HostOutcome, HostSets,
    HostState, MAX_LISTED_HOSTS, Members, Obstacle, OpenedWitness, Rejection, Shortfall, Statement,
    ValueOf, Version, verify,
};
pub use groups::{
    Group, GroupPage, GroupValue, GroupedHosts, Grouping, GroupsSummary, MAX_GROUPS, OtherGroups,
    Percentile, SavedGroups,
};
pub use late::LateRecord;
pub use missed::{Missed, StoreMatches};
pub use more::More;
pub use query::{Digest, Query, QueryId, Serial};
pub use rank::{Cutoff, Rank, RankKey};
pub use receipt::{
    Ciphertext, Fingerprint, Fingerprints, Halves, QueryMask, Receipt, ReceiptKey, Token, Verdicts,
};
pub use report::{PerWitness, Proof, Report};
pub use seal::{Opening, Seal};
pub use sketch::Sketch;
pub use tally::{Alarm, Failure, NO_HOST_IN_SCOPE, STANDARD_ERRORS, Sample, TOLERATED_LOSS, Tally};
pub use verdict::Verdict;
pub use waited_for::WaitedFor;
pub use witness::{Checked, Witness};
