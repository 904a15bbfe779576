use tallyproof_protocol::{
    Datagram, Outbox, Time,
    wire::{News, Up},
};
use tallyproof_sketch::QueryId;

use super::{Conduct, Insider, Sighting};

/// Sends its inventions as soon as a wave arrives, ahead of any real witness, and nothing else.
#[derive(Default)]
pub struct Forger {
    latest: Option<(QueryId, News)>,
}

impl Conduct for Forger {
    fn on_wave(&mut self, me: &mut Insider, _: Time, query: &Sighting, out: &mut Outbox) {
        self.latest.take_if(|(id, _)| *id != query.id());
        let (_, lie) = self.latest.get_or_insert_with(|| {
            let witnesses = me.invent(query);
            (query.id(), me.news(query, witnesses, Vec::new()))
        });
        me.send_up(query, lie.clone(), out);
    }

    fn report(&mut self, _: &mut Insider, _: Time, _: Up, _: Datagram<'_>, _: &mut Outbox) {}
}
