//! The numbers in the rules for sending, waiting and retrying. `journal/timing-core.md` has the runs behind them.

use std::time::Duration;

pub struct Tuning {
    /// How long agents and relays remember a sweep. No querier waits longer.
    pub sweep_lifetime: Duration,
    /// How long relays and queriers still take its receipts, for the late record.
    pub listen_for: Duration,
    /// While nobody asks, the sweeper sweeps the fleet about this often.
    pub idle_sweep_every: Duration,
    /// The round trip that is assumed until one has been measured.
    pub initial_rtt: Duration,
    /// No link is longer. Relays and stolen agents can delay a store, but cannot make it seem further away.
    pub longest_trip: Duration,
    /// How fast a sweep starts its flows, until the querier has learned better.
    pub hosts_per_s: f64,

    /// The least time between two orders for a part, or two requests to a host.
    pub shortest_pause: Duration,
    /// The pause grows with the time that has passed, up to this.
    pub longest_pause: Duration,
    /// Up to this many missing hosts of a part are asked by all its relays at once.
    pub few_hosts: usize,

    /// How much later than its store any host may be. Hosts die all the time in a large fleet, so nearly
    /// every answer waits this long for one.
    pub short_patience: Duration,
    /// The same where hosts are often slow. One that is swapping, or busy with malware, is about this slow.
    pub wary_patience: Duration,
    /// The same for a small count, a host that is known to be slow, a silent store and a witness.
    pub long_patience: Duration,
    /// No news makes a store be waited for beyond this share of a question's time.
    pub last_moment: f64,
    /// The time that a flow needs from its start to sit out every wait.
    pub flow_time: Duration,
    /// A question with less time than this is in a hurry, by its caller's wish or a querier's trouble.
    pub usual_time: Duration,

    /// A relay's budget for a store, in bytes a second, until it has learned better.
    pub initial_budget: f64,
    /// How long a queue a relay may cause on a store's uplink.
    pub queueing: Duration,
    /// How late the replies that an answer needs may be before the fleet counts as overloaded.
    pub lag: Duration,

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

pub const TUNING: Tuning = Tuning {
    sweep_lifetime: Duration::from_secs(6),
    listen_for: Duration::from_millis(12_500),
    idle_sweep_every: Duration::from_secs(14),
    initial_rtt: Duration::from_millis(200),
    longest_trip: Duration::from_millis(900),
    hosts_per_s: 1.5e6,

    shortest_pause: Duration::from_millis(40),
    longest_pause: Duration::from_millis(160),
    few_hosts: 4,

    short_patience: Duration::from_millis(300),
    wary_patience: Duration::from_millis(700),
    long_patience: Duration::from_millis(1400),
    last_moment: 0.7,
    flow_time: Duration::from_millis(1900),
    usual_time: Duration::from_millis(3400),

    initial_budget: 400e3,
    queueing: Duration::from_millis(100),
    lag: Duration::from_secs(1),

    answer_spacing: Duration::from_millis(20),
    full_answers: 2,

    poll_attempts: 4,
    poll_timeout: Duration::from_millis(4),
    first_poll_timeout: Duration::from_millis(25),
    copies: 3,
    queries_per_copy: 12,
};
