//! What one token, agent or relay may make this querier do.
//!
//! Each caller has a share of everything that a request can use: requests in progress, processor
//! time, threads, large bodies, unread replies and changes to the ledger. Beyond it the caller waits for its own
//! earlier requests, and then gets a 429. No other caller waits with it.
//!
//! The HTTP layer runs each request in a [`Visit`], so code that is far from it can charge the caller.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until, timeout};

use crate::refusal::{Ground, Refusal};
use crate::room::{Held, Room};

/// A caller may use one core, and run ahead of that by this much.
pub(crate) const PROCESSOR_BURST: Duration = Duration::from_millis(200);
/// How many results may be saved in the time of one change. They expire, and are in no audit log.
const RESULTS_PER_CHANGE: u32 = 100;
const THREADS: usize = 8;
const LARGE_BODIES: usize = 8;
/// For all tokens' large bodies, and as much for all nodes'. One caller's half holds eight of the
/// largest feeds.
const BODY_ROOM_BYTES: usize = 320 << 20;
/// A caller with this much unread gets no large reply. With twice as much it gets nothing done.
const MAX_UNREAD_BYTES: usize = 128 << 20;

tokio::task_local! {
    static VISIT: Arc<Visit>;
}

#[derive(Clone, Copy)]
pub struct Limits {
    in_progress: usize,
    /// How many changes may be made at once, and after that how far apart.
    changes: (u32, Duration),
    is_node: bool,
}

impl Limits {
    /// Enough to enrol every relay by name.
    pub const TOKEN: Self =
        Self { in_progress: 128, changes: (5000, Duration::from_secs(10)), is_node: false };
    /// Nothing may put off a revocation.
    pub const ADMIN: Self = Self { changes: (1, Duration::ZERO), ..Self::TOKEN };
    pub const NODE: Self =
        Self { in_progress: 8, changes: (60, Duration::from_secs(60)), is_node: true };
}

/// A caller has one share for its questions and another for the rest, so neither delays the other.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Lane {
    /// The querier's `max_in_flight` limits how many are in progress.
    Questions,
    Other,
}

pub struct Callers {
    shares: Mutex<Shares>,
    /// Tokens' and nodes', since there are enough nodes to fill any room.
    bodies: [Room; 2],
}

impl Default for Callers {
    fn default() -> Self {
        Self { shares: Mutex::default(), bodies: [BODY_ROOM_BYTES; 2].map(Room::new) }
    }
}

#[derive(Default)]
struct Shares {
    all: HashMap<(Lane, String), Arc<Share>>,
    /// How many were left when the idle ones were last dropped.
    kept: usize,
}

/// One request.
pub struct Visit {
    callers: Arc<Callers>,
    lane: Lane,
    /// Set once the caller has shown who it is.
    share: OnceLock<(Arc<Share>, OwnedSemaphorePermit)>,
    large_body: Mutex<Option<(OwnedSemaphorePermit, Held)>>,
}

pub struct Share {
    name: String,
    limits: Limits,
    /// Requests that were held back pass this one at a time, in order.
    door: tokio::sync::Mutex<()>,
    places: Arc<Semaphore>,
    threads: Arc<Semaphore>,
    large_bodies: Arc<Semaphore>,
    used: Mutex<Used>,
}

struct Used {
    /// When one core would have finished the caller's work so far.
    processor_until: Instant,
    /// The same for its changes, at their steady rate.
    changes_until: Instant,
    /// The same for its results that were saved without a change.
    results_until: Instant,
    /// By where each reply is in memory, since several may be the same bytes.
    unread: HashMap<(usize, usize), usize>,
    unread_bytes: usize,
}

/// Counts against its caller until it is dropped.
pub struct Unread {
    share: Arc<Share>,
    place_and_size: (usize, usize),
}

impl Lane {
    async fn wait_for<T>(self, turn: impl Future<Output = T>) -> Result<T, Refusal> {
        // A question's wait comes out of its five seconds.
        let patience = Duration::from_secs(if self == Self::Questions { 1 } else { 4 });
        let turn = timeout(patience, turn).await;
        turn.map_err(|_| too_many("requests in progress: wait for their replies"))
    }
}

impl Visit {
    /// Runs a request's handler. Returns the caller's share too, if it showed who it is.
    pub async fn run<T>(
        callers: Arc<Callers>,
        lane: Lane,
        handler: impl Future<Output = T>,
    ) -> (T, Option<Arc<Share>>) {
        let visit =
            Arc::new(Self { callers, lane, share: OnceLock::new(), large_body: Mutex::default() });
        let handler = tallyproof_ledger::Ledger::metered(|| Box::pin(turn_to_read()), handler);
        let reply = VISIT.scope(visit.clone(), visit.clone().time(handler)).await;
        (reply, visit.share())
    }

    fn share(&self) -> Option<Arc<Share>> {
        self.share.get().map(|(share, _)| share.clone())
    }

    async fn time<T>(self: Arc<Self>, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        std::future::poll_fn(|context| timed(|| work.as_mut().poll(context), || self.share())).await
    }
}

/// Waits for the caller's turn. Call it as soon as a request has shown whose it is.
pub async fn enter(name: String, limits: Limits) -> Result<(), Refusal> {
    let Ok(visit) = VISIT.try_with(Arc::clone) else { return Ok(()) };
    if visit.share.get().is_some() {
        return Ok(());
    }
    let limits = match visit.lane {
        Lane::Questions => Limits { in_progress: Semaphore::MAX_PERMITS, ..limits },
        Lane::Other => limits,
    };
    let share = visit.callers.share((visit.lane, name), limits);
    let place = visit.lane.wait_for(share.turn()).await?;
    visit.share.set((share, place)).ok();
    Ok(())
}

/// Waits for the caller's turn once more. A client decides when its body comes, so it could enter
/// with thousands of requests while it owes nothing, and then set them all to work.
pub async fn resume() -> Result<(), Refusal> {
    let visit = VISIT.try_with(|visit| Some((visit.lane, visit.share()?)));
    let Ok(Some((lane, share))) = visit else { return Ok(()) };
    lane.wait_for(share.paid_up()).await
}

/// Counts the present request's body as large, with the bytes that have come, until the request ends or
/// this refuses.
pub async fn hold_large_body(bytes: usize) -> Result<(), Refusal> {
    let Some((visit, share)) = VISIT.try_with(Arc::clone).ok().zip(present()) else {
        return Ok(());
    };
    let so_far = lock(&visit.large_body).take();
    let held = match so_far {
        Some((place, mut held)) => held.resize(bytes).then_some((place, held)),
        None => {
            let place = visit.lane.wait_for(share.large_bodies.clone().acquire_owned()).await?;
            let room = &visit.callers.bodies[usize::from(share.limits.is_node)];
            place.ok().zip(room.take(&share.name, bytes))
        }
    };
    let full = || Refusal::unavailable("too many large bodies are being read: try again");
    *lock(&visit.large_body) = Some(held.ok_or_else(full)?);
    Ok(())
}

/// Charges the present caller for the processor time of a future that is to run as a task of its own.
pub fn charged<T>(work: impl Future<Output = T>) -> impl Future<Output = T> {
    let visit = VISIT.try_with(Arc::clone);
    async move {
        match visit {
            Ok(visit) => visit.time(work).await,
            Err(_) => work.await,
        }
    }
}

/// Waits until the present caller may have another thread. `work` then holds that for as long as it
/// runs, even if its request has ended.
pub async fn with_thread<T>(work: impl FnOnce() -> T) -> impl FnOnce() -> T {
    let (share, thread) = (present(), thread().await);
    move || (timed(work, || share), thread).0
}

async fn thread() -> Option<OwnedSemaphorePermit> {
    present()?.threads.clone().acquire_owned().await.ok()
}

/// The same for a read on the ledger's threads. Many searches can enter before the first has cost
/// anything, so each also waits until the earlier ones are paid for.
async fn turn_to_read() -> Box<dyn FnOnce(&mut dyn FnMut()) + Send> {
    let (share, thread) = (present(), thread().await);
    if let Some(share) = share.as_ref().filter(|_| VISIT.with(|it| it.lane == Lane::Other)) {
        share.paid_up().await;
    }
    Box::new(move |read| (timed(read, || share), thread).0)
}

/// Counts a change to the ledger against the present caller.
pub fn count_change() -> Result<(), Refusal> {
    count(|used| &mut used.changes_until, 1, "changes lately: try again in a minute")
}

/// Counts the result of a request that changed nothing. No number of those holds up a change.
pub fn count_result() -> Result<(), Refusal> {
    count(
        |used| &mut used.results_until,
        RESULTS_PER_CHANGE,
        "requests that change nothing: slow down",
    )
}

fn count(spent: fn(&mut Used) -> &mut Instant, rate: u32, what: &str) -> Result<(), Refusal> {
    let Some(share) = present() else { return Ok(()) };
    // The clock is read under the lock, or a request that overtook this one would leave it in debt.
    let ((at_once, apart), mut used, now) = (share.limits.changes, share.used(), Instant::now());
    let (apart, spent) = (apart / rate, spent(&mut used));
    let until = now.max(*spent) + apart;
    if until > now + apart * at_once {
        return Err(too_many(what));
    }
    *spent = until;
    Ok(())
}

fn present() -> Option<Arc<Share>> {
    VISIT.try_with(|visit| visit.share()).ok().flatten()
}

/// Goes by the thread's own clock, so that a busy machine or a slow disk is nobody's fault.
pub fn timed<T>(work: impl FnOnce() -> T, share: impl FnOnce() -> Option<Arc<Share>>) -> T {
    let clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let (began, before) = (Instant::now(), clock());
    let result = work();
    if let Some(share) = share() {
        let mut used = share.used();
        used.processor_until = used.processor_until.max(began) + clock().saturating_sub(before);
    }
    result
}

impl Callers {
    fn share(&self, caller: (Lane, String), limits: Limits) -> Arc<Share> {
        let (mut shares, now) = (lock(&self.shares), Instant::now());
        if shares.all.len() > 2 * shares.kept {
            let owes = |used: &Used| {
                used.processor_until.max(used.changes_until).max(used.results_until) > now
            };
            shares.all.retain(|_, share| Arc::strong_count(share) > 1 || owes(&share.used()));
            shares.kept = shares.all.len();
        }
        let share = shares.all.entry(caller).or_insert_with_key(|(_, name)| {
            let unread = HashMap::new();
            let used = Used {
                processor_until: now,
                changes_until: now,
                results_until: now,
                unread,
                unread_bytes: 0,
            };
            let [places, threads, large_bodies] =
                [limits.in_progress, THREADS, LARGE_BODIES].map(|n| Semaphore::new(n).into());
            Arc::new(Share {
                name: name.clone(),
                limits,
                door: Default::default(),
                places,
                threads,
                large_bodies,
                used: used.into(),
            })
        });
        share.clone()
    }
}

impl Share {
    /// Counts a reply until it is sent. One that `may_be_refused` is, if too much is unread already.
    pub fn hold(
        self: Arc<Self>,
        (place, size): (usize, usize),
        may_be_refused: bool,
    ) -> Result<Unread, Refusal> {
        // Or one slow download of a large fleet's registry would stop all that its caller does.
        let place_and_size = (place, size.min(MAX_UNREAD_BYTES));
        let mut used = self.used();
        if !used.unread.contains_key(&place_and_size) {
            if may_be_refused && used.unread_bytes >= MAX_UNREAD_BYTES {
                return Err(too_many("replies unread: read or close those first"));
            }
            used.unread_bytes += place_and_size.1;
        }
        *used.unread.entry(place_and_size).or_default() += 1;
        drop(used);
        Ok(Unread { share: self, place_and_size })
    }

    async fn turn(&self) -> OwnedSemaphorePermit {
        let place = self.places.clone().acquire_owned().await.expect("it is never closed");
        self.paid_up().await;
        place
    }

    async fn paid_up(&self) {
        // On a busy machine the door is slow to pass, so only those that must wait queue there.
        if self.held_until().is_some() {
            let _door = self.door.lock().await;
            while let Some(until) = self.held_until() {
                sleep_until(until).await;
            }
        }
    }

    /// When to look again, if the caller has used too much processor time or has too much unread.
    fn held_until(&self) -> Option<Instant> {
        let (now, used) = (Instant::now(), self.used());
        if used.processor_until > now + PROCESSOR_BURST {
            return Some(used.processor_until - PROCESSOR_BURST);
        }
        (used.unread_bytes >= 2 * MAX_UNREAD_BYTES).then_some(now + PROCESSOR_BURST)
    }

    fn used(&self) -> MutexGuard<'_, Used> {
        lock(&self.used)
    }
}

impl Drop for Unread {
    fn drop(&mut self) {
        let mut used = self.share.used();
        let holders = used.unread.get_mut(&self.place_and_size).expect("it was counted");
        *holders -= 1;
        if *holders == 0 {
            used.unread.remove(&self.place_and_size);
            used.unread_bytes -= self.place_and_size.1;
        }
    }
}

fn too_many(what: &str) -> Refusal {
    Refusal::new(Ground::TooMany, format!("this caller has too many {what}"))
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while holding a caller's share")
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use futures_util::FutureExt;

    use super::*;
    use crate::blocking::run_blocking;
    use crate::testing::{lone_ledger, overspend, visit};

    #[tokio::test]
    async fn a_search_of_saved_answers_needs_one_of_its_callers_threads() {
        let (directory, callers) = (tempfile::tempdir().unwrap(), Arc::default());
        let ledger = lone_ledger(directory.path(), Default::default()).await;
        let search = |name| visit(&callers, name, ledger.history(Default::default()));
        let all = futures_util::future::join_all((0..THREADS).map(|_| thread()));
        let held = visit(&callers, "script", async { (all.await, present()) }).await;
        let mut waiting = pin!(search("script"));
        assert!(timeout(Duration::from_secs(1), &mut waiting).await.is_err());
        assert!(search("ann").await.unwrap().is_ok());
        drop(held);
        assert!(waiting.await.unwrap().is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_caller_with_too_many_requests_in_progress_gets_a_429_and_others_do_not_wait() {
        let (callers, mut stuck) = (Arc::default(), Vec::new());
        for _ in 0..Limits::TOKEN.in_progress {
            stuck.push(Box::pin(visit(&callers, "script", std::future::pending::<()>())));
            assert!(timeout(Duration::from_secs(1), stuck.last_mut().unwrap()).await.is_err());
        }
        assert!(visit(&callers, "script", async {}).await.unwrap_err().is_overload());
        assert!(visit(&callers, "ann", async {}).now_or_never().is_some());
        let question = enter("script".into(), Limits::TOKEN);
        assert!(Visit::run(callers.clone(), Lane::Questions, question).await.0.is_ok());
        stuck.pop();
        assert!(visit(&callers, "script", async {}).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_caller_that_has_kept_a_core_busy_waits_and_others_do_not() {
        let callers = Arc::default();
        let began = Instant::now();
        visit(&callers, "script", overspend()).await.unwrap();
        visit(&callers, "ann", async {}).await.unwrap();
        assert_eq!(began.elapsed(), Duration::ZERO);
        visit(&callers, "script", async {}).await.unwrap();
        assert!(began.elapsed() >= Duration::from_millis(50));
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_within_its_share_does_not_queue_behind_one_that_has_yet_to_run() {
        let callers = Arc::<Callers>::default();
        let share = callers.share((Lane::Other, "ann".into()), Limits::TOKEN);
        let _not_yet_run = share.door.lock().await;
        assert!(visit(&callers, "ann", async {}).await.is_ok());
    }

    #[tokio::test]
    async fn work_that_outlives_its_request_still_counts_against_the_callers_threads() {
        let (callers, gate) = (Arc::default(), Arc::new(tokio::sync::RwLock::new(())));
        let (closed, started) = (gate.write().await, Arc::new(AtomicUsize::new(0)));
        for _ in 0..600 {
            let (gate, started) = (gate.clone(), started.clone());
            let hang = run_blocking(move || {
                started.fetch_add(1, SeqCst);
                drop(gate.blocking_read());
            });
            tokio::task::yield_now().await;
            assert!(visit(&callers, "carrier", hang).now_or_never().is_none());
        }
        let other = timeout(Duration::from_secs(20), visit(&callers, "ann", run_blocking(|| ())));
        assert!(other.await.is_ok() && started.load(SeqCst) <= THREADS);
        drop(closed);
    }

    #[tokio::test(start_paused = true)]
    async fn a_callers_changes_are_limited_even_between_its_requests() {
        let (callers, (at_once, apart)) = (Arc::default(), Limits::TOKEN.changes);
        let spend = async || std::iter::from_fn(|| count_change().ok()).take(9999).count() as u32;
        assert_eq!(visit(&callers, "carrier", spend()).await.unwrap(), at_once);
        assert_eq!(visit(&callers, "ann", spend()).await.unwrap(), at_once);
        tokio::time::advance(apart).await;
        let results = async { std::iter::from_fn(|| count_result().ok()).take(9999).count() };
        assert_eq!(visit(&callers, "carrier", results).await.unwrap() as u32, at_once);
        assert_eq!(visit(&callers, "carrier", spend()).await.unwrap(), 1);
    }

    #[test]
    fn one_reply_of_any_size_holds_up_only_its_callers_other_large_ones() {
        let share = Callers::default().share((Lane::Other, "ann".into()), Limits::TOKEN);
        let _registry = share.clone().hold((1, 330 << 20), true).unwrap();
        assert_eq!(share.held_until(), None);
        assert!(share.hold((2, 1 << 20), true).is_err());
    }
}
