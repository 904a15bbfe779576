use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use anstream::eprintln;
use anyhow::Result;
use clap::Args;
use tallyproof_api::explain;
use tallyproof_api::figures::{number, percent};
use tallyproof_daemon::cli::Connection;
use tallyproof_sketch::{Answer, AskOptions, Status};

use super::ask::{self, REFUSED, Wording};
use super::display;
use super::terminal::{BOLD, DIM, RED, local_time, paint, print, print_json};
use crate::arguments::seconds;

/// Ask again and again, to see whether a count is growing
///
/// Prints a line for each answer, and says "up" or "down" when the likely range no longer overlaps
/// the one at the last change. That range assumes that hosts go unheard by chance, and AT MOST does
/// not. A suspect or incomplete count may be low, so it can show a rise but never a fall. Prints
/// what the count leaves out whenever a kind of missing host appears or disappears, and each warning
/// that is new. Carries on through outages. With --times, exits as `ask` would for the last answer.
#[derive(Args)]
#[command(after_help = r#"Examples:
  tallyproof watch '"CVE-2026-31337" in signatures'
  tallyproof watch --named unpatched --every 5m --json >> unpatched.jsonl"#)]
pub struct Watch {
    #[command(flatten)]
    wording: Wording,
    /// How often to ask, such as 30s or 5m
    #[arg(long, value_name = "TIME", default_value = "10s", value_parser = seconds)]
    every: u32,
    /// Stop after asking this many times
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    times: Option<u64>,
    /// Print each answer as the API gave it, one to a line
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Watch {
    pub fn run(mut self) -> Result<ExitCode> {
        let client = self.connection.client()?;
        if let Err(error) = self.wording.look_up(&client.for_one_question()) {
            return ask::refuse(&error, self.json);
        }
        let period = Duration::from_secs(self.every.max(1).into());
        let (mut due, mut trend, mut code) = (Instant::now(), Trend::default(), REFUSED);
        let (mut first, mut earlier_lists) = (true, [false; 4]);
        let mut earlier_warnings = Vec::new();
        for _ in 0..self.times.unwrap_or(u64::MAX) {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            due = Instant::now() + period;
            let client = client.for_one_question();
            let (expression, reply) = self.wording.ask(&client, None, &AskOptions::default());
            let worth_repeating = matches!(reply.status, 429 | 500..);
            if self.json {
                print_json(&reply.body)?;
            }
            let Some(answer) = ask::answer_or_complain(reply, &expression)? else {
                code = REFUSED;
                if worth_repeating { continue } else { break }
            };
            let warnings = display::warnings(&answer.warnings);
            let new = warnings.iter().filter(|line| !earlier_warnings.contains(*line));
            new.for_each(|line| eprintln!("{line}"));
            earlier_warnings = warnings;
            if std::mem::take(&mut first) {
                display::likely_mistakes(&client, &answer)
                    .iter()
                    .for_each(|line| eprintln!("{line}"));
                print((!self.json).then(|| paint(DIM, HEADING)))?;
            }
            print((!self.json).then(|| line(&answer, trend.follow(&answer))))?;
            if std::mem::replace(&mut earlier_lists, lists(&answer)) != earlier_lists {
                let account = format!("{:10}{}", "", explain::account(&answer));
                print((!self.json).then(|| paint(DIM, account)))?;
            }
            code = ask::exit_code(&answer);
        }
        Ok(ExitCode::from(code))
    }
}

const HEADING: &str =
    "TIME      STATUS       MATCHED   LIKELY, BY CHANCE  AT MOST  UNHEARD     OFF  FAILED";

/// Which of the lists that have no column in the output are non-empty.
fn lists(answer: &Answer) -> [bool; 4] {
    let Answer { withheld_hosts, silent_hosts, switched_off_hosts, unheard_stores, .. } = answer;
    [withheld_hosts, silent_hosts, switched_off_hosts, unheard_stores].map(|it| !it.is_empty())
}

fn line(answer: &Answer, change: &str) -> String {
    let likely = explain::likely_interval(answer)
        .map(|[low, high]| format!("{} to {}", number(low), number(high)));
    let line = format!(
        "{}  {}{}{:>20}{:>9}{:>9}{:>8}{:>8}  {change}",
        local_time(&answer.asked_at, "%T"),
        paint(display::tone(answer), format!("{:10}", explain::status(answer))),
        paint(BOLD, format!("{:>10}", display::count(answer))),
        likely.unwrap_or_default(),
        answer
            .likely_interval
            .and(answer.interval)
            .map(|[_, high]| number(high))
            .unwrap_or_default(),
        percent(answer.silent_share),
        percent(explain::switched_off_share(answer)),
        percent(answer.error_share),
    );
    let unsaved = if answer.saved { String::new() } else { paint(RED, "  not saved") };
    format!("{}{unsaved}", line.trim_end())
}

/// The level at the last clear change. Comparing consecutive answers instead would miss slow
/// growth.
#[derive(Default)]
struct Trend(Option<Level>);

#[derive(Clone, Copy)]
struct Level {
    low: u64,
    /// Without the hosts on which the question failed, which would mask every change.
    high: u64,
    failed: u64,
    is_verified: bool,
}

impl Level {
    fn of(answer: &Answer) -> Option<Self> {
        let (count, [low, high]) = (answer.count?, explain::likely_interval(answer)?);
        let is_verified = answer.status == Status::Verified;
        // Unheard hosts raise the upper end, which would mask a rise among the hosts that are
        // heard.
        let heard = answer.matching_receipts.unwrap_or(count + count.saturating_sub(low));
        let failed = answer.failed_count;
        let high = if is_verified { high.saturating_sub(failed) } else { heard.max(count) };
        Some(Self { low, high, failed, is_verified })
    }
}

impl Trend {
    /// Every match is proven, so any answer can show a rise. Only a verified one can show a fall,
    /// since hosts that go silent or begin to fail are not hosts that were cured.
    fn follow(&mut self, answer: &Answer) -> &'static str {
        let Some(now) = Level::of(answer) else { return "" };
        let earlier = *self.0.get_or_insert(now);
        let change = if now.low > earlier.high {
            if earlier.is_verified { "up" } else { "up, or newly heard" }
        } else if now.is_verified
            && now.high + now.failed.saturating_sub(earlier.failed) < earlier.low
        {
            "down"
        } else {
            ""
        };
        if !change.is_empty() || now.is_verified && !earlier.is_verified {
            self.0 = Some(now);
        }
        change
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn changes<const N: usize>(answers: [(&str, u64, [u64; 2]); N]) -> [&'static str; N] {
        let cases = include_str!("../../../api/src/explain/cases.json");
        let (cases, mut trend) = (serde_json::from_str::<Value>(cases).unwrap(), Trend::default());
        answers.map(|(status, count, interval)| {
            let mut answer = cases["usual"].clone();
            (answer["status"], answer["count"]) = (json!(status), json!(count));
            answer["interval"] = json!(interval);
            trend.follow(&serde_json::from_value(answer).unwrap())
        })
    }

    #[test]
    fn an_interval_that_assumes_chance_is_not_shown_as_the_most() {
        let shown = [None, Some([9, 10])].map(|likely_interval| {
            let answer = Answer { interval: Some([9, 777]), likely_interval, ..Answer::default() };
            line(&answer, "").replace("9 to 777", "").contains("777")
        });
        assert_eq!(shown, [false, true]);
    }

    #[test]
    fn a_suspect_answer_shows_a_rise_however_far_silence_stretches_its_interval() {
        let (few, many) = (("suspect", 3, [3, 9000]), ("suspect", 574, [510, 9000]));
        assert_eq!(changes([("verified", 3, [3, 3]), few, many, many]), ["", "", "up", ""]);
        assert_eq!(changes([few, many]), ["", "up, or newly heard"]);
        assert_eq!(changes([many, ("suspect", 610, [545, 9000])]), ["", ""]);
    }

    #[test]
    fn the_noise_of_sampling_is_no_rise_between_suspect_answers() {
        let mut trend = Trend::default();
        let changes = [38_000, 41_000].map(|count| {
            trend.follow(&Answer {
                status: Status::Suspect,
                count: Some(count),
                matching_receipts: Some(40_000),
                interval: Some([count.min(40_000), 50_000]),
                ..Answer::default()
            })
        });
        assert_eq!(changes, ["", ""]);
    }

    #[test]
    fn a_change_shows_although_the_interval_allows_for_thousands_of_unheard_hosts() {
        let mut trend = Trend::default();
        let changes = [9, 40, 2].map(|count| {
            trend.follow(&Answer {
                status: Status::Verified,
                count: Some(count),
                interval: Some([count, count + 2800]),
                likely_interval: Some([count, count + 1]),
                ..Answer::default()
            })
        });
        assert_eq!(changes, ["", "up", "down"]);
    }

    #[test]
    fn hosts_that_fail_neither_mask_a_change_nor_pass_for_cured() {
        let mut trend = Trend::default();
        let changes = [(3, 9000), (40, 9000), (0, 9040), (0, 9000)].map(|(count, failed_count)| {
            let interval = Some([count, count + failed_count]);
            let (status, count) = (Status::Verified, Some(count));
            trend.follow(&Answer { status, count, interval, failed_count, ..Answer::default() })
        });
        assert_eq!(changes, ["", "up", "", "down"]);
    }

    #[test]
    fn hosts_that_go_unheard_and_come_back_show_neither_a_fall_nor_a_rise() {
        let (whole, cured) = (("verified", 40, [40, 40]), ("verified", 2, [2, 2]));
        assert_eq!(changes([whole, ("suspect", 2, [2, 5]), whole, cured]), ["", "", "", "down"]);
    }
}
