//! A client whose querier is lost asks another, under the same key. That request joins the first one's
//! sweep, so it is not a whole sweep slower.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use tallyproof_protocol::Claim;
use tokio::sync::watch;
use tokio::time::sleep_until;

pub struct Joined<T>(Mutex<BTreeMap<Claim, watch::Receiver<Option<T>>>>);

impl<T: Clone + Send + Sync + 'static> Joined<T> {
    pub fn new() -> Arc<Self> {
        Arc::new(Self(Mutex::default()))
    }

    /// Does the `work`, unless that has begun under this claim. It goes on if its caller leaves, and an
    /// outcome that `is_kept` is there to be joined `until` then.
    pub async fn run(
        self: &Arc<Self>,
        (claim, until): (Claim, Instant),
        work: impl Future<Output = T> + Send + 'static,
        is_kept: fn(&T) -> bool,
    ) -> Option<T> {
        let begin = || {
            let (all, (done, outcome)) = (self.clone(), watch::channel(None));
            tokio::spawn(async move {
                let outcome = work.await;
                if is_kept(&outcome) {
                    done.send_replace(Some(outcome.clone()));
                    sleep_until(until.into()).await;
                }
                all.open().remove(&claim);
                done.send_replace(Some(outcome));
            });
            outcome
        };
        let mut outcome = self.open().entry(claim).or_insert_with(begin).clone();
        outcome.wait_for(Option::is_some).await.ok()?.clone()
    }

    fn open(&self) -> MutexGuard<'_, BTreeMap<Claim, watch::Receiver<Option<T>>>> {
        self.0.lock().expect("nothing panics while holding this")
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn work_outlives_its_caller_and_only_a_good_outcome_is_given_again() {
        let (joined, until) = (Joined::<i32>::new(), Instant::now() + Duration::from_secs(600));
        let run = |claim, outcome| {
            joined.run((Claim([claim; 16]), until), async move { outcome }, |it| *it > 0)
        };
        assert_eq!(run(1, 10).now_or_never(), None);
        assert_eq!([run(1, 20).await, run(1, 30).await], [Some(10); 2]);
        assert_eq!([run(2, -1).await, run(2, 40).await], [Some(-1), Some(40)]);
    }
}
