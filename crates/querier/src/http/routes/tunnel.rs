//! The route by which a host is asked where UDP does not get through.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::extract::ws::{Message, WebSocketUpgrade};
use axum::response::{IntoResponse, Response};
use futures_util::{Sink, SinkExt, Stream, StreamExt};
use serde::Deserialize;
use tallyproof_api::enrolment::Member;
use tallyproof_api::tunnel::{LONGEST_SILENCE, QUERIER_HEADER, READ_BUFFER_BYTES};
use tallyproof_membership::registry::Fleet;
use tallyproof_protocol::MAX_DATAGRAM_BYTES;
use tallyproof_protocol::wire::{Frame, Need, is_on_uplink};
use tallyproof_serving::config::QuerierConfig;
use tallyproof_serving::refusal::Refusal;
use tokio::time::{Instant, sleep_until, timeout};
use utoipa::IntoParams;

use super::extract::Query;
use super::signed::Enrolled;
use crate::http::refused::Refused;
use crate::tunnels::{Tunnel, Tunnels};

/// A tunnel that takes none of what is sent for this long is closed.
const MAX_STALL: Duration = Duration::from_secs(10);
/// A host that sends more is not read for the rest of that second.
const MESSAGES_PER_SECOND: u32 = 512;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Wanted {
    /// The position in the registry of the querier that the caller wants. Any other refuses.
    querier: Option<usize>,
    /// Whether the caller's relays answer, so that it is to be asked here only if they do not bring it.
    #[serde(default)]
    spare: bool,
}

/// Open a tunnel for datagrams
///
/// For agents that this querier does not answer by UDP, which sign the request. It becomes a WebSocket, on which each binary
/// message is one datagram of the path with no relay. Anything else closes it, as do 45 s of silence.
#[utoipa::path(get, path = "/v1/tunnel", operation_id = "tunnel", tag = "enrolment", params(Wanted),
    responses((status = 101, description = "The tunnel is open.")))]
pub async fn open(
    State(config): State<Arc<QuerierConfig>>,
    State(fleet): State<Arc<Fleet>>,
    State(tunnels): State<Arc<Tunnels>>,
    Enrolled(member, _): Enrolled,
    Query(Wanted { querier, spare }): Query<Wanted>,
    upgrade: Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> Result<Response, Refused> {
    let Member::Agent(agent) = member else {
        return Err(Refusal::bad_request("only an agent can have a tunnel").into());
    };
    let upgrade = upgrade.map_err(|_| Refusal::bad_request("this route is a WebSocket"))?;
    let position = fleet.registry().queriers.iter().position(|it| it.name == config.name);
    let position = position.ok_or_else(|| Refusal::unavailable("this querier is not listed"))?;
    if querier.is_some_and(|it| it != position) {
        return Err(Refusal::bad_request("this URL leads to another querier").into());
    }
    let tunnel = tunnels.open(agent, if spare { Need::Spare } else { Need::OnlyWay });
    let tunnel =
        tunnel.ok_or_else(|| Refusal::unavailable("this querier has no room for a tunnel"))?;
    let is_member =
        move || fleet.registry().agents.get(agent.index()).is_some_and(|it| it.until.is_none());
    let reply = upgrade
        .read_buffer_size(READ_BUFFER_BYTES)
        .write_buffer_size(0)
        .max_write_buffer_size(4 * MAX_DATAGRAM_BYTES)
        .max_message_size(MAX_DATAGRAM_BYTES)
        .max_frame_size(MAX_DATAGRAM_BYTES)
        .on_upgrade(async move |socket| _ = carry(socket.split(), tunnel, is_member).await);
    Ok(([(QUERIER_HEADER, position.to_string())], reply).into_response())
}

/// Returns when the tunnel is to be closed.
async fn carry(
    (to_host, from_host): (impl Sink<Message>, impl Stream<Item = Result<Message, axum::Error>>),
    mut tunnel: Tunnel,
    is_member: impl Fn() -> bool,
) -> Option<()> {
    let (mut to_host, mut from_host) = (pin!(to_host), pin!(from_host));
    let (mut heard_at, mut second_ends, mut messages) = (Instant::now(), Instant::now(), 0);
    loop {
        let message = tokio::select! {
            () = sleep_until(heard_at + LONGEST_SILENCE) => return None,
            datagram = tunnel.leaving.recv() => {
                timeout(MAX_STALL, to_host.send(Message::Binary(datagram?))).await.ok()?.ok()?;
                continue;
            }
            message = from_host.next() => message?.ok()?,
        };
        let is_its_own = |it: &[u8]| {
            is_on_uplink(it) && Frame::parse(it).is_some_and(|it| it.id == tunnel.agent.0)
        };
        match message {
            Message::Binary(datagram) if is_its_own(&datagram) => tunnel.deliver(&datagram),
            Message::Ping(_) | Message::Pong(_) => {}
            _ => return None,
        }
        heard_at = Instant::now();
        if second_ends <= heard_at {
            (second_ends, messages) = (heard_at + Duration::from_secs(1), 0);
            // A host that has been revoked keeps no place.
            is_member().then_some(())?;
        }
        messages += 1;
        if messages == MESSAGES_PER_SECOND {
            sleep_until(second_ends).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::pending;

    use futures_util::{sink, stream};
    use tallyproof_net::Bell;
    use tallyproof_registry::AgentId;
    use tokio::time::sleep;

    use super::*;

    fn tunnels() -> Arc<Tunnels> {
        Tunnels::new(Bell::new().unwrap().0)
    }

    fn pings(every: Duration) -> impl Stream<Item = Result<Message, axum::Error>> {
        stream::repeat(every).then(sleep).map(|()| Ok(Message::Ping(<_>::default())))
    }

    async fn seconds_until_closed(carrying: impl Future) -> Option<u64> {
        let began = Instant::now();
        timeout(Duration::from_secs(600), carrying).await.ok().map(|_| began.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn a_tunnel_stays_open_only_while_its_host_pings_and_is_a_member() {
        let tunnels = tunnels();
        for (ping_s, is_member, closed_after) in
            [(20, true, None), (60, true, Some(45)), (20, false, Some(20))]
        {
            let socket = (sink::drain(), pings(Duration::from_secs(ping_s)));
            let carrying =
                carry(socket, tunnels.open(AgentId(0), Need::OnlyWay).unwrap(), || is_member);
            assert_eq!(seconds_until_closed(carrying).await, closed_after);
            assert_eq!(tunnels.hosts_and_room()[0], 0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_tunnel_that_takes_nothing_is_closed_after_ten_seconds_though_its_host_pings() {
        let tunnels = tunnels();
        // The second gives each of them something to send.
        let [tunnel, _second] = [(); 2].map(|()| tunnels.open(AgentId(0), Need::OnlyWay).unwrap());
        let stalled = sink::unfold((), |(), _| pending::<Result<(), ()>>());
        let carrying = carry((stalled, pings(Duration::from_secs(1))), tunnel, || true);
        assert_eq!(seconds_until_closed(carrying).await, Some(10));
    }

    #[tokio::test(start_paused = true)]
    async fn a_tunnel_that_floods_is_read_no_faster_than_the_limit() {
        let read = Cell::new(0);
        let flood = pings(Duration::ZERO).inspect(|_| read.set(read.get() + 1));
        let carrying = carry(
            (sink::drain(), flood),
            tunnels().open(AgentId(0), Need::OnlyWay).unwrap(),
            || true,
        );
        timeout(Duration::from_millis(2500), carrying).await.unwrap_err();
        assert_eq!(read.get(), 3 * MESSAGES_PER_SECOND);
    }
}
