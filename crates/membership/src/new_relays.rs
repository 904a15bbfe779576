//! A relay that has enrolled gets no place in the mesh until it has been seen to work.
//!
//! It must have asked a querier for its view over HTTPS, and be answering that querier's pings at
//! its registered address. So one that never starts, or that a firewall blocks, costs no store a path.

use tallyproof_overlay::Overlay;
use tallyproof_protocol::Querier;
use tallyproof_registry::{Edit, Registry, RelayId};
use tallyproof_serving::refusal::Refusal;

use super::edits::{Edits, Pending};

/// The rate at which all waiting relays together ask again.
const REQUESTS_PER_S: usize = 20;

/// Call it when a relay asks for its view. If the relay is waiting, this returns in how many seconds
/// it should ask again.
pub async fn try_out(
    overlay: &Overlay,
    edits: &Edits,
    registry: &Registry,
    relay: RelayId,
) -> Option<u32> {
    let entry = registry.relays.get(relay.index()).filter(|entry| entry.is_waiting())?;
    if let Err(refusal) = place_if_in_reach(overlay, edits, relay, &entry.name).await {
        tracing::warn!(relay = entry.name, refusal.reason, "cannot give it a place yet");
    }
    let waiting = registry.serving().filter(|(_, entry)| entry.is_waiting()).count();
    Some(waiting.div_ceil(REQUESTS_PER_S) as u32)
}

async fn place_if_in_reach(
    overlay: &Overlay,
    edits: &Edits,
    relay: RelayId,
    name: &str,
) -> Result<(), Refusal> {
    if !overlay.read(Querier::relays_answering_pings).await?.contains(&relay) {
        return Ok(());
    }
    let (edit, by) = (Edit::PlaceRelay(relay), edits.own_name.clone());
    let pending = Pending { edit, by, action: "relay.place".into(), subject: name.into() };
    let known = edits.look_up("relay", name).await?;
    edits.submit(&known, pending).await
}
