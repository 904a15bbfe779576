//! What the tests of several layers share.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tallyproof_ledger::{Change, Config, Ledger, PeerTls};

use crate::callers::{Callers, Lane, Limits, PROCESSOR_BURST, Visit, enter};
use crate::deadlines::ledger_deadline;
use crate::refusal::Refusal;

/// Runs `handler` as a request of this token's.
pub async fn visit<T>(
    callers: &Arc<Callers>,
    name: &str,
    handler: impl Future<Output = T>,
) -> Result<T, Refusal> {
    let entered = async {
        enter(name.into(), Limits::TOKEN).await?;
        Ok(handler.await)
    };
    Visit::run(callers.clone(), Lane::Other, entered).await.0
}

/// Uses 50 ms more of the processor than a caller may.
pub async fn overspend() {
    let clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let until = clock() + PROCESSOR_BURST + Duration::from_millis(50);
    while clock() < until {}
}

/// A ledger with no peers, once it has made this change.
pub async fn lone_ledger(directory: &std::path::Path, first: Change) -> Ledger {
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let (peers, tls) = ([(1, address.to_string())], PeerTls::from_secrets(&[1; 32], &[]));
    let ledger = Ledger::open(Config::new(1, directory.into(), address, peers.into(), tls));
    let ledger = ledger.await.unwrap();
    while ledger.change(first.clone(), ledger_deadline()).await.is_err() {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    ledger
}
