//! How an agent tells the queriers that it is switching off, or is on again.
//!
//! A host's notices are numbered, and the queriers take only the next number, so none can be used
//! twice. They reply to a wrong number with the right one, so an agent needs neither a clock nor a
//! disk.

use std::sync::{Mutex, MutexGuard};

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, PublicKey, SecretKey, Signature};
use utoipa::ToSchema;

use crate::client::{Client, Reply};
use crate::enrolment::{Member, NodeToken};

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
    /// A signature by the agent's key over the lines `tallyproof notice v1`, the fleet's key in
    /// hex, the agent's ID, `serial` and `power`.
    #[schema(value_type = String, pattern = "^[0-9a-f]{128}$")]
    pub signature: Signature,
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
    fleet_key: PublicKey,
    /// What the next notice will say, and its serial.
    next: Mutex<(Power, u32)>,
}

impl Notice {
    pub fn new(
        power: Power,
        serial: u32,
        agent: AgentId,
        key: &SecretKey,
        fleet_key: PublicKey,
    ) -> Self {
        let signature = key.sign(&Self::signed_bytes(power, serial, agent, fleet_key));
        Self { power, serial, signature }
    }

    pub fn is_signed_by(&self, agent: AgentId, key: PublicKey, fleet_key: PublicKey) -> bool {
        key.verify(&Self::signed_bytes(self.power, self.serial, agent, fleet_key), &self.signature)
    }

    fn signed_bytes(power: Power, serial: u32, agent: AgentId, fleet_key: PublicKey) -> Vec<u8> {
        let power = if power == Power::On { "on" } else { "off" };
        format!("tallyproof notice v1\n{}\n{}\n{serial}\n{power}\n", fleet_key.0, agent.0).into()
    }
}

impl Notifier {
    pub fn new(agent: AgentId, key: SecretKey, fleet_key: PublicKey) -> Self {
        Self { agent, key, fleet_key, next: Mutex::new((Power::On, 1)) }
    }

    /// Every notice signed from now on says `power`, even by a thread that is already sending. So a
    /// slow "on" cannot overtake the "off" that followed it.
    pub fn set(&self, power: Power) {
        self.next().0 = power;
    }

    /// Gives notice over the connections of `client`, trying the queriers in turn from `first`.
    /// The reply is 200 once the notice is in the ledger, and 401 if the host has been revoked.
    pub fn send(&self, client: &Client, first: usize) -> Result<Reply> {
        let node_token = NodeToken::new(Member::Agent(self.agent), &self.key, self.fleet_key);
        let client = client.with_token(&node_token.token());
        client.prefer(first);
        for _ in 0..MAX_TRIES {
            let (power, serial) = *self.next();
            let notice = Notice::new(power, serial, self.agent, &self.key, self.fleet_key);
            let reply = client.post("/v1/notices", &notice)?;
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
