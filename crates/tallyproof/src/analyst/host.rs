//! `tallyproof host show`, `host files` and `host scan`: one host, and what to do about it.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;
use serde::Deserialize;
use serde_json::{Map, Value, json};
use tallyproof_api::client::Client;
use tallyproof_api::explain;
use tallyproof_api::findings::{EarlierFile, Findings, HostScan, Progress};
use tallyproof_api::host_matches::HostMatches;
use tallyproof_api::hosts::{HostState, ListedHost};
use tallyproof_api::monitor::AlarmState;
use tallyproof_indicators::Match;

use super::terminal::{
    BOLD, DIM, GREEN, PLAIN, RED, YELLOW, harmless, local_time, paint, print, print_json, table,
    with_progress, wrap,
};
use crate::arguments::{escaped, seconds};

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Show a host's state and paths, what it matched lately, and the files that it last reported
#[derive(Args)]
pub struct ShowHost {
    host: String,
    /// Search older answers, from the number that the last search gave
    #[arg(long, value_name = "N")]
    before: Option<u64>,
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
pub struct Files {
    host: String,
    /// Exit with 1 if it has not finished after this long
    #[arg(long, value_parser = seconds, value_name = "TIME", default_value = "10m")]
    wait: u32,
    #[arg(long)]
    json: bool,
}

#[derive(Deserialize)]
struct Page {
    #[serde(flatten)]
    host: ListedHost,
    agent: Option<String>,
    direct_path: Option<String>,
    relays: Vec<Relay>,
    #[serde(flatten)]
    matches: HostMatches,
    findings: Readable,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Readable {
    Yes(Findings),
    No { reason: String },
}

#[derive(Deserialize)]
struct Relay {
    name: String,
    layer: Option<u8>,
    state: String,
}

impl ShowHost {
    pub fn run(self, client: &Client) -> Result<()> {
        let get = |path: String| client.get(&path)?.success()?.json::<Map<String, Value>>();
        let mut page = get(route(&self.host, ""))?;
        let store = escaped(page["store"].as_str().unwrap_or_default()).to_string();
        let before = self.before.map(|it| format!("?before={it}")).unwrap_or_default();
        page.extend(get(format!("/v1/relays?store={store}"))?);
        page.extend(get(route(&self.host, &format!("/matches{before}")))?);
        // The rest of the page needs no right to see sensitive facts.
        let reply = client.get(&route(&self.host, "/findings"))?;
        let reply = if reply.status == 403 { reply } else { reply.success()? };
        page.insert("findings".into(), reply.json()?);
        if self.json {
            return Ok(print_json(&serde_json::to_vec_pretty(&page)?)?);
        }
        let Page { host, agent, direct_path, relays, matches, findings } =
            serde_json::from_value(page.into())?;
        print(summary(&host))?;
        print(agent.map(|it| format!("Agent {}", harmless(&it))))?;
        print(direct_path.as_deref().map(path_with_no_relay))?;
        print(section("Paths, from its store up", paths(&relays)))?;
        let findings = match findings {
            Readable::Yes(findings) => files(findings),
            Readable::No { reason } => vec![harmless(&reason)],
        };
        print(section("Files", findings))?;
        print(section("Matched lately", matched(matches)))?;
        let host = harmless(&host.host);
        let next = [
            format!("tallyproof host files {host}"),
            format!("tallyproof host scan {host}"),
            format!("tallyproof ask --host {host} QUESTION"),
        ];
        Ok(print(section("Next", next.into()))?)
    }
}

fn path_with_no_relay(state: &str) -> String {
    let meaning = match state {
        "closed" => ", so it is down or a firewall blocks it. Only its relays can reach it",
        "unconfirmed" => ". Its datagrams arrive, but the replies may not reach it",
        "over_https" => ". Its UDP goes nowhere, so it is asked over the queriers' HTTPS port",
        _ => "",
    };
    format!("Path with no relay: {}{meaning}", harmless(state))
}

impl Files {
    /// `request` is the route that asks the host, under its own.
    pub fn run(self, client: &Client, request: &str) -> Result<()> {
        let deadline = Instant::now() + Duration::from_secs(self.wait.into());
        let findings = with_progress("Asking the host", || {
            client.post(&route(&self.host, request), &json!({}))?.success()?;
            loop {
                let reply = client.get(&route(&self.host, "/findings"))?.success()?;
                let findings: Findings = reply.json()?;
                if !findings.progress.is_under_way() || Instant::now() >= deadline {
                    return anyhow::Ok(findings);
                }
                thread::sleep(LOOK_EVERY);
            }
        })?;
        let is_done = findings.progress == Progress::Reported;
        match self.json {
            true => print_json(&serde_json::to_vec(&findings)?)?,
            false => print(files(findings))?,
        }
        ensure!(is_done, "its report is not in: `tallyproof host show` will have it once it is");
        Ok(())
    }
}

fn summary(ListedHost { host, store, region, presence, .. }: &ListedHost) -> Vec<String> {
    let style = if presence.state == HostState::On { GREEN } else { YELLOW };
    let state = paint(style.bold(), presence.state.name().to_uppercase());
    let mut lines =
        vec![format!("{state}  {}", harmless(&format!("{host}, in store {store}, {region}")))];
    lines.extend(wrap("", [explain::host_state(presence.state)]));
    let last_heard = presence.last_heard_at.map_or("never".into(), time);
    lines.push(format!("Last heard {last_heard}"));
    lines.extend(presence.silent_since.map(|at| format!("Silent since {}", time(at))));
    lines.extend(presence.checked_in_at.map(|at| format!("Checked in {}", time(at))));
    lines.extend(presence.off_until.map(|at| format!("Off until {}", time(at))));
    lines
}

/// A line for each layer.
fn paths(relays: &[Relay]) -> Vec<String> {
    let mut layers = BTreeMap::<_, Vec<_>>::new();
    for Relay { name, layer, state } in relays {
        let relay = if state == "ok" { name.clone() } else { format!("{name}({state})") };
        layers.entry(layer).or_default().push(harmless(&relay));
    }
    layers.values().rev().flat_map(|layer| wrap("", layer.iter().map(String::as_str))).collect()
}

fn files(Findings { note, reported_at, scans, earlier, .. }: Findings) -> Vec<String> {
    let mut lines = wrap("", note.map(|it| harmless(&it)).as_deref());
    lines.extend(reported_at.map(|at| paint(DIM, format!("Reported {}", time(at)))));
    lines.extend(scans.into_iter().flat_map(scan));
    lines.extend((!earlier.is_empty()).then(|| paint(BOLD, "In earlier reports")));
    let row = |it: EarlierFile| {
        let name = it.indicator.unwrap_or(explain::OWN_RULES.into());
        [
            (PLAIN, format!("  {name}")),
            (PLAIN, it.rule),
            (PLAIN, it.path),
            (DIM, time(it.reported_at)),
        ]
    };
    lines.extend(table(&earlier.into_iter().map(row).collect::<Vec<_>>()));
    lines
}

fn scan(scan: HostScan) -> Vec<String> {
    let style = match &*scan.state {
        "found" => RED,
        "clean" => GREEN,
        _ => YELLOW,
    };
    let name = scan.indicator.unwrap_or(explain::OWN_RULES.into());
    let scanned = scan.scanned_at.map(|at| format!("scanned {}", time(at))).unwrap_or_default();
    let mut lines =
        table(&[[(style.bold(), scan.state.to_uppercase()), (BOLD, name), (DIM, scanned)]]);
    let note = wrap("  ", scan.note.map(|it| harmless(&it)).as_deref());
    lines.extend(note.iter().map(|line| paint(DIM, line)));
    let covers = scan.covers.map(|it| format!("Looks for {}.", harmless(&it)));
    lines.extend(wrap("  ", covers.as_deref()).iter().map(|line| paint(DIM, line)));
    lines.extend(scan.stopped_at.map(|path| format!("  {}", harmless(&path))));
    let row = |Match { rule, path }| [(PLAIN, format!("  {rule}")), (PLAIN, path)];
    lines.extend(table(&scan.matches.into_iter().map(row).collect::<Vec<_>>()));
    let seen = scan.matched_at.filter(|&at| Some(at) != scan.scanned_at);
    lines.extend(seen.map(|at| paint(DIM, format!("  Seen {}", time(at)))));
    lines
}

fn matched(HostMatches { monitors, answers, searched_from, next }: HostMatches) -> Vec<String> {
    let monitors = monitors.into_iter().map(|it| {
        let state = match (it.state, it.overdue) {
            (AlarmState::Firing, false) => (RED, "firing"),
            (AlarmState::Firing, true) => (RED, "firing, not being checked"),
            (AlarmState::Clearing, false) => (YELLOW, "clearing"),
            (AlarmState::Clearing, true) => (YELLOW, "clearing, not being checked"),
            (AlarmState::Ok, false) => (DIM, "not firing"),
            (AlarmState::Ok, true) => (YELLOW, "not being checked"),
        };
        [(BOLD, format!("monitor {}", it.name)), (state.0, state.1.into()), (PLAIN, it.expression)]
    });
    let answers = answers.into_iter().map(|it| {
        let count = format!("{} {}", if it.late { "late, besides" } else { "1 of" }, it.figure);
        let since =
            it.since_s.map(|it| format!("  --since {}", tallyproof_api::period::as_typed(it)));
        [
            (DIM, time(it.asked_at)),
            (DIM, it.id),
            (PLAIN, it.asked_by),
            (BOLD, count),
            (PLAIN, it.expression + &since.unwrap_or_default()),
        ]
    });
    let mut lines = table(&monitors.collect::<Vec<_>>());
    lines.extend(table(&answers.collect::<Vec<_>>()));
    if lines.is_empty() {
        lines.push(explain::NO_MATCHES.into());
    }
    lines.extend(next.zip(searched_from).map(|(next, from)| {
        paint(DIM, format!("Searched back to {}. For more, add --before {next}", time(from)))
    }));
    lines
}

fn section(title: &str, lines: Vec<String>) -> Vec<String> {
    let lines = lines.into_iter().map(|line| format!("  {line}"));
    [String::new(), paint(BOLD, title)].into_iter().chain(lines).collect()
}

fn time(at: impl ToString) -> String {
    local_time(&at.to_string(), "%b %d %H:%M:%S")
}

fn route(host: &str, rest: &str) -> String {
    format!("/v1/hosts/{}{rest}", escaped(host))
}
