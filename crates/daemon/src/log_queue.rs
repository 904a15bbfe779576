//! Lines on their way to the log. A thread of its own writes them, so that a log which blocks, on a
//! hung disk or in a pipe that nobody reads, costs only lines.

use std::io::{self, Write};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tracing_subscriber::fmt::MakeWriter;

const MAX_BYTES: usize = 1 << 20;

#[derive(Clone, Default)]
pub struct LogQueue(Arc<(Mutex<Waiting>, Condvar)>);

#[derive(Default)]
struct Waiting {
    lines: Vec<u8>,
    dropped: u64,
    is_writing: bool,
}

impl LogQueue {
    pub fn start(log: impl for<'a> MakeWriter<'a> + Send + 'static) -> Self {
        let queue = Self::default();
        let shared = queue.clone();
        let write = move || {
            loop {
                let (lines, dropped) = shared.take();
                // One write for each line, so that those of other processes cannot split it.
                for line in lines.split_inclusive(|byte| *byte == b'\n') {
                    _ = log.make_writer().write_all(line);
                }
                if dropped > 0 {
                    tracing::warn!(dropped, "the log was too slow, so lines were dropped");
                }
            }
        };
        std::thread::Builder::new().name("log".into()).spawn(write).expect("a thread can start");
        queue
    }

    /// Waits until all that was logged has been written, or `limit` has passed.
    pub fn flush_within(&self, limit: Duration) {
        let is_busy = |it: &mut Waiting| it.is_writing || !it.lines.is_empty();
        drop(self.0.1.wait_timeout_while(self.waiting(), limit, is_busy));
    }

    fn take(&self) -> (Vec<u8>, u64) {
        let mut waiting = self.waiting();
        waiting.is_writing = false;
        self.0.1.notify_all();
        let waiting = self.0.1.wait_while(waiting, |it| it.lines.is_empty());
        let mut waiting = waiting.unwrap_or_else(PoisonError::into_inner);
        let taken =
            std::mem::replace(&mut *waiting, Waiting { is_writing: true, ..Waiting::default() });
        (taken.lines, taken.dropped)
    }

    fn waiting(&self) -> MutexGuard<'_, Waiting> {
        self.0.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Write for LogQueue {
    /// Takes or drops a whole line.
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut waiting = self.waiting();
        if waiting.lines.len() < MAX_BYTES {
            waiting.lines.extend(line);
        } else {
            waiting.dropped += 1;
        }
        self.0.1.notify_all();
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn a_blocked_log_loses_only_whole_lines_and_holds_up_nobody() {
        let (mut reader, writer) = io::pipe().unwrap();
        let (mut queue, line) =
            (LogQueue::start(Mutex::new(writer)), [[b'x'; 999].as_slice(), b"\n"].concat());
        (0..10_000).for_each(|_| queue.write_all(&line).unwrap());
        queue.flush_within(Duration::from_millis(10));
        assert!(queue.waiting().lines.len() < MAX_BYTES + line.len());

        let mut first = vec![0; 1000 * line.len()];
        reader.read_exact(&mut first).unwrap();
        assert!(first == line.repeat(1000));
    }
}
