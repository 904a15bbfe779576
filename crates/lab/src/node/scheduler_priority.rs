//! CPU scheduling for thousands of nodes that share a few cores, where in a real fleet each has its
//! own. Without these settings the lab is only slower, so failures are ignored.

use rustix::{
    process::{getpriority_process, nice, setpriority_process},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};
use thread_priority::{
    NormalThreadSchedulePolicy::Batch, ThreadPriority, ThreadSchedulePolicy,
    set_thread_priority_and_policy, thread_native_id,
};

const AGENTS_AT_NICEST: f64 = 300.0;

/// Linux gives this much more CPU for each step of niceness.
const SHARE_PER_STEP: f64 = 1.25;

/// Uses `SCHED_BATCH`, so that this thread preempts no other when it wakes. A relay that is
/// preempted in the middle of a sweep goes to the back of a long queue, and becomes the straggler
/// that an answer waits for.
pub(super) fn never_interrupt() {
    let Ok(niceness) = getpriority_process(None) else { return };
    let policy = ThreadSchedulePolicy::Normal(Batch);
    // The call also needs a priority, so the niceness is restored afterwards.
    let _ = set_thread_priority_and_policy(thread_native_id(), ThreadPriority::Max, policy);
    let _ = setpriority_process(None, niceness);
}

/// The relays that serve stores are nearly all the processes, and are busy all at once. At equal
/// priority they starve the few that must read what they send, and those with the largest stores
/// fall ever further behind. So each gets a small share, in proportion to its `agents`.
pub(super) fn share_for(agents: usize) {
    if agents > 0 {
        let steps = (agents as f64 / AGENTS_AT_NICEST).log(SHARE_PER_STEP);
        let _ = nice((19.0 - steps).clamp(5.0, 19.0) as i32);
    }
}

/// Keeps this thread on the `nth` of the cores that it may use. Two processes of agents that land on
/// one core take twice as long, and every answer waits for them.
pub(super) fn stay_on(nth: usize) {
    let Ok(allowed) = sched_getaffinity(None) else { return };
    if let Some(core) = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).nth(nth) {
        let mut only = CpuSet::new();
        only.set(core);
        let _ = sched_setaffinity(None, &only);
    }
}
