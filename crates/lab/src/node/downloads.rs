//! The downloads of one process's agents: content that neither a neighbour nor a relay has brought.
//!
//! Each agent makes its own request to the real API, when its state machine says so. The reply then
//! crosses the store's uplink, at about the rate that TCP reaches when a fifth is lost.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::mpsc::{self, Receiver, Sender},
    time::Duration,
};

use anyhow::Result;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tallyproof_api::{client::Client, enrolment::Member};
use tallyproof_daemon::content::download;
use tallyproof_protocol::{
    Agent, Time,
    content::{Download, Downloaded, Parcel},
};
use tallyproof_registry::{Secret, SecretKey};

use super::check_ins::Queriers;

const THREADS: usize = 2;
const SEGMENT_BYTES: usize = 1400;
const SEGMENTS_PER_STEP: usize = 2;
const STEP: Duration = Duration::from_millis(50);

pub(super) struct Downloads {
    client: Client,
    threads: ThreadPool,
    /// The seats that are downloading.
    busy: BTreeSet<usize>,
    replies: (Sender<Transfer>, Receiver<Transfer>),
    crossing: VecDeque<Transfer>,
    step_at: Time,
}

pub(super) struct Transfer {
    pub seat: usize,
    pub wanted: Download,
    pub outcome: Downloaded<Parcel>,
    segments_left: usize,
}

impl Downloads {
    pub fn new(queriers: &Queriers) -> Result<Self> {
        Ok(Self {
            client: Client::new(&queriers.client)?,
            threads: ThreadPoolBuilder::new().num_threads(THREADS).build()?,
            busy: BTreeSet::new(),
            replies: mpsc::channel(),
            crossing: VecDeque::new(),
            step_at: Time::default(),
        })
    }

    pub fn start_if_due(&mut self, now: Time, seat: usize, agent: &Agent, key_seed: &Secret) {
        let due = agent.next_download().filter(|&(at, _)| at <= now && self.busy.insert(seat));
        let Some((_, wanted)) = due else { return };
        let client = self.client.with_token(&Member::Agent(agent.credentials().agent).token());
        let (key_seed, replies) = (key_seed.0, self.replies.0.clone());
        self.threads.spawn(move || {
            let (client, mut bytes) = (client.signing(&SecretKey::from_seed(key_seed)), 0);
            client.prefer(rand::random::<u8>().into());
            let outcome = download(&client, wanted.label(), |pieces| {
                bytes = pieces.len();
                wanted.open(&pieces)
            });
            let (outcome, segments_left) =
                (outcome.unwrap_or(Downloaded::Failed), bytes.div_ceil(SEGMENT_BYTES));
            replies.send(Transfer { seat, wanted, outcome, segments_left }).ok();
        });
    }

    pub fn wake_at(&self) -> Option<Time> {
        (!self.busy.is_empty()).then_some(self.step_at)
    }

    /// The downloads that have ended. `crosses` sends a segment to a seat, and says whether it came.
    pub fn take_ended(
        &mut self,
        now: Time,
        mut crosses: impl FnMut(usize, &[u8]) -> bool,
    ) -> VecDeque<Transfer> {
        if self.wake_at().is_none_or(|at| now < at) {
            return VecDeque::new();
        }
        self.step_at = now + STEP;
        self.crossing.extend(self.replies.1.try_iter());
        for it in &mut self.crossing {
            let sent = 0..it.segments_left.min(SEGMENTS_PER_STEP);
            it.segments_left -= sent.filter(|_| crosses(it.seat, &[0; SEGMENT_BYTES])).count();
        }
        let ended: VecDeque<_>;
        (ended, self.crossing) = self.crossing.drain(..).partition(|it| it.segments_left == 0);
        ended.iter().for_each(|it| _ = self.busy.remove(&it.seat));
        ended
    }
}
