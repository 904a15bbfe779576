//! Where each querier runs, by its own word.
//!
//! A querier's move comes back after a restore, unless the querier has itself gone back to the backup's
//! address. Being there is not enough to show that, since the move may have been to an address of a NAT.

use std::collections::BTreeMap;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use tallyproof_ledger::{Change, Ledger, Scan};
use tallyproof_registry::{QuerierEntry, Registry};
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, RESTORE_MARK};

use crate::registry::Fleet;

/// The querier's name follows.
const ROWS: &str = "home/";
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Keeps this querier's row true.
pub async fn follow(ledger: Ledger, fleet: Arc<Fleet>, name: String, listen: SocketAddr) {
    fleet.settled().await;
    loop {
        let home = home(listen, &fleet.registry());
        if present(&ledger, &name).is_ok_and(|it| it != Some(home)) {
            let change = Change::new().put(RESTORE_MARK, &row_key(&name), tables::encode(&home));
            ledger.change(change, ledger_deadline()).await.ok();
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// One that listens on all its machine's addresses goes by that from which it would reach a relay.
fn home(listen: SocketAddr, registry: &Registry) -> SocketAddr {
    let source = || {
        let socket = UdpSocket::bind((listen.ip(), 0)).ok()?;
        // This only looks the route up.
        socket.connect(registry.serving().next()?.1.address).ok()?;
        Some(socket.local_addr().ok()?.ip().to_canonical())
    };
    let source = listen.ip().is_unspecified().then(source).flatten();
    source.map_or(listen, |ip| (ip, listen.port()).into())
}

/// What the querier has said since the disks were last in doubt.
pub(crate) fn present(ledger: &Ledger, name: &str) -> Result<Option<SocketAddr>, Refusal> {
    let row = ledger.get(RESTORE_MARK, &row_key(name))?;
    row.filter(|it| it.revision >= ledger.doubted_below()).as_ref().map(tables::decode).transpose()
}

pub(crate) fn all(ledger: &Ledger) -> Result<BTreeMap<String, SocketAddr>, Refusal> {
    let rows = ledger.scan(RESTORE_MARK, Scan { prefix: ROWS.into(), ..Scan::default() })?;
    rows.iter().map(|row| Ok((row.key[ROWS.len()..].into(), tables::decode(row)?))).collect()
}

/// Whether it runs at the address in this entry, and ran elsewhere when a keepsake was made.
pub(crate) fn is_back(
    ledger: &Ledger,
    querier: &QuerierEntry,
    then: Option<&SocketAddr>,
) -> Result<bool, Refusal> {
    Ok(then.is_some_and(|&it| it != querier.address)
        && present(ledger, &querier.name)? == Some(querier.address))
}

fn row_key(name: &str) -> String {
    format!("{ROWS}{name}")
}
