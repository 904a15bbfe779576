//! How an agent tells the queriers that it is switching off, or is on again.
//!
//! A host's notices are numbered, and the queriers take only the next number, so a slow one cannot
//! undo a later one. They reply to a wrong number with the right one, so an agent needs neither a
//! clock nor a disk.

use std::sync::{Mutex, MutexGuard};

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, SecretKey};
use utoipa::ToSchema;

use crate::client::{Client, Reply};
use crate::enrolment::Member;

/// One try to learn the serial, one to use it, and two more in case the agent's own requests race.
const MAX_TRIES: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Power {
    On,
    Off,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Notice {
    pub power: Power,
    /// One more than the serial of this host's last notice. The first is 1.
    #[schema(maximum = 4294967295u32)]
    pub serial: u32,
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
    /// What the next notice will say, and its serial.
    next: Mutex<(Power, u32)>,
}

impl Notifier {
    pub fn new(agent: AgentId, key: SecretKey) -> Self {
        Self { agent, key, next: Mutex::new((Power::On, 1)) }
    }

    /// Every notice made from now on says `power`, even by a thread that is already sending. So a
    /// slow "on" cannot overtake the "off" that followed it.
    pub fn set(&self, power: Power) {
        self.next().0 = power;
    }

    /// Gives notice over the connections of `client`, trying the queriers in turn from `first`.
    /// The reply is 200 once the notice is in the ledger, and 401 if the host has been revoked.
    pub fn send(&self, client: &Client, first: usize) -> Result<Reply> {
        let client = client.with_token(&Member::Agent(self.agent).token()).signing(&self.key);
        client.prefer(first);
        for _ in 0..MAX_TRIES {
            let (power, serial) = *self.next();
            let reply = client.post("/v1/notices", &Notice { power, serial })?;
            if matches!(reply.status, 200 | 409) {
                self.next().1 = reply.json::<NextSerial>()?.next_serial;
            }
            if reply.status != 409 {
                return Ok(reply);
            }
        }
        bail!("something else is giving notice with this host's key: is the host a clone?")
    }

    fn next(&self) -> MutexGuard<'_, (Power, u32)> {
        self.next.lock().expect("nothing panics while holding the next notice")
    }
}
