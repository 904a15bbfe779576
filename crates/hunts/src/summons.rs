//! How a host with no direct path learns that it should call a querier over HTTPS.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyproof_protocol::{Agent, Errand, Time};
use tallyproof_registry::{AgentId, QuerierId};

use crate::terms::HuntId;

/// About how fast hosts can be summoned by name.
const NAMED_PER_S: u32 = 10;

/// A sweep's errand.
#[derive(Debug, Serialize, Deserialize)]
pub struct Summons {
    /// These call at once.
    named: Vec<AgentId>,
    /// If more hosts are wanted than can be named, the newest hunt. Every host that has no direct
    /// path to `querier` then calls, unless it has since it heard of that hunt.
    news: Option<HuntId>,
    querier: QuerierId,
    /// Those calls are spread over this long.
    spread_ms: u32,
}

/// When one host is to call.
#[derive(Default)]
pub struct Caller {
    /// When the latest sweep came that it has looked at.
    swept_at: Option<Time>,
    news: Option<HuntId>,
    due: Option<Time>,
}

impl Summons {
    pub const MAX_NAMED: usize = 100;

    /// To all the queriers together.
    pub const CALLS_PER_S: u32 = 1000;

    /// For so many `wanted` hosts, of which some are `named`. In the whole fleet, `pathless` running hosts
    /// have no direct path. They have known of the `newest` hunt for `age`.
    pub fn new(
        querier: QuerierId,
        named: Vec<AgentId>,
        (wanted, pathless): (u32, u32),
        (newest, age): (HuntId, Duration),
    ) -> Self {
        let time_for = |hosts: u32| Duration::from_secs(1) * hosts / Self::CALLS_PER_S;
        // At first, hosts that owe nothing call too, since they cannot know that.
        let spread = time_for(wanted).max(time_for(pathless).saturating_sub(age));
        let is_quicker =
            wanted as usize > named.len() && spread < Duration::from_secs(1) * wanted / NAMED_PER_S;
        Self {
            named,
            news: is_quicker.then_some(newest),
            querier,
            spread_ms: spread.as_millis() as u32,
        }
    }

    pub fn calls_all(&self) -> bool {
        self.news.is_some()
    }

    pub fn errand(&self) -> Errand {
        Errand::Hunts(postcard::to_stdvec(self).expect("messages always encode"))
    }
}

impl Caller {
    /// Looks for a summons in the agent's new sweeps. Returns when to call, if that has changed.
    pub fn listen(&mut self, agent: &Agent, random_share: impl Fn() -> f64) -> Option<Time> {
        let (seen, before) = (std::mem::replace(&mut self.swept_at, agent.swept_at()), self.due);
        (seen != self.swept_at).then_some(())?;
        for (at, errand) in agent.all_errands().filter(|it| Some(it.0) > seen) {
            let Errand::Hunts(bytes) = errand else { continue };
            let Ok(Summons { named, news, querier, spread_ms }) = postcard::from_bytes(bytes)
            else {
                continue;
            };
            if named.contains(&agent.credentials().agent) {
                self.call_by(at);
            } else if news.is_some()
                && news != self.news
                && !agent.has_direct_path(querier.0.into())
            {
                self.news = news;
                // The earliest of many draws would crowd the calls together.
                let delay = Duration::from_millis(spread_ms.into()).mul_f64(random_share());
                self.due.get_or_insert(at + delay);
            }
        }
        self.due.filter(|_| self.due != before)
    }

    pub fn call_by(&mut self, at: Time) {
        self.due = Some(self.due.map_or(at, |due| due.min(at)));
    }

    pub fn due(&self) -> Option<Time> {
        self.due
    }

    /// Whether to call now. The caller must then do so.
    pub fn take_due(&mut self, now: Time) -> bool {
        self.due.take_if(|due| *due <= now).is_some()
    }
}

#[cfg(test)]
mod tests {
    use tallyproof_registry::Bytes;

    use super::*;

    #[test]
    fn a_fleet_with_no_direct_paths_calls_slowly_and_not_at_all_for_a_few_hosts() {
        let spread_s = |callers, age_s| {
            let (named, age) = (vec![AgentId(0); Summons::MAX_NAMED], Duration::from_secs(age_s));
            let summons = Summons::new(QuerierId(0), named, callers, (Bytes([0; 8]), age));
            summons.calls_all().then_some(summons.spread_ms / 1000)
        };
        assert_eq!([200, 10_000].map(|it| spread_s((it, 400_000), 0)), [None, Some(400)]);
        assert_eq!([spread_s((3000, 3000), 0), spread_s((3000, 400_000), 500)], [Some(3); 2]);
    }
}
