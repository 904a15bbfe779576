//! Wraps the agent with the steps that must run before and after it evaluates a question.

use std::net::SocketAddr;

use tallyproof_protocol::{Agent, Node, Outbox, Time};

use crate::window::WindowFile;

/// Brings the agent's facts up to date first, and saves its replay window before a reply leaves.
///
/// Facts are refreshed for every datagram, because the host may have been asleep while the driver
/// waited.
pub struct Guarded<'a, F> {
    pub agent: &'a mut Agent,
    pub refresh: F,
    pub window: &'a mut WindowFile,
}

impl<F: FnMut(&mut Agent)> Guarded<'_, F> {
    fn step(&mut self, out: &mut Outbox, step: impl FnOnce(&mut Agent, &mut Outbox)) {
        (self.refresh)(self.agent);
        step(self.agent, out);
        // If the window cannot be saved, send nothing, and the host is reported as unheard.
        // Otherwise a replay after a restart could get a second verdict, and comparing the two
        // receipts would reveal the first.
        if !out.is_empty() && !self.window.save(self.agent.replay_window()) {
            out.clear();
        }
    }
}

impl<F: FnMut(&mut Agent)> Node for Guarded<'_, F> {
    fn receive(&mut self, now: Time, from: SocketAddr, datagram: &[u8], out: &mut Outbox) {
        self.step(out, |agent, out| agent.receive(now, from, datagram, out));
    }

    fn wake(&mut self, now: Time, out: &mut Outbox) {
        self.step(out, |agent, out| agent.wake(now, out));
    }

    fn wake_at(&self) -> Option<Time> {
        self.agent.wake_at()
    }
}
