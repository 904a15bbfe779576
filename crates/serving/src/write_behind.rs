//! Lets callers have a task save what is in memory, and wait for that. Those who wait together share a write.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::refusal::Refusal;

const RETRY_AFTER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct WriteBehind {
    /// How many saves have been asked for, and how many of those have been made.
    wanted: watch::Sender<u64>,
    made: watch::Sender<u64>,
}

impl WriteBehind {
    /// Asks for a save at once. The future resolves when one that began after this call has succeeded.
    pub fn flush(&self) -> impl Future<Output = ()> + use<> {
        self.wanted.send_modify(|it| *it += 1);
        let (wanted, mut made) = (*self.wanted.borrow(), self.made.subscribe());
        async move { _ = made.wait_for(|&made| made >= wanted).await }
    }

    /// Calls `save` whenever that is asked for, at least `every` so often, and until it succeeds.
    pub async fn run<F>(&self, what: &str, every: Duration, save: impl Fn() -> F)
    where
        F: Future<Output = Result<(), Refusal>>,
    {
        let mut requests = self.wanted.subscribe();
        loop {
            let wanted = *requests.borrow_and_update();
            match save().await {
                Ok(()) => {
                    self.made.send_replace(wanted);
                    timeout(every, requests.changed()).await.ok();
                }
                Err(refusal) => {
                    tracing::debug!(refusal.reason, "cannot save {what}");
                    sleep(RETRY_AFTER).await;
                }
            }
        }
    }
}
