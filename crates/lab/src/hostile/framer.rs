use rand::seq::IndexedRandom;
use tallyproof_protocol::{
    Bulletin, Datagram, Outbox, Signable, Time,
    wire::{Down, Kind, News, Up},
};
use tallyproof_registry::RelayId;
use tallyproof_sketch::{QueryId, Report};

use super::{Conduct, Insider, Sighting, insider::COPIES};

/// Does its job, and tries every way that it has of getting an honest relay named.
#[derive(Default)]
pub struct Framer {
    /// A child's real report, from the last query that had one.
    kept: Option<(QueryId, Report)>,
}

impl Conduct for Framer {
    /// Invents a forged report in a victim's name, and offers it in every guise.
    fn on_wave(&mut self, me: &mut Insider, _: Time, query: &Sighting, out: &mut Outbox) {
        let victims = victims(me);
        let Some(&victim) = victims.choose(&mut me.rng) else { return };
        let witnesses = me.invent(query);
        let report = Report::sign(&me.key, &query.digest, victim, witnesses);
        me.send_up(query, News::Accusation(report.clone()), out);

        let news = News::Report { report, heard: Vec::new() };
        me.send_up(query, news.clone(), out);
        let up = Up { query: query.id(), news };
        for parent in me.parents(query) {
            out.write(parent.address, COPIES, |buffer| {
                parent.key.write(buffer, Kind::FromChild, victim.0, &up);
            });
        }

        let quarantined = victims.sample(&mut me.rng, 64).copied().collect();
        let bulletin = Bulletin { registry_version: 0, quarantine_epoch: u64::MAX, quarantined };
        let bulletin = Down::Bulletin(bulletin.signed(&me.key));
        for child in &me.children {
            out.write(child.address, 1, |buffer| {
                child.key.write(buffer, Kind::FromParent, me.chart.relay.0, &bulletin);
            });
        }
    }

    /// Accuses a child with its own signature: on the report as it is, with a witness spoiled, and
    /// on a report of an earlier query, whose witnesses are all invalid in this one.
    fn on_news_from_child(&mut self, me: &mut Insider, up: Up, out: &mut Outbox) {
        let (News::Report { report, .. }, Some(query)) = (up.news, me.query(up.query)) else {
            return;
        };
        if report.witnesses.is_empty() || self.kept.as_ref().is_some_and(|(id, _)| *id == up.query)
        {
            return;
        }
        let mut spoiled = report.clone();
        spoiled.witnesses[0].seal.0[0] ^= 1;
        let stale = self.kept.replace((up.query, report.clone())).map(|(_, stale)| stale);
        for accused in stale.into_iter().chain([spoiled, report]) {
            me.send_up(query, News::Accusation(accused), out);
        }
    }

    /// Denies having heard from anyone, so that the relays below look like droppers.
    fn report(
        &mut self,
        me: &mut Insider,
        _: Time,
        mut up: Up,
        it: Datagram<'_>,
        out: &mut Outbox,
    ) {
        if let News::Report { heard, .. } = &mut up.news {
            heard.clear();
        }
        me.send_instead(it, &up, out);
    }
}

/// Every other relay that it knows of.
fn victims(me: &Insider) -> Vec<RelayId> {
    let chart = &me.chart;
    (chart.relays_below.iter().map(|&(relay, _)| relay))
        .chain(chart.parents.iter().map(|parent| parent.relay))
        .chain(chart.stores.iter().flat_map(|store| store.relays.iter().copied()))
        .filter(|&relay| relay != chart.relay)
        .collect()
}
