//! Passes many datagrams to the kernel in one system call, with `sendmmsg` and UDP segmentation
//! offload (GSO).

use std::{
    io::{self, IoSlice},
    net::{IpAddr, SocketAddr, UdpSocket},
    os::fd::AsRawFd,
};

use nix::libc::{in_addr, in_pktinfo, in6_addr, in6_pktinfo};
use nix::sys::socket::{
    ControlMessage, MsgFlags, MultiHeaders, SockaddrStorage, cmsg_space, sendmmsg, sendmsg,
};
use rustix::io::Errno;
use tallyproof_protocol::Datagram;

/// Keeps a send of full-sized copies under the 64 KiB that the kernel accepts.
pub const MAX_COPIES_PER_PACKET: u8 = 32;

/// Sends the copies of one datagram, as one packet. It allocates nothing for a single copy.
fn one(socket: &UdpSocket, Datagram { to, bytes, copies }: Datagram<'_>) -> io::Result<()> {
    if copies == 1 {
        return socket.send_to(bytes, to).map(drop);
    }
    let (slices, segment) =
        ([IoSlice::new(bytes); MAX_COPIES_PER_PACKET as usize], bytes.len() as u16);
    let (split, to) = ([ControlMessage::UdpGsoSegments(&segment)], SockaddrStorage::from(to));
    sendmsg(socket.as_raw_fd(), &slices[..copies.into()], &split, MsgFlags::empty(), Some(&to))?;
    Ok(())
}

/// Sends a prefix of `batch`, and returns its length. An error refers to the first entry.
///
/// All copies in one entry go as a single packet, which the kernel splits. Each call takes only one
/// segment size and one source, so the prefix ends where either changes.
pub fn send_some(
    socket: &UdpSocket,
    batch: &[Datagram<'_>],
    source_for: impl Fn(SocketAddr) -> Option<IpAddr>,
) -> io::Result<usize> {
    let source = source_for(batch[0].to);
    if let ([only], None) = (batch, source) {
        return one(socket, *only).map(|()| 1);
    }
    let size = batch[0].bytes.len();
    let whole = batch.iter().take_while(|datagram| datagram.copies == 1).count();
    let alike = batch.iter().take_while(|datagram| datagram.bytes.len() == size).count();
    let batch = &batch[..whole.max(alike)];
    let batch = &batch[..batch.iter().take_while(|it| source_for(it.to) == source).count()];

    let segment = size as u16;
    let split = (alike > whole).then_some(ControlMessage::UdpGsoSegments(&segment));
    let (v4, v6);
    let (from, mut space) = match source {
        None => (None, 0),
        Some(IpAddr::V4(it)) => {
            let address = in_addr { s_addr: u32::from_ne_bytes(it.octets()) };
            v4 = in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: address, ipi_addr: address };
            (Some(ControlMessage::Ipv4PacketInfo(&v4)), cmsg_space::<in_pktinfo>())
        }
        Some(IpAddr::V6(it)) => {
            v6 = in6_pktinfo { ipi6_ifindex: 0, ipi6_addr: in6_addr { s6_addr: it.octets() } };
            (Some(ControlMessage::Ipv6PacketInfo(&v6)), cmsg_space::<in6_pktinfo>())
        }
    };
    space += split.map_or(0, |_| cmsg_space::<u16>());
    let controls = Vec::from_iter(split.into_iter().chain(from));
    let space = (space > 0).then(|| vec![0; space]);
    let mut headers = MultiHeaders::<SockaddrStorage>::preallocate(batch.len(), space);

    let mut slices = Vec::with_capacity(batch.iter().map(|it| usize::from(it.copies)).sum());
    for datagram in batch {
        slices.resize(slices.len() + usize::from(datagram.copies), IoSlice::new(datagram.bytes));
    }
    let mut rest = slices.as_slice();
    let own_slices = |it: &Datagram<'_>| rest.split_off(..usize::from(it.copies)).unwrap_or(&[]);
    let messages: Vec<_> = batch.iter().map(own_slices).collect();
    let addresses: Vec<_> = batch.iter().map(|datagram| Some(datagram.to.into())).collect();

    let (socket, flags) = (socket.as_raw_fd(), MsgFlags::empty());
    Ok(sendmmsg(socket, &mut headers, &messages, addresses, controls, flags)?.count())
}

/// The errors that Linux returns when a route or an interface cannot checksum or split a packet.
pub fn may_refuse_offload(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::INVAL))
}
