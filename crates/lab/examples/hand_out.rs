//! Publishes lists and indicators to a running lab, one after another, and reports how soon its
//! running hosts have each, and how long questions wait meanwhile.
//!
//!     cargo run --release -p tallyproof-lab --example hand_out -- DIR 10000 100000 indicator

use std::{
    net::Ipv4Addr,
    path::PathBuf,
    sync::mpsc::{self, Receiver},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use clap::Parser;
use rand::distr::{Alphanumeric, SampleString};
use serde_json::{Value, json};
use tallyproof_api::client::Client;
use tallyproof_indicators::MAX_DEFINITION_BYTES;
use tallyproof_lab::Lab;

const QUESTION: &str = r#"patch == "7.2""#;
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Those that are reported. Questions count as asked meanwhile until the third is reached.
const PERCENTS: [f64; 4] = [50.0, 90.0, 99.0, 99.9];
const LONGEST_ANSWER: Duration = Duration::from_secs(5);

#[derive(Parser)]
struct Settings {
    dir: PathBuf,
    /// A number of random addresses, or `indicator` for the largest rule of random text
    items: Vec<String>,
    #[arg(long, default_value_t = 120)]
    questions_per_minute: u32,
    /// How long to ask before the first is published
    #[arg(long, default_value_t = 20)]
    before_s: u64,
    /// How long to wait for each
    #[arg(long, default_value_t = 300)]
    within_s: u64,
}

/// When a question was asked, its wait, and whether its answer was verified.
type Asked = (Instant, Duration, bool);

fn main() -> Result<()> {
    let Settings { dir, items, questions_per_minute, before_s, within_s } = Settings::parse();
    let lab = Lab::attach(&dir)?;
    let client = lab.client()?;
    let answers = keep_asking(client.clone(), Duration::from_secs(60) / questions_per_minute);
    thread::sleep(2 * LONGEST_ANSWER);
    let start = Instant::now();
    println!("before: {}", waits(&answers, start, Duration::from_secs(before_s)));
    for item in items {
        let (path, body) = request(&item)?;
        let (held, start, mut reached) = (lab.items_held()?.len(), Instant::now(), Vec::new());
        client.put(&path, &body)?.success()?;
        let mut percent = 0.0;
        while reached.len() < PERCENTS.len() && start.elapsed().as_secs() < within_s {
            thread::sleep(LOOK_EVERY);
            let hosts = lab.items_held()?;
            let [have, all] = [held, 0].map(|least| hosts.iter().skip(least).sum::<usize>() as f64);
            percent = 100.0 * have / all;
            let passed = PERCENTS.iter().filter(|&&it| it <= percent).count();
            reached.resize(passed.max(reached.len()), start.elapsed());
        }
        let times = PERCENTS.iter().zip(&reached).map(|(it, at)| format!("{it}% in {at:.1?}"));
        println!("{item}: {}; {percent:.2}% at the end", Vec::from_iter(times).join(", "));
        let took = reached.get(2).copied().unwrap_or(start.elapsed());
        println!("  meanwhile: {}", waits(&answers, start, took));
    }
    Ok(())
}

fn request(item: &str) -> Result<(String, Value)> {
    let name = format!("handed{}", rand::random::<u32>());
    if item == "indicator" {
        let text =
            |n| format!("$s{n:04} = \"{}\"\n", Alphanumeric.sample_string(&mut rand::rng(), 116));
        let strings = String::from_iter((1..MAX_DEFINITION_BYTES / 128).map(text));
        let yara = format!("rule R {{ strings:\n{strings}condition: any of them }}");
        return Ok((format!("/v1/indicators/{name}"), json!({ "yara": yara })));
    }
    let count: usize = item.parse().context("give a number of addresses, or `indicator`")?;
    let entries = Vec::from_iter((0..count).map(|_| Ipv4Addr::from(rand::random::<u32>())));
    Ok((format!("/v1/lists/{name}"), json!({ "kind": "addresses", "entries": entries })))
}

/// Asks at a steady rate, however long the answers take.
fn keep_asking(client: Client, every: Duration) -> Receiver<Asked> {
    let (sender, answers) = mpsc::channel();
    let ask = move || {
        let asked_at = Instant::now();
        let reply = client.post("/v1/queries", &json!({ "where": QUESTION }));
        let answer = reply.and_then(|it| it.json::<Value>()).unwrap_or_default();
        sender.send((asked_at, asked_at.elapsed(), answer["status"] == "verified")).ok();
    };
    thread::spawn(move || {
        loop {
            thread::spawn(ask.clone());
            thread::sleep(every);
        }
    });
    answers
}

/// Sums up the questions that were asked in this period, once they are answered.
fn waits(answers: &Receiver<Asked>, start: Instant, period: Duration) -> String {
    thread::sleep((period + LONGEST_ANSWER).saturating_sub(start.elapsed()));
    let mut all =
        Vec::from_iter(answers.try_iter().filter(|it| (start..start + period).contains(&it.0)));
    all.sort_by_key(|it| it.1);
    let at = |percent: usize| all.get(all.len() * percent / 101).map_or(Duration::ZERO, |it| it.1);
    let ([median, p90, worst], verified) =
        ([50, 90, 100].map(at), all.iter().filter(|it| it.2).count());
    format!(
        "{verified} of {} verified, median {median:.2?}, p90 {p90:.2?}, worst {worst:.2?}",
        all.len()
    )
}
