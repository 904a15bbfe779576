//! When to check in for keys that the agent seems to lack.

use std::time::{Duration, Instant};

use tallyproof_api::enrolment::key_spread;
use tallyproof_daemon::background_fetch::BackgroundFetch;
use tallyproof_protocol::MissingKeys;

/// How soon an agent checks in when it comes back and finds that it lacks keys. Agents learn this
/// from their hellos, which are already spread out in time.
const AT_ONCE: Duration = Duration::from_millis(100);
/// Relays may lie about new keys or addresses, so after a check-in that brought nothing, the agent
/// does not act on such claims for at least this long.
const RELAY_CLAIM_BACKOFF: Duration = Duration::from_secs(10);
/// A querier has unlinked agents pause a second for each hundred that it has seen, and it sees
/// about half of them.
const UNLINKED_PER_PAUSE_S: u32 = 200;

pub struct KeyFetch {
    /// Cleared when a check-in that began later succeeds.
    missing: Option<MissingKeys>,
    /// Whether the latest check-in began while keys were missing.
    is_asking: bool,
    believed_after: Instant,
    /// The time over which the fleet's agents fetch staged keys.
    spread: Duration,
    /// The same for those that may have been cut off together with this one.
    return_spread: Duration,
    /// When to make the one check-in that waits for no pause.
    hurry_at: Option<Instant>,
}

impl KeyFetch {
    pub fn new(now: Instant) -> Self {
        Self {
            missing: None,
            is_asking: false,
            believed_after: now,
            spread: AT_ONCE,
            return_spread: RELAY_CLAIM_BACKOFF,
            hurry_at: None,
        }
    }

    /// The least time between two check-ins that a relay's word may cause.
    pub fn claim_gap(&self) -> Duration {
        self.spread.max(RELAY_CLAIM_BACKOFF)
    }

    /// Takes the agent's word on what it lacks. A pause that grew while it was cut off must not keep
    /// it unheard, so the first urgent word ends that.
    pub fn note(&mut self, now: Instant, lacks: Option<MissingKeys>) {
        let lacks = lacks.filter(|_| now >= self.believed_after);
        if lacks > Some(MissingKeys::Staged) && self.missing <= Some(MissingKeys::Staged) {
            self.hurry_at = Some(now + self.return_spread.mul_f64(rand::random()));
        }
        self.missing = self.missing.max(lacks);
    }

    /// Brings the next check-in forward, if keys are missing.
    pub fn hurry<T: Send + 'static>(&self, fetcher: &mut BackgroundFetch<T>) {
        let Some(missing) = self.missing else { return };
        let within = if missing <= MissingKeys::Swept { self.spread } else { AT_ONCE };
        // The earlier of two random times would bring twice as many agents at first.
        if missing != MissingKeys::Swept || self.hurry_at.is_none() {
            fetcher.expedite(within, self.claim_gap());
        }
        if let Some(at) = self.hurry_at {
            fetcher.no_later_than(at);
        }
    }

    pub fn checking_in(&mut self) {
        (self.is_asking, self.hurry_at) = (self.missing.is_some(), None);
    }

    /// Nothing now says how many others are cut off.
    pub fn failed(&mut self) {
        self.return_spread = self.return_spread.max(self.spread);
    }

    /// `pause_s` is the pause that the querier has set, if the agent said that it was unlinked.
    pub fn checked_in(
        &mut self,
        now: Instant,
        (registered, pause_s): (u32, Option<u32>),
        has_new_keys: bool,
    ) {
        let unlinked = pause_s.map_or(u32::MAX, |it| it.saturating_mul(UNLINKED_PER_PAUSE_S));
        self.spread = key_spread(registered);
        self.return_spread = key_spread(registered.min(unlinked));
        if self.is_asking {
            (self.missing, self.hurry_at) = (None, None);
            if !has_new_keys {
                self.believed_after = now + self.claim_gap();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyproof_api::enrolment::Member;
    use tallyproof_daemon::background_fetch::Caller;
    use tallyproof_net::UdpLink;
    use tallyproof_registry::{AgentId, SecretKey};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const URGENT: [MissingKeys; 3] =
        [MissingKeys::Swept, MissingKeys::StagedWhileCutOff, MissingKeys::InForce];

    /// An agent whose last check-in got this reply.
    fn told(now: Instant, registered: u32, pause_s: Option<u32>) -> KeyFetch {
        let mut keys = KeyFetch::new(now);
        keys.checked_in(now, (registered, pause_s), false);
        keys
    }

    /// It makes no request.
    fn paused_fetcher() -> BackgroundFetch<()> {
        let (member, key) = (Member::Agent(AgentId(0)), SecretKey::generate());
        let caller =
            Caller { member, key, queriers: Vec::new(), ca_cert: "ca.pem".into(), proxy: None };
        let waker = UdpLink::bind(([127, 0, 0, 1], 0).into()).unwrap().waker();
        let mut fetcher = BackgroundFetch::new(caller, waker, Duration::ZERO);
        (0..12).for_each(|_| fetcher.back_off());
        fetcher
    }

    #[test]
    fn a_host_that_is_back_and_lacks_keys_does_not_sit_out_its_pause() {
        for (registered, pause_s, within) in [(100, None, 2), (400_000, Some(30), 3)] {
            for lacks in URGENT {
                let (now, mut fetcher) = (Instant::now(), paused_fetcher());
                let mut keys = told(now, registered, pause_s);
                keys.note(now, Some(lacks));
                keys.hurry(&mut fetcher);
                assert!(fetcher.due().unwrap() <= now + within * SECOND, "{lacks:?}");
            }
        }
    }

    #[test]
    fn a_sweep_that_many_cannot_open_does_not_send_them_all_at_once() {
        let (now, mut fetcher) = (Instant::now(), paused_fetcher());
        let is_early = |_: &u32| {
            let mut keys = told(now, 400_000, None);
            fetcher.rest(900 * SECOND);
            keys.note(now, Some(MissingKeys::Swept));
            keys.hurry(&mut fetcher);
            fetcher.due().unwrap() < now + 20 * SECOND
        };
        // A tenth of them, in a tenth of the time.
        let early = (0..20_000).filter(is_early).count();
        assert!(early < 2500, "{early}");
    }

    #[test]
    fn a_region_that_comes_back_at_once_checks_in_at_about_two_thousand_a_second() {
        let now = Instant::now();
        // Either a querier has seen half of them, or what it said is out of date.
        for (pause_s, has_failed) in [(200, false), (30, true)] {
            let mut by_second = [0; 201];
            for _ in 0..40_000 {
                let mut keys = told(now, 400_000, Some(pause_s));
                has_failed.then(|| keys.failed());
                keys.note(now, Some(MissingKeys::InForce));
                by_second[(keys.hurry_at.unwrap() - now).as_secs() as usize] += 1;
            }
            assert!(by_second.iter().all(|&it| it < 2500), "{by_second:?}");
        }
    }

    #[test]
    fn false_claims_end_a_pause_once_in_ten_seconds_and_only_once_while_check_ins_fail() {
        for (succeeds, expected) in [(true, 6), (false, 1)] {
            let start = Instant::now();
            let (mut keys, mut hurried) = (told(start, 100, Some(30)), 0);
            for (second, lacks) in (0..60).zip(URGENT.into_iter().cycle()) {
                let now = start + second * SECOND;
                keys.note(now, Some(lacks));
                if keys.hurry_at.is_some() {
                    hurried += 1;
                    keys.checking_in();
                    match succeeds {
                        true => keys.checked_in(now, (100, Some(30)), false),
                        false => keys.failed(),
                    }
                }
            }
            assert_eq!(hurried, expected);
        }
    }
}
