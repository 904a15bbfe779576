//! Every number that was chosen by measurement. `journal/tuning.md` has the runs behind them.

use std::time::Duration;

pub struct Tuning {
    pub copies: Copies,

    /// How long agents and relays remember a sweep. No querier waits longer.
    pub sweep_lifetime: Duration,
    /// How long the old keys are accepted after a rotation. This must exceed `sweep_lifetime`.
    pub key_overlap: Duration,
    /// While nobody asks, the leader sweeps the fleet about this often.
    pub idle_sweep_every: Duration,
    /// The round trip that is assumed until one has been measured.
    pub initial_rtt: Duration,
    /// How far one reply may lag behind the others through scheduling and link jitter alone.
    pub jitter: Duration,

    /// How long a relay holds a reply, so that later replies can share the datagram.
    pub coalesce: Duration,
    /// Datagrams that cross a link this far apart are taken to be lost independently.
    pub longest_burst: Duration,
    /// How many times in one trip a relay asks an agent that should be running.
    pub ask_attempts: u8,
    /// How many times a collector polls its segment.
    pub poll_attempts: u8,
    /// A collector polls again once no receipt has come for this long. The wait doubles each time.
    pub poll_timeout: Duration,
    /// Replaces `poll_timeout` until the first receipt comes, since hosts need time to read a new
    /// sweep.
    pub first_poll_timeout: Duration,

    /// The most extra witnesses that a sweep may request from hosts whose receipt is missing.
    pub speculative_witnesses: usize,
    /// The longest that a trip waits after its last order has left.
    pub max_trip_wait: Duration,
    /// The querier gives up on a witness, or on a newly silent store, after this many timeouts.
    pub tries: u32,
    /// Where links lose whole trips in bursts, missing replies are requested again this often.
    pub repeat_every: Duration,
    /// Up to this many missing hosts are asked again by all their relays at once. More than this
    /// make a *large retry*.
    pub few_hosts: usize,
    /// A large retry is sent up to this many times more slowly than the first trip, since the
    /// missing hosts are probably all behind one queue.
    pub retry_slowdown: f64,
    /// Sending a later trip's orders takes at most this share of the time that its queries have
    /// left.
    pub max_trip_share: f64,
    /// Up to this many silent hosts, or the fleet's tolerance if that is more, are all probed in
    /// the first trip. This is also the most missing hosts for which requests are repeated.
    pub max_probes: usize,

    /// The rate limit when a querier starts, and the highest that the limit can grow.
    pub initial_hosts_per_s: f64,
    pub max_hosts_per_s: f64,
    /// The pacer never asks fewer hosts a second than this, and never spreads a sweep over more
    /// than `max_spread`.
    pub min_hosts_per_s: f64,
    pub max_spread: Duration,
    /// The rate limit is cut if the median part loses more than this share of its hosts. The limit
    /// grows only if the whole fleet loses no more than this share.
    pub congestion_loss: f64,
    /// The rate limit is also cut if more than this share of the fleet is lost in the sweep after a
    /// cut, or is still lost after `route_changes` such sweeps in a row.
    pub heavy_loss: f64,
    pub route_changes: u8,
    /// The least and the most share by which a clean sweep raises the rate.
    pub min_growth: f64,
    pub max_growth: f64,
    /// A sweep is spread over this many times the queueing delay of the last few.
    pub spread_per_queueing: f64,
    /// The share of the fleet that may be asked and not yet heard while sweeps overlap. If several
    /// sweeps can be sent within one round trip, the share is multiplied by their number.
    pub window: f64,
    /// Receipts are slow, and count against their route, if they took over this many times the
    /// median delay, plus four times `jitter`.
    pub outlier_delay: f64,
    /// The pace of witness requests: this many, each to one relay, are sent in the time of one
    /// spread.
    pub witnesses_per_spread: f64,
    /// The most batches that a querier has in progress.
    pub max_open_batches: usize,
    /// No batch starts while more queries than this are on their first two trips, since one thread
    /// checks all their receipts and witnesses.
    pub max_busy_queries: usize,
    /// How many batches' worth of credit the pacer's token bucket holds, for starting batches close
    /// together.
    pub batch_burst: u32,
    /// The safety factor. Sustained batches start this many first trips apart, and a cut divides
    /// the rate by at least this much.
    pub slack: f64,
}

/// How many times each kind of datagram is sent. Copies leave in one system call and add no round
/// trip, so they cost less than acknowledgements. At 20% loss, four copies fail one time in 625.
pub struct Copies {
    /// Between a relay and an agent, about the agent's own receipt or witness.
    pub agent: u8,
    /// Between a relay and a collector, about a whole segment.
    pub collector: u8,
    /// A collector's broadcast to its segment.
    pub poll: u8,
    /// A host's reply to any poll but the first.
    pub to_collector: u8,
    /// Between the querier and relays, and among relays, in the first trip, which takes one route
    /// to each part.
    pub single_route: u8,
    /// On the same links in later trips, which take several routes.
    pub several_routes: u8,
    /// An agent's hello, and the relay's welcome.
    pub hello: u8,
}

pub const TUNING: Tuning = Tuning {
    copies: Copies {
        agent: 4,
        collector: 6,
        poll: 2,
        to_collector: 3,
        single_route: 8,
        several_routes: 4,
        hello: 3,
    },

    sweep_lifetime: Duration::from_secs(6),
    key_overlap: Duration::from_secs(10),
    idle_sweep_every: Duration::from_secs(14),
    initial_rtt: Duration::from_millis(160),
    jitter: Duration::from_millis(15),

    coalesce: Duration::from_millis(2),
    longest_burst: Duration::from_millis(100),
    ask_attempts: 3,
    poll_attempts: 4,
    poll_timeout: Duration::from_millis(4),
    first_poll_timeout: Duration::from_millis(25),

    speculative_witnesses: 800,
    max_trip_wait: Duration::from_millis(1000),
    tries: 3,
    repeat_every: Duration::from_millis(60),
    few_hosts: 256,
    retry_slowdown: 16.0,
    max_trip_share: 0.4,
    max_probes: 5000,

    initial_hosts_per_s: 1.5e6,
    max_hosts_per_s: 6e6,
    min_hosts_per_s: 2e4,
    max_spread: Duration::from_millis(1500),
    congestion_loss: 0.003,
    heavy_loss: 0.03,
    route_changes: 2,
    min_growth: 0.01,
    max_growth: 0.5,
    spread_per_queueing: 3.0,
    window: 0.65,
    outlier_delay: 1.5,
    witnesses_per_spread: 50_000.0,
    max_open_batches: 6,
    max_busy_queries: 16,
    batch_burst: 2,
    slack: 1.3,
};
