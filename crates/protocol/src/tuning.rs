//! Every number that was chosen by measurement. `journal/tuning.md` has the runs behind them.

use std::time::Duration;

pub struct Tuning {
    pub copies: Copies,

    /// How long agents and relays remember a sweep. No querier waits longer.
    pub sweep_lifetime: Duration,
    /// How long the old keys are accepted after a switch. It outlasts the sweeps that use them.
    pub key_overlap: Duration,
    /// A querier that watches an idle fleet sweeps it about this often.
    pub idle_sweep_every: Duration,
    /// The round trip that is assumed until one has been measured.
    pub initial_rtt: Duration,
    /// How much later than the others a reply may come through scheduling and jitter alone.
    pub jitter: Duration,

    /// How long a relay holds a reply, so that the next can share its datagram.
    pub coalesce: Duration,
    /// How often a relay asks an agent that should be running, in one trip.
    pub ask_attempts: u8,
    /// How often a collector polls its segment.
    pub poll_attempts: u8,
    /// A collector polls again once no receipt has come for this long. It doubles each time.
    pub poll_timeout: Duration,
    /// The same until any other host has answered, since hosts need time to read a new sweep.
    pub first_poll_timeout: Duration,

    /// How many hosts that do not match also testify. They hide the matches from the relays.
    pub decoys: usize,
    /// The most extra witnesses that a sweep may request from hosts whose receipt is missing.
    pub speculative_witnesses: usize,
    /// The longest that a trip waits after its last order has left.
    pub max_trip_wait: Duration,
    /// A witness, or a store that has just gone quiet, is given up after this many timeouts.
    pub tries: u32,
    /// Where links lose whole trips, what is missing is asked for again this often.
    pub repeat_every: Duration,
    /// Up to this many missing hosts are asked again by every relay at once.
    pub few_hosts: usize,
    /// More are asked up to this many times more slowly than in the first trip, since they are
    /// probably all behind one queue.
    pub retry_slowdown: f64,
    /// A trip's orders take at most this share of the time that its queries have left.
    pub max_trip_share: f64,
    /// Up to this many silent hosts are all asked by every relay, whatever the tolerance.
    pub max_probes: usize,

    /// How fast a querier asks hosts at first, and at most.
    pub initial_hosts_per_s: f64,
    pub max_hosts_per_s: f64,
    /// The slowest that it asks hosts, and that it sweeps the fleet.
    pub min_hosts_per_s: f64,
    pub max_spread: Duration,
    /// A first trip that loses more than this share of most parts' hosts has overfilled a queue.
    pub congestion_loss: f64,
    /// So has the third in a row to lose more than this share of the fleet.
    pub heavy_loss: f64,
    /// After each sweep with no loss, the rate limit grows by this share, until loss has come twice.
    pub fast_growth: f64,
    /// From then on, it grows by this share more than it last did.
    pub rate_growth: f64,
    /// A sweep is spread over this many times the queueing delay of the last few.
    pub spread_per_queueing: f64,
    /// The share of the fleet that may be in flight. It is more if a sweep leaves within a round trip.
    pub window: f64,
    /// A part changes its route if its receipts took over this many times the median.
    pub outlier_delay: f64,
    /// How many witnesses, each over one route, are requested in the time that a sweep is spread over.
    pub witnesses_per_spread: f64,
    /// The most batches that a querier has in progress.
    pub max_open_batches: usize,
    /// No batch starts while more queries than this are on their first two trips, since one thread
    /// checks all their receipts and witnesses.
    pub max_busy_queries: usize,
    /// This many batches may follow each other closely. After that they start this many first trips apart.
    pub batch_burst: u32,
    pub slack: f64,
}

/// How many times each kind of datagram is sent. Copies leave in one system call and add no round
/// trip, so they cost less than acknowledgements. At 20% loss, four copies fail one time in 625.
pub struct Copies {
    /// Between a relay and an agent, about the agent's own receipt or witness.
    pub agent: u8,
    /// Between a relay and a collector, about a whole segment.
    pub collector: u8,
    pub poll: u8,
    /// In reply to any poll but the first.
    pub to_collector: u8,
    /// Above the agents, in the first trip, which takes one route to each store.
    pub single_route: u8,
    /// The same in later trips, which take several.
    pub several_routes: u8,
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
    ask_attempts: 3,
    poll_attempts: 4,
    poll_timeout: Duration::from_millis(4),
    first_poll_timeout: Duration::from_millis(25),

    decoys: 88,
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
    fast_growth: 0.5,
    rate_growth: 0.007,
    spread_per_queueing: 3.0,
    window: 0.65,
    outlier_delay: 1.5,
    witnesses_per_spread: 50_000.0,
    max_open_batches: 6,
    max_busy_queries: 16,
    batch_burst: 2,
    slack: 1.3,
};
