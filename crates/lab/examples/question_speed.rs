//! Times compiling Larkspur's questions, and evaluating them on each of its hosts.
//!
//!     cargo run --release -p tallyproof-lab --example question_speed

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use rand::seq::SliceRandom;
use tallyproof_lab::Seed;
use tallyproof_lab::larkspur::{Catalogue, Fleet, Mix};
use tallyproof_question::Question;

const HOSTS: usize = 400_000;
const QUESTIONS: usize = 20;
const PASSES: usize = 5;

fn main() {
    let fleet = Fleet::generate(HOSTS, Seed(1));
    let probes = Catalogue::new(&fleet, Seed(1)).draw(Mix::Larkspur, QUESTIONS);
    let texts: Vec<_> = probes.iter().map(|probe| probe.condition.to_string()).collect();
    let compile = |text: &String| Question::compile(text).expect("a valid question");
    let questions: Vec<_> = texts.iter().map(compile).collect();
    let inventory = fleet.inventory();
    let hosts = inventory.iter().map(|entry| Arc::new(entry.to_host().expect("valid facts")));
    let mut hosts: Vec<_> = hosts.collect();
    // Shuffle, because in the lab a host's facts are not in the CPU cache, and are not prefetched.
    hosts.shuffle(&mut Seed(1).rng("order", 0));

    time("compile", 1000, |question, _| drop(black_box(compile(&texts[question]))));
    let evaluate = |question: usize, host: usize| {
        let _ = black_box(questions[question].evaluate(&hosts[host]));
    };
    time("evaluate, cold", HOSTS, evaluate);
    time("evaluate, warm", HOSTS, |question, host| evaluate(question, host % 64));
    time("could_match", HOSTS, |question, host| {
        let entry = &inventory[host];
        black_box(questions[question].could_match(&entry.host, &entry.store, &entry.region));
    });
}

/// Times each question's fastest pass, and prints the mean over the questions.
fn time(what: &str, calls: usize, call: impl Fn(usize, usize)) {
    let pass_ns = |question| {
        let start = Instant::now();
        (0..calls).for_each(|host| call(question, host));
        start.elapsed().as_nanos() / calls as u128
    };
    let fastest_ns = |question| (0..PASSES).map(|_| pass_ns(question)).min().unwrap_or_default();
    println!("{:6} ns  {what}", (0..QUESTIONS).map(fastest_ns).sum::<u128>() / QUESTIONS as u128);
}
