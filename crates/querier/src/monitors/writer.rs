//! Checks that end together are saved as one change, so a sweep of them costs one write to each disk.

use std::time::Duration;

use futures_util::future::join_all;
use tallyproof_ledger::{Change, Changed, Ledger, Unavailable};
use tokio::sync::{mpsc, oneshot};

use crate::deadlines::ledger_deadline;
use crate::refusal::Refusal;

const GATHER_FOR: Duration = Duration::from_millis(50);
const MAX_TOGETHER: usize = 64;

type Write = (Change, oneshot::Sender<Result<Changed, Unavailable>>);

pub struct Writer(mpsc::Sender<Write>);

impl Writer {
    pub fn start(ledger: Ledger) -> Self {
        let (writer, mut inbox) = mpsc::channel(MAX_TOGETHER);
        tokio::spawn(async move {
            while let Some(first) = inbox.recv().await {
                tokio::time::sleep(GATHER_FOR).await;
                let others = std::iter::from_fn(|| inbox.try_recv().ok());
                let writes = [first].into_iter().chain(others).take(MAX_TOGETHER).collect();
                tokio::spawn(write(ledger.clone(), writes));
            }
        });
        Self(writer)
    }

    pub async fn change(&self, change: Change) -> Result<Changed, Refusal> {
        let (reply, changed) = oneshot::channel();
        self.0.send((change, reply)).await.ok();
        Ok(changed.await.map_err(|_| Refusal::unavailable("this querier is stopping"))??)
    }
}

/// If they fail together, each is tried alone. None can take effect twice, since each expects a row
/// that it replaces.
async fn write(ledger: Ledger, writes: Vec<Write>) {
    let all = writes.iter().fold(Change::new(), |all, (change, _)| all.and(change.clone()));
    let together = ledger.change(all, ledger_deadline()).await.ok();
    let end = async |(change, reply): Write| match together {
        Some(done @ Changed::Done(_)) => reply.send(Ok(done)),
        _ => reply.send(ledger.change(change, ledger_deadline()).await),
    };
    join_all(writes.into_iter().map(end)).await;
}
