//! A sweep on its way through a relay.

use std::collections::{BTreeMap, HashSet};

use tallyproof_registry::{RelayId, RelayView, StoreId, verify_each};
use tallyproof_sketch::{Digest, PerWitness, Report};

use super::{
    excess::Excess,
    job::Job,
    neighbours::{Above, Link, Neighbours},
    teams::Team,
};
use crate::{
    Outbox, Time,
    replay_window::is_same_run,
    tuning::TUNING,
    wire::{
        Content, Down, Kind, LinkKey, MAX_COPIES, Mac, Order, Page, Reply, Route, SignedSweep, Up,
        WITNESSES_PER_REPORT, Work, split_to_fit,
    },
};

/// How long a relay holds a child's reply, so that later replies can share the datagram.
const COALESCE: std::time::Duration = std::time::Duration::from_millis(4);

pub struct RelayedSweep {
    pub signed: SignedSweep,
    /// The key that the relay shares with the queriers, under the fleet key that signed this sweep.
    pub order_key: LinkKey,
    /// The querier that a top relay obeys in this sweep, and how many takeovers had led to it.
    sweeper: (Above, u8),
    /// The most takeovers that any order for this relay's own jobs has shown.
    pub takeovers: u8,
    pub arrived_at: Time,
    pub jobs: Vec<Job>,
    /// Those of each store that has had a job.
    pub teams: BTreeMap<StoreId, Vec<Team>>,
    /// Whether any host has replied. None does if the sweep is an old one that they have all seen.
    pub is_answered: bool,
    /// Whether it followed so many unanswered sweeps that it may be a recording.
    pub is_doubted: bool,
    /// Whether the sweep of highest rank says that it is over. It then asks only as repeats do.
    pub is_past: bool,
    /// Whether a later sweep of its own run does, which no restore can make untrue.
    pub has_ended: bool,
    /// How many its jobs have sent to hosts.
    pub requests: usize,
    /// The MACs of the orders accepted from each parent. `seen` has the MACs of the children's
    /// datagrams. Both serve to drop duplicates.
    pub orders: BTreeMap<Above, HashSet<Mac>>,
    pub seen: HashSet<Mac>,
    /// The reports whose signatures were valid. A child sends one again for each order that lacks it.
    verified: HashSet<blake3::Hash>,
    /// The rejected reports that have gone up. Only a querier can tell which of them name anybody.
    rejected: HashSet<(Route, blake3::Hash)>,
    /// By child, when it may next be sent pages. One that has replied has them.
    pages_at: BTreeMap<RelayId, Time>,
    /// By child, and by the parent or querier whose orders they were.
    quotas: BTreeMap<(RelayId, Above), Quota>,
    /// Replies that are waiting to go up, by the parent or querier that they are for.
    replies: BTreeMap<Above, Vec<Reply>>,
    pub send_at: Option<Time>,
    /// No job is due before this.
    pub jobs_at: Option<Time>,
}

/// How many more replies a child may send towards one parent, as granted by that parent's orders. A
/// child that floods uses up only its own quota, and not a sibling's or this relay's.
#[derive(Default)]
struct Quota {
    replies: usize,
    /// Each report costs a signature check, so reports have a quota of their own.
    reports: usize,
    excess: Excess,
}

impl RelayedSweep {
    pub fn new(now: Time, signed: SignedSweep, order_key: LinkKey) -> Self {
        let (jobs, orders, seen, verified, rejected, quotas, replies) = Default::default();
        Self {
            is_past: false,
            has_ended: false,
            pages_at: BTreeMap::new(),
            sweeper: (first_sweeper(&signed), 0),
            takeovers: 0,
            signed,
            order_key,
            arrived_at: now,
            jobs,
            teams: BTreeMap::new(),
            is_answered: false,
            is_doubted: false,
            requests: 0,
            orders,
            seen,
            verified,
            rejected,
            quotas,
            replies,
            send_at: None,
            jobs_at: None,
        }
    }

    /// Higher for a newer sweep. A restore may lower the term, which the next version outranks.
    pub fn rank(&self) -> (u32, u32, u32) {
        let sweep = &self.signed.sweep;
        (sweep.registry_version, sweep.term, sweep.serial.number)
    }

    /// Whether this had ended before `newest` began, or else is of a deposed sweeper, and was not resumed.
    pub fn is_over_by(&self, newest: &Self) -> bool {
        let (own, newest) = (&self.signed.sweep, &newest.signed);
        own.term.saturating_add(self.takeovers.into()) < newest.sweep.term
            || own.term > newest.sweep.term
            || self.has_ended_by(newest)
    }

    fn has_ended_by(&self, later: &SignedSweep) -> bool {
        let (own, later) = (self.signed.sweep.serial, &later.sweep);
        is_same_run(own, later.serial)
            && later.serial.number.saturating_sub(own.number) > later.open_behind.into()
    }

    /// Drops the work that only its answers could use, if `later` shows that those have been given. Receipts
    /// may still reach their late records.
    pub fn heed(&mut self, later: &SignedSweep) {
        self.has_ended |= self.has_ended_by(later);
        // A successor may resume a sweep that it does not know to be over.
        if self.has_ended && self.takeovers == 0 {
            self.jobs.retain(Job::is_for_receipts);
        }
    }

    /// Whether an order can still be of use.
    pub fn needs(&self, Order { task, .. }: &Order) -> bool {
        !self.has_ended || task.takeovers() > 0 || matches!(task.work, Work::Receipts { .. })
    }

    /// Whose orders these count as. A successor's count as the first sweeper's, and end those of all before it.
    pub fn obey(&mut self, sender: Above, orders: &[Order]) -> Option<Above> {
        let (Above::Querier(_), Some(order)) = (sender, orders.first()) else {
            return Some(sender);
        };
        if order.task.takeovers() > self.sweeper.1 {
            self.sweeper = (sender, order.task.takeovers());
        }
        (sender == self.sweeper.0).then(|| first_sweeper(&self.signed))
    }

    /// Keeps only what it takes to pass up late receipts. `None` if none can come this way.
    pub fn into_listener(mut self) -> Option<Self> {
        self.jobs.retain_mut(Job::stop_asking);
        (self.orders, self.seen, self.verified, self.teams) = Default::default();
        self.set_timer();
        Some(self).filter(|it| !it.is_doubted && (!it.jobs.is_empty() || !it.quotas.is_empty()))
    }

    /// Call it whenever a job has changed.
    pub fn set_timer(&mut self) {
        self.jobs_at = self.jobs.iter().filter_map(Job::wake_at).min();
    }

    /// Passes each order to the next relay on its route.
    pub fn pass_down(
        &mut self,
        now: Time,
        (above, own): (Above, RelayId),
        mut orders: Vec<Order>,
        links: &Neighbours,
        out: &mut Outbox,
    ) {
        let next = |order: &Order| order.route.iter().copied().skip_while(|&it| it != own).nth(1);
        orders.sort_by_key(next);
        for orders in orders.chunk_by(|a, b| next(a) == next(b)) {
            let Some(child) = next(&orders[0]).and_then(|child| links.child(child)) else {
                continue;
            };
            let quota = self.quotas.entry((RelayId(child.id), above)).or_default();
            orders.iter().for_each(|order| quota.grant(&order.task.work));
            self.send_pages(now, own, child, out);
            for orders in split_to_fit(orders, self.signed.bytes.len()) {
                let message = Down::Orders { sweep: self.signed.id(), orders: orders.into() };
                out.write(
                    child.address,
                    copies(orders.iter().map(|it| it.task.copies)),
                    |buffer| {
                        child.key.write(
                            buffer,
                            Kind::FromParent,
                            own.0,
                            &message,
                            &self.signed.bytes,
                        );
                    },
                );
            }
        }
    }

    /// A child that has nothing to report never shows that it has them, so the pauses grow, and it
    /// gets only half as many again.
    fn send_pages(
        &mut self,
        now: Time,
        own: RelayId,
        child: &Link,
        out: &mut Outbox,
    ) -> Option<()> {
        let all = Page::to_send(self.signed.imprint()?.needed(), TUNING.copies);
        let count =
            if self.pages_at.contains_key(&RelayId(child.id)) { all.div_ceil(2) } else { all };
        let due_at = self.pages_at.entry(RelayId(child.id)).or_default();
        (*due_at <= now).then_some(())?;
        *due_at = now + (now - self.arrived_at).max(TUNING.longest_pause);
        for page in self.signed.draw_pages((own, now), count).map(Down::Page) {
            out.write(child.address, 1, |buffer| {
                child.key.write(buffer, Kind::FromParent, own.0, &page, &[]);
            });
        }
        Some(())
    }

    pub fn has_ordered(&self, child: RelayId) -> bool {
        let all = (child, Above::Querier(0))..=(child, Above::Parent(u32::MAX));
        self.quotas.range(all).next().is_some()
    }

    /// Queues a child's replies, except those that have a wrong route, or are over its quota and show no
    /// forgery. Returns whether there were any.
    ///
    /// A report must carry the signature of the relay that made it. An invalid witness in the
    /// report then convicts that relay, and not the relays that forwarded it. Any other report goes
    /// up as rejected.
    pub fn pass_up(
        &mut self,
        now: Time,
        child: RelayId,
        mut replies: Vec<Reply>,
        view: &RelayView,
    ) -> bool {
        self.pages_at.entry(child).and_modify(|it| *it = Time::NEVER);
        replies.retain(|reply| self.admit(child, reply, view).is_some());
        let is_verified = |verified: &HashSet<_>, reply: &Reply| match &reply.content {
            Content::Receipts { .. } | Content::Rejected { .. } | Content::Text { .. } => true,
            Content::Witnesses { query, report } => verified.contains(&fingerprint(query, report)),
        };
        let claim = |reply: &Reply| {
            let Content::Witnesses { query, report } = &reply.content else { return None };
            self.signed.extent().is_none_or(|it| it.covers(report)).then_some(())?;
            let digest = digests(query, &self.signed)?;
            let text = report.signed_bytes(&digest, |it| view.agent_key(it))?;
            let claim = (view.relay_key(report.relay)?, text, report.signature);
            Some((fingerprint(query, report), claim))
        };
        let new = replies.iter().filter(|it| !is_verified(&self.verified, it));
        let (new, claims): (Vec<_>, Vec<_>) = new.filter_map(claim).unzip();
        let valid = new.into_iter().zip(verify_each(&claims)).filter(|it| it.1);
        self.verified.extend(valid.map(|it| it.0));
        replies.retain_mut(|reply| {
            if let Content::Witnesses { query, report } = &reply.content
                && !is_verified(&self.verified, reply)
            {
                reply.content = Content::Rejected { query: query.clone(), report: report.clone() };
                while reply.route.pop().is_some_and(|last| last != child) {}
                reply.route.push(child);
            }
            let Content::Rejected { query, report } = &reply.content else { return true };
            self.rejected.insert((reply.route.clone(), fingerprint(query, report)))
        });

        let has_any = !replies.is_empty();
        for reply in replies {
            self.queue(view.relay, reply);
            self.send_at.get_or_insert(now + COALESCE);
        }
        has_any
    }

    /// Charges a reply to the child's quota, and checks its route.
    fn admit(&mut self, child: RelayId, reply: &Reply, view: &RelayView) -> Option<()> {
        let quota = self.quotas.get_mut(&(child, self.above(view.relay, &reply.route)?))?;
        let spend = |left: &mut usize| left.checked_sub(1).map(|it| *left = it).is_some();
        let is_within = spend(&mut quota.replies);
        reply.route.windows(2).any(|hop| hop == [view.relay, child]).then_some(())?;
        match &reply.content {
            Content::Receipts { .. } | Content::Text { .. } => is_within,
            Content::Witnesses { query, report } => {
                (reply.route.last() == Some(&report.relay)).then_some(())?;
                is_within && spend(&mut quota.reports) || {
                    let id = Some(fingerprint(query, report))
                        .filter(|it| !self.verified.contains(it))?;
                    let digest = digests(query, &self.signed)?;
                    quota.excess.passes_forgery((query, &digest), (report, id), view)
                }
            }
            Content::Rejected { .. } => {
                // No relay rejects a report of its own.
                (reply.route.last() != Some(&child)).then_some(())?;
                is_within && spend(&mut quota.reports) || quota.excess.passes_rejection()
            }
        }
        .then_some(())
    }

    /// Queues the replies of this relay's own jobs.
    pub fn report(&mut self, now: Time, own: RelayId, replies: Vec<Reply>) {
        for reply in replies {
            self.queue(own, reply);
            self.send_at = Some(now);
        }
    }

    pub fn send_up(&mut self, own: RelayId, links: &Neighbours, out: &mut Outbox) {
        self.send_at = None;
        let asked = |it: &Reply| if it.route[0] == own { it.last_copies } else { it.copies };
        for (above, mut replies) in std::mem::take(&mut self.replies) {
            let above = if let Above::Querier(_) = above { self.sweeper.0 } else { above };
            let Some(link) = links.above(above) else { continue };
            let key = if let Above::Querier(_) = above { self.order_key } else { link.key };
            replies.sort_by_key(asked);
            let alike = replies.chunk_by(|a, b| asked(a) == asked(b));
            for replies in alike.flat_map(|it| split_to_fit(it, 0)) {
                let message = Up { sweep: self.signed.id(), replies: replies.into() };
                out.write(link.address, copies(replies.iter().map(asked)), |buffer| {
                    key.write(buffer, Kind::FromChild, own.0, &message, &[]);
                });
            }
        }
    }

    /// The parent before `own` on a route, or the querier if it is the first.
    pub fn above(&self, own: RelayId, route: &Route) -> Option<Above> {
        Some(match route.iter().position(|&relay| relay == own)?.checked_sub(1) {
            Some(before) => Above::Parent(route[before].0),
            None => first_sweeper(&self.signed),
        })
    }

    fn queue(&mut self, own: RelayId, reply: Reply) {
        if let Some(above) = self.above(own, &reply.route) {
            self.replies.entry(above).or_default().push(reply);
        }
    }
}

fn first_sweeper(signed: &SignedSweep) -> Above {
    Above::Querier(signed.sweep.serial.querier.0.into())
}

impl Quota {
    /// Each host may be reported as news, and again in reply to the order. One more report is
    /// allowed, so that an invented report reaches the querier and convicts its author.
    fn grant(&mut self, work: &Work) {
        let (receipts, witnesses) = match work {
            Work::Receipts { expected, absent, .. } => ((*expected | *absent).len(), 0),
            Work::Texts(all) => (all.iter().map(|it| it.1.queries.len()).sum(), 0),
            Work::Witnesses(all) => (0, all.iter().map(|it| it.1.queries.len()).sum()),
        };
        self.reports += 2 * witnesses + 1;
        self.replies += 2 * (receipts + witnesses) + 1;
    }
}

/// `None` if one of the queries is not in the sweep, or there are more than a report has witnesses.
fn digests(query: &PerWitness<u8>, sweep: &SignedSweep) -> Option<PerWitness<Digest>> {
    (query.later.len() < WITNESSES_PER_REPORT).then_some(())?;
    query.try_map(|it| Some(sweep.query(it)?.digest()))
}

fn fingerprint(query: &PerWitness<u8>, report: &Report) -> blake3::Hash {
    blake3::hash(&postcard::to_stdvec(&(query, report)).expect("a report always encodes"))
}

/// A datagram is sent as many times as the least that any item in it asks for.
fn copies(asked: impl Iterator<Item = u8>) -> u8 {
    asked.min().unwrap_or(1).clamp(1, MAX_COPIES)
}
