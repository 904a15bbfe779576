use std::{
    io::{self, Read, Write},
    sync::Arc,
};

use crate::platform::{WakeSocket, wake_sockets};

/// Interrupts a link's current or next wait, from any thread.
#[derive(Clone, Debug)]
pub struct Waker(Arc<WakeSocket>);

/// The end that a link watches.
pub(crate) struct WakeReceiver(pub(crate) WakeSocket);

impl Waker {
    pub fn wake(&self) {
        // If the buffer is full, a wake-up is already waiting.
        let _ = (&*self.0).write(&[0]);
    }

    /// A stream on which any byte wakes the link, for use by a signal handler.
    pub fn pipe(&self) -> io::Result<WakeSocket> {
        self.0.try_clone()
    }
}

pub(crate) fn pair() -> io::Result<(Waker, WakeReceiver)> {
    let (writer, reader) = wake_sockets()?;
    writer.set_nonblocking(true)?;
    reader.set_nonblocking(true)?;
    Ok((Waker(Arc::new(writer)), WakeReceiver(reader)))
}

impl WakeReceiver {
    pub(crate) fn silence(&self) {
        let _ = (&self.0).read(&mut [0; 256]);
    }
}
