//! Each host's state and when it was last heard, from its receipts, notices and check-ins.

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use tallyproof_protocol::LastHeard;
use tallyproof_registry::{AgentEntry, AgentId};
use utoipa::ToSchema;

use super::{Refusal, Service, check_ins, sweeper};

/// A host that no sweep has asked is on until it has missed this many check-ins.
const MISSED_CHECK_INS: i64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum HostState {
    /// The latest sweep heard the host, or it has started since
    On,
    /// The host gave notice that it was switching off, and the notice has not expired
    #[value(alias = "switched-off")]
    SwitchedOff,
    /// The host is silent, and has no notice of switching off in force
    Unheard,
    /// The host was revoked, or expired
    Revoked,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Presence {
    pub state: HostState,
    /// The time of the host's latest receipt, notice or check-in, or else of its enrolment.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub last_heard_at: Option<Timestamp>,
    /// When the host's notice expires, if it is switched off.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub off_until: Option<Timestamp>,
}

/// What sweeps have heard of one host.
#[derive(Clone, Copy)]
struct Swept {
    last_receipt_at: Option<Timestamp>,
    /// When the latest sweep that asked it began.
    asked_at: Timestamp,
    /// Whether that sweep heard it.
    heard: bool,
}

/// What is known of the hosts at one moment.
pub struct Snapshot {
    swept: LastHeard,
    now: Timestamp,
    check_in_due: Timestamp,
}

impl Snapshot {
    pub async fn take(service: &Service) -> Result<Self, Refusal> {
        let (swept, now) = (sweeper::last_heard(service).await?, Timestamp::now());
        let period_s = i64::from(check_ins::period_s(service.fleet.newest().registered));
        let check_in_due = now - SignedDuration::from_secs(MISSED_CHECK_INS * period_s);
        Ok(Self { swept, now, check_in_due })
    }

    /// Reads the ledger only for a host that no sweep has asked.
    pub fn state(
        &self,
        service: &Service,
        id: AgentId,
        agent: &AgentEntry,
    ) -> Result<HostState, Refusal> {
        let notice = service.leases.latest(id);
        if agent.until.is_some() {
            return Ok(HostState::Revoked);
        }
        if notice.is_some_and(|notice| notice.is_off_at(self.now.as_second())) {
            return Ok(HostState::SwitchedOff);
        }
        let noticed_at = notice.and_then(|notice| timestamp(notice.at_s));
        let started_at = noticed_at.filter(|_| notice.is_some_and(|notice| notice.lease_s == 0));
        let (silent_since, heard_at) = match self.swept(id, agent) {
            Some(Swept { heard: true, asked_at, .. }) => (None, Some(asked_at)),
            Some(Swept { asked_at, .. }) => (Some(asked_at), None),
            None => (Some(self.check_in_due), check_ins::last(service, id)?),
        };
        // A receipt or check-in from before the host's last notice does not show that it is on now.
        // A notice's time is rounded down to the second, so one from the same second may be earlier.
        let heard_at = heard_at.filter(|at| timestamp(at.as_second()) > noticed_at);
        let is_on = started_at.max(heard_at) > silent_since;
        Ok(if is_on { HostState::On } else { HostState::Unheard })
    }

    pub fn presence(
        &self,
        service: &Service,
        id: AgentId,
        agent: &AgentEntry,
    ) -> Result<Presence, Refusal> {
        let (state, notice) = (self.state(service, id, agent)?, service.leases.latest(id));
        let last_heard_at = check_ins::last(service, id)?
            .max(notice.and_then(|notice| timestamp(notice.at_s)))
            .max(
                self.swept(id, agent)
                    .and_then(|swept| timestamp(swept.last_receipt_at?.as_second())),
            );
        let lease = notice.filter(|_| state == HostState::SwitchedOff);
        Ok(Presence {
            state,
            last_heard_at,
            off_until: lease.and_then(|it| timestamp(it.ends_s())),
        })
    }

    /// `None` for a host that no sweep has asked, which is judged by its check-ins and notices.
    fn swept(&self, id: AgentId, agent: &AgentEntry) -> Option<Swept> {
        let at = |unix_ms: u64| Timestamp::from_millisecond(unix_ms as i64).ok();
        let asked_at =
            at(self.swept.swept_at?).filter(|_| agent.counts_in(self.swept.registry_version))?;
        Some(match self.swept.silent.get(&id) {
            Some(last) => Swept { last_receipt_at: last.and_then(at), asked_at, heard: false },
            None => Swept { last_receipt_at: Some(asked_at), asked_at, heard: true },
        })
    }
}

fn timestamp(unix_s: i64) -> Option<Timestamp> {
    Timestamp::from_second(unix_s).ok()
}
