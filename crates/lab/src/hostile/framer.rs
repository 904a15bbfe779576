use rand::seq::IndexedRandom;
use tallyproof_protocol::wire::{Content, Kind, MAX_COPIES, Order, Reply, Route, SweepId, Up};
use tallyproof_registry::RelayId;

use super::{Behaviour, COPIES, CompromisedRelay, StepContext};

/// The framer drops the witnesses of one in this many of the relays below it.
const STARVED: u32 = 3;

/// A relay that mostly works, and tries every way that it has of getting an honest relay blamed.
///
/// A parent ignores a child after its first report with a false signature, so the framer varies
/// which lie it sends first.
#[derive(Default)]
pub struct Framer {
    /// A real report of a relay below, from the last sweep that had one.
    kept: Option<(SweepId, Reply)>,
    last_sweep: Option<SweepId>,
}

impl Behaviour for Framer {
    /// Invents a forged report in a victim's name, and sends it as its own and as the victim's.
    fn on_orders(
        &mut self,
        me: &mut CompromisedRelay,
        at: StepContext<'_>,
        orders: &mut Vec<Order>,
    ) {
        let id = at.sweep.id();
        let is_due = id.0[0].is_multiple_of(2) && self.last_sweep.replace(id) != Some(id);
        let Some(order) = orders.first().filter(|_| is_due) else { return };
        let Some(&victim) = victims(me).choose(&mut me.rng) else { return };
        let witnesses = me.invent(order);
        let report = me.sign(at.sweep, 0, victim, witnesses);
        let lie = |route: Route| {
            let content = Content::Witnesses { query: 0.into(), report: report.clone() };
            Reply {
                more: Default::default(),
                route,
                round: order.task.round,
                copies: MAX_COPIES,
                last_copies: MAX_COPIES,
                content,
            }
        };
        let own_route = me.route_to_here(&order.route);
        let (mut through_it, mut instead_of_it) = (own_route.clone(), own_route.clone());
        _ = through_it.try_push(victim);
        instead_of_it.pop();
        instead_of_it.push(victim);

        if let Some(parent) = me.link_up(at.sweep, &own_route) {
            let up = Up { sweep: id, replies: vec![lie(instead_of_it)].into() };
            for sender in [victim, me.view.relay] {
                at.out.write(parent.address, COPIES, |buffer| {
                    parent.key.write(buffer, Kind::FromChild, sender.0, &up, &[]);
                });
            }
        }
        me.send_up(at.sweep, &[lie(through_it)], at.out);
    }

    /// Sends a report with a victim's real signature: with a witness spoiled, for another query of
    /// the sweep, or from an earlier sweep, whose witnesses are all invalid in this one.
    fn on_replies(
        &mut self,
        me: &mut CompromisedRelay,
        at: StepContext<'_>,
        replies: &mut Vec<Reply>,
    ) {
        let signer = |reply: &Reply| match &reply.content {
            Content::Witnesses { report, .. } => {
                Some(report.relay).filter(|&it| it != me.view.relay)
            }
            Content::Receipts { .. } | Content::Rejected { .. } | Content::Text { .. } => None,
        };
        let (id, real) = (at.sweep.id(), replies.iter().find(|it| signer(it).is_some()).cloned());
        replies.retain(|reply| signer(reply).is_none_or(|relay| !relay.0.is_multiple_of(STARVED)));

        let Some(mut lie) = real.filter(|_| self.kept.as_ref().is_none_or(|(of, _)| *of != id))
        else {
            return;
        };
        let stale = self.kept.replace((id, lie.clone()));
        match (id.0[1] % 4, &mut lie.content, stale) {
            (0, Content::Witnesses { report, .. }, _) => {
                report.witnesses.iter_mut().for_each(|witness| witness.seal.hash.0[0] ^= 1);
            }
            (1, Content::Witnesses { query, .. }, _) => query.first ^= 1,
            (2, _, Some((_, stale))) => lie = stale,
            // Send no lie, so that the framer is still trusted and only the relays whose witnesses
            // it drops seem to fail.
            _ => return,
        }
        replies.push(lie);
    }
}

/// Every other relay that this relay knows of.
fn victims(me: &CompromisedRelay) -> Vec<RelayId> {
    let view = &me.view;
    (view.relays_below.iter().map(|&(relay, _)| relay))
        .chain(view.parents.iter().map(|parent| parent.relay))
        .chain(view.stores.iter().flat_map(|store| store.relays.iter().copied()))
        .filter(|&relay| relay != view.relay)
        .collect()
}
