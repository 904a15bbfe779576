//! Wraps the agent with the steps that must run before and after it evaluates a question.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use tallyproof_protocol::wire::{Frame, Kind};
use tallyproof_protocol::{Agent, Node, Outbox, Time};

use crate::window::WindowFile;

/// Replies wait no longer than this for the disk. A host with a slow disk must still be counted.
const LONGEST_SYNC: Duration = Duration::from_millis(25);

/// Brings the agent's facts up to date first, and saves its replay window before a reply leaves.
///
/// Facts are refreshed for every datagram, because the host may have been asleep while the driver
/// waited.
pub struct Guarded<'a, F> {
    pub agent: &'a mut Agent,
    pub refresh: F,
    pub gate: &'a mut Gate,
}

/// Holds replies back until the window that has their sweep is on the disk.
pub struct Gate {
    window: WindowFile,
    /// Oldest first, each with the write that it waits for, and the end of that wait.
    held: VecDeque<(u64, Time, Outbox)>,
    /// When the wait for the latest write ends.
    due: Time,
}

impl Gate {
    pub fn new(window: WindowFile) -> Self {
        Self { window, held: VecDeque::new(), due: Time::default() }
    }

    /// If the window cannot be saved, nothing is sent, and the host is reported as unheard.
    /// Otherwise a replay after a restart could get a second verdict, and comparing the two
    /// receipts would reveal the first.
    fn hold(&mut self, now: Time, window: Vec<u8>, replies: Outbox) {
        let before = self.window.written();
        if self.window.save(window) {
            if self.window.written() > before {
                self.due = now + LONGEST_SYNC;
            }
            self.held.push_back((self.window.written(), self.due, replies));
        }
    }

    fn release(&mut self, now: Time, out: &mut Outbox) {
        while self.opens_at().is_some_and(|due| due <= now)
            && let Some((.., replies)) = self.held.pop_front()
        {
            replies.iter().for_each(|it| out.push(it.to, it.bytes, it.copies));
        }
    }

    fn opens_at(&self) -> Option<Time> {
        let &(write, due, _) = self.held.front()?;
        Some(if write <= self.window.synced() { Time::default() } else { due })
    }
}

impl<F: FnMut(&mut Agent)> Guarded<'_, F> {
    fn step(&mut self, now: Time, out: &mut Outbox, step: impl FnOnce(&mut Agent, &mut Outbox)) {
        (self.refresh)(self.agent);
        let (mut all, mut replies) = (Outbox::default(), Outbox::default());
        step(self.agent, &mut all);
        for it in all.iter() {
            // A poll holds no verdict, and the collector is already timing it.
            let is_poll = Frame::parse(it.bytes).is_some_and(|it| it.kind == Kind::Poll);
            if is_poll { &mut *out } else { &mut replies }.push(it.to, it.bytes, it.copies);
        }
        if !replies.is_empty() {
            self.gate.hold(now, self.agent.replay_window(), replies);
        }
        self.gate.release(now, out);
    }
}

impl<F: FnMut(&mut Agent)> Node for Guarded<'_, F> {
    fn receive(&mut self, now: Time, from: SocketAddr, datagram: &[u8], out: &mut Outbox) {
        self.step(now, out, |agent, out| agent.receive(now, from, datagram, out));
    }

    fn wake(&mut self, now: Time, out: &mut Outbox) {
        self.step(now, out, |agent, out| agent.wake(now, out));
    }

    fn wake_at(&self) -> Option<Time> {
        self.agent.wake_at().into_iter().chain(self.gate.opens_at()).min()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_reply_waits_until_its_sweep_would_outlast_a_power_cut_but_not_for_a_slow_disk() {
        let directory = tempfile::tempdir().unwrap();
        let ((finish, disk), (tell, told)) = (mpsc::channel(), mpsc::channel());
        let sync = move |_: &_| disk.recv().map_err(std::io::Error::other);
        let window = WindowFile::open_with(directory.path(), sync, move || _ = tell.send(()));
        let (mut gate, start) = (Gate::new(window.unwrap()), Time::default());
        let hold = |gate: &mut Gate, window: &[u8]| {
            let mut replies = Outbox::default();
            replies.push(([127, 0, 0, 1], 1).into(), b"receipt", 1);
            gate.hold(start, window.into(), replies);
        };
        let sent = |gate: &mut Gate, now| {
            let mut out = Outbox::default();
            gate.release(now, &mut out);
            out.iter().len()
        };
        hold(&mut gate, b"one sweep");
        assert_eq!(sent(&mut gate, start), 0, "it left before the sync");
        finish.send(()).unwrap();
        told.recv().unwrap();
        assert_eq!(sent(&mut gate, start), 1);

        let many_runs = vec![7; 10_000];
        hold(&mut gate, &many_runs);
        assert_eq!((sent(&mut gate, start), sent(&mut gate, start + LONGEST_SYNC)), (0, 1));
        assert!(WindowFile::open(directory.path(), || {}).unwrap().saved().starts_with(&many_runs));
    }
}
