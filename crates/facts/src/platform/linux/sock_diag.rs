//! Asks the kernel for the sockets in some states, as `ss` does. See sock_diag(7).

use std::io;

use anyhow::{Result, anyhow, bail};
use netlink_packet_core::{NLM_F_DUMP, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::SockDiagMessage;
use netlink_packet_sock_diag::constants::{
    AF_INET, AF_INET6, IPPROTO_TCP, IPPROTO_UDP, SOCK_DIAG_BY_FAMILY,
};
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};
use netlink_sys::protocols::NETLINK_SOCK_DIAG;
use netlink_sys::{Socket as Netlink, SocketAddr};

use super::socket_tables::{socket, state_of};
use crate::sources::sockets::{Kind, Socket};

/// The kernel puts no more than this in one reply.
const REPLY_BYTES: usize = 32 << 10;
/// An older kind of request, which the library lacks. Only its number marks the replies to it.
const TCPDIAG_GETSOCK: u16 = 18;

pub struct SockDiag(Netlink);

#[derive(PartialEq)]
pub struct Found {
    family: u8,
    state: u8,
    /// It has a number that no other socket ever gets.
    id: SocketId,
    inode: u32,
}

impl Found {
    pub fn socket(&self, kind: Kind) -> Option<Socket> {
        let id = &self.id;
        let ends =
            [(id.source_address, id.source_port), (id.destination_address, id.destination_port)];
        socket(kind, self.state, ends.map(Into::into), self.inode)
    }
}

impl SockDiag {
    /// Do not use it again after an error, which may have left a reply unread.
    pub fn open() -> io::Result<Self> {
        let socket = Netlink::new(NETLINK_SOCK_DIAG)?;
        // A socket that is connected to the kernel accepts no message from any other sender.
        socket.connect(&SocketAddr::new(0, 0))?;
        Ok(Self(socket))
    }

    /// Over IPv4 and IPv6, in the states that sockets of this kind have.
    pub fn sockets(&self, protocol: u8, kind: Kind) -> Result<Vec<Found>> {
        let mut found = Vec::new();
        let bits = (0..32).filter(|it| state_of(kind, *it).is_some()).map(|it| 1 << it).sum();
        let states = || StateFlags::from_bits_retain(bits);
        if protocol == IPPROTO_TCP {
            self.ask_for_all_tcp(states())?;
            while !self.receive(&mut found)? {}
        } else {
            for (family, socket_id) in
                [(AF_INET, SocketId::new_v4()), (AF_INET6, SocketId::new_v6())]
            {
                let (states, extensions) = (states(), ExtensionFlags::empty());
                self.send(
                    NLM_F_DUMP,
                    InetRequest { family, protocol, extensions, states, socket_id },
                )?;
                while !self.receive(&mut found)? {}
            }
        }
        // A list that takes several replies can repeat a socket.
        found.sort_by_key(|it| it.id.cookie);
        found.dedup();
        Ok(found)
    }

    /// Whether this UDP socket is still as it was. The kernel looks it up as it would for a datagram.
    pub fn is_unchanged(&self, socket: &Found) -> bool {
        let Found { family, id, .. } = socket;
        let socket_id = SocketId {
            source_address: id.destination_address,
            source_port: id.destination_port,
            destination_address: id.source_address,
            destination_port: id.source_port,
            ..id.clone()
        };
        let (states, extensions, mut found) =
            (StateFlags::all(), ExtensionFlags::empty(), Vec::new());
        let request =
            InetRequest { family: *family, protocol: IPPROTO_UDP, extensions, states, socket_id };
        self.send(0, request).is_ok()
            && self.receive(&mut found).is_ok()
            && found.first() == Some(socket)
    }

    fn send(&self, flags: u16, request: InetRequest) -> io::Result<usize> {
        let mut message = NetlinkMessage::from(SockDiagMessage::InetRequest(request));
        message.header.flags = NLM_F_REQUEST | flags;
        message.finalize();
        let mut bytes = vec![0; message.buffer_len()];
        message.serialize(&mut bytes);
        self.0.send(&bytes, 0)
    }

    /// The kernel walks its whole table for each request, and this one covers both IPv4 and IPv6.
    fn ask_for_all_tcp(&self, states: StateFlags) -> io::Result<usize> {
        // A `nlmsghdr` and an `inet_diag_req`.
        let mut bytes = [0; 76];
        bytes[..4].copy_from_slice(&76_u32.to_ne_bytes());
        bytes[4..6].copy_from_slice(&TCPDIAG_GETSOCK.to_ne_bytes());
        bytes[6..8].copy_from_slice(&(NLM_F_REQUEST | NLM_F_DUMP).to_ne_bytes());
        bytes[68..72].copy_from_slice(&states.bits().to_ne_bytes());
        self.0.send(&bytes, 0)
    }

    /// Reads one reply, and says whether it ends a list.
    fn receive(&self, found: &mut Vec<Found>) -> Result<bool> {
        let mut reply = Vec::with_capacity(REPLY_BYTES);
        self.0.recv(&mut reply, 0)?;
        let mut rest = reply.as_mut_slice();
        while !rest.is_empty() {
            if let Some(kind) =
                rest.get_mut(4..6).filter(|it| **it == TCPDIAG_GETSOCK.to_ne_bytes())
            {
                kind.copy_from_slice(&SOCK_DIAG_BY_FAMILY.to_ne_bytes());
            }
            let message = NetlinkMessage::deserialize(rest).map_err(|error| anyhow!("{error}"))?;
            let length = (message.header.length as usize).next_multiple_of(4);
            rest = rest.get_mut(length..).unwrap_or_default();
            match message.payload {
                NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(response)) => {
                    let it = response.header;
                    found.push(Found {
                        family: it.family,
                        state: it.state,
                        id: it.socket_id,
                        inode: it.inode,
                    });
                }
                NetlinkPayload::Done(done) if done.code == 0 => return Ok(true),
                // A kernel that lacks the protocol's module reports the error only in this message.
                NetlinkPayload::Done(done) => bail!(io::Error::from_raw_os_error(-done.code)),
                NetlinkPayload::Error(error) => bail!(error.to_io()),
                other => bail!("unexpected reply: {other:?}"),
            }
        }
        Ok(false)
    }
}
