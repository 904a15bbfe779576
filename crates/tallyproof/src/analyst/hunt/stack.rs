//! Hunts that close as soon as the running hosts have answered.

use std::process::ExitCode;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use clap::Args;
use serde_json::{Value, json};
use tallyproof_api::client::Client;
use tallyproof_api::figures::number;
use tallyproof_api::hunts::{ClosedBecause, Hunt, HuntValues, NewHunt, WaitFor};
use tallyproof_daemon::cli::Connection;
use tallyproof_hunts::{ALL_FACTS, Row};

use super::{WhichValues, path, show, start};
use crate::analyst::terminal::{harmless, print, print_json, with_news};
use crate::arguments::{escaped, seconds};

/// As `ask` exits for such answers.
const SUSPECT: u8 = 3;
const INCOMPLETE: u8 = 4;
/// A querier may fail meanwhile, and the others elect a leader.
const RETRY_FOR: Duration = Duration::from_secs(15);

/// Count the hosts that have each element of a list, rarest first
///
/// This is a hunt that closes once the running hosts have answered, so `hunt show` and `hunt export`
/// work on it afterwards. Exits with 4 if its time was up first, or no host gave an answer, and with 3
/// if over 2% of its hosts are unheard, or over 10% unheard or away.
#[derive(Args)]
#[command(after_help = r#"Examples:
  tallyproof stack 'processes.map(p, p.name)' --where 'role == "pos"'
  tallyproof stack 'seen.domains.map(d, d.name)' --since 7d --rarest 200"#)]
pub struct Stack {
    /// A CEL expression. Each different element of a list counts its host once
    #[arg(value_name = "EXPR", allow_hyphen_values = true)]
    select: String,
    /// Only the hosts that match this
    #[arg(long = "where", value_name = "EXPR", default_value = "true", allow_hyphen_values = true)]
    expression: String,
    /// How far back `seen` goes, such as 12h or 7d
    #[arg(long, value_name = "TIME", value_parser = seconds)]
    since: Option<u32>,
    #[command(flatten)]
    values: WhichValues,
    /// The longest to wait for the running hosts
    #[arg(long, value_name = "TIME", value_parser = seconds, default_value = "2m")]
    wait: u32,
    /// Print the values and their `hunt`, as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

/// Ask a host for all its facts, and print them as JSON
///
/// This is a hunt of one host, so it is saved, and is in the audit log. It leaves out `seen`, and any
/// sensitive facts that you may not see.
#[derive(Args)]
pub struct HostFacts {
    host: String,
    /// Print the hunt's row, which the host has signed, on one line
    #[arg(long)]
    json: bool,
}

#[derive(serde::Serialize)]
struct Stacked<'a> {
    #[serde(flatten)]
    values: HuntValues,
    hunt: &'a Hunt,
}

impl Stack {
    pub fn run(self) -> Result<ExitCode> {
        let Self { select, expression, since: since_s, values, wait: for_s, json, connection } =
            self;
        let (client, select) = (connection.client()?, Some(select));
        let hunt = run_to_end(
            &client,
            "stack",
            NewHunt { expression, select, since_s, for_s, ..<_>::default() },
        )?;
        if json {
            let values = values.get(&client, &hunt.summary.name)?.success()?.json()?;
            print_json(&serde_json::to_vec(&Stacked { values, hunt: &hunt })?)?;
        } else {
            show(&client, &hunt, &values)?;
        }
        let (counts, lacking) = (hunt.summary.counts, hunt.without_value.iter().map(|it| it.count));
        let because = hunt.summary.closed.map(|it| it.because);
        let is_whole = matches!(
            because,
            Some(ClosedBecause::AllAnswered | ClosedBecause::RunningHostsAnswered)
        );
        let has_answers = counts.matched + counts.not_matched > lacking.sum();
        Ok(match hunt.too_many_silent {
            _ if !is_whole || !has_answers => INCOMPLETE.into(),
            true => SUSPECT.into(),
            false => ExitCode::SUCCESS,
        })
    }
}

impl HostFacts {
    pub fn run(self, client: &Client) -> Result<()> {
        let Self { host, json } = self;
        client.get(&format!("/v1/hosts/{}", escaped(&host)))?.success()?;
        let (expression, select) = (format!("host == {}", json!(host)), Some(ALL_FACTS.into()));
        let hunt = run_to_end(
            client,
            "facts",
            NewHunt { expression, select, for_s: 30, ..<_>::default() },
        )?;
        if hunt.summary.counts.matched == 0 {
            let mut why = hunt.pending_why.iter().map(|it| format!("it is {}", it.words));
            let why = why.next().or(hunt.failures.first().map(|it| harmless(&it.cause)));
            bail!("{host} has not answered: {}", why.unwrap_or_default());
        }
        let reply = client.get(&format!("{}/rows", path(&hunt.summary.name)))?.success()?;
        let Row { value, error, hidden, .. } = reply.json()?;
        if let Some(error) = error {
            bail!("{host} cannot give all its facts: {}", harmless(&error));
        }
        if !hidden.is_empty() {
            eprintln!(
                "Left out, since you may not see sensitive facts: {}",
                harmless(&hidden.join(", "))
            );
        }
        if json {
            return Ok(print_json(&reply.body)?);
        }
        let facts: Value = serde_json::from_str(value.get()).context("try --json")?;
        Ok(print(serde_json::to_string_pretty(&facts)?.lines().map(harmless_json))?)
    }
}

/// Starts a hunt under a new name, and returns it once it has closed.
fn run_to_end(client: &Client, kind: &str, new: NewHunt) -> Result<Hunt> {
    let name = format!("{kind}-{}", jiff::Timestamp::now().strftime("%Y%m%d-%H%M%S-%6f"));
    let (news, began) = (Mutex::new(String::new()), Instant::now());
    let news = || news.lock().expect("nothing panics while holding the news");
    with_news(
        "Asking",
        || news().clone(),
        || {
            let mut hunt: Hunt =
                start(client, &name, &NewHunt { wait_for: WaitFor::RunningHosts, ..new })?
                    .json()?;
            let mut heard_at = Instant::now();
            while hunt.summary.closed.is_none() {
                let counts = hunt.summary.counts;
                let [answered, left] =
                    [counts.hosts() - counts.pending, hunt.pending_running].map(number);
                *news() = format!(", {answered} have answered, and {left} are to come");
                thread::sleep(
                    (began.elapsed() / 8).clamp(Duration::from_millis(50), Duration::from_secs(1)),
                );
                match client.get(&path(&name)).and_then(|it| it.success()?.json()) {
                    Ok(newer) => (hunt, heard_at) = (newer, Instant::now()),
                    Err(_) if heard_at.elapsed() < RETRY_FOR => {}
                    Err(error) => {
                        return Err(error.context(format!("try `tallyproof hunt show {name}`")));
                    }
                }
            }
            Ok(hunt)
        },
    )
}

/// The same line of JSON, with an escape for whatever could drive the terminal.
fn harmless_json(line: &str) -> String {
    let escape = |c: char| match harmless(&c.to_string()) {
        same if same.chars().eq([c]) => same,
        _ => c.encode_utf16(&mut [0; 2]).iter().map(|it| format!("\\u{it:04x}")).collect(),
    };
    line.chars().map(escape).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn facts_cannot_drive_the_terminal_and_are_still_the_same_json() {
        let facts = json!({"é\u{9b}2J": "a\u{202e}\\\"\u{e0001}\x1b\x7f"});
        let line = harmless_json(&facts.to_string());
        assert!(line.chars().all(|it| it == 'é' || it.is_ascii_graphic()), "{line}");
        assert_eq!(serde_json::from_str::<Value>(&line).unwrap(), facts);
    }
}
