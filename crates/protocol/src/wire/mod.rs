//! The datagrams, and the messages in them. `docs/protocol.md` describes both.

mod aggregate;
mod frame;
mod messages;
mod seats;
mod sweep;

pub use aggregate::Aggregate;
pub use frame::{Frame, Kind, LinkKey, Mac, VERSION, addressee, fits, split_to_fit};
pub use messages::{
    Announcement, Content, Down, FromAgent, KeyVersions, Method, Order, Poll, Reply, Request,
    Route, Task, ToAgent, ToCollector, Up, WITNESSES_PER_REPORT, WitnessRequest, Work,
    witnesses_per_report,
};
pub use seats::{PartId, Seats};
pub use sweep::{BatchHeader, IndicatorHint, QuestionText, SignedSweep, Sweep, SweepId};
