mod batches;
mod send;

use std::io;
pub use std::os::unix::net::UnixStream as WakeSocket;

pub use self::batches::Batches;
pub use self::send::{may_refuse_offload, send_some};

pub fn wake_sockets() -> io::Result<(WakeSocket, WakeSocket)> {
    WakeSocket::pair()
}
