//! Lets syncs that wait together share a call to the leader. Every question syncs, so a burst of them
//! would otherwise open a connection for each.

use std::time::Instant;

use tokio::sync::{Semaphore, watch};
use tokio::time::timeout_at;

/// With only one, a call that has lost a packet would hold up every sync.
const AT_ONCE: usize = 8;

pub struct Barriers {
    turns: Semaphore,
    /// Of the calls that have succeeded, when the latest began, and the log index that it gave.
    latest: watch::Sender<Option<(Instant, u64)>>,
}

impl Default for Barriers {
    fn default() -> Self {
        Self { turns: Semaphore::new(AT_ONCE), latest: watch::Sender::new(None) }
    }
}

impl Barriers {
    /// A log index at or past all that was committed before now. It comes from `call`, unless another
    /// caller's has begun and succeeded while this one waited for its turn. `None` if that
    /// has not come by the deadline.
    pub async fn pass<E>(
        &self,
        deadline: Instant,
        call: impl Future<Output = Result<u64, E>>,
    ) -> Option<Result<u64, E>> {
        let asked = Instant::now();
        let _turn = timeout_at(deadline.into(), self.turns.acquire()).await.ok()?;
        if let Some((_, index)) = self.latest.borrow().filter(|it| it.0 > asked) {
            return Some(Ok(index));
        }
        let began = Instant::now();
        let note = |&index: &u64| self.latest.send_modify(|it| *it = Some((began, index)).max(*it));
        Some(call.await.inspect(note))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_burst_shares_a_few_calls_and_none_gets_an_index_from_before_it_asked() {
        let (barriers, committed, calls) = (Barriers::default(), Cell::new(0), Cell::new(0));
        let sync = |_| async {
            committed.set(committed.get() + 1);
            let own = committed.get();
            let call = async {
                let index = committed.get();
                calls.set(calls.get() + 1);
                tokio::time::sleep(Duration::from_millis(5)).await;
                Ok::<_, ()>(index)
            };
            let deadline = Instant::now() + Duration::from_secs(600);
            assert!(barriers.pass(deadline, call).await.unwrap().unwrap() >= own);
        };
        // `join_all` may not start many futures at once, but it does so few.
        join_all((0..30).map(sync)).await;
        assert!(calls.get() <= 2 * AT_ONCE, "{} calls", calls.get());
        sync(0).await;
    }
}
