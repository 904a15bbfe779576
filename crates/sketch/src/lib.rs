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
mod query;
mod rank;
mod receipt;
mod report;
mod seal;
mod sketch;
mod tally;
pub mod values;
mod waited_for;
mod witness;

pub use agent_set::AgentSet;
<<<<<<< HEAD
pub use answer::{ANY_NUMBER, Answer, NamedRelay, Offence, Status};
||||||| 9816bd34
pub use answer::{
    ALL_SWITCHED_OFF, Answer, CANNOT_RULE_OUT, NamedRelay, OUT_OF_TOUCH, Offence,
    REGISTRY_INCOMPLETE, Status,
};
=======
pub use answer::{
    ALL_SWITCHED_OFF, Answer, CANNOT_RULE_OUT, NO_UPPER_END, NamedRelay, OUT_OF_TOUCH, Offence,
    REGISTRY_INCOMPLETE, Status,
};
>>>>>>> draft
pub use ask_options::{AskOptions, ListVersion, Wording};
pub use coverage::{Coverage, DirectPath, HostCounts, Tolerance, chance_of_at_least};
pub use doubt::{Doubt, Warning};
pub use evidence::{
<<<<<<< HEAD
    Absence, AgentList, Evidence, HostList, HostLists, HostOutcome, HostSets, HostState,
    MAX_LISTED_HOSTS, OpenedWitness, Rejection, Shortfall, Statement, Version, verify,
||||||| 9816bd34
    AgentList, Evidence, HostList, HostLists, HostSets, HostState, MAX_LISTED_HOSTS, OpenedWitness,
    Rejection, Statement, Version, verify,
=======
    AgentList, Evidence, HostList, HostLists, HostSets, HostState, MAX_LISTED_HOSTS, Obstacle,
    OpenedWitness, Rejection, Statement, Version, verify,
};
pub use groups::{
    Group, GroupPage, GroupValue, GroupedHosts, Grouping, GroupsSummary, MAX_GROUPS, OtherGroups,
    Percentile, SavedGroups,
>>>>>>> draft
};
pub use late::LateRecord;
pub use missed::{Missed, StoreMatches};
pub use query::{Digest, Query, QueryId, Serial};
pub use rank::{Cutoff, Rank, RankKey};
pub use receipt::{
    Ciphertext, Fingerprint, Fingerprints, QueryMask, Receipt, ReceiptKey, Token, Verdicts,
};
pub use report::{PerWitness, Proof, Report};
pub use seal::{Opening, Seal};
pub use sketch::Sketch;
pub use tally::{Alarm, Failure, NO_HOST_IN_SCOPE, STANDARD_ERRORS, Sample, TOLERATED_LOSS, Tally};
pub use waited_for::WaitedFor;
pub use witness::{Checked, Verdict, Witness};
