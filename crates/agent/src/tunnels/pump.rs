//! The thread that keeps one tunnel open, and carries its datagrams.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use tallyproof_api::client::TunnelSocket;
use tallyproof_api::tunnel::{LONGEST_SILENCE, PING_EVERY};
use tallyproof_daemon::background_fetch::Caller;
use tallyproof_net::{Bell, Waker};
use tallyproof_protocol::wire::Need;
use tungstenite::{Error, Message};

use crate::platform::retry_steadily;

/// More datagrams than this, either way, are lost, as at a full socket.
const MAX_WAITING: usize = 256;
const SHORTEST_PAUSE: Duration = Duration::from_secs(2);
/// The longest pause is a second for so many hosts in the fleet, within these bounds.
const HOSTS_PER_SECOND: u32 = 50;
const LONGEST_PAUSE: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(60)];
/// Every host wants a spare tunnel to a querier that is down. So until one has opened, the pause is a second
/// for so many hosts, and grows to four times that. A querier then gets at most 500 attempts a second.
const HOSTS_PER_SPARE_SECOND: u32 = 250;

#[derive(Clone, PartialEq)]
pub struct Plan {
    /// Its position in the registry.
    pub querier: usize,
    pub need: Need,
    /// Those that may lead to it, the likeliest first.
    pub urls: Vec<String>,
}

/// Each attempt comes at a random time within this. `hosts` is 0 if the fleet's size is not known.
fn pause(failures: u32, is_new_spare: bool, hosts: u32) -> Duration {
    let (second, [least, most]) = (Duration::from_secs(1), LONGEST_PAUSE);
    let longest =
        if hosts == 0 { most } else { (second * hosts / HOSTS_PER_SECOND).clamp(least, most) };
    let spread = second * hosts * u32::from(is_new_spare) / HOSTS_PER_SPARE_SECOND;
    (SHORTEST_PAUSE * (1 << failures.min(5))).min(longest).max(spread * (1 << failures.min(2)))
}

pub enum News {
    Opened,
    Datagram(Vec<u8>),
    Closed,
}

/// The thread ends soon after this is dropped.
pub struct Pump {
    leaving: SyncSender<Vec<u8>>,
    pub news: Receiver<News>,
    /// Last, so that the thread wakes to find its channels closed.
    bell: WakesOnDrop,
}

struct WakesOnDrop(Waker);

impl Drop for WakesOnDrop {
    fn drop(&mut self) {
        self.0.wake();
    }
}

struct Thread {
    plan: Plan,
    /// How many the fleet has.
    hosts: Arc<AtomicU32>,
    leaving: Receiver<Vec<u8>>,
    news: SyncSender<News>,
    bell: Bell,
    agent: Waker,
}

impl Pump {
    /// `agent` is woken whenever there is news.
    pub fn start(
        plan: Plan,
        (caller, hosts): (&Caller, Arc<AtomicU32>),
        agent: Waker,
    ) -> io::Result<Self> {
        let (leaving, to_send) = mpsc::sync_channel(MAX_WAITING);
        let (tell, news) = mpsc::sync_channel(MAX_WAITING);
        let (waker, bell) = Bell::new()?;
        let caller = Caller { queriers: plan.urls.clone(), ..caller.clone() };
        let thread = Thread { plan, hosts, leaving: to_send, news: tell, bell, agent };
        thread::Builder::new().name("tunnel".into()).spawn(move || thread.run(&caller))?;
        Ok(Self { leaving, news, bell: WakesOnDrop(waker) })
    }

    pub fn send(&self, datagram: &[u8]) {
        if self.leaving.try_send(datagram.into()).is_ok() {
            self.bell.0.wake();
        }
    }
}

impl Thread {
    fn run(&self, caller: &Caller) {
        let Plan { querier, need, ref urls } = self.plan;
        let (mut failures, mut has_warned, mut url) = (0, false, None);
        loop {
            let is_new_spare = need == Need::Spare && url.is_none();
            // Each of the URLs that it tries costs some querier a request.
            let tries = if is_new_spare { urls.len() as u32 } else { 1 };
            let pause = pause(failures, is_new_spare, self.hosts.load(Ordering::Relaxed) * tries);
            if !self.is_wanted_after(pause.mul_f64(rand::random())) {
                return;
            }
            failures += 1;
            match self.open(caller, url) {
                Ok((socket, by)) => {
                    let opened_at = Instant::now();
                    if url.replace(by).is_none() {
                        tracing::warn!(
                            url = urls[by],
                            "UDP gets no reply from this querier, so a tunnel is open"
                        );
                    }
                    self.tell(News::Opened);
                    let Err(error) = self.carry(socket) else { return };
                    self.tell(News::Closed);
                    tracing::debug!(querier, "a tunnel has closed: {error:#}");
                    if opened_at.elapsed() > PING_EVERY {
                        (failures, has_warned) = (0, false);
                    }
                }
                Err(_) if has_warned => {}
                Err(error) => {
                    has_warned = true;
                    tracing::warn!("cannot open a tunnel, and will keep trying: {error:#}");
                }
            }
        }
    }

    /// What the agent sends meanwhile is lost.
    fn is_wanted_after(&self, pause: Duration) -> bool {
        let until = Instant::now() + pause;
        loop {
            if let Err(end) =
                self.leaving.recv_timeout(until.saturating_duration_since(Instant::now()))
            {
                return end == RecvTimeoutError::Timeout;
            }
        }
    }

    /// By the URL that is `known` to lead to the querier, or else by the first that does.
    fn open(&self, caller: &Caller, known: Option<usize>) -> Result<(TunnelSocket, usize)> {
        let (client, Plan { querier, need, urls }) = (caller.client()?, &self.plan);
        let mut first_error = None;
        for url in known.map_or(0..urls.len(), |it| it..it + 1) {
            match client.open_tunnel(url, *querier, *need == Need::Spare) {
                Ok(socket) => return Ok((socket, url)),
                Err(error) => _ = first_error.get_or_insert(error),
            }
        }
        Err(first_error.unwrap_or_else(|| anyhow!("no URL is known for a querier")))
    }

    fn tell(&self, news: News) {
        self.news.send(news).ok();
        self.agent.wake();
    }

    /// `Ok` once the tunnel is no longer wanted.
    fn carry(&self, mut socket: TunnelSocket) -> Result<()> {
        socket.get_ref().sock.set_nonblocking(true)?;
        retry_steadily(&socket.get_ref().sock);
        let (mut heard_at, mut ping_at) = (Instant::now(), Instant::now() + PING_EVERY);
        loop {
            while let Some(message) = unless_blocked(socket.read())? {
                heard_at = Instant::now();
                if let Message::Binary(datagram) = message {
                    self.news.try_send(News::Datagram(datagram.into())).ok();
                    self.agent.wake();
                }
            }
            ensure!(heard_at.elapsed() < LONGEST_SILENCE, "the querier is silent");
            if ping_at <= Instant::now() {
                ping_at = Instant::now() + PING_EVERY;
                unless_blocked(socket.write(Message::Ping(<_>::default())))?;
            }
            loop {
                match self.leaving.try_recv() {
                    Ok(datagram) => unless_blocked(socket.write(Message::binary(datagram)))?,
                    Err(TryRecvError::Empty) => break,
                    Err(TryRecvError::Disconnected) => {
                        socket.flush().ok();
                        return Ok(());
                    }
                };
            }
            let has_unsent = unless_blocked(socket.flush())?.is_none();
            let until = ping_at.min(heard_at + LONGEST_SILENCE);
            self.bell.wait(&socket.get_ref().sock, has_unsent, until)?;
        }
    }
}

/// What is written to a blocked socket leaves with a later flush, or is lost if too much is waiting.
fn unless_blocked<T>(outcome: Result<T, Error>) -> Result<Option<T>> {
    match outcome {
        Err(Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        Err(Error::WriteBufferFull(_)) => Ok(None),
        other => Ok(Some(other?)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_fleet_reconnects_in_seconds_and_a_large_one_spreads_its_spare_tunnels() {
        let seconds =
            |is_new_spare, hosts| [0, 9].map(|it| pause(it, is_new_spare, hosts).as_secs());
        assert_eq!([200, 400_000, 0].map(|it| seconds(false, it)), [[2, 5], [2, 60], [2, 60]]);
        assert_eq!([200, 400_000].map(|it| seconds(true, it)), [[2, 5], [1600, 6400]]);
    }
}
