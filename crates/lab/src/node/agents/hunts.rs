//! How one process's agents answer hunts: with the shipped code, over the direct path or the real API.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap},
    net::SocketAddr,
    sync::mpsc::{self, Receiver, Sender},
    time::Duration,
};

use anyhow::Result;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tallyproof_api::{client::Client, enrolment::Member};
use tallyproof_daemon::hunts::{Next, call};
use tallyproof_hunts::{Answerer, Ask, Caller, Compiler, Responder, answer_each};
use tallyproof_protocol::{Agent, Outbox, Time};
use tallyproof_registry::{Secret, SecretKey};

use crate::node::Queriers;

/// A call waits until its answers are saved.
const THREADS: usize = 64;
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// What one agent keeps.
#[derive(Default)]
pub(super) struct Hunted {
    responder: Responder,
    caller: Caller,
}

/// What the agents share.
pub(super) struct Hunts {
    compiler: Compiler,
    /// When each seat may have to call.
    alarms: BinaryHeap<Reverse<(Time, usize)>>,
    /// Made for the first call, since most fleets make none.
    line: Option<(Client, ThreadPool)>,
    calling: BTreeSet<usize>,
    outcomes: (Sender<Ended>, Receiver<Ended>),
}

type Ended = (usize, Next);

impl Default for Hunts {
    fn default() -> Self {
        Self::new(Compiler::default())
    }
}

impl Hunts {
    pub fn new(compiler: Compiler) -> Self {
        let (alarms, line, calling) = Default::default();
        Self { compiler, alarms, line, calling, outcomes: mpsc::channel() }
    }

    /// Takes any datagram that the agent itself has just been handed.
    pub fn receive(
        &mut self,
        datagram: (SocketAddr, &[u8]),
        (seat, hunted): (usize, &mut Hunted),
        (agent, key_seed): (&Agent, &Secret),
        out: &mut Outbox,
    ) {
        let sign = |text: &[u8]| SecretKey::from_seed(key_seed.0).sign(text);
        hunted.responder.receive(
            datagram,
            Answerer { agent, sign: &sign, is_awaiting: &|_| false },
            &mut self.compiler,
            out,
        );
        self.alarms.extend(hunted.caller.listen(agent, rand::random).map(|at| Reverse((at, seat))));
    }

    pub fn wake_at(&self, now: Time) -> Option<Time> {
        let look = (!self.calling.is_empty()).then_some(now + LOOK_EVERY);
        self.alarms.peek().map(|it| it.0.0).into_iter().chain(look).min()
    }

    /// A seat to [advance](Self::advance), with the outcome of its call if that has ended.
    pub fn next_due(&mut self, now: Time) -> Option<(usize, Option<Next>)> {
        if let Ok((seat, next)) = self.outcomes.1.try_recv() {
            self.calling.remove(&seat);
            return Some((seat, Some(next)));
        }
        self.alarms.peek().filter(|it| it.0.0 <= now)?;
        self.alarms.pop().map(|Reverse((_, seat))| (seat, None))
    }

    /// `running` is `None` for a host that is off, which forgets that it was summoned.
    pub fn advance(
        &mut self,
        now: Time,
        (seat, next): (usize, Option<Next>),
        Hunted { caller, .. }: &mut Hunted,
        running: Option<(&Agent, &Secret)>,
        queriers: &Queriers,
    ) -> Result<()> {
        let Some(host) = running else {
            *caller = Caller::default();
            return Ok(());
        };
        match next {
            Some(Next::Answer(asks)) => return self.call(seat, host, &asks, queriers),
            Some(Next::CallIn(pause)) => caller.call_by(now + pause),
            Some(Next::Nothing) => {}
            None if !self.calling.contains(&seat) && caller.take_due(now) => {
                return self.call(seat, host, &[], queriers);
            }
            None => return Ok(()),
        }
        self.alarms.extend(caller.due().map(|at| Reverse((at, seat))));
        Ok(())
    }

    fn call(
        &mut self,
        seat: usize,
        (agent, key_seed): (&Agent, &Secret),
        asks: &[Ask],
        queriers: &Queriers,
    ) -> Result<()> {
        let (client, threads) = match &mut self.line {
            Some(line) => line,
            none => none.insert((
                Client::new(&queriers.client)?,
                ThreadPoolBuilder::new().num_threads(THREADS).build()?,
            )),
        };
        let (key, outcomes) = (SecretKey::from_seed(key_seed.0), self.outcomes.0.clone());
        let replies = answer_each(
            Answerer { agent, sign: &|text| key.sign(text), is_awaiting: &|_| false },
            &mut self.compiler,
            asks,
        );
        let client = client.with_token(&Member::Agent(agent.credentials().agent).token());
        threads.spawn(move || {
            client.prefer(rand::random::<u8>().into());
            let next = call(&client.signing(&key), &replies);
            outcomes.send((seat, next.unwrap_or_else(|_| Next::after_failure()))).ok();
        });
        self.calling.insert(seat);
        Ok(())
    }
}
