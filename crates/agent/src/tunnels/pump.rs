//! The thread that keeps one tunnel open, and carries its datagrams.

use std::io::{self, ErrorKind};
use std::sync::mpsc::{self, Receiver, SyncSender, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tallyproof_api::client::TunnelSocket;
use tallyproof_api::tunnel::{LONGEST_SILENCE, PING_EVERY};
use tallyproof_daemon::background_fetch::Caller;
use tallyproof_net::{Bell, Waker};
use tungstenite::{Error, Message};

use crate::platform::retry_steadily;

/// More datagrams than this, either way, are lost, as at a full socket.
const MAX_WAITING: usize = 256;
/// Each attempt comes at a random time within a pause, which doubles from the first to the longest.
const FIRST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

pub enum News {
    /// To the querier that has this position in the registry.
    Opened(usize),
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
    leaving: Receiver<Vec<u8>>,
    news: SyncSender<News>,
    bell: Bell,
    agent: Waker,
}

impl Pump {
    /// `url` is a position in the caller's list. `agent` is woken whenever there is news.
    pub fn start(caller: Caller, url: usize, agent: Waker) -> io::Result<Self> {
        let (leaving, to_send) = mpsc::sync_channel(MAX_WAITING);
        let (tell, news) = mpsc::sync_channel(MAX_WAITING);
        let (waker, bell) = Bell::new()?;
        let thread = Thread { leaving: to_send, news: tell, bell, agent };
        thread::Builder::new().name("tunnel".into()).spawn(move || thread.run(&caller, url))?;
        Ok(Self { leaving, news, bell: WakesOnDrop(waker) })
    }

    pub fn send(&self, datagram: &[u8]) {
        if self.leaving.try_send(datagram.into()).is_ok() {
            self.bell.0.wake();
        }
    }
}

impl Thread {
    fn run(&self, caller: &Caller, url: usize) {
        let (mut pause, mut has_warned) = (FIRST_PAUSE, false);
        loop {
            thread::sleep(pause.mul_f64(rand::random()));
            self.leaving.try_iter().for_each(drop);
            if self.leaving.try_recv() == Err(TryRecvError::Disconnected) {
                return;
            }
            pause = LONGEST_PAUSE.min(pause * 2);
            match caller.client().and_then(|it| it.open_tunnel(url)) {
                Ok((socket, querier)) => {
                    let opened_at = Instant::now();
                    self.tell(News::Opened(querier));
                    let Err(error) = self.carry(socket) else { return };
                    self.tell(News::Closed);
                    tracing::debug!(querier, "a tunnel has closed: {error:#}");
                    if opened_at.elapsed() > PING_EVERY {
                        (pause, has_warned) = (FIRST_PAUSE, false);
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
