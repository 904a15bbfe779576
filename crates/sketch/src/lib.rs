//! Receipts, witnesses, the count, and the evidence for it. There is no I/O and no clock here.
//! `docs/protocol.md` specifies every byte that is hashed or signed.

mod agent_set;
mod answer;
mod coverage;
mod evidence;
mod query;
mod rank;
mod receipt;
mod report;
mod sketch;
mod tally;
mod witness;

pub use agent_set::AgentSet;
pub use answer::{Answer, NamedRelay, Offence, Status};
pub use coverage::{Coverage, HostCounts, Tolerance, chance_of_at_least};
pub use evidence::{
    Evidence, HostList, HostState, MAX_LISTED_HOSTS, Rejection, Statement, Testimony, verify,
};
pub use query::{Digest, Query, QueryId, Serial};
pub use rank::{Cutoff, Rank, RankKey};
pub use receipt::{Receipt, ReceiptKey, Token, Verdicts};
pub use report::{Proof, Report};
pub use sketch::Sketch;
pub use tally::{Alarm, Sample, Tally};
pub use witness::{Checked, Opening, Verdict, Witness};
