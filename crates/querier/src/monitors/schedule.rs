//! The sweeper starts the checks that are due, in groups that each fit a sweep.

use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::{FutureExt, future::join_all};
use jiff::Timestamp;
use tallyproof_ledger::Ledger;
use tokio::sync::broadcast::Receiver;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::checking::Checker;
use super::stored::{DEFINITIONS, Stored, read_all};
use super::turns;
use super::webhook::Webhooks;
use crate::asking::handover::Handover;
use crate::asking::late::LateVerdicts;
use crate::asking::pipeline::Pipeline;
use crate::asking::standing::Standing;
use crate::blocking::run_blocking;
use crate::fleet::registry::Fleet;
use crate::overlay::Role;

/// So many groups may be under way or waiting for a sweep. Other monitors wait here, where owners
/// take turns.
const GROUPS: RangeInclusive<usize> = 2..=8;
/// A group that takes longer has queued behind too many others.
const GROUP_WITHIN: Duration = Duration::from_secs(10);

/// Between two looks at all monitors is a pause of this many times what one took.
const PAUSE_PER_LOOK: u32 = 10;
const LEAST_PAUSE: Duration = Duration::from_millis(50);

const REVISE_EVERY: Duration = Duration::from_secs(1);

/// Late verdicts may come before their check has been saved, but by no more than this.
const SAVED_WITHIN: Duration = Duration::from_secs(10);

pub struct Schedule {
    ledger: Ledger,
    fleet: Arc<Fleet>,
    role: Role,
    checker: Arc<Checker>,
}

/// Late verdicts that have yet to be taken, and when each came.
type Unread = Vec<(Instant, Arc<LateVerdicts>)>;

impl Schedule {
    pub fn new(
        standing: Arc<Standing>,
        handover: Arc<Handover>,
        pipeline: Arc<Pipeline>,
        webhooks: Arc<Webhooks>,
    ) -> Self {
        let (ledger, fleet) = (standing.ledger.clone(), standing.fleet.clone());
        let role = standing.overlay.role.clone();
        Self {
            ledger,
            fleet,
            role,
            checker: Checker::new(standing, handover, pipeline, webhooks).into(),
        }
    }

    pub async fn run(self: Arc<Self>, mut late: Receiver<Arc<LateVerdicts>>) {
        self.fleet.settled().await;
        tokio::spawn(self.clone().keep_book());
        let mut definitions = self.ledger.watch(DEFINITIONS);
        let (mut groups, mut unread) = (JoinSet::new(), Unread::new());
        let (mut most, mut ended) = (*GROUPS.end(), None);
        loop {
            definitions.mark_unchanged();
            while let Some(took) = ended.take().or_else(|| groups.try_join_next()) {
                most = if took.is_ok_and(|it| it < GROUP_WITHIN) { most + 1 } else { most - 1 };
                most = most.clamp(*GROUPS.start(), *GROUPS.end());
            }
            while !late.is_empty() {
                unread.extend(late.try_recv().map(|it| (Instant::now(), it)));
            }
            // Read before the monitors are, so that a check that ends in between is not repeated.
            let running = self.checker.progress().running.clone();
            self.take_late_verdicts(&mut unread, &running).await;
            let began = Instant::now();
            self.checker.progress().recent.forget_old(began);
            let mut due = if groups.len() < most { self.due(running).await } else { Vec::new() };
            while !due.is_empty() && groups.len() < most {
                groups.spawn(
                    self.start(turns::take_group(&mut due))
                        .join_all()
                        .map(move |_| began.elapsed()),
                );
            }
            let next_second = 1001 - Timestamp::now().subsec_millisecond() as u64;
            let news = async {
                sleep(LEAST_PAUSE.max(PAUSE_PER_LOOK * began.elapsed())).await;
                tokio::select! {
                    _ = definitions.changed() => {}
                    Some(took) = groups.join_next() => ended = Some(took),
                }
            };
            tokio::time::timeout(Duration::from_millis(next_second), news).await.ok();
        }
    }

    async fn keep_book(self: Arc<Self>) {
        let (mut definitions, mut is_current) = (self.ledger.watch(DEFINITIONS), false);
        loop {
            sleep(REVISE_EVERY).await;
            // While monitors are being set, pages would come out half full.
            if definitions.borrow_and_update().has_changed() || !self.is_in_charge().await {
                is_current = false;
            } else if !is_current {
                is_current = self.checker.book.clone().revise(&self.ledger).await.is_ok();
            }
        }
    }

    /// Whether this querier is the sweeper, and has caught up.
    async fn is_in_charge(&self) -> bool {
        self.role.is_mine() && self.fleet.caught_up().await.is_ok()
    }

    async fn due(&self, running: HashSet<String>) -> Vec<Stored> {
        if !self.is_in_charge().await {
            return Vec::new();
        }
        let (ledger, book) = (self.ledger.clone(), self.checker.book.clone());
        run_blocking(move || {
            let (mut all, now) = (read_all(&ledger).unwrap_or_default(), Timestamp::now());
            turns::spread(&mut all);
            let is_wanted = |it: &Stored| it.is_due(now) && !running.contains(&it.definition.name);
            let mut due = turns::in_turn(all, now, is_wanted);
            due.iter_mut()
                .for_each(|it| it.line = book.line(&it.definition.expression, Instant::now()));
            due
        })
        .await
    }

    fn start(&self, group: Vec<Stored>) -> JoinSet<()> {
        let check = |monitor: Stored| {
            let (checker, name) = (self.checker.clone(), monitor.definition.name.clone());
            checker.progress().running.insert(name.clone());
            async move {
                // The future is too large for a debug build's stack.
                if let Err(refusal) = Box::pin(checker.check(monitor)).await {
                    tracing::warn!(refusal.reason, "a monitor's check was not recorded");
                }
                checker.progress().running.remove(&name);
            }
        };
        group.into_iter().map(check).collect()
    }

    /// Leaves those of the monitors that are `running`.
    async fn take_late_verdicts(&self, unread: &mut Unread, running: &HashSet<String>) {
        let mut news = Vec::new();
        unread.retain(|(came, late)| {
            let recent = &mut self.checker.progress().recent;
            match recent.monitor_of(late.answer) {
                None => came.elapsed() < SAVED_WITHIN,
                Some(monitor) if running.contains(monitor) => true,
                Some(_) => {
                    news.extend(recent.take(late.clone()));
                    false
                }
            }
        });
        news.sort_by(|a, b| a.monitor.cmp(&b.monitor));
        let mut amendments = Vec::new();
        for own in news.chunk_by(|a, b| a.monitor == b.monitor) {
            amendments.push(async move {
                for news in own {
                    if let Err(refusal) = self.checker.amend(news).await {
                        tracing::warn!(
                            refusal.reason,
                            "a monitor's late verdicts were not recorded"
                        );
                    }
                }
            });
        }
        join_all(amendments).await;
    }
}
