use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use anstream::eprintln;
use anyhow::Result;
use clap::Args;
use tallyproof_api::explain::{self, Change, Level, Trend};
use tallyproof_api::figures::{number, percent};
use tallyproof_daemon::cli::Connection;
use tallyproof_sketch::{Answer, AskOptions};

use super::ask::{self, REFUSED, Wording};
use super::display;
use super::terminal::{BOLD, DIM, RED, local_time, paint, print, print_json};
use crate::arguments::seconds;

/// Ask again and again, to see whether a count is growing
///
/// Prints a line for each answer, and says "up" or "down" when the count has moved since the last
/// change by more than the hosts that came and went can explain. If they could, it says "up, or newly
/// heard" or "fewer heard". A + marks a count that may be low.
/// The likely range assumes that hosts go unheard by chance, and AT MOST does not. A suspect or incomplete count may be low, so it can show a rise but never a fall. Prints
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
    /// How far back `seen` goes, such as 12h or 7d
    #[arg(long, value_name = "TIME", value_parser = seconds)]
    since: Option<u32>,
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
    pub fn run(self) -> Result<ExitCode> {
        let client = self.connection.client()?;
        if let Err(error) = self.wording.clone().look_up(&client.for_one_question()) {
            return ask::refuse(&error, self.json);
        }
        let period = Duration::from_secs(self.every.max(1).into());
        let (mut due, mut trend, mut code) = (Instant::now(), Trend::default(), REFUSED);
        let (mut asked, mut earlier_lists) = (None, [false; 4]);
        let options = AskOptions { since_s: self.since, ..AskOptions::default() };
        let mut earlier_warnings = Vec::new();
        for _ in 0..self.times.unwrap_or(u64::MAX) {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            due = Instant::now() + period;
            let client = client.for_one_question();
            let (expression, reply) = self.wording.clone().ask(&client, None, &options);
            let worth_repeating = matches!(reply.status, 429 | 500..);
            if self.json {
                print_json(&reply.body)?;
            }
            let Some(answer) = ask::answer_or_complain(reply, &expression)? else {
                code = REFUSED;
                if worth_repeating { continue } else { break }
            };
            let earlier = asked.replace(expression.clone());
            let is_new = earlier.as_ref() != Some(&expression);
            if is_new && earlier.is_some() {
                ask::say_reworded(&expression);
                trend = Trend::default();
            }
            let warnings = display::warnings(&answer.warnings);
            let new = warnings.iter().filter(|line| !earlier_warnings.contains(*line));
            new.for_each(|line| eprintln!("{line}"));
            earlier_warnings = warnings;
            if is_new {
                display::likely_mistakes(&client, &answer)
                    .iter()
                    .for_each(|line| eprintln!("{line}"));
                print((!self.json).then(|| paint(DIM, HEADING)))?;
            }
            let change = Level::of(&answer).and_then(|level| trend.follow(level));
            print((!self.json).then(|| line(&answer, change.map_or("", Change::mark))))?;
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
        paint(BOLD, format!("{:>10}", explain::figure(answer))),
        likely.unwrap_or_default(),
        explain::sure_interval(answer).map(|[_, high]| number(high)).unwrap_or_default(),
        percent(answer.silent_share),
        percent(explain::switched_off_share(answer)),
        percent(answer.error_share),
    );
    let unsaved = if answer.saved { String::new() } else { paint(RED, "  not saved") };
    format!("{}{unsaved}", line.trim_end())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_interval_that_assumes_chance_is_not_shown_as_the_most() {
        let shown = [None, Some([9, 10])].map(|likely_interval| {
            let answer = Answer { interval: Some([9, 777]), likely_interval, ..Answer::default() };
            line(&answer, "").replace("9 to 777", "").contains("777")
        });
        assert_eq!(shown, [false, true]);
    }
}
