//! Entry points for tests, the lab and the fuzzer.

pub use crate::link_filter::LinkFilter;
use crate::peers::{Hello, Reply, Request};
use crate::store::Piece;

/// Decodes a frame as each type of message that a peer could send.
pub fn decode_peer_frame(frame: &[u8]) {
    _ = postcard::from_bytes::<Option<Hello>>(frame);
    _ = postcard::from_bytes::<Request>(frame);
    _ = postcard::from_bytes::<Piece>(frame);
    if let Ok(Reply::Fetched(packed)) = postcard::from_bytes(frame) {
        _ = packed.answer.expand();
    }
}

/// Labels a store as a release with this format would.
pub fn mark_format(store: &std::path::Path, format: u32) {
    crate::format::mark(store, format).expect("the store can be written");
}
