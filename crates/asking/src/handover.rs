//! Runs [`Succession`]: measures this querier's fitness, exchanges beats, and tells the protocol its role.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tallyproof_ledger::{Ledger, NodeId, wire};
use tallyproof_membership::registry::Fleet;
use tallyproof_overlay::Overlay;
use tallyproof_protocol::succession::{Readiness, Roles, Succession, TICK};
use tallyproof_protocol::{Reach, Time};
use tallyproof_serving::supervisor::Supervisor;
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};
use tokio::time::{sleep, timeout};

pub const PING_EVERY: Duration = Duration::from_millis(100);
/// A protocol's thread that is busy for longer than any question lasts is not merely overloaded.
const STUCK_AFTER: Duration = Duration::from_secs(6);
/// A busy thread's socket may have a backlog for this much longer, and the pings then need time to show that it is gone.
const BACKLOG_LASTS: Duration = Duration::from_secs(2);
const HANDED_OVER_WITHIN: Duration = Duration::from_secs(1);

pub struct Handover {
    ledger: Ledger,
    fleet: Arc<Fleet>,
    overlay: Arc<Overlay>,
    started: Instant,
    succession: Mutex<Succession<NodeId>>,
    roles: watch::Sender<Roles<NodeId>>,
}

impl Handover {
    /// The beats run on the `quiet` runtime, so that no load of questions delays them.
    pub fn start(
        tasks: &Supervisor,
        ledger: Ledger,
        fleet: Arc<Fleet>,
        overlay: Arc<Overlay>,
        quiet: &Handle,
    ) -> Arc<Self> {
        let succession =
            Succession::new(ledger.id(), ledger.other_queriers(), rand::random()).into();
        let (started, roles) = (Instant::now(), Default::default());
        let handover = Arc::new(Self { ledger, fleet, overlay, started, succession, roles });
        // Weak, since the ledger keeps the listener and this keeps the ledger.
        let weak = Arc::downgrade(&handover);
        handover.ledger.listen(move |from, beat| {
            if let (Some(handover), Ok(beat)) = (weak.upgrade(), wire::decode(&beat)) {
                handover.step(|succession, now| succession.hear(now, from, beat));
            }
        });
        tasks.spawn_on(quiet, handover.clone().beat());
        tasks.spawn(handover.clone().gauge());
        tasks.spawn(handover.clone().tell_roles());
        handover
    }

    /// Returns once another querier sweeps, or none can. This one starts no sweep for them again,
    /// but finishes the questions that it has.
    pub async fn retire(&self) {
        self.succession().retire();
        let mut roles = self.roles.subscribe();
        let is_free =
            |it: &Roles<_>| it.sweeper != Some(self.ledger.id()) || it.successor.is_none();
        timeout(HANDED_OVER_WITHIN, roles.wait_for(is_free)).await.ok();
        // The others have yet to hear of it, and a beat may be lost.
        sleep(4 * TICK).await;
    }

    async fn beat(self: Arc<Self>) {
        loop {
            self.succession().set_poorly_linked(self.ledger.is_poorly_linked());
            for (to, beat) in self.step(Succession::tick) {
                let ledger = self.ledger.clone();
                tokio::spawn(async move {
                    ledger.tell(to, wire::encode(&beat, Vec::new()).into()).await
                });
            }
            sleep(TICK).await;
        }
    }

    async fn gauge(self: Arc<Self>) {
        let mut strain = Strain::default();
        loop {
            let (reply, reach) = oneshot::channel();
            let gauged = async {
                self.overlay
                    .tell(|it, now, out| {
                        _ = reply.send((now, thread_time(), it.gauge_reach(now, out)))
                    })
                    .await;
                reach.await
            };
            let (readiness, reach) = match timeout(STUCK_AFTER, gauged).await {
                Ok(Ok((now, worked, reach))) => {
                    (self.readiness(), strain.correct(now, worked, reach))
                }
                _ => Default::default(),
            };
            self.succession().set_fitness(readiness, reach);
            if readiness == Readiness::Ready && self.ledger.is_leader() {
                // Epochs grow more slowly than the clock, so this is above those of the queriers' last run.
                let epoch = (self.ledger.agreed_time_ms() / 1000) as u32;
                self.step(|succession, now| succession.found(now, epoch));
            }
            sleep(PING_EVERY).await;
        }
    }

    fn readiness(&self) -> Readiness {
        if self.fleet.in_force().is_none() {
            Readiness::Unable
        } else if self.ledger.status().ready {
            Readiness::Ready
        } else {
            Readiness::OutOfTouch
        }
    }

    async fn tell_roles(self: Arc<Self>) {
        let (mut changes, mut reign) = (self.roles.subscribe(), None);
        changes.mark_changed();
        while changes.changed().await.is_ok() {
            let roles = *changes.borrow_and_update();
            if let Some(new) = roles.reign.filter(|&it| reign.replace(it) != Some(it)) {
                tracing::info!(querier = new.sweeper, new.epoch, "following a new sweeper");
            }
            self.overlay.follow_roles(self.ledger.id(), roles).await;
        }
    }

    fn step<T>(&self, step: impl FnOnce(&mut Succession<NodeId>, Time) -> T) -> T {
        let mut succession = self.succession();
        let result = step(&mut succession, self.started.elapsed().into());
        let roles = succession.roles();
        self.roles.send_if_modified(|known| std::mem::replace(known, roles) != roles);
        result
    }

    fn succession(&self) -> MutexGuard<'_, Succession<NodeId>> {
        self.succession.lock().expect("nothing panics while holding this")
    }
}

/// A thread that has too much to do reads its pongs late, or loses them. Another querier's would too.
#[derive(Default)]
struct Strain {
    /// When the thread was last looked at, and how long it had run by then.
    seen: (Time, Duration),
    busy_until: Time,
    at_ease: Reach,
}

impl Strain {
    /// While a busy thread is congested, returns what it had gauged before.
    fn correct(&mut self, now: Time, worked: Duration, reach: Reach) -> Reach {
        let (then, had_worked) = std::mem::replace(&mut self.seen, (now, worked));
        if worked.saturating_sub(had_worked) * 2 > now - then {
            self.busy_until = now + BACKLOG_LASTS;
        }
        if self.busy_until <= now || self.at_ease.top_relays == 0 {
            self.at_ease = reach;
        }
        // A few pongs that it has missed are no reason to move its load to another.
        let has_most = reach.top_relays * 2 > self.at_ease.top_relays;
        let top_relays =
            if has_most { self.at_ease.top_relays.max(reach.top_relays) } else { reach.top_relays };
        if reach.is_congested { self.at_ease } else { Reach { top_relays, ..reach } }
    }
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_thread_excuses_congestion_but_no_cut() {
        let sound = Reach { top_relays: 6, ..Reach::default() };
        let congested = Reach { loss_percent: 80, is_congested: true, ..sound };
        let gauged = |worked_ms, reach| {
            let (mut strain, ms) = (Strain::default(), Duration::from_millis);
            strain.correct(ms(100).into(), Duration::ZERO, sound);
            strain.correct(ms(200).into(), ms(worked_ms), reach)
        };
        assert_eq!([gauged(90, congested), gauged(10, congested)], [sound, congested]);
        assert_eq!(gauged(90, Reach::default()), Reach::default());
        let short = Reach { top_relays: 5, ..sound };
        assert_eq!([gauged(90, short), gauged(10, short)], [sound, short]);
    }
}
