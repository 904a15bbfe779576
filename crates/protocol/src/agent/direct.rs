//! An agent's paths to the queriers, which cross no relay.
//!
//! A NAT lets in only what answers a datagram, and forgets that within 30 to 60 s. So the agent knocks
//! at the sweeper more often than the first, and at the other queriers more often than the second. What
//! it sends refreshes its NAT even if it is then lost, so most knocks go once, and get no reply.

use std::{net::SocketAddr, time::Duration};

use rand::{RngExt, SeedableRng, rngs::SmallRng};

use tallyproof_registry::StoreConfig;
use tallyproof_sketch::Serial;

use super::{Agent, next_idle, uplink::HELLO_SPREAD};
use crate::{
    Outbox, Time,
    rate_limiter::SweepChecks,
    replay_window::is_same_run,
    wire::{
        Definitions, Errand, Frame, FromAgent, Kind, Knock, LinkKey, Mac, Need, QueriersHash,
        knock_every,
    },
};

/// One knock in this many wants a reply, which measures the path and shows that it still works.
const KNOCKS_PER_REPLY: u8 = 8;

/// A knock that wants a reply is repeated after this long, and then after twice as long, and so on.
const FIRST_RETRY: Duration = Duration::from_millis(300);
const RETRIES: u8 = 5;

/// No link is this long, so a reply to an older try is a recording.
const LONGEST_SPAN_MS: u32 = 3000;

/// Covers the time that a querier gives hosts to knock, once it has lost their addresses.
const UNSETTLED_REFRESHES: u8 = 4;

/// Five knocks take a DSL line a quarter of this.
const SPREAD_PER_SEAT: Duration = Duration::from_millis(10);

pub struct DirectPaths {
    paths: Vec<Path>,
    /// Of their addresses, and the version of the registry that those are from.
    hash: QueriersHash,
    version: u32,
    /// When all of them are next refreshed, and how many times they have been.
    refresh_at: Time,
    refreshes: u8,
    /// The latest sweep at that time, and for how many more refreshes any querier may be the next to sweep.
    swept_by: Option<Serial>,
    unsettled: u8,
    /// Of its store.
    seats: u32,
    pub checks: SweepChecks,
    /// When the last sweep came before the latest silence that has been looked into.
    checked_after: Option<Time>,
    /// See [`Agent::allow_tunnels`].
    pub can_tunnel: bool,
    rng: SmallRng,
}

struct Path {
    address: SocketAddr,
    /// It changes with each reply, so that a recorded one does nothing. It also grows by the milliseconds
    /// between tries, so that a reply shows which of them it answers.
    nonce: u32,
    cookie: Option<Mac>,
    /// `None` until the querier has replied, and once it has stopped.
    round_trip_ms: Option<u16>,
    opening: Option<Opening>,
    /// Whether the querier has had its knocks, and has not replied since.
    is_silent: bool,
    /// From when a tunnel to the querier opens, until it replies by UDP.
    tunnel: Option<Need>,
}

/// What a querier's reply has shown.
#[derive(Clone, Copy)]
pub enum Knocked {
    Nothing,
    Open,
    /// The path was open, and the querier now has another address for this key.
    Moved,
}

/// A wait for the querier's reply.
#[derive(Clone, Copy)]
struct Opening {
    tries: u8,
    /// By how much the nonce has grown, as far as replies to the earlier tries still count.
    span_ms: u16,
    sent_at: Time,
    retry_at: Time,
}

impl Opening {
    fn at(time: Time) -> Option<Self> {
        Some(Self { tries: 0, span_ms: 0, sent_at: time, retry_at: time })
    }
}

impl Path {
    fn has_had_its_knocks(&self) -> bool {
        self.opening.is_some_and(|it| it.tries >= RETRIES)
    }
}

impl DirectPaths {
    pub fn new(seed: u64) -> Self {
        let (paths, hash, version, refresh_at, refreshes, seats, checks) = Default::default();
        Self {
            paths,
            hash,
            version,
            refresh_at,
            refreshes,
            swept_by: None,
            unsettled: 0,
            seats,
            checks,
            checked_after: None,
            can_tunnel: false,
            rng: SmallRng::seed_from_u64(!seed),
        }
    }

    pub fn set(&mut self, now: Time, config: &StoreConfig) {
        (self.seats, self.version) = (config.seats, config.version);
        self.follow(now, config.version, &config.direct);
    }

    /// Takes the queriers' addresses, unless its own are newer. Keeps the paths that it had already.
    pub fn follow(&mut self, now: Time, version: u32, addresses: &[SocketAddr]) {
        if version < self.version {
            return;
        }
        (self.hash, self.version) = (QueriersHash::of(addresses), version);
        let (spread, rng) = (self.spread(), &mut self.rng);
        if self.paths.iter().map(|it| &it.address).eq(addresses) {
            return;
        }
        let (mut old, first_at) =
            (std::mem::take(&mut self.paths), now + spread.mul_f64(rng.random()));
        let path = |&address: &SocketAddr| match old.iter().position(|it| it.address == address) {
            Some(known) => old.swap_remove(known),
            None => {
                let (nonce, opening) = (rng.random(), Opening::at(first_at));
                let (cookie, round_trip_ms, is_silent, tunnel) = Default::default();
                Path { address, nonce, cookie, round_trip_ms, opening, is_silent, tunnel }
            }
        };
        self.paths = addresses.iter().map(path).collect();
        // Hosts that start together must not knock together for ever.
        self.refresh_at = first_at + knock_every(self.seats).mul_f64(rng.random());
        self.refreshes = rng.random();
    }

    /// The time over which a store's hosts open their paths, if they all start at once.
    fn spread(&self) -> Duration {
        (SPREAD_PER_SEAT * self.seats).clamp(HELLO_SPREAD, knock_every(0))
    }

    pub fn leads_to(&self, address: SocketAddr) -> bool {
        self.position(address).is_some()
    }

    pub fn position(&self, address: SocketAddr) -> Option<usize> {
        self.paths.iter().position(|it| is_same(it.address, address))
    }

    pub fn is_any_open(&self) -> bool {
        self.paths.iter().any(|it| it.round_trip_ms.is_some())
    }

    /// Whether every querier has replied, or has been sent enough knocks to have had one.
    pub fn have_been_tried(&self) -> bool {
        self.paths.iter().all(|it| it.round_trip_ms.is_some() || it.has_had_its_knocks())
    }

    pub fn lacks_udp(&self, querier: usize) -> bool {
        self.paths.get(querier).is_some_and(|it| it.is_silent || it.tunnel.is_some())
    }

    /// Whether some tunnel is the only way to this host.
    pub fn are_tunnelled(&self) -> bool {
        self.paths.iter().any(|it| it.tunnel == Some(Need::OnlyWay))
    }

    pub fn set_tunnel(&mut self, now: Time, querier: usize, tunnel: Option<Need>) {
        if let Some(path) = self.paths.get_mut(querier) {
            (path.tunnel, path.is_silent) = (tunnel, false);
            self.reopen_soon(now);
        }
    }

    pub fn has_nonce(&self, address: SocketAddr, nonce: u32) -> bool {
        self.paths.iter().any(|it| is_same(it.address, address) && it.nonce == nonce)
    }

    pub fn address(&self, querier: usize) -> Option<SocketAddr> {
        self.paths.get(querier).map(|it| it.address)
    }

    pub fn wake_at(&self) -> Option<Time> {
        let retries = self.paths.iter().filter_map(|it| Some(it.opening?.retry_at));
        retries.chain(self.paths.first().map(|_| self.refresh_at)).min()
    }

    /// The one querier that needs this refresh. All need every second one, and every one for a while after
    /// sweeps have stopped or changed hands, since the queriers may then have lost the hosts' addresses.
    fn only_needed_by(&mut self, latest: Option<Serial>) -> Option<usize> {
        let is_steady =
            self.swept_by.is_none_or(|before| latest.is_some_and(|it| is_same_run(it, before)));
        self.swept_by = latest.or(self.swept_by);
        self.unsettled =
            if is_steady { self.unsettled.saturating_sub(1) } else { UNSETTLED_REFRESHES };
        let is_enough = self.unsettled == 0 && !self.refreshes.is_multiple_of(2);
        latest.filter(|_| is_enough).map(|it| it.querier.0.into())
    }

    /// Sweeps may stop because a firewall has changed. The next refresh then wants replies, once.
    fn check_if_sweeps_have_stopped(&mut self, now: Time, swept_at: Time) {
        let is_due = self.can_tunnel && self.refresh_at <= now && next_idle(swept_at) <= now;
        if is_due && self.checked_after.replace(swept_at) != Some(swept_at) {
            self.paths.iter_mut().for_each(|it| it.opening = it.opening.or(Opening::at(now)));
        }
    }

    /// The knocks that are due, each with where it goes. `latest` is the latest sweep, if they still come.
    fn knock(
        &mut self,
        now: Time,
        segment: Option<u32>,
        latest: Option<Serial>,
    ) -> impl Iterator<Item = (SocketAddr, Knock)> {
        let is_refresh = self.refresh_at <= now;
        if is_refresh {
            (self.refresh_at, self.refreshes) =
                (now + knock_every(self.seats), self.refreshes.wrapping_add(1));
        }
        let only = is_refresh.then(|| self.only_needed_by(latest)).flatten();
        let is_check = is_refresh && self.refreshes.is_multiple_of(KNOCKS_PER_REPLY);
        self.paths.iter_mut().enumerate().filter_map(move |(querier, path)| {
            let is_refresh =
                is_refresh && (path.opening.is_some() || only.is_none_or(|it| it == querier));
            path.opening = path.opening.or(Opening::at(now).filter(|_| is_check));
            (is_refresh || path.opening?.retry_at <= now).then_some(())?;
            if let Some(Opening { tries, span_ms, sent_at, .. }) = path.opening {
                // A cookie is good for only the nonce that it came with.
                let grows = tries > 0 && path.cookie.is_none();
                let step = if grows { (now - sent_at).as_millis() as u32 } else { 0 };
                path.nonce = path.nonce.wrapping_add(step);
                let span_ms = step.saturating_add(span_ms.into()).min(LONGEST_SPAN_MS) as u16;
                let has_retry = tries < RETRIES;
                let retry_at =
                    if has_retry { now + FIRST_RETRY * (1 << tries) } else { Time::NEVER };
                path.opening = Some(Opening {
                    tries: tries.saturating_add(1),
                    span_ms,
                    sent_at: now,
                    retry_at,
                });
                path.round_trip_ms = path.round_trip_ms.filter(|_| has_retry);
                path.is_silent |= path.round_trip_ms.is_none() && path.has_had_its_knocks();
            }
            let Path { address, nonce, cookie, round_trip_ms, opening, .. } = *path;
            Some((
                address,
                Knock { nonce, cookie, segment, round_trip_ms, wants_reply: opening.is_some() },
            ))
        })
    }

    /// Takes a querier's reply. One with a cookie says that it has another address for this agent, and
    /// wants the knock again.
    pub fn take_reply(
        &mut self,
        now: Time,
        from: SocketAddr,
        nonce: u32,
        cookie: Option<Mac>,
    ) -> Knocked {
        let Some(path) = self.paths.iter_mut().find(|it| is_same(it.address, from)) else {
            return Knocked::Nothing;
        };
        let earlier_ms = path.nonce.wrapping_sub(nonce);
        if earlier_ms > path.opening.map_or(0, |it| it.span_ms.into()) {
            return Knocked::Nothing;
        }
        match (cookie, path.opening) {
            (Some(_), _) if cookie == path.cookie => Knocked::Nothing,
            (Some(_), _) => {
                (path.nonce, path.cookie, path.opening) = (nonce, cookie, Opening::at(now));
                path.round_trip_ms.map_or(Knocked::Nothing, |_| Knocked::Moved)
            }
            (None, Some(Opening { sent_at, .. })) => {
                let trip_ms = (now - sent_at).as_millis() + u128::from(earlier_ms);
                path.round_trip_ms = Some(trip_ms.try_into().unwrap_or(u16::MAX));
                (path.nonce, path.cookie, path.opening) = (path.nonce.wrapping_add(1), None, None);
                path.is_silent = false;
                Knocked::Open
            }
            (None, None) => Knocked::Nothing,
        }
    }

    /// The host may have another address now, or be on another segment.
    pub fn reopen_soon(&mut self, now: Time) {
        let at = now + self.spread().mul_f64(self.rng.random());
        let is_busy = |it: &Path| it.opening.is_some_and(|it| it.retry_at <= now + HELLO_SPREAD);
        self.paths.iter_mut().filter(|it| !is_busy(it)).for_each(|it| it.opening = Opening::at(at));
    }
}

impl Agent {
    pub(super) fn knock(&mut self, now: Time, segment: Option<u32>, out: &mut Outbox) {
        if self.direct.wake_at().is_none_or(|due| now < due) {
            return;
        }
        self.direct.check_if_sweeps_have_stopped(now, self.swept_at().unwrap_or_default());
        let latest = self.open.last().filter(|_| !self.is_idle);
        let latest = latest.map(|it| it.opened.signed.sweep.serial);
        let (agent, hash) = (self.credentials.agent, self.direct.hash);
        for (address, knock) in self.direct.knock(now, segment, latest) {
            let knock = (FromAgent::Knock(knock), hash);
            // During a rotation, the agent does not know which key each querier has in force.
            for key in self.keyring.iter().map(|held| held.direct) {
                out.write(address, 1, |to| key.write(to, Kind::FromAgent, agent.0, &knock, &[]));
            }
        }
    }
}

/// For what a querier asks outside any sweep, as it does for a hunt.
impl Agent {
    /// The key under which a querier has sent this datagram by a direct path, if one has.
    pub fn direct_key(&self, from: SocketAddr, frame: Frame<'_>) -> Option<LinkKey> {
        self.direct.leads_to(from).then_some(())?;
        self.keyring.iter().map(|held| held.direct).find(|key| key.verifies(frame))
    }

    /// Whether the querier at this position in the registry has replied to the latest knocks.
    pub fn has_direct_path(&self, querier: usize) -> bool {
        self.direct.paths.get(querier).is_some_and(|it| it.round_trip_ms.is_some())
    }

    /// The errands of the open sweeps, whatever this host's verdicts, each with when it came.
    pub fn all_errands(&self) -> impl DoubleEndedIterator<Item = (Time, &Errand)> {
        self.open.iter().flat_map(|open| {
            let errands = open.opened.texts.iter().filter_map(|it| it.prompt.errand.as_ref());
            errands.map(|it| (open.opened_at, it))
        })
    }

    /// When the latest sweep came.
    pub fn swept_at(&self) -> Option<Time> {
        self.open.last_opened_at()
    }

    /// Those that the facts about indicators come from. `None` on a host whose facts are made up.
    pub fn definitions(&self) -> Option<&Definitions> {
        self.definitions.as_deref()
    }
}

/// A socket for both kinds of address gives those of IPv4 in the form of IPv6.
fn is_same(a: SocketAddr, b: SocketAddr) -> bool {
    (a.ip().to_canonical(), a.port()) == (b.ip().to_canonical(), b.port())
}

#[cfg(test)]
mod tests {
    use tallyproof_registry::{Bytes, QuerierId};

    use super::*;

    /// Paths to five queriers, which answer at once.
    fn paths() -> DirectPaths {
        let mut paths = DirectPaths::new(1);
        let addresses = [0, 1, 2, 3, 4].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        paths.follow(Time::default(), 1, &addresses);
        longest_silences_s(&mut paths, 200, Some((2, 0)));
        paths
    }

    /// By querier, while this one sweeps in this run.
    fn longest_silences_s(paths: &mut DirectPaths, s: u64, run: Option<(u8, u8)>) -> [u64; 5] {
        let latest = run.map(|(querier, boot)| Serial {
            querier: QuerierId(querier),
            boot: Bytes([boot; 4]),
            number: 0,
        });
        let (mut last, mut longest) = ([None; 5], [0; 5]);
        let end = paths.wake_at().unwrap() + Duration::from_secs(s);
        while let Some(now) = paths.wake_at().filter(|&it| it <= end) {
            for (to, knock) in Vec::from_iter(paths.knock(now, None, latest)) {
                let at = usize::from(to.port());
                longest[at] =
                    longest[at].max((now - last[at].replace(now).unwrap_or(now)).as_secs());
                paths.take_reply(now, to, knock.nonce, None);
            }
        }
        longest
    }

    #[test]
    fn only_the_sweeper_gets_every_knock_and_no_path_is_left_for_a_minute() {
        assert_eq!(longest_silences_s(&mut paths(), 500, Some((2, 0))), [50, 50, 25, 50, 50]);
    }

    #[test]
    fn every_querier_gets_every_knock_for_a_while_after_a_takeover_or_a_restart() {
        for (querier, boot) in [(3, 0), (2, 1)] {
            let mut paths = paths();
            assert_eq!(longest_silences_s(&mut paths, 75, Some((querier, boot))), [25; 5]);
            let later = longest_silences_s(&mut paths, 500, Some((querier, boot)));
            assert_eq!(later, [0, 1, 2, 3, 4].map(|it| if it == querier { 25 } else { 50 }));
        }
    }

    #[test]
    fn a_round_trip_counts_from_the_try_that_is_answered() {
        for answered in 0..2 {
            let (mut paths, querier) = (DirectPaths::new(1), SocketAddr::from(([127, 0, 0, 1], 1)));
            paths.follow(Time::default(), 1, &[querier]);
            paths.refresh_at = Time::NEVER;
            let tries = [(); 2].map(|()| {
                let now = paths.wake_at().unwrap();
                (now, paths.knock(now, None, None).next().unwrap().1.nonce)
            });
            let (sent_at, nonce) = tries[answered];
            paths.take_reply(sent_at + Duration::from_millis(700), querier, nonce, None);
            assert_eq!(paths.paths[0].round_trip_ms, Some(700));
        }
    }

    #[test]
    fn a_host_that_gets_no_sweeps_knocks_at_every_querier_every_time() {
        let mut paths = paths();
        assert_eq!(longest_silences_s(&mut paths, 500, None), [25; 5]);
        assert_eq!(longest_silences_s(&mut paths, 50, Some((2, 0))), [25; 5]);
    }
}
