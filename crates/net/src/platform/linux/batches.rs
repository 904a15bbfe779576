//! Takes many datagrams from the kernel in one system call.

use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::time::SystemTime;

use nix::sys::socket::{setsockopt, sockopt};
use quinn_udp::{RecvMeta, UdpSocketState};
use rustix::net::sockopt::{Ipv4PathMtuDiscovery, set_ip_mtu_discover};

use super::send::MAX_COPIES_PER_PACKET;
use crate::Arrival;

/// With receive offload (GRO), the kernel may join datagrams up to this size. Pages that it never
/// writes cost no memory.
const SLOT_BYTES: usize = 64 << 10;
const SLOTS: usize = 16;

pub struct Batches {
    state: UdpSocketState,
    slots: Vec<u8>,
}

impl Batches {
    /// Makes `socket` non-blocking, and asks for a receive buffer of this size.
    pub fn new(socket: &UdpSocket, buffer_bytes: usize) -> io::Result<Self> {
        let state = UdpSocketState::new(socket.into())?;
        // `quinn-udp` enables these options for QUIC. We never read their data, and they cost time
        // on every datagram.
        Self::record_called_addresses(socket, false)?;
        let _ = setsockopt(socket, sockopt::IpRecvTos, &false);
        setsockopt(socket, sockopt::ReceiveTimestampns, &false)?;
        // It also forbids fragments, which a narrow IPv4 link needs. Every IPv6 link is wide enough.
        let _ = set_ip_mtu_discover(socket, Ipv4PathMtuDiscovery::OMIT);
        // Only a privileged process may exceed `net.core.rmem_max`. Others get at most that much.
        if setsockopt(socket, sockopt::RcvBufForce, &buffer_bytes).is_err() {
            state.set_recv_buffer_size(socket.into(), buffer_bytes)?;
        }
        Ok(Self { state, slots: vec![0; SLOTS * SLOT_BYTES] })
    }

    pub fn record_arrival_times(&self, socket: &UdpSocket) -> io::Result<()> {
        Ok(setsockopt(socket, sockopt::ReceiveTimestampns, &true)?)
    }

    pub fn record_called_addresses(socket: &UdpSocket, is_on: bool) -> io::Result<()> {
        Ok(match socket.local_addr()? {
            SocketAddr::V4(_) => setsockopt(socket, sockopt::Ipv4PacketInfo, &is_on),
            SocketAddr::V6(_) => setsockopt(socket, sockopt::Ipv6RecvPacketInfo, &is_on),
        }?)
    }

    pub fn max_copies_per_packet(&self) -> u8 {
        if self.state.max_gso_segments() > 1 { MAX_COPIES_PER_PACKET } else { 1 }
    }

    /// Delivers one batch, and returns whether more may be waiting.
    pub fn read(
        &mut self,
        socket: &UdpSocket,
        each: &mut impl FnMut(Arrival<'_>),
    ) -> io::Result<bool> {
        let mut chunks = self.slots.chunks_mut(SLOT_BYTES);
        let mut slots: [_; SLOTS] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let mut details = [RecvMeta::default(); SLOTS];
        let filled = self.state.recv(socket.into(), &mut slots, &mut details)?;
        for (slot, detail) in slots.iter().zip(&details).take(filled) {
            let at = detail.timestamp.map(|since| SystemTime::UNIX_EPOCH + since);
            let mut datagrams = slot[..detail.len].chunks(detail.stride.max(1)).peekable();
            while let Some(bytes) = datagrams.next() {
                let more = (1..u8::MAX).map_while(|_| datagrams.next_if_eq(&bytes)).count();
                each(Arrival {
                    from: detail.addr,
                    to: detail.dst_ip,
                    bytes,
                    copies: 1 + more as u8,
                    at,
                });
            }
        }
        Ok(filled >= SLOTS.min(quinn_udp::BATCH_SIZE))
    }
}
