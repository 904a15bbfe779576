//! Wraps the agent with the steps that must run before and after it evaluates a question.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use tallyproof_protocol::wire::{Frame, Kind};
use tallyproof_protocol::{Agent, Node, Outbox, Time};

use crate::backlog::{Backlog, Waiting};
use crate::window::{LONGEST_WRITE, WindowFile};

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
    /// One of these is taken in each turn of the driver, which reads and sends in between. Where
    /// writes are slow, several share a turn and so a write.
    pub backlog: &'a mut Backlog,
}

/// Holds replies back until the window that has their sweep is on the disk.
pub struct Gate {
    window: WindowFile,
    /// Oldest first, each with the write that it waits for, and the end of that wait.
    held: VecDeque<(u64, Time, Outbox)>,
    /// When the wait for the latest write ends.
    due: Time,
    /// How long the latest write held the agent up.
    waited: Duration,
}

impl Gate {
    pub fn new(window: WindowFile) -> Self {
        Self { window, held: VecDeque::new(), due: Time::default(), waited: Duration::ZERO }
    }

    /// After a power cut, the agent could otherwise be made to evaluate the sweep again.
    fn hold(&mut self, now: Time, window: Vec<u8>, replies: Outbox) {
        let (before, start) = (self.window.written(), Instant::now());
        self.window.save(window);
        if self.window.written() > before {
            (self.due, self.waited) = (now + LONGEST_SYNC, start.elapsed());
        }
        self.held.push_back((self.window.written(), self.due, replies));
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
    fn step(&mut self, now: Time, out: &mut Outbox, step: impl FnOnce(&mut Self, &mut Outbox)) {
        let start = Instant::now();
        (self.refresh)(self.agent);
        let (mut all, mut replies) = (Outbox::default(), Outbox::default());
        let had_a_twin = self.agent.may_have_a_twin();
        step(self, &mut all);
        for it in all.iter() {
            // A poll and its pages hold no verdict, and the collector is already timing them.
            let is_poll = Frame::parse(it.bytes)
                .is_some_and(|it| matches!(it.kind, Kind::Poll | Kind::PageOnLan));
            if is_poll { &mut *out } else { &mut replies }.push(it.to, it.bytes, it.copies);
        }
        if !replies.is_empty() || self.agent.may_have_a_twin() != had_a_twin {
            // A costly question must not use up the wait for the disk.
            self.gate.hold(now + start.elapsed(), self.agent.replay_window(), replies);
        }
        self.gate.release(now, out);
    }
}

impl<F: FnMut(&mut Agent)> Node for Guarded<'_, F> {
    fn receive(&mut self, now: Time, from: SocketAddr, datagram: &[u8], out: &mut Outbox) {
        match self.agent.new_sweep_in(datagram) {
            Some((link, serial)) => {
                self.backlog.push(link, Waiting { serial, from, datagram: datagram.into() });
            }
            None => self.step(now, out, |it, out| it.agent.receive(now, from, datagram, out)),
        }
    }

    fn wake(&mut self, now: Time, out: &mut Outbox) {
        self.step(now, out, |it, out| {
            let until = Instant::now() + it.gate.waited.min(LONGEST_WRITE);
            while let Some(next) = it.backlog.pop() {
                it.agent.receive(now, next.from, &next.datagram, out);
                if it.gate.waited < LONGEST_SYNC || Instant::now() >= until {
                    break;
                }
            }
            it.agent.wake(now, out);
        });
    }

    fn wake_at(&self) -> Option<Time> {
        let backlog = (!self.backlog.is_empty()).then(Time::default);
        [self.agent.wake_at(), self.gate.opens_at(), backlog].into_iter().flatten().min()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tallyproof_protocol::wire::{Contents, LinkKey, Request, Sweep, ToAgent};
    use tallyproof_question::Host;
    use tallyproof_registry::{Bytes, QuerierId, Registry, SecretKey};
    use tallyproof_sketch::Serial;

    use super::*;
    use crate::platform::overwrite;

    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn a_reply_waits_until_its_sweep_would_outlast_a_power_cut_but_not_for_a_slow_disk() {
        let directory = tempfile::tempdir().unwrap();
        let ((finish, disk), (tell, told)) = (mpsc::channel(), mpsc::channel());
        let sync = move |_: &_| disk.recv().map_err(std::io::Error::other);
        // Only the sync is slow here, whatever this machine's disk does.
        let window = WindowFile::open_with(directory.path(), HOUR, overwrite, sync, move || {
            _ = tell.send(())
        });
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
        assert!(
            WindowFile::open(directory.path(), HOUR, || {})
                .unwrap()
                .saved()
                .starts_with(&many_runs)
        );
    }

    #[test]
    fn a_sweep_that_is_answered_during_a_slow_write_is_written_after_it() {
        let ((finish, disk), (tell, told)) = (mpsc::channel::<()>(), mpsc::channel());
        let write = move |_: &_, window: &[u8]| {
            _ = (disk.recv(), tell.send(window[0]));
            Ok(())
        };
        let directory = tempfile::tempdir().unwrap();
        let mut window =
            WindowFile::open_with(directory.path(), LONGEST_WRITE, write, |_| Ok(()), || {})
                .unwrap();
        (1..=3).for_each(|sweep| window.save(vec![sweep]));
        drop((finish, window));
        assert_eq!(Vec::from_iter(told), [0, 3]);
    }

    #[test]
    fn a_reply_waits_for_a_slow_write_for_a_quarter_of_a_second() {
        let (directory, (_never, disk)) = (tempfile::tempdir().unwrap(), mpsc::channel::<()>());
        let write = move |_: &_, window: &[u8]| {
            _ = (window[0] == 1).then(|| disk.recv());
            Ok(())
        };
        let start = Instant::now();
        let window =
            WindowFile::open_with(directory.path(), LONGEST_WRITE, write, |_| Ok(()), || {});
        Gate::new(window.unwrap()).hold(Time::default(), vec![1], Outbox::default());
        assert!(start.elapsed() >= Duration::from_millis(250));
    }

    #[test]
    fn sweeps_that_wait_for_a_slow_disk_share_a_write() {
        let [fleet, relay_key, key] = [1, 2, 3].map(|it| SecretKey::from_seed([it; 32]));
        let (mut registry, now) = (Registry::new(fleet.public(), <_>::default()), Time::default());
        let from = ([127, 0, 0, 1], 1).into();
        let (relay, store) = (
            registry.add_relay("r".into(), relay_key.public(), from),
            registry.add_store("s".into()),
        );
        let id = registry.add_agent("h".into(), "west".into(), store, key.public());
        registry.lay_paths();
        let (link, credentials) = (
            LinkKey::between(&key, &relay_key.public()).unwrap(),
            registry.credentials(&fleet, id),
        );
        let host = Host::from_facts("h", "s", "west", <_>::default()).into();
        let agent = &mut Agent::new(key, credentials, host, <_>::default(), 0, now);

        let write = |_: &_, _: &_| {
            std::thread::sleep(4 * LONGEST_SYNC);
            Ok(())
        };
        let directory = tempfile::tempdir().unwrap();
        let window = WindowFile::open_with(directory.path(), HOUR, write, |_| Ok(()), || {});
        let (gate, backlog) = (&mut Gate::new(window.unwrap()), &mut Backlog::default());
        let mut node = Guarded { agent, refresh: |_: &mut Agent| {}, gate, backlog };
        let mut out = Outbox::default();
        for number in 0..16 {
            let serial = Serial { querier: QuerierId(0), boot: Bytes([7; 4]), number };
            let contents = Contents {
                prompts: &[&"true".into()],
                hint: <_>::default(),
                definitions: &<_>::default(),
            };
            let sweep = Sweep::new(serial, 1, Bytes([0; _]), contents, &fleet.question_secret());
            let (sweep, mut bytes) = (sweep.sign(&fleet), Vec::new());
            let (stamp, request) = (<_>::default(), Request::Receipt);
            let ask = ToAgent::Ask { relay, sweep: sweep.id(), stamp, copies: 1, request };
            link.write(&mut bytes, Kind::ToAgent, id.0, &ask, &sweep.bytes);
            node.receive(now, from, &bytes, &mut out);
        }
        while !node.backlog.is_empty() {
            node.wake(now, &mut out);
        }
        assert!((2..16).contains(&node.gate.window.written()));
    }

    #[test]
    fn a_reply_leaves_even_if_the_disk_hangs_or_refuses_every_write() {
        for hangs in [false, true] {
            let (directory, (_never, disk)) = (tempfile::tempdir().unwrap(), mpsc::channel::<()>());
            let write = move |_: &_, _: &_| {
                _ = hangs.then(|| disk.recv());
                Err(std::io::ErrorKind::ReadOnlyFilesystem.into())
            };
            let window =
                WindowFile::open_with(directory.path(), LONGEST_WRITE, write, |_| Ok(()), || {});
            let (mut gate, mut out) = (Gate::new(window.unwrap()), Outbox::default());
            for sweep in 1..=3 {
                let mut replies = Outbox::default();
                replies.push(([127, 0, 0, 1], 1).into(), b"receipt", 1);
                gate.hold(Time::default(), vec![sweep], replies);
                gate.release(LONGEST_SYNC.into(), &mut out);
                assert_eq!(out.iter().len(), usize::from(sweep));
            }
        }
    }
}
