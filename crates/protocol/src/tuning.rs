//! Every number that was chosen by measurement. `journal/flows.md` has the runs behind them.

use std::time::Duration;

pub struct Tuning {
    /// How long agents and relays remember a sweep. No querier waits longer.
    pub sweep_lifetime: Duration,
    /// How long relays and queriers still take its receipts, for the late record.
    pub listen_for: Duration,
    /// While nobody asks, the leader sweeps the fleet about this often.
    pub idle_sweep_every: Duration,
    /// The round trip that is assumed until one has been measured.
    pub initial_rtt: Duration,
    /// How fast a sweep starts its flows, until the querier has learned better.
    pub hosts_per_s: f64,

    /// The least time between two orders for a part, or two requests to a host.
    pub shortest_pause: Duration,
    /// The pause grows with the time that has passed, up to this.
    pub longest_pause: Duration,
    /// Up to this many missing hosts of a part are asked by all its relays at once.
    pub few_hosts: usize,
    /// How long a relay holds news while it expects more.
    pub hold_news: Duration,

    /// A store that has been silent for this long beyond its round trip is given up.
    pub longest_outage: Duration,
    /// How long a late host is waited for once its neighbours have been heard. Hosts die all the time
    /// in a large fleet, so nearly every answer waits this long for one.
    pub patience: Duration,
    /// How much longer than that an answer waits for a host that should be running, in a fleet that
    /// has slow hosts. A host that is swapping, or busy with malware, is about this slow.
    pub slow_host: Duration,
    /// No news makes a store be waited for beyond this share of a question's time.
    pub last_moment: f64,
    /// A question with less time than this is in a hurry, by its caller's wish or a querier's trouble.
    pub usual_time: Duration,

    /// A relay's budget for a store, in bytes a second, until it has learned better.
    pub initial_budget: f64,
    /// How long a queue a relay may cause on a store's uplink.
    pub queueing: Duration,

    /// An agent's `n`th answer to a relay about a sweep comes no sooner than `n * n` times this.
    pub answer_spacing: Duration,
    /// How many of those answers may come in several copies.
    pub full_answers: u8,

    /// How many times a collector polls its segment.
    pub poll_attempts: u8,
    /// A collector polls again once no receipt has come for this long. The wait doubles each time.
    pub poll_timeout: Duration,
    /// Replaces `poll_timeout` until the first receipt comes, since hosts need time to read a new
    /// sweep.
    pub first_poll_timeout: Duration,
    /// How many times a reply to a relay, a later reply to a poll, or a message of upkeep is sent.
    pub copies: u8,
    /// A first reply reaches the querier in one copy fewer for every this many queries in its sweep.
    pub queries_per_copy: usize,
}

impl Tuning {
    /// How long to wait before asking again for what has been missing for this long. Backing off
    /// keeps a fleet that is merely slow from being buried in repeats.
    pub fn pause(&self, elapsed: Duration) -> Duration {
        (elapsed / 4).clamp(self.shortest_pause, self.longest_pause)
    }
}

pub const TUNING: Tuning = Tuning {
    sweep_lifetime: Duration::from_secs(6),
    listen_for: Duration::from_millis(12_500),
    idle_sweep_every: Duration::from_secs(14),
    initial_rtt: Duration::from_millis(200),
    hosts_per_s: 1.5e6,

    shortest_pause: Duration::from_millis(40),
    longest_pause: Duration::from_millis(160),
    few_hosts: 4,
    hold_news: Duration::from_millis(40),

    longest_outage: Duration::from_millis(1330),
    patience: Duration::from_millis(160),
    slow_host: Duration::from_millis(500),
    last_moment: 0.7,
    usual_time: Duration::from_millis(3400),

    initial_budget: 400e3,
    queueing: Duration::from_millis(100),

    answer_spacing: Duration::from_millis(20),
    full_answers: 2,

    poll_attempts: 4,
    poll_timeout: Duration::from_millis(4),
    first_poll_timeout: Duration::from_millis(25),
    copies: 3,
    queries_per_copy: 12,
};
