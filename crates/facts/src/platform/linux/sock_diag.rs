//! Asks the kernel for the sockets in one state, as `ss` does. See sock_diag(7).

use std::io;

use anyhow::{Result, anyhow, bail};
use netlink_packet_core::{NLM_F_DUMP, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::SockDiagMessage;
use netlink_packet_sock_diag::constants::{AF_INET, AF_INET6};
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};
use netlink_sys::protocols::NETLINK_SOCK_DIAG;
use netlink_sys::{Socket as Netlink, SocketAddr};

use crate::sources::sockets::Socket;

/// The kernel puts no more than this in one reply.
const REPLY_BYTES: usize = 32 << 10;

/// Over IPv4 and IPv6.
pub fn sockets(protocol: u8, state: u8) -> Result<Vec<Socket>> {
    let socket = Netlink::new(NETLINK_SOCK_DIAG)?;
    // A socket that is connected to the kernel accepts no message from any other sender.
    socket.connect(&SocketAddr::new(0, 0))?;
    let mut found = Vec::new();
    for (family, socket_id) in [(AF_INET, SocketId::new_v4()), (AF_INET6, SocketId::new_v6())] {
        let (states, extensions) =
            (StateFlags::from_bits_retain(1 << state), ExtensionFlags::empty());
        send(&socket, InetRequest { family, protocol, extensions, states, socket_id })?;
        receive(&socket, &mut found)?;
    }
    Ok(found)
}

fn send(socket: &Netlink, request: InetRequest) -> io::Result<usize> {
    let mut message = NetlinkMessage::from(SockDiagMessage::InetRequest(request));
    message.header.flags = NLM_F_REQUEST | NLM_F_DUMP;
    message.finalize();
    let mut bytes = vec![0; message.buffer_len()];
    message.serialize(&mut bytes);
    socket.send(&bytes, 0)
}

fn receive(socket: &Netlink, found: &mut Vec<Socket>) -> Result<()> {
    let mut reply = Vec::with_capacity(REPLY_BYTES);
    loop {
        reply.clear();
        socket.recv(&mut reply, 0)?;
        let mut rest = reply.as_slice();
        while !rest.is_empty() {
            let message = NetlinkMessage::deserialize(rest).map_err(|error| anyhow!("{error}"))?;
            let length = (message.header.length as usize).next_multiple_of(4);
            rest = rest.get(length..).unwrap_or_default();
            match message.payload {
                NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(response)) => {
                    let id = response.header.socket_id;
                    found.push(Socket {
                        local: (id.source_address, id.source_port),
                        remote: (id.destination_address, id.destination_port),
                    });
                }
                NetlinkPayload::Done(done) if done.code == 0 => return Ok(()),
                // A kernel that lacks the protocol's module reports the error only in this message.
                NetlinkPayload::Done(done) => bail!(io::Error::from_raw_os_error(-done.code)),
                NetlinkPayload::Error(error) => bail!(error.to_io()),
                other => bail!("unexpected reply: {other:?}"),
            }
        }
    }
}
