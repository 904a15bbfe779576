//! Entry points for tests, the lab and the fuzzer.

use crate::consensus::Command;
use crate::leader::Task;
pub use crate::link_filter::{Arrival, LinkFilter};
use crate::peers::{Hello, Reply, Request};
use crate::record::Packed;
use crate::store::Piece;
use crate::{Change, Table, wire};

/// Decodes a frame as each type of message that a peer could send.
pub fn decode_peer_frame(frame: &[u8]) {
    _ = wire::decode::<Option<Hello>>(frame);
    _ = wire::decode::<Request>(frame);
    _ = wire::decode::<Piece>(frame);
    if let Ok(Reply::Fetched(packed)) = wire::decode(frame) {
        _ = packed.answer.expand();
    }
}

/// Labels a store as a release with this format would.
pub fn mark_format(store: &std::path::Path, format: u32) {
    crate::format::mark(store, format).expect("the store can be written");
}

/// Some sound frames, for the fuzzer to start from.
pub fn peer_frames() -> Vec<Vec<u8>> {
    let change = Change::new().expect(Table::named("table"), "key", Some(7)).put(
        Table::named("table"),
        "key",
        "value",
    );
    let command = Command::Change { receipt: 1, change: change.into() };
    vec![
        wire::encode(&Request::Lead { task: Task::Write(command), pass_on: true }, Vec::new()),
        wire::encode(&Reply::PeerStatus(Default::default()), Vec::new()),
        wire::encode(&Reply::Head(Default::default()), Vec::new()),
        wire::encode(&Reply::Line(Default::default()), Vec::new()),
        wire::encode(&Reply::Fetched(Packed::lost()), Vec::new()),
        wire::encode(&Piece::Answers { first: 1, answers: vec![Packed::lost()] }, Vec::new()),
    ]
}
