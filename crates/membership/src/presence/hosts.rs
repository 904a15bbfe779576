//! Each host's state and when it was last heard, from its receipts, notices and check-ins.

use std::sync::Arc;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tallyproof_api::hosts::{HostPresence, HostState};
use tallyproof_presence::{Silences, State};
use tallyproof_protocol::LastHeard;
use tallyproof_registry::{AgentEntry, AgentId};
use tallyproof_serving::freshness;
use tallyproof_serving::refusal::Refusal;

use super::dormant::Dormant;
use super::{Presence, lock};

/// A notice that is dated further ahead than this was taken by a wrong clock, and so has no date.
const MAX_SKEW_S: i64 = 60;

#[derive(Serialize, Deserialize)]
pub struct LastSweep {
    pub heard: LastHeard,
    /// The hosts whose latest notice came after the sweep began, in order. Only the sweeper that swept
    /// can tell, and without its word the dates must do.
    pub later_notices: Option<Vec<AgentId>>,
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
    presence: Arc<Presence>,
    swept: LastHeard,
    later_notices: Option<Vec<AgentId>>,
    /// If not, the saved states may know of a later sweep.
    is_current: bool,
    now: Timestamp,
    silences: Arc<Silences>,
    dormant: Arc<Dormant>,
    expired: Arc<Vec<AgentId>>,
    lapsed: Arc<Vec<AgentId>>,
}

impl Snapshot {
    /// `last_sweep` fetches what the sweeper's sweeps have heard.
    pub async fn take(
        presence: Arc<Presence>,
        last_sweep: impl Future<Output = Result<LastSweep, Refusal>>,
    ) -> Result<Self, Refusal> {
        presence.refresh().await?;
        let (LastSweep { heard: swept, later_notices }, now) =
            (last_sweep.await?, Timestamp::now());
        let is_current = freshness::is_current();
        let (silences, dormant) = (presence.silences(), presence.dormant());
        let (expired, lapsed) = (presence.expired.agents(), presence.leases.lapsed());
        Ok(Self {
            swept,
            later_notices,
            is_current,
            now,
            silences,
            dormant,
            expired,
            lapsed,
            presence,
        })
    }

    pub fn state(&self, id: AgentId, agent: &AgentEntry) -> HostState {
        let notice = self.presence.leases.latest(id);
        if agent.until.is_some() {
            let is_expired = self.expired.binary_search(&id).is_ok();
            return if is_expired { HostState::Expired } else { HostState::Revoked };
        }
        if notice.is_some_and(|notice| notice.is_off_at(self.now.as_second()))
            && self.lapsed.binary_search(&id).is_err()
        {
            return HostState::SwitchedOff;
        }
        let is_on = match (self.swept(id, agent), &self.later_notices) {
            (Some(swept), Some(later)) if later.binary_search(&id).is_err() => swept.heard,
            (Some(_), Some(_)) => notice.is_some_and(|notice| notice.lease_s == 0),
            (swept, _) => self.is_on_by_the_dates(id, swept),
        };
        match self.silences.get(id).map(|it| it.state) {
            _ if is_on => HostState::On,
            _ if self.dormant.get(id).is_some() => HostState::Dormant,
            Some(State::Away) => HostState::Away,
            Some(State::CutOff) => HostState::CutOff,
            Some(State::Unheard) | None => HostState::Unheard,
        }
    }

    fn is_on_by_the_dates(&self, id: AgentId, swept: Option<Swept>) -> bool {
        let notice = self.presence.leases.latest(id);
        let dated = notice.filter(|notice| notice.at_s <= self.now.as_second() + MAX_SKEW_S);
        let noticed_at = dated.and_then(|notice| timestamp(notice.at_s));
        let started_at = noticed_at.filter(|_| notice.is_some_and(|notice| notice.lease_s == 0));
        let (silent_since, heard_at) = match swept {
            Some(Swept { heard: true, asked_at, .. }) => (None, Some(asked_at)),
            Some(Swept { asked_at, .. }) => (Some(asked_at), None),
            None => (self.silent_since(id), self.checked_in_at(id)),
        };
        // A receipt or check-in from before the host's last notice does not show that it is on now.
        // A notice's time is rounded down to the second, so one from the same second may be earlier.
        let heard_at = heard_at.filter(|at| timestamp(at.as_second()) > noticed_at);
        started_at.max(heard_at) > silent_since
    }

    pub fn presence(&self, id: AgentId, agent: &AgentEntry) -> HostPresence {
        let (state, notice) = (self.state(id, agent), self.presence.leases.latest(id));
        let checked_in_at = self.checked_in_at(id);
        let receipt_at = self.swept(id, agent).and_then(|it| it.last_receipt_at);
        let last_heard_at = checked_in_at
            .max(notice.and_then(|notice| timestamp(notice.at_s)))
            .max(receipt_at.and_then(|at| timestamp(at.as_second())));
        let lease = notice.filter(|_| state == HostState::SwitchedOff);
        let is_silent = matches!(
            state,
            HostState::Unheard | HostState::CutOff | HostState::Away | HostState::Dormant
        );
        HostPresence {
            state,
            last_heard_at,
            checked_in_at,
            silent_since: self.silent_since(id).filter(|_| is_silent),
            off_until: lease.and_then(|it| timestamp(it.ends_s())),
        }
    }

    fn checked_in_at(&self, id: AgentId) -> Option<Timestamp> {
        let recent_s = lock(&self.presence.log).check_ins.last_s(id);
        timestamp(recent_s.max(self.silences.get(id).and_then(|it| it.checked_in_s))?.into())
    }

    fn silent_since(&self, id: AgentId) -> Option<Timestamp> {
        let dormant = || self.dormant.get(id)?.missed_s;
        timestamp(self.silences.get(id).map(|it| it.missed_s).or_else(dormant)?.into())
    }

    /// `None` for a host that no sweep has asked, or that a later sweep than this has missed. It is
    /// judged by its saved state, check-ins and notices.
    fn swept(&self, id: AgentId, agent: &AgentEntry) -> Option<Swept> {
        let at = |unix_ms: u64| Timestamp::from_millisecond(unix_ms as i64).ok();
        let asked_at =
            at(self.swept.swept_at?).filter(|_| agent.counts_in(self.swept.registry_version))?;
        if !self.is_current && self.silent_since(id) >= timestamp(asked_at.as_second()) {
            return None;
        }
        Some(match self.swept.silent.get(&id) {
            Some(last) => Swept { last_receipt_at: last.and_then(at), asked_at, heard: false },
            None => Swept { last_receipt_at: Some(asked_at), asked_at, heard: true },
        })
    }
}

impl Presence {
    /// The away hosts that have been neither heard nor checked in since `cutoff`. An unheard one may
    /// be running behind a flooded uplink. Hosts that are switched
    /// off are not expected to do either, and are left out. Each comes with when it was first missed.
    pub fn unseen_since(&self, cutoff: Timestamp) -> Vec<(AgentId, u32)> {
        let (silences, cutoff_s) = (self.silences(), cutoff.as_second());
        let (dormant, log) = (self.dormant(), lock(&self.log));
        let unseen = silences.iter().filter(|&(agent, silence)| {
            (silence.state == State::Away && dormant.get(agent).is_none())
                && i64::from(log.check_ins.last_s(agent).unwrap_or(0).max(silence.last_seen_s()))
                    < cutoff_s
                && self.leases.latest(agent).is_none_or(|notice| notice.at_s < cutoff_s)
        });
        unseen.map(|(agent, silence)| (agent, silence.missed_s)).collect()
    }
}

fn timestamp(unix_s: i64) -> Option<Timestamp> {
    Timestamp::from_second(unix_s).ok()
}
