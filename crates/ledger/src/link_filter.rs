use std::sync::Arc;
use std::time::{Duration, Instant};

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

    /// How long one message to or from this querier takes, one way.
    fn delay(&self, _peer: NodeId) -> Duration {
        Duration::ZERO
    }

    /// How many bytes a second each connection to this querier carries.
    fn rate(&self, _to: NodeId) -> Option<u32> {
        None
    }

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

/// Waits as long as this many one-way trips take.
pub(crate) async fn travel(link_filter: Option<&Arc<dyn LinkFilter>>, peer: NodeId, trips: u32) {
    let Some(link_filter) = link_filter else { return };
    let delay: Duration = (0..trips).map(|_| link_filter.delay(peer)).sum();
    if !delay.is_zero() {
        tokio::time::sleep(delay).await;
    }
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

    pub async fn travel(&self) {
        travel(Some(&self.link_filter), self.there, 1).await;
    }

    pub async fn carry(&self, bytes: usize) {
        if let Some(rate) = self.link_filter.rate(self.there) {
            tokio::time::sleep(Duration::from_secs(bytes as u64) / rate).await;
        }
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
