//! The relay: passes the querier's orders down their routes, carries out those that end here, and
//! passes the replies back up. It holds no secret but its own key, and decides nothing.

mod budget;
mod departed;
mod elsewhere;
mod excess;
mod job;
mod loss;
mod neighbours;
mod paging;
mod receipts;
mod stores;
mod sweep;
mod teams;
mod texts;
mod turns;
mod witnesses;

use std::{collections::VecDeque, net::SocketAddr};

use tallyproof_registry::{AgentId, RelayId, RelayView, SecretKey};
use tallyproof_sketch::Serial;

pub(crate) use self::elsewhere::Elsewhere;
pub use self::stores::Contact;
pub(crate) use self::{
    budget::Budget,
    job::{Context, Job},
    stores::Part,
};
use self::{
    budget::{age, has_left_since},
    departed::Departed,
    neighbours::{Above, Neighbours},
    stores::{Hello, Stores},
    sweep::RelayedSweep,
    turns::Turns,
};
use crate::{
    Node, Outbox, Time,
    binder::{Binder, Due},
    content::{Client, Supply},
    replay_window::{ReplayWindow, is_same_run, least_needed},
    tuning::TUNING,
    wire::{
        Announcement, Down, Frame, FromAgent, Kind, Occupant, Order, PartId, Pong, SignedSweep,
        SweepId, Up, Work, fits,
    },
};

/// Exceeds the number of sweeps that five queriers can have open at once.
const MAX_SWEEPS: usize = 256;

/// Versions come at most once a second, and each is in use within a few.
const MAX_EARLIER_VIEWS: usize = 8;

/// Bounds what each parent can make a relay keep for one sweep.
const MAX_ORDERS: usize = 1 << 17;

/// After this many open sweeps that no host has answered, the next may be a recording.
const UNANSWERED_WHEN_DOUBTED: usize = 4;

pub struct Relay {
    key: SecretKey,
    view: RelayView,
    /// Views with other neighbours, oldest first, each with the version that replaced it. Queriers go
    /// on using a version for some seconds after the relays have the next.
    earlier: Vec<(RelayView, u32)>,
    is_removed: bool,
    neighbours: Neighbours,
    stores: Stores,
    departed: Departed,
    supply: Supply,
    /// Holds the datagrams of orders whose sweep lacks pages.
    binder: Binder<Above, Vec<u8>>,
    /// Oldest first.
    sweeps: VecDeque<RelayedSweep>,
    /// The sweeps that are over, and whose late receipts still go up. Oldest first.
    listening: VecDeque<RelayedSweep>,
    seen: ReplayWindow,
    /// The sweep that a host answered last. Recordings of other runs cast no doubt on its run.
    last_answered: Option<Serial>,
    turns: Turns,
    /// The newest versions of the registry that a querier has announced, and has used in a sweep.
    announced_version: u32,
    used_version: u32,
    /// Whether the agents still have to be told that the fleet's keys have changed.
    has_new_keys: bool,
    saw_unknown_key: bool,
    has_new_contact: bool,
    seed: u64,
}

impl Relay {
    /// `seed` must differ from that of the relay's earlier runs.
    pub fn new(key: SecretKey, view: RelayView, seed: u64) -> Self {
        let mut stores = Stores::default();
        stores.update(&view);
        Self {
            neighbours: Neighbours::new(&key, &view, &[]),
            earlier: Vec::new(),
            is_removed: false,
            key,
            view,
            stores,
            departed: Departed::default(),
            supply: Supply::new(seed),
            binder: Binder::default(),
            sweeps: VecDeque::new(),
            listening: VecDeque::new(),
            seen: ReplayWindow::default(),
            last_answered: None,
            turns: Turns::default(),
            announced_version: 0,
            used_version: 0,
            has_new_keys: false,
            saw_unknown_key: false,
            has_new_contact: false,
            seed,
        }
    }

    pub fn view(&self) -> &RelayView {
        &self.view
    }

    pub fn supply(&mut self) -> &mut Supply {
        &mut self.supply
    }

    pub fn update(&mut self, view: RelayView) {
        self.departed.note(&self.view, self.stores.contacts(), &view);
        self.stores.update(&view);
        self.has_new_keys |= view.keys().newest() != self.view.keys().newest();
        let old = std::mem::replace(&mut self.view, view);
        if (&old.parents, &old.children) != (&self.view.parents, &self.view.children) {
            self.earlier.drain(..self.earlier.len().saturating_sub(MAX_EARLIER_VIEWS - 1));
            self.earlier.push((old, self.view.version));
        }
        self.neighbours = Neighbours::new(&self.key, &self.view, &self.earlier);
    }

    /// A relay that has been removed answers no hellos, so that its agents ask for its successor.
    pub fn set_removed(&mut self, is_removed: bool) {
        self.is_removed = is_removed;
    }

    /// Whether it awaits so many replies that waking for each would cost more than reading them. A relay
    /// with children never rests, since all below it would wait.
    pub fn may_rest(&self) -> bool {
        let jobs = self.sweeps.iter().filter(|it| it.jobs_at.is_some()).flat_map(|it| &it.jobs);
        self.neighbours.children().is_empty()
            && jobs.map(|it| it.awaited).sum::<usize>() > TUNING.few_hosts
    }

    /// Forgets the views that the queriers have stopped using.
    fn forget_earlier(&mut self) {
        let oldest = self.sweeps.iter().map(|it| it.signed.sweep.registry_version).min();
        let before = self.earlier.len();
        self.earlier.retain(|&(_, replaced_by)| oldest < Some(replaced_by));
        if self.earlier.len() < before {
            self.neighbours = Neighbours::new(&self.key, &self.view, &self.earlier);
        }
    }

    /// Whether a datagram or sweep from above used an unknown key since the last call. Either it
    /// was forged, or this relay missed a key rotation and can no longer verify announcements.
    pub fn take_saw_unknown_key(&mut self) -> bool {
        std::mem::take(&mut self.saw_unknown_key)
    }

    /// The registry version that queriers have moved on to, if the relay view is behind it.
    pub fn wanted_version(&self) -> Option<u32> {
        Some(self.announced_version.max(self.used_version)).filter(|&it| it > self.view.version)
    }

    /// The agents' addresses, to be saved. Without them, a restarted relay must wait for each
    /// agent's next hello.
    pub fn contacts(&self) -> Vec<(AgentId, Contact)> {
        self.stores.contacts()
    }

    /// Whether a hello has changed [`Self::contacts`] since the last call.
    pub fn take_has_new_contact(&mut self) -> bool {
        std::mem::take(&mut self.has_new_contact)
    }

    pub fn restore(&mut self, contacts: Vec<(AgentId, Contact)>) {
        for (agent, contact) in contacts {
            if let Some((_, link)) = self.stores.link(agent) {
                link.derive_key(&self.key, &self.view);
                link.contact = Some(contact);
            }
        }
    }

    /// The record of which sweeps are over, to be saved. Without it, anyone could have a restarted
    /// relay spend its stores' budgets on old orders. Open sweeps are left out, so that they go on.
    pub fn replay_window(&self) -> Vec<u8> {
        let mut over = self.seen.clone();
        self.sweeps.iter().for_each(|open| over.unmark(open.signed.sweep.serial));
        over.to_bytes()
    }

    pub fn restore_replay_window(&mut self, saved: &[u8]) {
        self.seen = ReplayWindow::from_bytes(saved);
    }

    /// `whole` is the sweep that the datagram has waited for.
    fn take_down(
        &mut self,
        now: Time,
        frame: Frame<'_>,
        whole: Option<&SignedSweep>,
        out: &mut Outbox,
    ) -> Option<()> {
        self.neighbours.sender(frame)?;
        let message = self.neighbours.open_down(frame);
        self.saw_unknown_key |=
            message.is_none() && frame.kind == Kind::FromQuerier && self.view.parents.is_empty();
        match message? {
            Down::Orders { sweep, orders } => {
                let at = match find(&self.sweeps, sweep) {
                    Some(at) => at,
                    None => {
                        let signed = whole.cloned().or_else(|| self.read(now, sweep, frame))?;
                        self.seen.is_new(signed.sweep.serial).then_some(())?;
                        let (version, order) = (signed.sweep.registry_version, orders.first()?);
                        self.within_limit(now, frame, version, |it| it.open(now, signed, order))?
                    }
                };
                let sender = self.sweeps[at].obey(Above::of(frame), &orders)?;
                self.take_orders(now, at, sender, orders.into_owned(), out);
            }
            Down::Page(page) if find(&self.sweeps, page.sweep).is_some() => {}
            Down::Page(page) => self.binder.take(now, Above::of(frame), page),
            Down::Announcement(announcement) => {
                let version = announcement.registry_version;
                (version > self.announced_version).then_some(())?;
                self.within_limit(now, frame, version, |it| it.pass_on(announcement, out))?;
            }
            // Answer every copy of a ping with one pong. A replay then gains no amplification, and
            // the relay needs no state.
            Down::Ping(number) => {
                (frame.kind == Kind::FromQuerier).then_some(())?;
                let link = self.neighbours.sender(frame)?;
                out.write(link.address, 1, |buffer| {
                    link.key.write(buffer, Kind::Pong, self.view.relay.0, &Pong { number }, &[]);
                });
                return Some(());
            }
        }
        self.neighbours.sender(frame)?.last_mac = frame.mac;
        Some(())
    }

    /// The sweep that comes with some orders. They wait if it lacks pages.
    fn read(&mut self, now: Time, id: SweepId, frame: Frame<'_>) -> Option<SignedSweep> {
        let (above, Some(signed)) = (Above::of(frame), SignedSweep::parse(id, frame.sweep)) else {
            return self.binder.keep((Above::of(frame), id), frame.datagram.into()).and(None);
        };
        match signed.imprint() {
            Some(_) => self.binder.bind(now, (above, signed), (frame.datagram.into(), false)),
            None => Some(signed),
        }
    }

    /// Checks something that was signed in this version of the registry, unless too much that the
    /// sender has brought was false.
    fn within_limit<T>(
        &mut self,
        now: Time,
        frame: Frame<'_>,
        version: u32,
        check: impl FnOnce(&mut Self) -> Option<T>,
    ) -> Option<T> {
        let keys = self.view.keys();
        let is_current = keys.accepted().any(|it| it.key == keys.in_version(version).key);
        self.neighbours.sender(frame)?.checks.allows(now, is_current).then_some(())?;
        check(self).or_else(|| {
            self.neighbours.sender(frame)?.checks.note_failure(now, is_current);
            None
        })
    }

    /// Admits a new sweep. The MAC of an order for this relay also authenticates the sweep, and is
    /// much cheaper to check than the sweep's signature, so it is tried first.
    fn open(&mut self, now: Time, signed: SignedSweep, order: &Order) -> Option<usize> {
        let keys = || self.neighbours.order_keys.iter().copied();
        let vouching = keys().find(|(_, key)| order.is_authentic(key, &signed.digest));
        let found = vouching.or_else(|| keys().find(|(fleet_key, _)| signed.is_by(fleet_key)));
        self.saw_unknown_key |= found.is_none();
        let (_, order_key) = found?;
        self.seen.mark(signed.sweep.serial);
        self.used_version = self.used_version.max(signed.sweep.registry_version);
        while let Some(over) =
            self.sweeps.pop_front_if(|it| now - it.arrived_at >= TUNING.sweep_lifetime)
        {
            self.listening.extend(over.into_listener());
        }
        self.listening.retain(|it| now - it.arrived_at < TUNING.listen_for);
        if self.sweeps.len() >= MAX_SWEEPS
            && let Some(at) = least_needed(self.sweeps.iter().map(|it| it.signed.sweep.serial))
        {
            self.sweeps.remove(at);
        }
        let serial = signed.sweep.serial;
        self.sweeps.push_back(RelayedSweep::new(now, signed, order_key));
        self.mark_past();
        let is_of_run = |other| is_same_run(other, serial);
        let is_live = self.last_answered.is_some_and(is_of_run);
        let others = self.sweeps.iter().filter(|it| !is_live || is_of_run(it.signed.sweep.serial));
        let rivals = others.filter(|it| !it.is_past);
        let unanswered = rivals.filter(|it| !it.is_answered && !it.jobs.is_empty()).count();
        self.sweeps.back_mut()?.is_doubted = unanswered >= UNANSWERED_WHEN_DOUBTED;
        self.forget_earlier();
        Some(self.sweeps.len() - 1)
    }

    /// No sweep is refused for its age, so a wrong order costs time only while a store is short of it.
    fn mark_past(&mut self) -> Option<()> {
        let newest = self.sweeps.iter().max_by_key(|it| it.rank())?;
        let past = Vec::from_iter(self.sweeps.iter().map(|it| it.is_over_by(newest)));
        let latest = self.sweeps.back()?.signed.clone();
        for (it, is_past) in self.sweeps.iter_mut().zip(past) {
            it.is_past = is_past;
            it.heed(&latest);
        }
        Some(())
    }

    fn take_orders(
        &mut self,
        now: Time,
        at: usize,
        sender: Above,
        mut orders: Vec<Order>,
        out: &mut Outbox,
    ) {
        let (own, sweep) = (self.view.relay, &mut self.sweeps[at]);
        let ends_here = |order: &Order| order.route.last() == Some(&own);
        let needs_pass = |order: &Order| matches!(sender, Above::Parent(_)) && !ends_here(order);
        orders.retain_mut(|order| {
            sweep.above(own, &order.route) == Some(sender)
                && sweep.needs(order)
                && (!needs_pass(order) || order.take_pass(&sweep.order_key, &sweep.signed.digest))
        });
        let seen = sweep.orders.entry(sender).or_default();
        orders.retain(|order| {
            !seen.contains(&order.mac)
                && match ends_here(order) {
                    true => order.is_authentic(&sweep.order_key, &sweep.signed.digest),
                    false => seen.len() < MAX_ORDERS && fits(order, sweep.signed.bytes.len()),
                }
                && seen.insert(order.mac)
        });
        let (own_orders, others) = orders.into_iter().partition(ends_here);
        sweep.pass_down(now, (sender, own), others, &self.neighbours, out);
        own_orders.into_iter().for_each(|order| _ = self.carry_out(now, at, order));
    }

    /// Brings the part's job up to date. The querier still lacks what the order lists, so whatever
    /// the job has of that goes up again, over the order's route.
    fn carry_out(&mut self, now: Time, at: usize, order: Order) -> Option<()> {
        let (sweep, Order { route, mut task, more, .. }) = (&mut self.sweeps[at], order);
        if task.takeovers() > sweep.takeovers {
            (sweep.takeovers, sweep.is_past, sweep.has_ended) = (task.takeovers(), false, false);
        }
        if task.round == 0 {
            self.supply.give_way(now, task.part.store);
        }
        let store = task.part.store;
        let draw = || teams::draw(now, sweep.signed.id(), self.stores.parts_of(store));
        let teams = sweep.teams.entry(store).or_insert_with(draw);
        let (part, budget) = self.stores.part(task.part)?;
        if let Work::Witnesses(requests) = &mut task.work
            && let Some(occupants) = more.get::<Vec<Occupant>>(Order::OCCUPANTS)
        {
            let known = |seat| {
                let agent = part.link(seat)?.agent;
                Some(Occupant::new(agent, &self.view.agent_key(agent)?))
            };
            let mut occupants = occupants.into_iter();
            requests.retain(|it| occupants.next() == known(it.0));
        }
        let cx = Context {
            now,
            relay: self.view.relay,
            signer: Some((&self.key, &self.view)),
            sweep: &sweep.signed,
            part,
            budget,
        };
        let job = match sweep.jobs.iter().position(|job| job.is_for(&task)) {
            Some(known) => &mut sweep.jobs[known],
            None => sweep.jobs.push_mut(Job::new(&task, &cx).with_teams(teams)),
        };
        job.is_doubted = sweep.is_doubted;
        let replies = job.take_order(route, task, &cx);
        sweep.report(now, self.view.relay, replies);
        sweep.set_timer();
        Some(())
    }

    fn pass_on(&mut self, announcement: Announcement, out: &mut Outbox) -> Option<()> {
        self.neighbours.order_keys.iter().find(|(fleet_key, _)| announcement.is_by(fleet_key))?;
        self.announced_version = announcement.registry_version;
        let message = Down::Announcement(announcement);
        for child in self.neighbours.children() {
            out.write(child.address, TUNING.copies, |buffer| {
                child.key.write(buffer, Kind::FromParent, self.view.relay.0, &message, &[]);
            });
        }
        Some(())
    }

    fn take_up(&mut self, now: Time, frame: Frame<'_>) -> Option<()> {
        let (child, link) = (RelayId(frame.id), self.neighbours.sender(frame)?);
        let id = frame.peek()?;
        let sweep =
            self.listening.iter_mut().chain(&mut self.sweeps).rfind(|it| it.signed.id() == id)?;
        (sweep.has_ordered(child) && !sweep.seen.contains(&frame.mac)).then_some(())?;
        let Up { replies, .. } = link.key.open(frame)?;
        link.last_mac = frame.mac;
        let version = sweep.signed.sweep.registry_version;
        let view = self.earlier.iter().find(|it| version < it.1).map_or(&self.view, |it| &it.0);
        if sweep.pass_up(now, child, replies.into_owned(), view) {
            sweep.seen.insert(frame.mac);
        }
        Some(())
    }

    fn take_from_agent(
        &mut self,
        now: Time,
        from: SocketAddr,
        frame: Frame<'_>,
        out: &mut Outbox,
    ) -> Option<()> {
        let agent = AgentId(frame.id);
        let opened = self.stores.link(agent).and_then(|(place, link)| {
            let key = link.derive_key(&self.key, &self.view)?;
            Some((place, link, key, key.verifies(frame).then(|| frame.peek_with_more())??))
        });
        let Some(((part, seat), link, key, (message, more))) = opened else {
            return self.take_from_departed(from, frame, out);
        };
        let (id, echo) = match message {
            FromAgent::Hello { .. } if self.is_removed => return None,
            FromAgent::Greeting(greeting) => {
                return link.pass_on(from, self.view.relay, greeting, out);
            }
            FromAgent::Hello { keepalive_s, segment, freshness } => {
                let contact = Contact { address: from, segment };
                let joins_teams = more.get::<()>(FromAgent::JOINS_TEAMS).is_some();
                let hello = Hello { contact, keepalive_s, freshness, joins_teams };
                let (before, was_overdue) = (link.contact, link.hello_due_at < now);
                link.take_hello(now, hello, (&self.view, self.seed), out);
                self.has_new_contact |= link.contact != before;
                if was_overdue && now <= link.hello_due_at {
                    self.take_return(now, part, seat);
                }
                return Some(());
            }
            FromAgent::Want(want) => {
                let address = link.contact.map(|it| it.address).filter(|&it| it == from)?;
                let asker = (self.view.relay, part.store, Client { agent, address, key });
                self.supply.take_want(now, asker, want, out);
                return Some(());
            }
            _ => message.answers()?,
        };
        // A store that is far behind answers only sweeps that have been forgotten.
        if let Some(stamp) = echo {
            self.stores.part(part)?.1.take_echo(now, (part, seat), stamp);
        }

        let stand_in = more.get(FromAgent::IN_PLACE_OF).map(|it| PartId::of(part.store, it));
        let (part, seat) = stand_in.unwrap_or((part, seat));
        let is_for_it = |job: &&mut Job| {
            job.part == part && (stand_in.is_none() || job.heeds_stand_in(seat, agent, &message))
        };
        let Some(at) = find(&self.sweeps, id) else {
            return self.take_late(now, (id, seat), is_for_it, &message);
        };
        let RelayedSweep { signed, jobs, arrived_at, is_answered, is_doubted, .. } =
            &mut self.sweeps[at];
        // A recorded reply echoes a request from before the sweep came.
        if echo.is_some_and(|it| has_left_since(*arrived_at, now, age(now, it))) {
            (*is_answered, *is_doubted) = (true, false);
            self.last_answered = Some(signed.sweep.serial);
        }
        (!*is_doubted).then_some(())?;
        let jobs = jobs.iter_mut().filter(is_for_it);
        let (part, budget) = self.stores.part(part)?;
        let mut cx = Context {
            now,
            relay: self.view.relay,
            signer: Some((&self.key, &self.view)),
            sweep: signed,
            part,
            budget,
        };
        jobs.for_each(|job| job.take_reply(seat, &message, &mut cx));
        self.sweeps[at].set_timer();
        Some(())
    }

    fn take_return(&mut self, now: Time, part: PartId, seat: u8) {
        for sweep in self.sweeps.iter_mut().chain(&mut self.listening).filter(|it| !it.is_doubted) {
            let jobs = sweep.jobs.iter_mut().filter(|job| job.part == part);
            jobs.for_each(|job| job.take_return(now, seat));
            sweep.set_timer();
        }
    }

    fn take_late(
        &mut self,
        now: Time,
        (id, seat): (SweepId, u8),
        is_for_it: impl Fn(&&mut Job) -> bool,
        reply: &FromAgent,
    ) -> Option<()> {
        let sweep = self.listening.iter_mut().rfind(|it| it.signed.id() == id)?;
        let job = sweep.jobs.iter_mut().find(is_for_it)?;
        let (relay, (part, budget)) = (self.view.relay, self.stores.part(job.part)?);
        job.take_reply(
            seat,
            reply,
            &mut Context { now, relay, signer: None, sweep: &sweep.signed, part, budget },
        );
        sweep.set_timer();
        Some(())
    }
}

fn find(sweeps: &VecDeque<RelayedSweep>, id: SweepId) -> Option<usize> {
    sweeps.iter().rposition(|sweep| sweep.signed.id() == id)
}

impl Node for Relay {
    fn receive(&mut self, now: Time, from: SocketAddr, datagram: &[u8], out: &mut Outbox) {
        Frame::parse(datagram).and_then(|frame| match frame.kind {
            Kind::FromQuerier | Kind::FromParent => self.take_down(now, frame, None, out),
            Kind::FromChild => self.take_up(now, frame),
            Kind::FromAgent => self.take_from_agent(now, from, frame, out),
            _ => None,
        });
    }

    fn wake(&mut self, now: Time, out: &mut Outbox) {
        if std::mem::take(&mut self.has_new_keys) {
            self.stores.welcome_all(now, &self.view, out);
        }
        while let Some(Due::Whole(signed, waiting)) = self.binder.poll(now, |_| false) {
            for frame in waiting.iter().flat_map(|it| &it.1).filter_map(|it| Frame::parse(it)) {
                self.take_down(now, frame, Some(&signed), out);
            }
        }
        let relay = self.view.relay;
        let is_due = |due: Option<Time>| due.is_some_and(|due| due <= now);
        let mut due = Vec::from_iter(
            self.sweeps
                .iter_mut()
                .chain(&mut self.listening)
                .filter(|it| is_due(it.jobs_at) || is_due(it.send_at)),
        );
        due.sort_by_cached_key(|it| self.turns.place(it));
        self.turns.begin();
        for sweep in due {
            let (mut replies, before) = (Vec::new(), out.iter().len());
            sweep.jobs.retain_mut(|job| {
                if !is_due(job.wake_at()) {
                    return true;
                }
                let Some((part, budget)) = self.stores.part(job.part) else { return false };
                job.is_doubted |= sweep.is_past;
                let (signer, sweep) = (Some((&self.key, &self.view)), &sweep.signed);
                replies.extend(
                    job.wake(&mut Context { now, relay, signer, sweep, part, budget }, out),
                );
                true
            });
            self.turns.note(sweep, out.iter().len() - before);
            sweep.report(now, relay, replies);
            sweep.set_timer();
            if is_due(sweep.send_at) {
                sweep.send_up(relay, &self.neighbours, out);
            }
        }
        self.supply.wake(now, relay, out);
    }

    fn wake_at(&self) -> Option<Time> {
        let sweeps =
            self.sweeps.iter().chain(&self.listening).flat_map(|it| [it.jobs_at, it.send_at]);
        sweeps
            .chain([self.supply.wake_at(), self.binder.wake_at()])
            .flatten()
            .chain(self.has_new_keys.then_some(Time::default()))
            .min()
    }
}
