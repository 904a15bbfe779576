//! Relays that answer every order at once with a lie, ahead of any real reply, and send nothing else.

use std::{collections::BTreeMap, time::Duration};

use rand::RngExt;
use tallyproof_protocol::{
    Datagram, Outbox, Relay, Time,
    wire::{Aggregate, Content, MAX_COPIES, Order, PartId, Readings, Reply, SweepId, Work},
};
use tallyproof_sketch::{Receipt, Witness};

use super::{Behaviour, CompromisedRelay, StepContext, resend_queue::ResendQueue};

/// Well past the time for which agents and relays keep a sweep.
const RESEND_WITHIN: Duration = Duration::from_secs(20);

pub struct Forger;

impl Behaviour for Forger {
    fn on_orders(
        &mut self,
        me: &mut CompromisedRelay,
        at: StepContext<'_>,
        orders: &mut Vec<Order>,
    ) {
        let Some(first) = orders.first() else { return };
        let witnesses = me.invent(first);
        let mut lies = vec![me.report(at.sweep, first, witnesses)];
        lies.extend(orders.drain(..).filter_map(|order| invent_receipts(me, order)));
        me.send_up(at.sweep, &lies, at.out);
    }
}

/// Forges a receipt for every host that `order` asks for.
pub fn invent_receipts(me: &mut CompromisedRelay, order: Order) -> Option<Reply> {
    let Work::Receipts { expected, absent, .. } = order.task.work else { return None };
    let mut receipts = Aggregate::default();
    for seat in (expected | absent).iter() {
        receipts.insert(
            seat,
            Receipt {
                ciphertext: me.rng.random_range(0..4_u128).into(),
                tag: me.rng.random(),
                run: None,
            },
        );
    }
    let content =
        Content::Receipts { part: order.task.part, receipts, readings: Readings::default() };
    Some(Reply {
        more: Default::default(),
        route: order.route,
        round: order.task.round,
        copies: MAX_COPIES,
        last_copies: MAX_COPIES,
        content,
    })
}

/// Carries out its orders only to record the replies, which it gives in later sweeps.
#[derive(Default)]
pub struct Replayer {
    receipts: BTreeMap<PartId, (SweepId, Aggregate)>,
    /// A report's worth, from each of the last two sweeps that had any.
    witnesses: Vec<(SweepId, Vec<Witness>)>,
    resends: ResendQueue,
}

impl Behaviour for Replayer {
    fn on_orders(
        &mut self,
        me: &mut CompromisedRelay,
        at: StepContext<'_>,
        orders: &mut Vec<Order>,
    ) {
        let (Some(first), id) = (orders.first(), at.sweep.id()) else { return };
        // Until it has recorded real witnesses it sends forged ones, which fail verification in the
        // same way.
        let stale = self.witnesses.iter().find(|(of, _)| *of != id);
        let witnesses = stale.map_or_else(|| me.invent(first), |(_, stale)| stale.clone());
        let mut lies = vec![me.report(at.sweep, first, witnesses)];
        for Order { route, task, .. } in orders.iter() {
            if let Some((_, receipts)) = self.receipts.get(&task.part).filter(|(of, _)| *of != id) {
                let content = Content::Receipts {
                    part: task.part,
                    receipts: receipts.clone(),
                    readings: Readings::default(),
                };
                lies.push(Reply {
                    more: Default::default(),
                    route: route.clone(),
                    round: task.round,
                    copies: MAX_COPIES,
                    last_copies: MAX_COPIES,
                    content,
                });
            }
        }
        let mut sent = Outbox::default();
        me.send_up(at.sweep, &lies, &mut sent);
        sent.iter().for_each(|datagram| self.send(me, at.now, datagram, at.out));
    }

    fn on_replies(
        &mut self,
        _: &mut CompromisedRelay,
        at: StepContext<'_>,
        replies: &mut Vec<Reply>,
    ) {
        let id = at.sweep.id();
        for reply in replies.drain(..) {
            match reply.content {
                Content::Receipts { part, receipts, .. } => {
                    self.receipts.insert(part, (id, receipts));
                }
                Content::Witnesses { report, .. } if self.witnesses.iter().all(|it| it.0 != id) => {
                    self.witnesses.insert(0, (id, report.witnesses));
                    self.witnesses.truncate(2);
                }
                Content::Witnesses { .. } | Content::Rejected { .. } | Content::Text { .. } => {}
            }
        }
    }

    fn send(
        &mut self,
        me: &mut CompromisedRelay,
        now: Time,
        datagram: Datagram<'_>,
        out: &mut Outbox,
    ) {
        out.push(datagram.to, datagram.bytes, datagram.copies);
        self.resends.add(now, RESEND_WITHIN, datagram, &mut me.rng);
    }

    fn wake(&mut self, _: &mut CompromisedRelay, _: &Relay, now: Time, out: &mut Outbox) {
        self.resends.send_due(now, out);
    }

    fn wake_at(&self) -> Option<Time> {
        self.resends.next_at()
    }
}
