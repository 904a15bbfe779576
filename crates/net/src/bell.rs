//! Waiting on a stream, in a way that another thread can interrupt.

use std::{io, time::Instant};

use rustix::event::{PollFd, PollFlags};

use crate::{
    AsFd,
    udp::poll_until,
    waker::{self, WakeReceiver, Waker},
};

pub struct Bell(WakeReceiver);

impl Bell {
    pub fn new() -> io::Result<(Waker, Self)> {
        waker::pair().map(|(waker, receiver)| (waker, Self(receiver)))
    }

    /// Returns at `until`, when woken, or once `stream` can be read, or written if it `has_unsent` bytes.
    pub fn wait(&self, stream: &impl AsFd, has_unsent: bool, until: Instant) -> io::Result<()> {
        let events = if has_unsent { PollFlags::IN | PollFlags::OUT } else { PollFlags::IN };
        let mut watched = [PollFd::new(&self.0.0, PollFlags::IN), PollFd::new(stream, events)];
        poll_until(&mut watched, Some(until))?;
        self.0.silence();
        Ok(())
    }
}
