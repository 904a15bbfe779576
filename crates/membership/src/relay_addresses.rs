//! Relays that are given by DNS name.
//!
//! The leader looks the names up, and a change of address becomes a version of the registry. So there
//! is one answer for the whole fleet, and no agent or relay depends on a resolver.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use tallyproof_ledger::{Change, Ledger, Scan};
use tallyproof_registry::{Edit, PublicKey, RelayEntry};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::refusal::{Ground, Refusal};
use tallyproof_serving::supervisor::each_term;
use tallyproof_tables::{self as tables, DNS_NAMES, RELAY_MOVES};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::edits::{Edits, Pending};
use super::registry::Fleet;
use super::restore::done_since::DoneSince;

const LOOK_EVERY: Duration = Duration::from_secs(10);
/// The pause between two look-ups, so a pass over 3,000 relays takes 30 s.
const PACE: Duration = Duration::from_millis(10);
const LOOKUP_WITHIN: Duration = Duration::from_secs(2);
/// Each look-up occupies a thread until the resolver replies.
const LOOKUPS_AT_ONCE: usize = 16;
/// These and all callers' together. A caller that has shown a token can hold only a few of them.
static LOOKUP_THREADS: Semaphore = Semaphore::const_new(4 * LOOKUPS_AT_ONCE);
/// The longest DNS name, and a port.
const MAX_ADDRESS_BYTES: usize = 260;

/// Resolves `HOST:PORT`. If the name has several addresses, `current` is preferred.
pub async fn resolve(given: &str, current: Option<SocketAddr>) -> Result<SocketAddr, Refusal> {
    let slow = |_| Refusal::unavailable(format!("looking up {given:?} takes too long"));
    timeout(LOOKUP_WITHIN, look_up(given, current)).await.map_err(slow)?
}

/// Records `given` if it is a DNS name, so that the leader keeps resolving it. If it is an IP
/// address, forgets any earlier name.
pub async fn record(
    ledger: &Ledger,
    (relay, key): (&str, &PublicKey),
    given: &str,
    by: &str,
) -> Result<(), Refusal> {
    let (row, name) = (row_key(relay, key), given.parse::<SocketAddr>().is_err().then_some(given));
    if tables::get::<String>(ledger, DNS_NAMES, &row)?.as_deref() == name {
        return Ok(());
    }
    let change = tables::audited(by, "relay.address", &format!("{relay} is given as {given}"));
    let change = match name {
        Some(name) => change.put(DNS_NAMES, &row, tables::encode(&name)),
        None => change.delete(DNS_NAMES, &row),
    };
    tables::commit(ledger, change, "try again").await
}

/// Whether the relay with this row of [`DNS_NAMES`] was given an address or a name in what was `done`.
pub(crate) fn was_given(done: &DoneSince, row: &str) -> bool {
    let relay = row.rsplit_once('/').map_or(row, |it| it.0);
    ["relay.address", "relay.move"].iter().any(|action| done.changed(action, relay))
}

/// Keeps certificates up to `version` from moving the relay back.
pub async fn note_move(ledger: &Ledger, relay: &str, version: u32) -> Result<(), Refusal> {
    let change = Change::new().put(RELAY_MOVES, relay, tables::encode(&version));
    tables::commit(ledger, change, "try again").await
}

/// Whether a certificate of this version, for the address `given`, is of a move that the ledger lacks.
pub fn is_newer(
    ledger: &Ledger,
    relay: &RelayEntry,
    given: &str,
    version: u32,
) -> Result<bool, Refusal> {
    let name: Option<String> = tables::get(ledger, DNS_NAMES, &row_key(&relay.name, &relay.key))?;
    let is_same = name.map_or(given.parse() == Ok(relay.address), |name| name == given);
    Ok(!is_same && version > tables::get(ledger, RELAY_MOVES, &relay.name)?.unwrap_or(0))
}

/// Each relay's `HOST:PORT`, if it was given by name.
pub struct DnsNames(HashMap<String, String>);

impl DnsNames {
    pub fn read(ledger: &Ledger) -> Result<Self, Refusal> {
        let rows = ledger.scan(DNS_NAMES, Scan::default())?;
        let names = rows.iter().map(|row| Ok((row.key.clone(), tables::decode(row)?)));
        names.collect::<Result<_, Refusal>>().map(Self)
    }

    pub fn of(&self, relay: &RelayEntry) -> Option<String> {
        self.0.get(&row_key(&relay.name, &relay.key)).cloned()
    }
}

pub async fn follow(ledger: Ledger, fleet: Arc<Fleet>, edits: Arc<Edits>) {
    fleet.settled().await;
    each_term(&ledger, |_| lead(&ledger, &fleet, &edits)).await;
}

async fn lead(ledger: &Ledger, fleet: &Fleet, edits: &Arc<Edits>) {
    let mut lookups = JoinSet::new();
    loop {
        sleep(LOOK_EVERY).await;
        let Ok(names) = DnsNames::read(ledger) else { continue };
        let named = |(_, relay): (_, &RelayEntry)| Some((relay.clone(), names.of(relay)?));
        let relays: Vec<_> = fleet.registry().serving().filter_map(named).collect();
        for (relay, name) in relays {
            if lookups.len() == LOOKUPS_AT_ONCE {
                lookups.join_next().await;
            }
            let (ledger, edits) = (ledger.clone(), edits.clone());
            lookups.spawn(async move {
                if let Err(refusal) = move_if_needed(&ledger, &edits, &relay, &name).await {
                    tracing::warn!(relay.name, refusal.reason, "it keeps its last address");
                }
            });
            sleep(PACE).await;
        }
    }
}

async fn move_if_needed(
    ledger: &Ledger,
    edits: &Edits,
    relay: &RelayEntry,
    name: &str,
) -> Result<(), Refusal> {
    let (old, new) = (relay.address, look_up(name, Some(relay.address)).await?);
    if new == old {
        return Ok(());
    }
    // A relay's operator controls its DNS name, and must not be able to point every host at the
    // host's own loopback.
    if new.is_ipv6() != old.is_ipv6() || new.ip().is_loopback() != old.ip().is_loopback() {
        return Err(Refusal::conflict(format!("{name} is now {new}, another kind of address")));
    }
    let known = edits.look_up("relay", &relay.name).await?;
    // The relay may have enrolled again, with another address, during the look-up.
    let given = tables::get::<String>(ledger, DNS_NAMES, &row_key(&relay.name, &relay.key))?;
    let id = known.registry.relay_named(&relay.name).filter(|_| given.as_deref() == Some(name));
    let Some(edit) = id.map(|id| Edit::MoveRelay(id, new)) else { return Ok(()) };
    let (by, subject) = (edits.own_name.clone(), format!("{} from {old} to {new}", relay.name));
    edits.submit(&known, Pending { edit, by, action: "relay.move".into(), subject }).await
}

async fn look_up(given: &str, current: Option<SocketAddr>) -> Result<SocketAddr, Refusal> {
    look_up_with(given, current, |name| name.to_socket_addrs().map(Vec::from_iter)).await
}

async fn look_up_with(
    given: &str,
    current: Option<SocketAddr>,
    resolver: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
) -> Result<SocketAddr, Refusal> {
    if given.len() > MAX_ADDRESS_BYTES {
        return Err(Refusal::bad_request("the address is too long: give HOST:PORT"));
    }
    let name = given.to_owned();
    let found = match given.parse() {
        Ok(address) => Ok(Ok(vec![address])),
        Err(_) => {
            run_blocking(move || LOOKUP_THREADS.try_acquire().map(|_held| resolver(&name))).await
        }
    };
    let busy = "many names are being looked up: try again in a few seconds";
    let found = found.map_err(|_| Refusal::new(Ground::TooMany, busy))?;
    let found = found.map_err(|error| {
        Refusal::bad_request(format!("cannot look up {given:?} ({error}): give HOST:PORT"))
    })?;
    choose(found.into_iter(), current)
        .ok_or_else(|| Refusal::bad_request("give the address at which others can reach the relay"))
}

/// Prefers the `current` address, then its family, and then IPv4.
fn choose(
    found: impl Iterator<Item = SocketAddr>,
    current: Option<SocketAddr>,
) -> Option<SocketAddr> {
    let found = found.map(|it| SocketAddr::new(it.ip().to_canonical(), it.port()));
    let is_ipv6 = current.is_some_and(|it| it.is_ipv6());
    (found.filter(|it| !it.ip().is_unspecified() && !it.ip().is_multicast() && it.port() != 0))
        .min_by_key(|&it| (Some(it) != current, it.is_ipv6() != is_ipv6, it))
}

/// Includes the relay's key, so that an enrolment that loses the race for a name cannot change the
/// winner's address.
fn row_key(relay: &str, key: &PublicKey) -> String {
    format!("{relay}/{}", key.0)
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tallyproof_serving::testing::visit;

    use super::*;

    #[tokio::test]
    async fn names_that_never_resolve_keep_no_other_token_from_a_thread() {
        let (callers, gate) = (Arc::default(), Arc::new(tokio::sync::RwLock::new(())));
        let closed = gate.write().await;
        for _ in 0..600 {
            let gate = gate.clone();
            let mute = move |_: &str| (drop(gate.blocking_read()), Ok(Vec::new())).1;
            tokio::task::yield_now().await;
            // The request ends, as if it had timed out, and its look-up goes on.
            let ended = visit(&callers, "carrier", look_up_with("r1.example:7", None, mute));
            assert!(ended.now_or_never().is_none());
        }
        let address = SocketAddr::from(([192, 0, 2, 1], 7));
        let other = look_up_with("r2.example:7", None, move |_| Ok(vec![address]));
        let found = timeout(Duration::from_secs(20), visit(&callers, "other", other)).await;
        assert_eq!(found.unwrap().unwrap().unwrap(), address);
        drop(closed);
    }

    #[test]
    fn a_name_with_several_addresses_keeps_the_one_in_use_whatever_their_order() {
        let all = ["[2001:db8::1]:7", "192.0.2.9:7", "192.0.2.5:7", "0.0.0.0:7"];
        let [v6, nine, five, nowhere] = all.map(|text| text.parse().unwrap());
        let chosen = |current| choose([v6, nine, five, nowhere].into_iter(), current);
        assert_eq!([None, Some(nine), Some(v6)].map(chosen), [five, nine, v6].map(Some));
        assert_eq!(choose([nowhere].into_iter(), Some(nine)), None);
    }
}
