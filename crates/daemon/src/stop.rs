//! How a single-threaded service learns that it has been asked to stop.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use signal_hook::consts::{SIGINT, SIGTERM};
use tallyproof_net::Waker;

pub struct Stop(Arc<AtomicBool>);

impl Stop {
    /// Watches for SIGTERM and SIGINT, which also end the link's wait.
    pub fn on_signal(waker: &Waker) -> io::Result<Self> {
        let flag = Arc::default();
        for signal in [SIGTERM, SIGINT] {
            signal_hook::flag::register(signal, Arc::clone(&flag))?;
            signal_hook::low_level::pipe::register(signal, waker.pipe()?)?;
        }
        Ok(Self(flag))
    }

    pub fn requested(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}
