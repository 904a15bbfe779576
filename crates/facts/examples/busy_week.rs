//! Writes a made-up week of a busy server to DIR, through the recorder's own log, and times
//! questions over it with lists of 100,000.
//!
//!     cargo run --release -p tallyproof-facts --example busy_week DIR [PEERS]
//!
//! Each second the server starts 100 programs, of which 10 have a new command, talks to 100 of its
//! PEERS (150,000), and looks up 20 of 50,000 names. A few of each are far commoner than the rest.

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result};
use tallyproof_facts::{Config, record};
use tallyproof_history::{
    Connection, Direction, Kind, Log, Moment, Occasion, Process, Sighting, Tally,
};
use tallyproof_question::list::{List, ListKind, encode};
use tallyproof_question::{Host, Question};

const WEEK_S: u32 = 7 * 86_400;

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let dir = PathBuf::from(arguments.next().context("give a new directory")?);
    let peers = arguments.next().map_or(Ok(150_000), |it| it.parse())?;
    std::fs::create_dir(&dir)?;
    let mut logs = live_a_week(&dir, peers)?;
    let record = record(&Config { history: dir, ..Config::default() }, None);
    let host = Host::new("h", "s", "r", <_>::default()).with_record(record);
    for (kind, expression) in [
        (ListKind::Addresses, "seen.connections.exists(c, c.remote_address in lists.l)"),
        (ListKind::Domains, "seen.domains.exists(d, d.name in lists.l)"),
        (ListKind::Hashes, "seen.processes.exists(p, p.sha256 in lists.l)"),
    ] {
        let entries = (0..100_000).map(|n| match kind {
            ListKind::Addresses => Ipv4Addr::from_bits(0x0b00_0001 + 2 * 5003 * n).to_string(),
            ListKind::Domains => format!("bad{n}.example"),
            _ => blake3::hash(&n.to_le_bytes()).to_string(),
        });
        let bytes = encode(kind, &Vec::from_iter(entries))?.bytes;
        let (question, list) =
            (Question::compile(expression)?, List::open(&bytes).context("a list")?);
        for since_s in [WEEK_S, WEEK_S, WEEK_S, 3600] {
            logs.iter_mut().try_for_each(|it| it.advance(Moment::now()?))?;
            let began = Instant::now();
            let seen = question.during(&host, Some(since_s));
            let (read, verdict) = (began.elapsed(), question.evaluate_with(&seen, &[("l", list)]));
            let all = began.elapsed();
            println!(
                "{expression}, {since_s} s: {verdict:?} in {all:.1?}, {read:.1?} of it reading"
            );
        }
    }
    Ok(())
}

fn live_a_week(dir: &Path, peers: u32) -> Result<[Log; 3]> {
    let mut now = Moment::now()?;
    now.since_boot_ms -= i64::from(WEEK_S) * 1000;
    let [a, b, c] =
        Kind::ALL.map(|it| Log::open(dir, (it, it.max_bytes()), Occasion::WhileItRuns, now));
    let (mut logs, mut draws) = ([a?, b?, c?], 0u64);
    // The chance of each number is about the inverse of its rank.
    let mut one_of = |count: u32| {
        draws = draws.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        f64::from(count).powf((draws >> 32) as f64 / f64::from(u32::MAX)) as u32
    };
    let paths = Vec::from_iter((0..=500).map(|n| format!("/usr/libexec/tool-{n}")));
    let (mut sizes, mut most, mut written) = ([0; 3], 0, 0);
    for second in 0..WEEK_S {
        let ([processes, connections, domains], seen) =
            (&mut logs, Tally::started(now.since_boot_ms));
        for n in 0..100 {
            let path = &*paths[one_of(500) as usize];
            let new =
                (n < 10).then(|| format!("{path} --job /var/spool/jobs/{second}-{n} --quiet"));
            let (sha256, command) = (Some([7; 32]), Some(new.as_deref().unwrap_or(path)));
            let process =
                Process { name: &path[13..], path: Some(path), sha256, command, ..<_>::default() };
            processes.add(&Sighting::Process(process), seen);
            let remote_address = Ipv4Addr::from_bits(0x0b00_0000 + 2 * 1009 * one_of(peers)).into();
            let connection = Connection {
                remote_address,
                protocol: 6,
                direction: Direction::Inbound,
                port: 443,
            };
            connections.add(&Sighting::Connection(connection), seen);
        }
        for name in (0..20).map(|_| one_of(50_000)) {
            domains
                .add(&Sighting::Domain(&format!("cdn-{name}.site{}.example", name % 5000)), seen);
        }
        now.since_boot_ms += 1000;
        for (at, kind) in Kind::ALL.into_iter().enumerate() {
            logs[at].advance(now)?;
            let size = dir.join(kind.name()).metadata()?.len();
            written += size.checked_sub(sizes[at]).unwrap_or(size);
            sizes[at] = size;
        }
        most = most.max(sizes.iter().sum::<u64>());
    }
    println!("{sizes:?} bytes at the end, {most} in all at most, and {written} written");
    Ok(logs)
}
