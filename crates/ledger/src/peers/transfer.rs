//! Streaming the state over a connection, one piece in memory at a time.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use openraft::raft::SnapshotResponse;
use openraft::storage::Snapshot;

use super::{Connection, Reply, Request, within};
use crate::consensus::{LEASE, Types, Vote};
use crate::node::Node;
use crate::store::{CopyReceiver, Head, Piece, Pieces, Serial, SnapshotData, Store, View};
use crate::{NodeId, Unavailable};

/// A copy that makes no progress for this long is abandoned. The next copy resumes where it
/// stopped.
pub const PIECE_TIMEOUT: Duration = Duration::from_secs(10);
const LONGEST_INSTALL: Duration = Duration::from_secs(600);

pub async fn send_copy(
    node: &Node,
    to: NodeId,
    vote: Vote,
    view: Arc<View>,
) -> io::Result<SnapshotResponse<Types>> {
    // Check quickly that the peer is up, before relying on the long timeouts below.
    node.peers.call(to, &Request::PeerStatus, LEASE).await?;
    let mut connection = within(2 * LEASE, node.peers.connect(to)).await?;
    connection.send(&Request::Copy { vote, head: view.head.clone() }).await?;
    let from = match within(PIECE_TIMEOUT, connection.receive()).await? {
        Reply::CopyFrom(serial) => serial,
        other => return Err(other.unwanted()),
    };
    node.holds.keep_after(view.head.applied.map_or(0, |it| it.index), to);
    let began = Instant::now();
    send_pieces(node, &mut connection, view, from).await?;
    // The receiver now deletes its old rows, which may be as many as it was sent.
    match within(PIECE_TIMEOUT + (4 * began.elapsed()).min(LONGEST_INSTALL), connection.receive())
        .await?
    {
        Reply::Installed(response) => Ok(response),
        other => Err(other.unwanted()),
    }
}

pub async fn receive_copy(
    node: &Node,
    connection: &mut Connection,
    vote: Vote,
    head: Head,
) -> Result<Reply, Unavailable> {
    let (store, raft) = (node.store()?, node.raft()?);
    let (meta, end) = (head.snapshot_meta(), head.serials.end);
    let copy_receiver = begin(&store, head).await?;
    let from = copy_receiver.next_serial();
    tracing::info!(answers = end.saturating_sub(from), "copying saved answers from the leader");
    connection.send(&Reply::CopyFrom(from)).await.map_err(Unavailable::new)?;
    let copy_receiver = receive_pieces(node, &store, connection, copy_receiver, end).await?;
    let snapshot = Snapshot { meta, snapshot: SnapshotData::Incoming(copy_receiver.into()) };
    raft.install_full_snapshot(vote, snapshot).await.map(Reply::Installed).map_err(Unavailable::new)
}

/// Only while Raft is not running: takes over a peer's state if it `fits`, and says whether it did.
pub async fn fetch_copy(
    node: &Node,
    store: &Arc<Store>,
    from: NodeId,
    fits: impl Fn(&Head) -> bool,
) -> io::Result<bool> {
    let mut connection = within(2 * LEASE, node.peers.connect(from)).await?;
    connection.send(&Request::State).await?;
    let head = match within(PIECE_TIMEOUT, connection.receive()).await? {
        Reply::Head(head) if fits(&head) => head,
        Reply::Head(_) => return Ok(false),
        other => return Err(other.unwanted()),
    };
    let end = head.serials.end;
    let copy_receiver = begin(store, head).await.map_err(io::Error::other)?;
    connection.send(&copy_receiver.next_serial()).await?;
    let received = receive_pieces(node, store, &mut connection, copy_receiver, end).await;
    node.set_answers_to_copy(0);
    let copy_receiver = received.map_err(io::Error::other)?;
    store.run(|store| copy_receiver.finish(store)).await?;
    Ok(true)
}

pub async fn send_state(node: &Node, connection: &mut Connection) -> io::Result<()> {
    let view = Arc::new(node.read(|store| store.view()).await.map_err(io::Error::other)?);
    connection.send(&Reply::Head(view.head.clone())).await?;
    let from = within(PIECE_TIMEOUT, connection.receive()).await?;
    send_pieces(node, connection, view, from).await
}

async fn begin(store: &Arc<Store>, head: Head) -> Result<CopyReceiver, Unavailable> {
    let copy_receiver = store.run(|store| CopyReceiver::begin(store, head)).await?;
    copy_receiver.ok_or_else(|| Unavailable::new("another copy is still coming in"))
}

async fn receive_pieces(
    node: &Node,
    store: &Arc<Store>,
    connection: &mut Connection,
    mut copy_receiver: CopyReceiver,
    end: Serial,
) -> Result<CopyReceiver, Unavailable> {
    loop {
        match within(PIECE_TIMEOUT, connection.receive()).await.map_err(Unavailable::new)? {
            Piece::End if copy_receiver.has_every_answer() => return Ok(copy_receiver),
            Piece::End => return Err(Unavailable::new("the copy ended early")),
            piece => {
                copy_receiver = store
                    .run(move |store| copy_receiver.accept(store, piece).map(|()| copy_receiver))
                    .await?
            }
        }
        // Stops if the store has been taken out of service.
        node.store()?;
        node.set_answers_to_copy(end.saturating_sub(copy_receiver.next_serial()));
    }
}

/// Sends everything that was saved before the request.
pub async fn send_backup(node: &Node, connection: &mut Connection) -> Result<(), Unavailable> {
    node.sync(Instant::now() + PIECE_TIMEOUT / 2).await?;
    let view = Arc::new(node.store()?.run(|store| store.view()).await?);
    connection.send(&Reply::Head(view.head.clone())).await.map_err(Unavailable::new)?;
    send_pieces(node, connection, view, 0).await.map_err(Unavailable::new)
}

async fn send_pieces(
    node: &Node,
    connection: &mut Connection,
    view: Arc<View>,
    from: Serial,
) -> io::Result<()> {
    let mut pieces = Pieces::new(view, from);
    loop {
        let read = node.read(move |store| {
            let mut rest = pieces.clone();
            Ok((rest.next(store)?, rest))
        });
        let (piece, rest) = read.await.map_err(io::Error::other)?;
        within(PIECE_TIMEOUT, connection.send(&piece)).await?;
        if let Piece::End = piece {
            return Ok(());
        }
        pieces = rest;
    }
}
