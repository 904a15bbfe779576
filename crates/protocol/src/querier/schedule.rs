//! Decides when the queued questions start as a batch, and how many more the queue can take.

use std::{sync::Arc, time::Duration};

use rand::RngExt;
use tallyproof_sketch::AskOptions;

use super::{Querier, batch::Batch, queue::Request};
use crate::{Time, tuning::TUNING};

/// The question that is asked when the fleet is idle. Relays cannot tell it from a real question
/// that no host matches.
const IDLE_QUESTION: &str = "false";

/// A question is accepted only if its batch is expected to start within this time.
const MAX_QUEUE_WAIT: Duration = Duration::from_millis(2000);

impl Querier {
    /// About how many more questions could be started in time.
    pub fn room(&self, now: Time) -> usize {
        let left = MAX_QUEUE_WAIT.saturating_sub(self.pacer.next_start() - now);
        let by_window = 3 * self.rtt.timeout() / TUNING.max_open_batches as u32;
        let gap = self.pacer.sustained_gap(self.topology.hosts.len()).max(by_window);
        self.queue.room(1 + left.div_duration_f64(gap) as usize)
    }

    pub(super) fn open_batches(&self) -> usize {
        self.batches.iter().filter(|batch| batch.is_collecting()).count()
    }

    /// The batches whose first trip still has parts to ask.
    pub(super) fn on_first_trip(&self) -> impl Iterator<Item = &Batch> {
        self.batches.iter().filter(|batch| batch.unasked > 0)
    }

    /// How many queued questions fit into the sweep that is being sent, or into a new sweep if
    /// there is none. A sweep has one topology, so nothing joins it after the topology has changed.
    fn joiners(&self) -> usize {
        let asked =
            self.on_first_trip().flat_map(|batch| &batch.queries).map(|it| it.request.wording());
        let is_current =
            self.on_first_trip().all(|it| Arc::ptr_eq(&it.receipts.topology, &self.topology));
        if is_current {
            self.queue.fitting(asked.collect(), self.on_first_trip().count() + 1)
        } else {
            0
        }
    }

    /// When the next batch should start. `None` if there is nothing to ask, or if too many batches
    /// or queries are open.
    pub(super) fn next_start(&self) -> Option<Time> {
        let idle_at =
            self.idle_sweep.map(|(due, _)| due).filter(|_| self.on_first_trip().next().is_none());
        let wanted = if self.joiners() > 0 { Some(Time::default()) } else { idle_at };
        let busy: usize = self.batches.iter().map(Batch::busy_queries).sum();
        let has_room =
            self.open_batches() < TUNING.max_open_batches && busy <= TUNING.max_busy_queries;
        wanted.filter(|_| has_room).map(|at| at.max(self.pacer.next_start()))
    }

    /// How long a batch needs, with some slack. A batch that ran out of time would look like an
    /// attack.
    pub(super) fn time_needed(&self) -> Duration {
        self.pacer.spread(self.topology.hosts.len()) + self.pacer.queueing + 3 * self.rtt.timeout()
    }

    pub(super) fn start_batch(&mut self, now: Time) {
        let mut requests = self.queue.take(self.joiners());
        if let Some((due, (asked_at, unix_ms))) = self.idle_sweep.as_mut() {
            // The interval is random, so that relays cannot recognise an idle sweep by its timing.
            *due = now + TUNING.idle_sweep_every.mul_f64(self.rng.random_range(0.7..1.3));
            let (expression, deadline) =
                (IDLE_QUESTION.into(), now + TUNING.sweep_lifetime * 3 / 4);
            let idle = Request {
                ticket: None,
                expression,
                options: AskOptions::default(),
                asked_at: *asked_at,
                unix_ms: *unix_ms,
                deadline,
            };
            requests.extend(requests.is_empty().then_some(idle));
        }
        let (topology, hosts) = (Arc::clone(&self.topology), self.topology.hosts.len());
        let shared = self.on_first_trip().map(|batch| batch.unasked).max().unwrap_or(0);
        self.pacer.start(now, hosts, 1.0 - shared as f64 / topology.parts.len().max(1) as f64);
        let queries = (self.first_trip.next_serial, requests);
        if shared == 0 {
            self.first_trip.restart(now, &topology, &mut self.rng);
        }
        let mut batch = Batch::new(now, queries, topology, &self.fleet, &mut self.rng);
        batch.watched = self.earlier.spoiled().take(TUNING.few_hosts).collect();
        self.batches.push(batch);
    }
}
