use rand::RngExt;
use tallyproof_protocol::{
    Datagram, Outbox, Time,
    wire::{Frame, Kind, ToAgent},
};

use super::{Behaviour, CompromisedRelay};

/// Serves every sweep honestly, and lets no genuine piece of content through.
pub enum Starver {
    Withholding,
    Altering,
}

impl Behaviour for Starver {
    fn send(&mut self, me: &mut CompromisedRelay, _: Time, sent: Datagram<'_>, out: &mut Outbox) {
        let is_piece = |it: &Frame<'_>| {
            it.kind == Kind::ToAgent && matches!(it.peek(), Some(ToAgent::Piece { .. }))
        };
        match (Frame::parse(sent.bytes).filter(is_piece), self) {
            (None, _) => out.push(sent.to, sent.bytes, sent.copies),
            (Some(_), Self::Withholding) => {}
            (Some(frame), Self::Altering) => {
                let mut bytes = sent.bytes.to_vec();
                bytes[sent.bytes.len() - me.rng.random_range(1..=frame.sweep.len())] ^= 1;
                out.push(sent.to, &bytes, sent.copies);
            }
        }
    }
}
