//! The server side of connections between queriers.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use openraft::raft::{VoteRequest, VoteResponse};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;

use super::message::Hello;
use super::{Connection, HELLO_TIMEOUT, Reply, Request, transfer, within};
use crate::consensus::Types;
use crate::election_pace::Candidate;
use crate::node::Node;
use crate::{Unavailable, absence, appliers, calls, kinship};

const MAX_CONNECTIONS: usize = 4096;
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);

/// With the usual backlog of 128, a burst of calls would lose SYNs, and each would wait a second.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(MAX_CONNECTIONS as u32)
}

/// Runs until it is dropped, which ends every connection too.
pub async fn serve(node: Arc<Node>, listener: TcpListener) {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS => match accepted {
                Ok((socket, _)) => _ = connections.spawn(serve_connection(node.clone(), socket)),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection from another querier");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            },
        }
    }
}

async fn serve_connection(node: Arc<Node>, socket: TcpStream) -> io::Result<()> {
    let mut connection = within(HELLO_TIMEOUT, handshake(&node, socket)).await?;
    loop {
        let request = match within(IDLE_TIMEOUT, connection.receive()).await {
            // A later release has more kinds of request.
            Err(error) if error.kind() == io::ErrorKind::Unsupported => {
                let refusal = Reply::Refused(Unavailable::new(error));
                within(IDLE_TIMEOUT, connection.send(&refusal)).await?;
                continue;
            }
            request => request?,
        };
        // Not in the handshake, which is all that a call back consists of.
        node.peers.call_back(&connection).await;
        node.peers.check(&connection)?;
        if !matches!(request, Request::PeerStatus | Request::Line(_) | Request::Doubt { .. }) {
            node.peers.check_history(&connection)?;
        }
        if let Request::Call(request) = request {
            connection = within(IDLE_TIMEOUT, calls::serve(&node, connection, request)).await?;
            continue;
        }
        match respond(&node, &mut connection, request).await {
            Ok(Some(reply)) => within(IDLE_TIMEOUT, connection.send(&reply)).await?,
            Ok(None) => return Ok(()),
            Err(reason) => within(IDLE_TIMEOUT, connection.send(&Reply::Refused(reason))).await?,
        }
    }
}

async fn handshake(node: &Node, socket: TcpStream) -> io::Result<Connection> {
    let mut connection = Connection::accept(socket, &node.config.tls).await?;
    let hello: Option<Hello> = connection.receive().await?;
    let met = hello.map_or(Ok(()), |hello| node.peers.meet(&mut connection, hello));
    // Even a querier that is turned away gets our address book, and so learns that it was replaced.
    connection.send(&node.peers.hello()).await?;
    met.map(|()| connection)
}

/// `None` means hang up. It follows a stream of pieces, where a reply could be mistaken for a
/// piece.
async fn respond(
    node: &Node,
    connection: &mut Connection,
    request: Request,
) -> Result<Option<Reply>, Unavailable> {
    Ok(Some(match request {
        Request::Append(request) => {
            let raft = node.raft()?;
            kinship::check_append(node, &raft, &request)?;
            let result = raft.append_entries(request).await.map_err(Unavailable::new)?;
            Reply::Append(result.map_err(Into::into))
        }
        Request::Vote { request, trial } => Reply::Vote(vote(node, request, trial).await?),
        Request::Pulse => {
            let is_sound = node.lifecycle.borrow().is_sound();
            Reply::Pulse(node.peers.links().pulse(is_sound, Instant::now()))
        }
        Request::Transfer(request) => {
            let (raft, log_watermark) = node.raft_and_watermark()?;
            if log_watermark.is_some() {
                return Err(Unavailable::new("this querier may not stand until it has caught up"));
            }
            Reply::Transfer(raft.handle_transfer_leader(request).await.map_err(Unavailable::new)?)
        }
        Request::Copy { vote, head } => {
            let reply = transfer::receive_copy(node, connection, vote, head).await;
            node.set_answers_to_copy(0);
            _ = connection.send(&reply.unwrap_or_else(Reply::Refused)).await;
            return Ok(None);
        }
        Request::Backup => {
            if let Err(reason) = transfer::send_backup(node, connection).await {
                tracing::warn!(%reason, "a backup failed");
            }
            return Ok(None);
        }
        Request::State => {
            _ = transfer::send_state(node, connection).await;
            return Ok(None);
        }
        Request::Replace(id, replacement) => {
            node.peers.known().roster.merge([(id, replacement)].into());
            node.peers.remember().await.map_err(Unavailable::new)?;
            // So that the next survey tells any querier that the operator could not reach.
            node.peers.greet_again();
            if id != node.config.id && node.status().ready {
                // If this fails, the next leader does it.
                _ = node.record_replacements().await;
            }
            Reply::Noted
        }
        Request::Doubt { below } => {
            crate::continuity::note(node, below);
            Reply::Noted
        }
        Request::Call(_) => unreachable!("a call takes the connection with it"),
        Request::Tell(message) => {
            let listener = node.listener.borrow().clone();
            if let Some((listener, from)) = listener.zip(connection.peer()) {
                listener(from.id, message);
            }
            Reply::Noted
        }
        Request::Applied(change) => {
            appliers::await_here(node, change).await?;
            Reply::Noted
        }
        Request::Kept(change) => {
            let check = node.kept_check.borrow().clone();
            match check {
                Some(check) if check(change).await => Reply::Noted,
                _ => return Err(Unavailable::new("no keeper is known to have that change")),
            }
        }
        Request::PeerStatus => Reply::PeerStatus(node.peer_status()?),
        Request::Status => Reply::Status(node.status()),
        Request::Lead { task, pass_on } => Reply::Done(node.lead_for_peer(task, pass_on).await?),
        Request::Line(places) => Reply::Line(node.line(places).await?),
        Request::Search { id } => Reply::Searched(absence::search_here(node, id).await?),
        Request::Fetch(_) if !node.is_among_kin() => {
            return Err(Unavailable::new("this querier's serials may be those of another history"));
        }
        Request::Fetch(serial) => {
            Reply::Fetched(node.store()?.run(move |store| store.view()?.packed(serial)).await?)
        }
    }))
}

/// A querier that may have lost log entries votes as if its log reached its watermark.
async fn vote(
    node: &Node,
    request: VoteRequest<Types>,
    trial: bool,
) -> Result<VoteResponse<Types>, Unavailable> {
    let (raft, log_watermark) = node.raft_and_watermark()?;
    if request.last_log_id < log_watermark {
        return Err(Unavailable::new("the candidate lacks entries that may have been saved"));
    }
    if !trial {
        return raft.vote(request).await.map_err(Unavailable::new);
    }
    let candidate = Candidate { id: request.vote.leader_id.node_id, log: request.last_log_id };
    let mut response = raft.pre_vote(request).await.map_err(Unavailable::new)?;
    // Only now, since the request may have waited for a vote to be saved.
    response.vote_granted =
        response.vote_granted && node.backed().back(candidate, &node.disks(), Instant::now());
    Ok(response)
}
