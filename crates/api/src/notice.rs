//! How an agent tells the queriers that it is switching off, or is on again.
//!
//! A host's notices are numbered, and the queriers take only the next number, so a slow one cannot
//! undo a later one. They reply to a wrong number with the right one, so an agent needs neither a
//! clock nor a disk.
//!
//! A notice also names the *run* of the agent that gave it, by a random number. That is how two
//! agents with one key find out about each other. See [`crate::clones`].

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, SecretKey};
use utoipa::ToSchema;

use crate::client::{Client, Reply};
use crate::enrolment::Member;

/// One try to learn the serial, one to use it, and two more in case the agent's own requests race.
const MAX_TRIES: usize = 4;

/// Queriers take an agent that is [`Power::Starting`] to be silent for this long after it last said so.
pub const LISTENING_LAPSES: Duration = Duration::from_secs(7);

/// An agent that gets no word from the queriers for this long answers without it, but is *unchecked*
/// and never says no. By then they no longer take it to be silent.
pub const START_ANYWAY_AFTER: Duration = LISTENING_LAPSES.saturating_add(Duration::from_secs(3));

/// The longest pause before one of the first `agents` to enrol repeats a notice that got no reply.
/// Until then it may pass for switched off, so it is as short as a fleet of that size can afford.
pub fn longest_retry(agents: u32) -> Duration {
    Duration::from_millis(agents.clamp(1000, 60_000).into())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Power {
    /// On, unless another agent is answering with this key. The sender is silent until it knows.
    Starting,
    On,
    Off,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Notice {
    pub power: Power,
    /// One more than the serial of this host's last notice. The first is 1.
    #[schema(maximum = 4294967295u32)]
    pub serial: u32,
    /// A random number, which the agent draws when it starts.
    #[schema(maximum = 4294967295u32)]
    pub run: u32,
}

/// The part of a reply that an agent needs, whether its notice was taken or had the wrong number.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct NextSerial {
    /// The serial that this host's next notice must carry.
    pub next_serial: u32,
}

/// Sends one agent's notices. Threads may share it.
pub struct Notifier {
    agent: AgentId,
    key: SecretKey,
    run: u32,
    state: Mutex<State>,
}

struct State {
    /// What the next notice will say, and its serial.
    power: Power,
    serial: u32,
    /// The serial of the latest notice of ours that was taken.
    taken: Option<u32>,
    is_unchecked: bool,
}

impl Notifier {
    pub fn new(agent: AgentId, key: SecretKey) -> Self {
        let state =
            Mutex::new(State { power: Power::On, serial: 1, taken: None, is_unchecked: false });
        Self { agent, key, run: rand::random(), state }
    }

    /// Every notice made from now on says `power`, even by a thread that is already sending. So a
    /// slow "on" cannot overtake the "off" that followed it.
    pub fn set(&self, power: Power) {
        self.state().power = power;
    }

    /// Says that the agent has answered, or still does, while another may have its key.
    pub fn set_unchecked(&self, is_unchecked: bool) {
        self.state().is_unchecked = is_unchecked;
    }

    /// Whether that is so, and no notice has been taken since.
    pub fn is_unchecked(&self) -> bool {
        let state = self.state();
        state.is_unchecked && state.taken.is_none()
    }

    /// This agent's run, once the queriers have taken a notice that names it.
    pub fn run(&self) -> Option<u32> {
        self.state().taken.map(|_| self.run)
    }

    /// Whether the host's `latest` notice is from another agent, and displaced one of ours.
    pub fn is_displaced_by(&self, latest: &Notice) -> bool {
        latest.run != self.run && self.state().taken.is_some_and(|own| latest.serial >= own)
    }

    /// Gives notice over the connections of `client`, trying the queriers in turn from `first`.
    /// The reply is 200 once the notice is in the ledger, and 401 if the host has been revoked.
    /// To [`Power::Starting`] it may also be 202 for "ask again", or 423 for "you are a clone".
    /// To an unchecked [`Power::On`], 202 means "stop answering, and start again".
    pub fn send(&self, client: &Client, first: usize) -> Result<Reply> {
        let client = client.with_token(&Member::Agent(self.agent).token()).signing(&self.key);
        client.prefer(first);
        for _ in 0..MAX_TRIES {
            let State { power, serial, .. } = *self.state();
            let query = if self.is_unchecked() { "?unchecked=true" } else { "" };
            let notice = Notice { power, serial, run: self.run };
            let reply = client.post(&format!("/v1/notices{query}"), &notice)?;
            if matches!(reply.status, 200 | 409) {
                let mut state = self.state();
                state.serial = reply.json::<NextSerial>()?.next_serial;
                state.taken = state.taken.max((reply.status == 200).then_some(serial));
            }
            if reply.status != 409 {
                return Ok(reply);
            }
        }
        bail!("something else is giving notice with this host's key: is the host a clone?")
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while holding the next notice")
    }
}
