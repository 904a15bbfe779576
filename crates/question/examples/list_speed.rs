//! The size of a list of random entries, and the time to encode it and to look a value up.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::Ipv4Addr;
use std::time::Instant;

use serde_json::json;
use tallyproof_question::list::{List, ListKind, encode};
use tallyproof_question::{Host, Question};

const VALUES: u64 = 1000;
const HOSTS: u64 = 200;

fn entry(kind: ListKind, n: u64) -> String {
    let [a, b, c, d] = [0, 1, 2, 3].map(|part| {
        let mut hasher = DefaultHasher::new();
        (n, part).hash(&mut hasher);
        hasher.finish()
    });
    match kind {
        ListKind::Addresses => Ipv4Addr::from(a as u32).to_string(),
        ListKind::Domains => format!("{:x}.{}", a >> 16, ["com", "net", "top"][b as usize % 3]),
        ListKind::Hashes => format!("{a:016x}{b:016x}{c:016x}{d:016x}"),
        ListKind::Text | ListKind::Packages => format!("tool-{:x}", a >> 24),
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let question = Question::compile("size(values.filter(v, v in lists.l)) > 0")?;
    let kinds = ListKind::ALL.into_iter().filter(|it| *it != ListKind::Packages);
    for (kind, size) in kinds.flat_map(|it| [(it, 10_000), (it, 200_000)]) {
        let (entries, began) = (Vec::from_iter((0..size).map(|n| entry(kind, n))), Instant::now());
        let (bytes, encoding) = (encode(kind, &entries)?.bytes, began.elapsed());
        let lists = [("l", List::open(&bytes).ok_or("a list must open")?)];
        let hosts = Vec::from_iter((0..HOSTS).map(|host| {
            let values = (0..VALUES)
                .map(|n| entry(kind, if n == 0 { host } else { size + host * VALUES + n }));
            Host::new(
                "",
                "",
                "",
                [("values".into(), json!(Vec::from_iter(values)))].into_iter().collect(),
            )
        }));
        let began = Instant::now();
        for host in &hosts {
            assert!(question.evaluate_with(host, &lists)?);
        }
        let (lookup, each) =
            (began.elapsed() / (HOSTS * VALUES) as u32, bytes.len() as f64 / size as f64);
        println!(
            "{size} {}: {each:.1} bytes each, encoded in {encoding:.0?}, {lookup:?} a lookup",
            kind.name()
        );
    }
    Ok(())
}
