use std::sync::Arc;
use std::time::Instant;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;

use crate::NodeId;

const PIECE_BYTES: usize = 64 << 10;
const PIECES_IN_FLIGHT: usize = 256;

/// Says when so many bytes arrive, if they are sent now.
pub type Arrival = Box<dyn FnMut(usize) -> Instant + Send>;

/// Cuts links between queriers, one way or both, and delays them.
///
/// It is asked about every message, by the sender and by the receiver, so it must be cheap.
pub trait LinkFilter: Send + Sync + 'static {
    /// `false` drops the message without telling anyone.
    fn passes(&self, from: NodeId, to: NodeId) -> bool;

    /// Times one direction of a connection that is being opened to this querier.
    fn stream(self: Arc<Self>, _peer: NodeId) -> Option<Arrival> {
        None
    }
}

/// Delays all that passes through a socket, either way, and its closing too.
pub(crate) fn delayed(socket: TcpStream, [out, back]: [Arrival; 2]) -> tokio::io::DuplexStream {
    let (near, far) = tokio::io::duplex(PIECE_BYTES);
    let ((from_here, to_here), (from_peer, to_peer)) = (tokio::io::split(far), socket.into_split());
    tokio::spawn(carry(from_here, to_peer, out));
    tokio::spawn(carry(from_peer, to_here, back));
    near
}

async fn carry(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    mut arrival: Arrival,
) {
    let (sent, mut in_flight) = mpsc::channel(PIECES_IN_FLIGHT);
    // An empty piece is the end of the stream.
    let read = async {
        let (mut buffer, mut length) = (vec![0; PIECE_BYTES], 1);
        while length > 0 {
            length = from.read(&mut buffer).await.unwrap_or(0);
            _ = sent.send((arrival(length.max(1)), buffer[..length].to_vec())).await;
        }
        std::future::pending().await
    };
    let write = async {
        while let Some((at, piece)) = in_flight.recv().await {
            if at > Instant::now() {
                tokio::time::sleep_until(at.into()).await;
            }
            if piece.is_empty() || to.write_all(&piece).await.is_err() {
                break;
            }
        }
        _ = to.shutdown().await;
    };
    tokio::select! { () = read => {}, () = write => {} }
}

/// Applies a link filter to one connection.
pub(crate) struct FilteredConnection {
    link_filter: Arc<dyn LinkFilter>,
    here: NodeId,
    there: NodeId,
    /// TCP delivers nothing past a gap, so one dropped message silences the connection for good.
    cut: bool,
}

impl FilteredConnection {
    pub fn new(
        link_filter: Arc<dyn LinkFilter>,
        here: NodeId,
        there: NodeId,
    ) -> FilteredConnection {
        FilteredConnection { link_filter, here, there, cut: false }
    }

    pub fn drops_outgoing(&mut self) -> bool {
        self.cut |= !self.link_filter.passes(self.here, self.there);
        self.cut
    }

    pub fn drops_incoming(&mut self) -> bool {
        self.cut |= !self.link_filter.passes(self.there, self.here);
        self.cut
    }
}
