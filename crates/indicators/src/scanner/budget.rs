//! Limits the scanner to its share of a core, and tells it when to stop.

use std::io::{self, Read};
use std::sync::Mutex;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use crate::platform::cpu_time;

/// The scanner exits this long after its input closes, because its parent may have died and be
/// unable to kill it.
const EXIT_AFTER: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub struct Budget {
    started: Instant,
    cpu_percent: u8,
    /// Disconnects when the scanner's input closes.
    stop: Mutex<Receiver<()>>,
}

impl Budget {
    pub fn new(cpu_percent: u8) -> io::Result<Self> {
        let (sender, stop) = mpsc::channel();
        thread::Builder::new().spawn(move || {
            io::stdin().read_to_end(&mut Vec::new()).ok();
            drop(sender);
            thread::sleep(EXIT_AFTER);
            std::process::exit(1);
        })?;
        Ok(Self { started: Instant::now(), cpu_percent, stop: stop.into() })
    }

    #[cfg(test)]
    pub fn endless() -> Self {
        let (sender, stop) = mpsc::channel();
        std::mem::forget(sender);
        Self { started: Instant::now(), cpu_percent: u8::MAX, stop: stop.into() }
    }

    /// Call it between files and pieces. It sleeps until the CPU time so far is within the share, and returns
    /// whether the scan may go on.
    pub fn rest(&self) -> bool {
        let earned_at = cpu_time() * 100 / self.cpu_percent.into();
        let pause = earned_at.saturating_sub(self.started.elapsed());
        // Waking up costs CPU too, so pauses under 20 ms are deferred until they add up.
        let pause = if pause < Duration::from_millis(20) { Duration::ZERO } else { pause };
        self.stop
            .lock()
            .is_ok_and(|stop| stop.recv_timeout(pause) == Err(RecvTimeoutError::Timeout))
    }
}
