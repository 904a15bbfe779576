//! Times one evaluation on each of 400,000 hosts, which is too many to stay in a cache.
//!
//!     cargo run --release -p tallyproof-question --example evaluation_speed

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use serde_json::json;
use tallyproof_question::{Host, Question};

const HOSTS: usize = 400_000;
const QUESTIONS: [&str; 5] = [
    r#"patch == "7.2" && "CVE-2026-31337" in signatures"#,
    r#"region == "west" && uptime_days > 30"#,
    r#"signatures.exists(s, s.startsWith("CVE-2026"))"#,
    r#"packages.openssl.matches("^3\\.0\\.")"#,
    r#"missing == 1"#,
];

fn main() {
    let before_bytes = resident_bytes();
    let mut hosts: Vec<Arc<Host>> = (0..HOSTS).map(|index| Arc::new(host(index))).collect();
    println!("{} bytes a host", (resident_bytes() - before_bytes) / HOSTS);
    // Visit the hosts in a scattered order, as a simulated fleet does, which defeats the
    // prefetcher.
    hosts.sort_by_cached_key(|host| {
        (Arc::as_ptr(host) as usize).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    });

    for expression in QUESTIONS {
        let question = Question::compile(expression).expect("a valid question");
        let time_ns = |pick: &dyn Fn(usize) -> usize| {
            let pass = |_| {
                let start = Instant::now();
                for index in 0..HOSTS {
                    let _ = black_box(question.evaluate(&hosts[pick(index)]));
                }
                start.elapsed().as_nanos() / HOSTS as u128
            };
            (0..5).map(pass).min().unwrap_or_default()
        };
        let (cold_ns, warm_ns) = (time_ns(&|index| index), time_ns(&|index| index % 64));
        let start = Instant::now();
        for _ in 0..HOSTS {
            black_box(question.could_match("s0017-pos-04", "s0017", black_box("west")));
        }
        let labels_ns = start.elapsed().as_nanos() / HOSTS as u128;
        println!(
            "{cold_ns:5} ns cold {warm_ns:5} ns warm {labels_ns:5} ns on labels  {expression}"
        );
    }
}

fn host(index: usize) -> Host {
    let signatures = ["CVE-2025-1001", "CVE-2026-31337", "ET-2019401"];
    let facts = json!({
        "patch": format!("7.{}", index % 4),
        "os": "debian",
        "kernel": "6.1.0-18-amd64",
        "role": "pos",
        "uptime_days": index % 90,
        "encrypted": index.is_multiple_of(3),
        "ports": [22, 443, 9100],
        "packages": {"openssl": format!("3.{}.11-1", index % 2), "curl": "7.88.1-10", "sudo": "1.9.13"},
        "signatures": signatures[..index / 4 % 4],
    });
    let store = format!("s{:04}", index / 190);
    let name = format!("{store}-pos-{:02}", index % 190);
    Host::new(&name, &store, "west", facts.as_object().cloned().unwrap_or_default())
}

fn resident_bytes() -> usize {
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    statm.split(' ').nth(1).and_then(|pages| pages.parse::<usize>().ok()).unwrap_or(0) * 4096
}
