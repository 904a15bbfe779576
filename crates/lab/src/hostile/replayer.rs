use std::{collections::BTreeMap, time::Duration};

use tallyproof_protocol::{
    Datagram, Outbox, Relay, Time,
    wire::{Up, WITNESSES_PER_REPORT},
};
use tallyproof_registry::AgentId;
use tallyproof_sketch::{QueryId, Rank, Witness};

use super::{Conduct, Insider, Sighting, echoes::Echoes, witnesses};

const MAX_WITNESSES: usize = 4096;

/// Well past the time for which agents and relays keep a query.
const ECHO_WITHIN: Duration = Duration::from_secs(20);

/// Answers each query with the old witnesses that rank lowest in it.
#[derive(Default)]
pub struct Replayer {
    recorded: BTreeMap<AgentId, (QueryId, Witness)>,
    echoes: Echoes,
}

impl Conduct for Replayer {
    fn on_wave(&mut self, me: &mut Insider, _: Time, query: &Sighting, out: &mut Outbox) {
        let earlier = self.recorded.values().filter(|(id, _)| *id != query.id());
        let mut stale: Vec<_> = earlier.map(|&(_, witness)| witness).collect();
        stale.sort_by_cached_key(|witness| Rank::of(&query.id(), witness.agent));
        stale.truncate(WITNESSES_PER_REPORT);
        // Until it has recorded some it makes do with inventions, which no verifier can tell apart.
        if stale.is_empty() {
            stale = me.invent(query);
        }
        me.send_up(query, me.news(query, stale, Vec::new()), out);
    }

    fn report(&mut self, me: &mut Insider, now: Time, up: Up, it: Datagram<'_>, _: &mut Outbox) {
        for witness in witnesses(&up).iter().take(MAX_WITNESSES - self.recorded.len()) {
            self.recorded.entry(witness.agent).or_insert((up.query, *witness));
        }
        self.echoes.add(now, ECHO_WITHIN, it, &mut me.rng);
    }

    fn send(&mut self, me: &mut Insider, now: Time, datagram: Datagram<'_>, out: &mut Outbox) {
        out.push(datagram.to, datagram.bytes, datagram.copies);
        self.echoes.add(now, ECHO_WITHIN, datagram, &mut me.rng);
    }

    fn wake(&mut self, _: &mut Insider, _: &Relay, now: Time, out: &mut Outbox) {
        self.echoes.send_due(now, out);
    }

    fn wake_at(&self) -> Option<Time> {
        self.echoes.next_at()
    }
}
