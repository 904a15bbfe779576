//! `monitor`: questions that the queriers keep asking after the terminal has closed.

use std::path::PathBuf;

use anstyle::Style;
use anyhow::Result;
use clap::{Args, Subcommand};
use jiff::Timestamp;
use serde_json::{Value, json};
use tallyproof_api::client::Client;
use tallyproof_api::explain::{self, Tone};
use tallyproof_api::figures::number;
use tallyproof_api::monitor::{
    self, Delivery, DeliveryState, Excuse, Health, MonitorHistory, Monitors, NewMonitor,
};
use tallyproof_daemon::cli::Connection;

use super::terminal::{
    BOLD, DIM, GREEN, PLAIN, RED, YELLOW, harmless, heading, local_time, paint, print, print_json,
    table, wrap,
};
use super::webhook::WebhookOptions;
use super::{display, known_matches};
use crate::arguments::{escaped, seconds};

/// Ask on a schedule, and call a webhook when the count is too high
#[derive(Args)]
#[command(after_help = r#"Examples:
  tallyproof monitor set skimmer '"till-skimmer" in signatures' --every 1m --above 0
  tallyproof monitor set disks 'disk_free_pct < 5' --above 100 --webhook URL --format slack
  tallyproof monitor show skimmer
  tallyproof monitor export skimmer --output skimmer.csv"#)]
pub struct Monitor {
    #[command(subcommand)]
    action: Action,
    /// Print what the API returns
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Subcommand)]
enum Action {
    /// Create a monitor, or replace all of its settings
    Set {
        /// The monitor's name, as shown in alerts and metrics
        name: String,
        /// A CEL expression, as for `ask`
        expression: String,
        /// How often to ask, such as 30s or 1h
        #[arg(long, value_parser = seconds, value_name = "TIME", default_value = "1m")]
        every: u32,
        /// How far back `seen` goes at each check, such as 12h or 7d
        #[arg(long, value_name = "TIME", value_parser = seconds)]
        since: Option<u32>,
        /// Fire when more hosts than this match
        #[arg(long, value_name = "N", default_value_t = 0)]
        above: u32,
        #[command(flatten)]
        calls: WebhookOptions,
        /// Also send the webhook the monitor's state this often, so that silence shows an outage
        #[arg(long, requires = "webhook", value_name = "TIME", value_parser = seconds)]
        heartbeat: Option<u32>,
        /// The token or person:NAME who may change it. Needs the admin role [default: you]
        #[arg(long, value_name = "NAME")]
        owner: Option<String>,
    },
    /// List every monitor, with its last count
    List,
    /// Show a monitor's latest checks and events
    Show {
        name: String,
        /// The most checks, and the most events, to show
        #[arg(long, short = 'n', value_name = "N", default_value_t = 10)]
        limit: usize,
    },
    /// Write every known match as CSV, with when it last matched
    ///
    /// A host is a known match until it says no, so the list has those that are switched off or silent too.
    Export {
        name: String,
        /// Write to this file instead of printing
        #[arg(long, short, value_name = "FILE")]
        output: Option<PathBuf>,
    },
    /// Let a monitor's open alarm end without a no from these hosts
    ///
    /// For hosts that have died, or cannot answer. They stay in every answer's interval, and fire the
    /// monitor again if they come back and match.
    Excuse {
        name: String,
        #[arg(value_name = "HOST", required_unless_present = "stores")]
        hosts: Vec<String>,
        /// Also every host of this store
        #[arg(long = "store", value_name = "STORE")]
        stores: Vec<String>,
    },
    /// Call a monitor's webhook once, and say whether that worked
    Test { name: String },
    /// Delete a monitor and its history
    Delete { name: String },
}

impl Monitor {
    pub fn run(self) -> Result<()> {
        let client = self.connection.client()?;
        match self.action {
            Action::Set { name, expression, every, since, above, calls, heartbeat, owner } => {
                let new = NewMonitor {
                    expression,
                    every_s: every,
                    since_s: since,
                    above,
                    headers: calls.headers()?,
                    webhook: calls.webhook,
                    format: calls.format,
                    heartbeat_s: heartbeat,
                    secret: calls.secret,
                    owner,
                    if_revision: None,
                };
                let reply = client.put(&path(&name), &new)?.success()?;
                let monitor: monitor::Monitor = reply.json()?;
                // Nobody will be watching when the first check goes wrong.
                let warnings = display::warnings(&monitor.warnings);
                warnings.iter().for_each(|line| anstream::eprintln!("{line}"));
                if self.json {
                    return Ok(print_json(&reply.body)?);
                }
                println!("{name} is {}.", rule(&monitor));
                extra_headers(&monitor).iter().for_each(|line| println!("{line}"));
                if let Some(secret) = monitor.secret {
                    println!("Its calls are signed with {secret}");
                    println!("Try the webhook with `tallyproof monitor test {name}`.");
                }
            }
            Action::List => {
                let reply = client.get("/v1/monitors")?.success()?;
                match self.json {
                    true => print_json(&reply.body)?,
                    false => list(reply.json()?)?,
                }
            }
            Action::Show { name, limit } => show(&client, &name, limit, self.json)?,
            Action::Export { name, output } => {
                known_matches::export(&client, &path(&name), output.as_deref())?;
            }
            Action::Excuse { name, hosts, stores } => {
                let reply =
                    client.post(&format!("{}/excuse", path(&name)), &Excuse { hosts, stores });
                let reply = reply?.success()?;
                match self.json {
                    true => print_json(&reply.body)?,
                    false => println!("this alarm of {name} no longer waits for them"),
                }
            }
            Action::Test { name } => {
                client.post(&format!("{}/test", path(&name)), &json!({}))?.success()?;
                println!("the webhook of {name} accepted the call");
            }
            Action::Delete { name } => {
                client.delete(&path(&name))?.success()?;
                println!("deleted {name}");
            }
        }
        Ok(())
    }
}

fn extra_headers(monitor: &monitor::Monitor) -> Option<String> {
    let names = monitor.header_names.join(", ");
    (!names.is_empty()).then(|| format!("Its calls have these extra headers: {names}"))
}

fn list(Monitors { monitors }: Monitors) -> Result<()> {
    if monitors.is_empty() {
        eprintln!("There are no monitors. `tallyproof monitor set` makes one.");
        return Ok(());
    }
    let titles =
        ["NAME", "STATE", "MATCHED", "ABOVE", "EVERY", "CHECKED", "OWNER", "WEBHOOK", "QUESTION"];
    let mut rows = vec![heading(titles)];
    for monitor in monitors {
        let check = monitor.last_check.as_ref();
        let webhook = match (&monitor.webhook, &monitor.webhook_error) {
            (None, _) => (DIM, "none".into()),
            (_, None) => (PLAIN, "set".into()),
            (_, Some(_)) => (RED, "failing".into()),
        };
        rows.push([
            (BOLD, monitor.name.clone()),
            state(&monitor),
            (BOLD, check.map(explain::check_figure).unwrap_or_default()),
            (PLAIN, number(monitor.above.into())),
            (PLAIN, period(monitor.every_s)),
            (DIM, check.map(|check| time(check.at)).unwrap_or_default()),
            (PLAIN, monitor.owner),
            webhook,
            (PLAIN, monitor.expression),
        ]);
    }
    Ok(print(table(&rows))?)
}

fn show(client: &Client, name: &str, limit: usize, json: bool) -> Result<()> {
    let monitor = client.get(&path(name))?.success()?;
    let history = client.get(&format!("{}/history?limit={limit}", path(name)))?.success()?;
    if json {
        let mut both: serde_json::Map<String, Value> = monitor.json()?;
        both.append(&mut history.json()?);
        return Ok(print_json(&serde_json::to_vec(&both)?)?);
    }
    let (monitor, history): (monitor::Monitor, MonitorHistory) = (monitor.json()?, history.json()?);
    let (style, state) = state(&monitor);
    let mut lines = vec![
        format!("{}  {}", paint(style.bold(), state.to_uppercase()), harmless(&monitor.expression)),
        format!("It is {}. It belongs to {}.", rule(&monitor), harmless(&monitor.owner)),
    ];
    let grown = |it: &String| format!("Its lists have grown, so it asks: {}", harmless(it));
    lines.extend(monitor.asks.as_ref().map(grown));
    lines.extend(monitor.webhook.as_ref().map(|url| format!("It calls {}", harmless(url))));
    lines
        .extend(monitor.heartbeat_s.map(|it| format!("It sends a heartbeat every {}", period(it))));
    lines.extend(extra_headers(&monitor));
    lines.extend(display::warnings(&monitor.warnings));
    lines.extend(named(
        "These matched, and count until they say no or are excused:",
        &monitor.unconfirmed_hosts,
        monitor.unconfirmed_count,
    ));
    lines.extend(named(
        "These could match, and hold up its recovery until they say no or are excused:",
        &monitor.awaited_hosts,
        monitor.awaited_count,
    ));
    if monitor.unconfirmed_count + monitor.awaited_count > 0 {
        let name = harmless(name);
        lines.push(format!("If one will not answer: tallyproof monitor excuse {name} HOST"));
    }

    let mut events = vec![heading(["EVENT AT", "CALL", "WHAT HAPPENED"])];
    events.extend(history.events.into_iter().map(|event| {
        let payload = event.payload;
        [(DIM, time(payload.timestamp)), delivery(event.delivery), (PLAIN, payload.data.text)]
    }));
    let mut checks = vec![heading(["CHECKED AT", "STATUS", "MATCHED", "SAVED ANSWER"])];
    checks.extend(history.checks.iter().map(|check| {
        let is_well = check.health() == Health::Verified && check.unheard_stores == 0;
        let style = if is_well { GREEN } else { YELLOW };
        [
            (DIM, time(check.at)),
            (style, format!("{:?}", check.status).to_lowercase()),
            (BOLD, explain::check_figure(check)),
            (DIM, check.answer_id.clone().unwrap_or_default()),
        ]
    }));
    for table in [table(&events), table(&checks)].into_iter().filter(|rows| rows.len() > 1) {
        lines.push(String::new());
        lines.extend(table);
    }
    Ok(print(lines)?)
}

/// The first few of `count` hosts under a title, or nothing if there are none.
fn named(title: &str, first: &[String], count: u64) -> Vec<String> {
    if first.is_empty() {
        return Vec::new();
    }
    let hosts: Vec<_> = first.iter().map(|host| harmless(host)).collect();
    let mut lines = vec![title.into()];
    lines.extend(wrap("  ", hosts.iter().map(String::as_str)));
    let more = count.saturating_sub(hosts.len() as u64);
    lines.extend((more > 0).then(|| format!("  and {} more", number(more))));
    lines
}

fn state(monitor: &monitor::Monitor) -> (Style, String) {
    let style = match monitor.badges.first().map(|it| it.tone) {
        Some(Tone::Good) => GREEN,
        Some(Tone::Bad) => RED,
        Some(Tone::Warn) | None => YELLOW,
    };
    let words = Vec::from_iter(monitor.badges.iter().map(|it| harmless(&it.words).to_lowercase()));
    (style, words.join(", "))
}

fn delivery(delivery: Option<Delivery>) -> (Style, String) {
    let Some(Delivery { state, attempts, error }) = delivery else { return (DIM, "none".into()) };
    match (state, error) {
        (DeliveryState::Delivered, _) => (GREEN, "delivered".into()),
        (_, None) => (YELLOW, "waiting".into()),
        (DeliveryState::Pending, Some(error)) => (RED, format!("attempt {attempts}: {error}")),
        (DeliveryState::Failed, Some(error)) => (RED, format!("given up: {error}")),
    }
}

fn rule(monitor: &monitor::Monitor) -> String {
    let above = number(monitor.above.into());
    let since =
        monitor.since_s.map_or(String::new(), |it| format!(" about the last {}", period(it)));
    format!("asked every {}{since}, and fires above {above}", period(monitor.every_s))
}

fn period(every_s: u32) -> String {
    humantime::format_duration(std::time::Duration::from_secs(every_s.into())).to_string()
}

fn time(at: Timestamp) -> String {
    local_time(&at.to_string(), "%Y-%m-%d %H:%M:%S")
}

fn path(name: &str) -> String {
    format!("/v1/monitors/{}", escaped(name))
}
