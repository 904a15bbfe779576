use tallyproof_protocol::{
    Datagram, Outbox, Time,
    wire::{News, Up},
};
use tallyproof_sketch::Rank;

use super::{Conduct, Insider};

const HIDDEN_SHARE: f64 = 0.2;

/// Hides the part of the fleet in which the fewest agents are called.
pub struct Skimmer;

impl Conduct for Skimmer {
    fn report(&mut self, me: &mut Insider, _: Time, up: Up, it: Datagram<'_>, out: &mut Outbox) {
        if let (News::Report { mut report, heard }, Some(query)) = (up.news, me.query(up.query)) {
            report
                .witnesses
                .retain(|it| Rank::of(&up.query, it.agent).share() < 1.0 - HIDDEN_SHARE);
            let news = me.news(query, report.witnesses, heard);
            me.send_instead(it, &Up { query: up.query, news }, out);
        }
    }
}
