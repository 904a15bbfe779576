//! The route by which a host whose UDP goes nowhere is asked.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::response::{IntoResponse, Response};
use tallyproof_api::enrolment::Member;
use tallyproof_api::tunnel::{LONGEST_SILENCE, QUERIER_HEADER, READ_BUFFER_BYTES};
use tallyproof_protocol::MAX_DATAGRAM_BYTES;
use tallyproof_protocol::wire::{Frame, is_on_uplink};
use tokio::time::{Instant, sleep_until, timeout};

use super::signed::Enrolled;
use crate::config::QuerierConfig;
use crate::fleet::registry::Fleet;
use crate::refusal::Refusal;
use crate::tunnels::{Tunnel, Tunnels};

/// A tunnel that takes none of what is sent for this long is closed.
const MAX_STALL: Duration = Duration::from_secs(10);
/// A host that sends more is not read for the rest of that second.
const MESSAGES_PER_SECOND: u32 = 512;

/// Open a tunnel for datagrams
///
/// For agents whose UDP goes nowhere, which sign the request. It becomes a WebSocket, on which each binary
/// message is one datagram of the path with no relay. Anything else closes it, as do 45 s of silence.
#[utoipa::path(get, path = "/v1/tunnel", operation_id = "tunnel", tag = "enrolment",
    responses((status = 101, description = "The tunnel is open.")))]
pub async fn open(
    State(config): State<Arc<QuerierConfig>>,
    State(fleet): State<Arc<Fleet>>,
    State(tunnels): State<Arc<Tunnels>>,
    Enrolled(member, _): Enrolled,
    upgrade: Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> Result<Response, Refusal> {
    let Member::Agent(agent) = member else {
        return Err(Refusal::bad_request("only an agent can have a tunnel"));
    };
    let upgrade = upgrade.map_err(|_| Refusal::bad_request("this route is a WebSocket"))?;
    let position = fleet.registry().queriers.iter().position(|it| it.name == config.name);
    let position = position.ok_or_else(|| Refusal::unavailable("this querier is not listed"))?;
    let tunnel = tunnels.open(agent);
    let tunnel =
        tunnel.ok_or_else(|| Refusal::unavailable("this querier has no room for a tunnel"))?;
    let reply = upgrade
        .read_buffer_size(READ_BUFFER_BYTES)
        .write_buffer_size(0)
        .max_write_buffer_size(4 * MAX_DATAGRAM_BYTES)
        .max_message_size(MAX_DATAGRAM_BYTES)
        .max_frame_size(MAX_DATAGRAM_BYTES)
        .on_upgrade(async move |socket| _ = carry(socket, tunnel, &fleet).await);
    Ok(([(QUERIER_HEADER, position.to_string())], reply).into_response())
}

/// Returns when the tunnel is to be closed.
async fn carry(mut socket: WebSocket, mut tunnel: Tunnel, fleet: &Fleet) -> Option<()> {
    let (mut heard_at, mut second_ends, mut messages) = (Instant::now(), Instant::now(), 0);
    loop {
        let message = tokio::select! {
            () = sleep_until(heard_at + LONGEST_SILENCE) => return None,
            datagram = tunnel.leaving.recv() => {
                timeout(MAX_STALL, socket.send(Message::Binary(datagram?))).await.ok()?.ok()?;
                continue;
            }
            message = socket.recv() => message?.ok()?,
        };
        let is_its_own = |it: &[u8]| {
            is_on_uplink(it) && Frame::parse(it).is_some_and(|it| it.id == tunnel.agent.0)
        };
        match message {
            Message::Binary(datagram) if is_its_own(&datagram) => tunnel.deliver(&datagram),
            Message::Ping(_) => {}
            _ => return None,
        }
        heard_at = Instant::now();
        if second_ends <= heard_at {
            (second_ends, messages) = (heard_at + Duration::from_secs(1), 0);
            // A host that has been revoked keeps no place.
            fleet.registry().agents.get(tunnel.agent.index()).filter(|it| it.until.is_none())?;
        }
        messages += 1;
        if messages == MESSAGES_PER_SECOND {
            sleep_until(second_ends).await;
        }
    }
}
