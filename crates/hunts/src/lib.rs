//! A *hunt* is a question that stays open until each of its hosts has answered it once.
//!
//! No relay takes part. A [`Collector`] asks each host that owes an answer over its direct path, and
//! the host's [`Responder`] replies. A host with no such path is [summoned](Summons) to call over
//! HTTPS. Answers wait in a hunt's [`Results`] until they have been saved as a [`Batch`], and only
//! batches count. `docs/hunts.md` has the rules and the bytes.

mod batch;
mod collector;
mod evaluate;
mod messages;
mod patience;
mod responder;
mod results;
mod row;
mod stamp;
mod summons;
mod terms;
mod texts;
mod value;

pub use batch::{Batch, Followed, Kept, Match, Release, Revised};
pub use collector::{Book, Collector, Debtor};
pub use evaluate::{Answerer, Compiler, answer_each};
pub use messages::{Answer, Ask, MAX_REPLY_BYTES, Outcome, Piece, Reply, Request, Spell, Wait};
pub use patience::{Patience, Settle, Standing, USUAL_SETTLE_S};
pub use responder::Responder;
pub use results::{Counts, Limits, Results, SIGNED_MATCHES, Taken};
pub use roaring::RoaringBitmap as Hosts;
pub use row::{Proof, Row, RowState};
pub use stamp::Stamp;
pub use summons::{Caller, Summons};
pub use terms::{ALL_FACTS, HuntId, MAX_VALUE_BYTES, Tags, Terms};
pub use texts::Texts;
pub use value::{AND_MORE, Sent, Shape};
