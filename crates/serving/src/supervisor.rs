//! Who owns a querier's tasks: the service, or one term as the ledger's leader.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};

use tallyproof_ledger::{Ledger, NodeId};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};

/// Owns tasks, and cancels them when it is dropped.
#[derive(Default)]
pub struct Supervisor(Mutex<Tasks>);

#[derive(Default)]
struct Tasks {
    all: JoinSet<()>,
    named: HashMap<String, AbortHandle>,
}

impl Supervisor {
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_on(&Handle::current(), task);
    }

    pub fn spawn_on(&self, runtime: &Handle, task: impl Future<Output = ()> + Send + 'static) {
        self.running().all.spawn_on(task, runtime);
    }

    /// Starts a task unless one of this name is still running, and returns whether it did.
    pub fn spawn_once<F>(&self, name: &str, task: impl FnOnce() -> F) -> bool
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let Tasks { all, named } = &mut *self.running();
        let is_new = named.get(name).is_none_or(AbortHandle::is_finished);
        if is_new {
            named.insert(name.into(), all.spawn(task()));
        }
        is_new
    }

    fn running(&self) -> MutexGuard<'_, Tasks> {
        let mut tasks = self.0.lock().expect("nothing panics while holding this");
        if std::iter::from_fn(|| tasks.all.try_join_next()).count() > 0 {
            tasks.named.retain(|_, task| !task.is_finished());
        }
        tasks
    }
}

/// Runs `lead` afresh whenever this querier becomes the ledger's leader. When it stops leading, `lead`
/// is cancelled, with all that it has given its supervisor.
pub async fn each_term<F: Future<Output = ()>>(ledger: &Ledger, lead: impl FnMut(Supervisor) -> F) {
    each_term_of(ledger.id(), ledger.watch_leader(), lead).await;
}

async fn each_term_of<F: Future<Output = ()>>(
    own: NodeId,
    mut leaders: watch::Receiver<Option<NodeId>>,
    mut lead: impl FnMut(Supervisor) -> F,
) {
    while leaders.wait_for(|it| *it == Some(own)).await.is_ok() {
        let term = async {
            lead(Supervisor::default()).await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            _ = leaders.wait_for(|it| *it != Some(own)) => {}
            () = term => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::sync::Arc;
    use std::time::Duration;

    use super::*;

    /// On paused time, this returns once no task can go on.
    async fn settle() {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }

    async fn hold(_held: Arc<()>) {
        pending().await
    }

    #[tokio::test(start_paused = true)]
    async fn a_name_has_one_task_at_a_time_and_is_free_once_that_has_ended() {
        let tasks = Supervisor::default();
        assert!(tasks.spawn_once("short", async || {}) && tasks.spawn_once("long", pending));
        settle().await;
        assert!(tasks.spawn_once("short", pending));
        assert!(!tasks.spawn_once("short", pending) && !tasks.spawn_once("long", pending));
    }

    #[tokio::test(start_paused = true)]
    async fn the_tasks_of_a_term_begin_with_it_and_end_with_it_or_with_the_service() {
        let (leaders, held) = (watch::Sender::new(None), Arc::new(()));
        let (service, weak) = (Supervisor::default(), Arc::downgrade(&held));
        service.spawn(each_term_of(1, leaders.subscribe(), move |term| {
            term.spawn(hold(weak.upgrade().unwrap()));
            async move {
                let _term = term;
                pending().await
            }
        }));
        for (leader, tasks) in [(Some(2), 0), (Some(1), 1), (None, 0), (Some(1), 1), (Some(1), 1)] {
            leaders.send_replace(leader);
            settle().await;
            assert_eq!(Arc::strong_count(&held) - 1, tasks, "when {leader:?} leads");
        }
        drop(service);
        settle().await;
        assert_eq!(Arc::strong_count(&held), 1);
    }
}
