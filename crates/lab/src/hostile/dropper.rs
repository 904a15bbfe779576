use tallyproof_protocol::{Datagram, Outbox, Time, wire::Up};

use super::{Conduct, Insider, Sighting};

/// As many as fit a report that has no witnesses.
const RELAYS_PER_REPORT: usize = 220;

/// Passes no witness up. To muddy the trail, it vouches for itself and every relay below it.
pub struct Dropper;

impl Conduct for Dropper {
    fn on_wave(&mut self, me: &mut Insider, _: Time, query: &Sighting, out: &mut Outbox) {
        let relays: Vec<_> =
            me.chart.relays_below.iter().map(|&(relay, _)| relay).chain([me.chart.relay]).collect();
        for heard in relays.chunks(RELAYS_PER_REPORT) {
            me.send_up(query, me.news(query, Vec::new(), heard.to_vec()), out);
        }
    }

    fn report(&mut self, _: &mut Insider, _: Time, _: Up, _: Datagram<'_>, _: &mut Outbox) {}
}
