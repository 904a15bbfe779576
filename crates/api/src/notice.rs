//! How an agent tells the queriers that it is switching off, or is on again.
//!
//! A host's notices are numbered, and the queriers take only the next number, so a slow one cannot
//! undo a later one. They reply to a wrong number with the right one, so an agent needs neither a
//! clock nor a disk.
//!
//! A notice also names the *run* of the agent that gave it, by a random number. The run of a host's
//! latest notice has *leave*: it alone can say no for the host. See [`crate::clones`], and
//! [`crate::handover`] for what becomes of the run before.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, SecretKey};
use utoipa::{IntoParams, ToSchema};

use crate::client::{Client, Reply};
use crate::enrolment::Member;
use crate::handover::{Secrets, Turn};

/// One try to learn the serial, one to use it, and two more in case the agent's own requests race.
const MAX_TRIES: usize = 4;

/// Queriers take an agent to be waiting for leave for this long after it last asked.
pub const LISTENING_LAPSES: Duration = Duration::from_secs(7);

/// An agent that gets no word from the queriers for this long answers without leave, so that its
/// matches count.
pub const START_ANYWAY_AFTER: Duration = LISTENING_LAPSES.saturating_add(Duration::from_secs(3));

/// The longest pause before one of so many `agents` repeats a notice that got no reply. Until then it
/// may pass for switched off, so it is as short as their number allows. An agent that has not been
/// told that number goes by how many enrolled before it.
pub fn longest_retry(agents: u32) -> Duration {
    Duration::from_millis(agents.clamp(1000, 60_000).into())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Power {
    /// On, and asking for leave.
    On,
    Off,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Notice {
    pub power: Power,
    /// One more than the serial of this host's last notice. The first is 1.
    #[schema(maximum = 4294967295u32)]
    pub serial: u32,
    /// The hash of a secret, which the agent draws when it starts.
    #[schema(maximum = 4294967295u32)]
    pub run: u32,
}

/// What a run knows that bears on whether it is its host's only one.
#[derive(Clone, Debug, Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Claim {
    /// Whether the caller has yet to be given leave. It cannot then switch off for another run.
    #[serde(default)]
    pub lacks_leave: bool,
    /// Whether it follows, in the same boot, a run that had leave until it ended.
    #[serde(default)]
    pub had_leave: bool,
    /// Whether any run with this key has been given leave on the caller's disk.
    #[serde(default)]
    pub has_run_before: bool,
    /// The secrets of the runs that came before the caller on its machine, and its own.
    #[serde(default)]
    #[param(value_type = Option<String>)]
    pub secrets: Secrets,
    /// The latest turn that any of those has drawn.
    #[serde(default)]
    #[param(value_type = Option<u64>)]
    pub turn: Turn,
    /// Another run that has shown the caller that it has the same key.
    #[param(maximum = 4294967295u32)]
    pub twin: Option<u32>,
    /// The fingerprint of the caller's network cards, as it would be given to enrol.
    pub hardware: Option<String>,
    /// What that was before the machine gained a card.
    pub hardware_before: Option<String>,
    /// Whether one of those cards has its maker's address, which no copy of a machine shares.
    #[serde(default)]
    pub is_physical: bool,
    /// Whether the caller's machine has been enrolled under another key, and so is this host no more.
    #[serde(default)]
    pub has_other_key: bool,
    /// The caller's release. Agents up to 0.3.0 give none.
    pub version: Option<String>,
}

impl Claim {
    fn query(self) -> String {
        let Self { lacks_leave, had_leave, has_run_before, is_physical, has_other_key, .. } = self;
        let (secrets, Turn(turn)) = (self.secrets, self.turn);
        let given = [
            ("twin", self.twin.map(|it| it.to_string())),
            ("hardware", self.hardware),
            ("hardware_before", self.hardware_before),
            ("version", self.version),
        ];
        let given = given.into_iter().filter_map(|(name, it)| Some(format!("&{name}={}", it?)));
        format!(
            "lacks_leave={lacks_leave}&had_leave={had_leave}&has_run_before={has_run_before}\
             &secrets={secrets}&turn={turn}&is_physical={is_physical}\
             &has_other_key={has_other_key}{}",
            String::from_iter(given)
        )
    }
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

#[derive(Clone)]
struct State {
    /// What the next notice will say, and its serial.
    power: Power,
    serial: u32,
    /// The serial of the latest notice of ours that was taken.
    taken: Option<u32>,
    claim: Claim,
}

impl Notifier {
    /// For a new run that has no secret. No run is 0, which stands for a host that has given no notice.
    pub fn new(agent: AgentId, key: SecretKey) -> Self {
        Self::of_run(agent, key, rand::random_range(1..=u32::MAX))
    }

    pub fn of_run(agent: AgentId, key: SecretKey, run: u32) -> Self {
        let claim = Claim { version: Some(env!("CARGO_PKG_VERSION").into()), ..Claim::default() };
        let state = State { power: Power::On, serial: 1, taken: None, claim };
        Self { agent, key, run, state: Mutex::new(state) }
    }

    /// Every notice made from now on says `power`, even by a thread that is already sending. So a
    /// slow "on" cannot overtake the "off" that followed it.
    pub fn set(&self, power: Power) {
        self.state().power = power;
    }

    /// Changes what the next notices claim.
    pub fn claim(&self, change: impl FnOnce(&mut Claim)) {
        change(&mut self.state().claim);
    }

    pub fn run(&self) -> u32 {
        self.run
    }

    /// Whether a notice of this run has been taken, and no other run is known to have displaced it.
    pub fn has_leave(&self) -> bool {
        let state = self.state();
        state.taken.is_some() && !state.claim.lacks_leave
    }

    /// The serial of its next notice, as far as it knows.
    pub fn next_serial(&self) -> u32 {
        self.state().serial
    }

    /// Whether a notice of switching off would say nothing new of its machine.
    pub fn has_nothing_to_add(&self) -> bool {
        let Claim { twin, has_other_key, .. } = self.state().claim;
        self.has_leave() && twin.is_none() && !has_other_key
    }

    /// Whether the host's `latest` notice is from another agent, and displaced one of ours. If so, this
    /// run has lost its leave.
    pub fn yields_to(&self, latest: &Notice) -> bool {
        let State { taken, claim, .. } = &mut *self.state();
        let is_displaced = latest.run != self.run && taken.is_some_and(|own| latest.serial >= own);
        if is_displaced {
            (claim.lacks_leave, claim.had_leave) = (true, false);
        }
        is_displaced
    }

    /// Gives notice over the connections of `client`, trying the queriers in turn from `first`.
    /// The reply is 200 once the notice is in the ledger, and 401 if the host has been revoked.
    /// To [`Power::On`] it may also be 202 for "ask again", or 423 for "you are a clone".
    pub fn send(&self, client: &Client, first: usize) -> Result<Reply> {
        let client = client.with_token(&Member::Agent(self.agent).token()).signing(&self.key);
        client.prefer(first);
        for _ in 0..MAX_TRIES {
            let State { power, serial, claim, .. } = self.state().clone();
            let notice = Notice { power, serial, run: self.run };
            let reply = client.post(&format!("/v1/notices?{}", claim.query()), &notice)?;
            if matches!(reply.status, 200 | 409) {
                let mut state = self.state();
                state.serial = reply.json::<NextSerial>()?.next_serial;
                if reply.status == 200 {
                    (state.taken, state.claim.lacks_leave) = (Some(serial), false);
                    state.claim.has_run_before = true;
                }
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Or restored queriers would take it for its host's latest.
    #[test]
    fn a_run_that_is_displaced_no_longer_claims_the_leave_of_the_run_before() {
        let notifier = Notifier::of_run(AgentId(0), SecretKey::from_seed([1; 32]), 7);
        notifier.state().taken = Some(1);
        notifier.claim(|it| it.had_leave = true);
        assert!(notifier.yields_to(&Notice { power: Power::On, serial: 3, run: 5 }));
        assert!(!notifier.has_leave() && !notifier.state().claim.had_leave);
    }

    #[test]
    fn thousands_of_hosts_that_wait_for_leave_all_ask_within_ten_seconds() {
        assert!(longest_retry(8000).mul_f64(1.25) <= START_ANYWAY_AFTER);
    }
}
