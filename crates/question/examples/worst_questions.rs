//! Measures the time and memory that the costliest questions take to compile and evaluate.
//!
//!     cargo run --release -p tallyproof-question --example worst_questions
//!
//! Each run is a fresh process, so that it pays for cold caches and new pages as an agent would.

#[path = "../tests/hostile/mod.rs"]
mod hostile;

use std::error::Error;
use std::process::{Command, ExitCode};
use std::time::Instant;
use std::{env, fs};

use tallyproof_question::Question;

const MAX_TIME_US: u64 = 10_000;
const MAX_MEMORY_KB: u64 = 10_000;
const RUNS: usize = 5;

fn main() -> Result<ExitCode, Box<dyn Error>> {
    if let Some(expression) = env::args().nth(1) {
        return measure(&expression).map(|()| ExitCode::SUCCESS);
    }
    let mut medians = Vec::new();
    for expression in hostile::refused().into_iter().chain(hostile::over_budget()) {
        let mut runs = Vec::new();
        for _ in 0..RUNS {
            let output = Command::new(env::current_exe()?).arg(&expression).output()?;
            runs.push(serde_json::from_slice::<(u64, u64)>(&output.stdout)?);
        }
        runs.sort_unstable();
        medians.push((runs[RUNS / 2], expression));
    }
    medians.sort();
    for ((time_us, memory_kb), expression) in &medians {
        println!("{time_us:6} µs {memory_kb:6} kB  {expression:.80}");
    }
    let is_cheap = |&((time_us, memory_kb), _): &((u64, u64), String)| {
        time_us <= MAX_TIME_US && memory_kb <= MAX_MEMORY_KB
    };
    Ok(if medians.iter().all(is_cheap) { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn measure(expression: &str) -> Result<(), Box<dyn Error>> {
    let host = hostile::large_host();
    // Fill the memory that building the host freed. Otherwise the question could reuse it without
    // raising the measured peak.
    let ballast: Vec<_> = (0..100_000).map(|_| vec![1_u8; 200]).collect();
    let before_kb = peak_memory_kb()?;
    let start = Instant::now();
    let verdict = Question::compile(expression).map(|question| question.evaluate(&host));
    let time_us = start.elapsed().as_micros();
    println!("[{time_us}, {}]", peak_memory_kb()? - before_kb);
    std::hint::black_box((&verdict, &ballast));
    Ok(())
}

fn peak_memory_kb() -> Result<u64, Box<dyn Error>> {
    let status = fs::read_to_string("/proc/self/status")?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).ok_or("no VmHWM")?;
    Ok(peak.trim_end_matches("kB").trim().parse()?)
}
