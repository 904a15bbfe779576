//! How a single-threaded service learns that it has been asked to stop.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tallyproof_net::Waker;

use crate::platform;

#[derive(Clone)]
pub struct Stop {
    flag: Arc<AtomicBool>,
    waker: Waker,
}

impl Stop {
    /// A request to stop also ends the wait of `waker`'s link.
    pub fn new(waker: &Waker) -> Self {
        Self { flag: Arc::default(), waker: waker.clone() }
    }

    /// Takes SIGTERM and SIGINT, or Ctrl-C on Windows, as a request.
    pub fn on_signal(waker: &Waker) -> io::Result<Self> {
        let stop = Self::new(waker);
        platform::raise_on_signal(&stop.flag, waker)?;
        Ok(stop)
    }

    pub fn request(&self) {
        self.flag.store(true, Ordering::Relaxed);
        self.waker.wake();
    }

    pub fn requested(&self) -> bool {
        self.flag.load(Ordering::Relaxed)
    }
}
