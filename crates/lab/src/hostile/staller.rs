use std::{collections::BTreeMap, time::Duration};

use tallyproof_protocol::{
    Datagram, Outbox, Relay, Time,
    wire::{Kind, Up},
};
use tallyproof_sketch::{QueryId, Witness};

use super::{Conduct, Insider, frame_of_kind, insider::QUERY_LIFETIME, witnesses};

/// Just short of the lull after which a querier stops waiting.
const DRIP: Duration = Duration::from_millis(18);

/// Looks alive to all who might make up for it, and then lets witnesses up one at a time, in the
/// hope that the querier waits for as long as news keeps coming.
#[derive(Default)]
pub struct Staller {
    held: BTreeMap<QueryId, Held>,
    drip_at: Option<Time>,
}

#[derive(Default)]
struct Held {
    witnesses: Vec<Witness>,
    sent: usize,
}

impl Conduct for Staller {
    fn report(&mut self, _: &mut Insider, now: Time, up: Up, _: Datagram<'_>, _: &mut Outbox) {
        let held = &mut self.held.entry(up.query).or_default().witnesses;
        for witness in witnesses(&up) {
            if !held.contains(witness) {
                held.push(*witness);
            }
        }
        self.drip_at.get_or_insert(now + DRIP);
    }

    /// Of the agents it asks only the scouts, who would otherwise tell the other paths to cover.
    fn send(&mut self, _: &mut Insider, _: Time, datagram: Datagram<'_>, out: &mut Outbox) {
        let ask = frame_of_kind(datagram.bytes, Kind::Ask).and_then(|frame| frame.ask());
        if ask.is_none_or(|(ask, _)| ask.scout) {
            out.push(datagram.to, datagram.bytes, datagram.copies);
        }
    }

    fn wake(&mut self, me: &mut Insider, _: &Relay, now: Time, out: &mut Outbox) {
        self.drip_at = None;
        self.held.retain(|&id, held| {
            let query = me.query(id).filter(|query| now - query.first_seen_at < QUERY_LIFETIME);
            let Some(query) = query else { return false };
            // The last one is never sent.
            if held.sent + 1 < held.witnesses.len() {
                me.send_up(query, me.news(query, vec![held.witnesses[held.sent]], Vec::new()), out);
                (held.sent, self.drip_at) = (held.sent + 1, Some(now + DRIP));
            }
            true
        });
    }

    fn wake_at(&self) -> Option<Time> {
        self.drip_at
    }
}
