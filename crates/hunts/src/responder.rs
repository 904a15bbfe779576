//! A host's side of the direct path. It has no timers: the querier asks again for whatever is lost.

use std::net::SocketAddr;

use sha2::{Digest, Sha256};
use tallyproof_protocol::Outbox;
use tallyproof_protocol::wire::{Frame, Kind, MAX_COPIES};
use tallyproof_registry::Bytes;

use crate::evaluate::{Answerer, Compiler, answer};
use crate::messages::{FIRST_PIECES, PIECE_BYTES, PIECES_AT_ONCE, Piece, ReplyId, Request, Want};

/// A request of a collector before these can be replayed, which costs the host an evaluation.
const COLLECTORS_REMEMBERED: usize = 16;

#[derive(Default)]
pub struct Responder {
    /// The latest request of each collector, so that copies and recordings cost nothing.
    latest: Vec<(u32, u64)>,
    /// The last reply, if it has several pieces.
    kept: Option<(ReplyId, Box<[u8]>)>,
}

impl Responder {
    /// Whether a datagram is for [`Self::receive`], and not for the agent itself.
    pub fn takes(datagram: &[u8]) -> bool {
        Frame::parse(datagram).is_some_and(|it| it.kind == Kind::HuntRequest)
    }

    /// Returns `None` if the datagram was ignored.
    pub fn receive(
        &mut self,
        (from, datagram): (SocketAddr, &[u8]),
        host: Answerer<'_>,
        compiler: &mut Compiler,
        out: &mut Outbox,
    ) -> Option<()> {
        let frame = Frame::parse(datagram).filter(|it| it.kind == Kind::HuntRequest)?;
        let key = host.agent.direct_key(from, frame)?;
        let Request { collector, sent_ms, copies, want } = key.open_secret(frame)?;
        self.note(collector, sent_ms)?;
        let asks = match want {
            Want::Answers(ref asks) => Some(&asks[..]),
            Want::Pieces { reply, .. } if self.kept.as_ref().is_some_and(|it| it.0 == reply) => {
                None
            }
            // An empty reply makes the querier begin again.
            Want::Pieces { .. } => Some(&[][..]),
        };
        if let Some(asks) = asks {
            let bytes = answer(host, compiler, asks);
            self.kept = Some((Bytes::truncated(&Sha256::digest(&bytes)).0, bytes.into()));
        }
        let indexes = match (asks, &want) {
            (None, Want::Pieces { indexes, .. }) => indexes.clone(),
            _ => Vec::from_iter(0..FIRST_PIECES),
        };
        let (reply, bytes) = self.kept.as_ref()?;
        let count = bytes.len().div_ceil(PIECE_BYTES) as u16;
        let copies = if count == 1 { copies.clamp(1, MAX_COPIES) } else { 1 };
        for index in indexes.into_iter().take(PIECES_AT_ONCE) {
            let Some(bytes) = bytes.chunks(PIECE_BYTES).nth(index.into()) else { continue };
            let piece =
                Piece { echo_ms: sent_ms, reply: *reply, index, count, bytes: bytes.into() };
            out.write(from, copies, |to| key.write_secret(to, Kind::HuntReply, frame.id, &piece));
        }
        self.kept.take_if(|_| count == 1);
        Some(())
    }

    /// `None` unless this is the collector's latest request.
    fn note(&mut self, collector: u32, sent_ms: u64) -> Option<()> {
        self.latest.iter().all(|it| it.0 != collector || it.1 < sent_ms).then_some(())?;
        self.latest.retain(|it| it.0 != collector);
        self.latest.reserve_exact(1);
        self.latest.insert(0, (collector, sent_ms));
        self.latest.truncate(COLLECTORS_REMEMBERED);
        Some(())
    }
}
