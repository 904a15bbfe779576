//! Copies, acknowledgements or an erasure code: how soon the last witness is in, and at what cost.

use rayon::prelude::*;

use crate::{
    delivery::{Cost, Loss, Scheme, Trip, trip},
    layouts::Layout,
    table::{heading, percent, row},
    trial::Bench,
};

const SCHEMES: [(&str, Scheme); 8] = [
    ("4 copies", Scheme::Copies { to_agent: 4, gap_ms: 0.0 }),
    ("5 copies", Scheme::Copies { to_agent: 5, gap_ms: 0.0 }),
    ("6 copies (first release)", Scheme::Copies { to_agent: 6, gap_ms: 0.0 }),
    ("7 copies", Scheme::Copies { to_agent: 7, gap_ms: 0.0 }),
    ("6 copies, 50 ms apart", Scheme::Copies { to_agent: 6, gap_ms: 50.0 }),
    ("acks", Scheme::Acks { paths_to_agent: 3 }),
    ("acks, one path to an agent", Scheme::Acks { paths_to_agent: 1 }),
    ("Reed-Solomon", Scheme::ReedSolomon),
];

const COLUMNS: [&str; 7] = [
    "Last witness, p50 (ms)",
    "p99",
    "Witnesses missed",
    "All 100 matches in (%)",
    "Datagrams (millions)",
    "Sends (millions)",
    "A store's uplink (kB)",
];

pub fn run(bench: &Bench) {
    let registry = Layout::Mesh.lay(bench.agents, &mut bench.rng(0));
    let agents = f64::from(bench.agents);
    let losses = [("Independent loss", Loss::Independent), ("Loss in 100 ms bursts", Loss::Bursty)];
    for (title, loss) in losses {
        heading(title, "Scheme", COLUMNS);
        for (name, scheme) in SCHEMES {
            let numbers = (0..bench.trials).into_par_iter();
            let mut trips: Vec<_> =
                numbers.map(|n| trip(&registry, scheme, loss, bench.rng(n))).collect();
            trips.sort_by(|a, b| a.last_ms.total_cmp(&b.last_ms));
            let last_ms = |percentile: usize| trips[(trips.len() - 1) * percentile / 100].last_ms;
            let mean = |value: &dyn Fn(&Trip) -> f64| {
                trips.iter().map(value).sum::<f64>() / trips.len() as f64
            };
            let millions = |part: fn(&Cost) -> f64| {
                mean(&|trip| part(&trip.asking) * agents + part(&trip.rest)) / 1e6
            };
            let uplink_bytes =
                mean(&|trip| trip.asking.bytes) * agents / registry.stores.len() as f64;
            let cells = [
                format!("{:.0}", last_ms(50)),
                format!("{:.0}", last_ms(99)),
                format!("{:.3}", mean(&|trip| trip.missed as f64)),
                percent(mean(&|trip| trip.has_every_match.into())),
                format!("{:.2}", millions(|cost| cost.datagrams)),
                format!("{:.2}", millions(|cost| cost.sends)),
                format!("{:.0}", uplink_bytes / 1e3),
            ];
            row(name, cells);
        }
    }
}
