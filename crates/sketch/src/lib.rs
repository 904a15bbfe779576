//! The sealed sketch: ranks, witnesses, the roll call, the count, and the evidence for it.
//! Pure: no I/O, no clock. `docs/protocol.md` specifies every byte that is hashed or signed here.

mod answer;
mod call;
mod evidence;
mod query;
mod rank;
mod report;
mod roll_call;
mod sketch;
mod summons;
mod tally;
mod witness;

pub use answer::{Answer, NamedRelay, Offence, Status};
pub use call::{CallKey, Draw, call_chance, expected_calls, sketch_size};
pub use evidence::{Absence, Evidence, Rejection, Statement, Testimony};
pub use query::{Digest, Query, QueryId, Serial};
pub use rank::{Cutoff, Rank};
pub use report::{Proof, Report};
pub use roll_call::{Alarm, RollCall};
pub use sketch::Sketch;
pub use summons::{RECALLED, SUMMONS_SLOTS, Seating, Summons};
pub use tally::{Line, Sample, Tally};
pub use witness::{Checked, Opening, Verdict, Witness};
