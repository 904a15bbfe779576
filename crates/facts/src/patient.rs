//! Reading that a question waits for, from something that may hang.

use std::sync::Mutex;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::Duration;
use std::{io, thread};

/// What hangs fails the questions about it, and holds up the others for this long, once.
const LONGEST_READ: Duration = Duration::from_millis(1500);

pub struct Patient<T> {
    overdue: Mutex<Option<Receiver<io::Result<T>>>>,
}

impl<T> Default for Patient<T> {
    fn default() -> Self {
        Self { overdue: Mutex::default() }
    }
}

impl<T: Send + 'static> Patient<T> {
    /// Fails at once while an earlier reading has yet to end.
    pub fn wait_for(&self, read: impl FnOnce() -> io::Result<T> + Send + 'static) -> io::Result<T> {
        let mut overdue = self.overdue.lock().expect("nothing here panics");
        overdue.take_if(|it| !matches!(it.try_recv(), Err(TryRecvError::Empty)));
        if overdue.is_none() {
            let (sender, receiver) = mpsc::sync_channel(1);
            thread::Builder::new().spawn(move || _ = sender.send(read()))?;
            match receiver.recv_timeout(LONGEST_READ) {
                Ok(reading) => return reading,
                Err(_) => *overdue = Some(receiver),
            }
        }
        Err(io::ErrorKind::TimedOut.into())
    }
}
