//! Who is unheard, slow or under suspicion: `relay list` and `store list`.

use std::cmp::Reverse;

use anstyle::Style;
use anyhow::{Result, bail};
use clap::Args;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tallyproof_api::client::Client;
use tallyproof_api::explain;
use tallyproof_api::figures::number;
use tallyproof_daemon::cli::Connection;
use tallyproof_sketch::Offence;

use super::display;
use super::terminal::{
    BOLD, DIM, GREEN, PLAIN, RED, YELLOW, heading, paint, print, print_json, table, wrap,
};
use crate::arguments::escaped;

const SLOW_STORES: usize = 20;

/// List relays that are down, accused, quarantined or waiting
///
/// A relay is quarantined on proof that it lied. One that is down answers no pings.
/// A waiting relay has enrolled, and has not yet been seen to work.
#[derive(Args)]
#[command(after_help = "Examples:
  tallyproof relay list
  tallyproof relay list --all --json
  tallyproof relay list --proof r0042 > proof.json")]
pub struct Relays {
    #[command(flatten)]
    listing: Listing,
    /// Print the proof against this quarantined relay, as JSON
    #[arg(long, value_name = "RELAY", conflicts_with_all = ["names", "all"])]
    proof: Option<String>,
}

/// List stores in which hosts should be running, and none is heard
///
/// If such a store's link is up, `tallyproof store move` gives it other relays.
/// ON LAN is how many of a store's hosts were last heard through a collector on its own network.
/// DELAYED is how many answers waited for it longer than for any other store, and the list is in
/// that order. LOSS, each way, and BUDGET, the rate at which it is asked, are what a relay reports.
#[derive(Args)]
#[command(after_help = "Examples:
  tallyproof store list
  tallyproof store list --slow
  tallyproof store list s0017 s0018")]
pub struct Stores {
    #[command(flatten)]
    listing: Listing,
    /// List the stores that have made the most answers wait, 20 at most
    #[arg(long, conflicts_with_all = ["names", "all"])]
    slow: bool,
}

#[derive(Args)]
struct Listing {
    /// List only these names, whatever their state
    names: Vec<String>,
    /// List the healthy ones too
    #[arg(long)]
    all: bool,
    /// Print the list as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Deserialize)]
struct Relay {
    name: String,
    address: String,
    zone: Option<String>,
    layer: Option<u8>,
    parents: Vec<String>,
    state: String,
    offence: Option<Offence>,
}

#[derive(Deserialize)]
struct Store {
    name: String,
    region: Option<String>,
    agents: u64,
    relays: Vec<String>,
    lan_allowed: bool,
    lan_hosts: u64,
    state: String,
    flow: Option<Flow>,
}

#[derive(Deserialize)]
struct Flow {
    round_trip_ms: u64,
    loss: f64,
    budget_kbit_s: u64,
    answers_delayed: u64,
}

impl Relays {
    pub fn run(self) -> Result<()> {
        let client = self.listing.connection.client()?;
        if let Some(relay) = &self.proof {
            let reply = client.get(&format!("/v1/quarantine/{}", escaped(relay)))?.success()?;
            return Ok(print_json(&reply.body)?);
        }
        let summary = |all: &[Relay]| {
            let count = |state| all.iter().filter(|relay| relay.state == state).count();
            let (quarantined, accused) = (count("quarantined"), count("accused"));
            format!(
                "{} relays: {quarantined} quarantined, {accused} accused, {} down, {} waiting",
                number(all.len() as u64),
                count("down"),
                count("waiting")
            )
        };
        let row = |relay: Relay| {
            let parents = match relay.layer {
                Some(0) => "queriers".into(),
                _ => relay.parents.join(" "),
            };
            let offence = relay.offence.map(explain::offence).unwrap_or_default().into();
            let (name, state) = ((BOLD, relay.name), state(relay.state));
            let zone = (PLAIN, relay.zone.unwrap_or_else(|| "-".into()));
            [name, state, (PLAIN, relay.address), zone, (PLAIN, parents), (PLAIN, offence)]
        };
        let titles = ["RELAY", "STATE", "ADDRESS", "ZONE", "REPORTS TO", "OFFENCE"];
        self.listing.run(&client, "relays", None, summary, titles, row)?;
        Ok(())
    }
}

impl Stores {
    pub fn run(self) -> Result<()> {
        let summary = |all: &[Store]| {
            let unheard = || all.iter().filter(|store| store.state != "ok");
            let (stores, hosts) = (unheard().count(), unheard().map(|store| store.agents).sum());
            let on_lan = all.iter().filter(|store| store.lan_hosts > 0).count();
            let [all, hosts, on_lan] = [all.len() as u64, hosts, on_lan as u64].map(number);
            format!("{all} stores: {stores} unheard, with {hosts} hosts; {on_lan} using a LAN")
        };
        let row = |store: Store| {
            let region = store.region.unwrap_or_default();
            let (hosts, relays) = (format!("{:>5}", number(store.agents)), store.relays.join(" "));
            let on_lan = if store.lan_allowed { number(store.lan_hosts) } else { "off".into() };
            let [round_trip, loss, budget, delayed] = match store.flow {
                Some(it) => [
                    format!("{} ms", number(it.round_trip_ms)),
                    format!("{:.0}%", it.loss * 100.0),
                    format!("{:.1} Mbit/s", it.budget_kbit_s as f64 / 1000.0),
                    number(it.answers_delayed),
                ],
                None => ["-"; 4].map(String::from),
            };
            [
                (BOLD, store.name),
                state(store.state),
                (PLAIN, region),
                (PLAIN, hosts),
                (PLAIN, format!("{on_lan:>6}")),
                (PLAIN, format!("{round_trip:>10}")),
                (PLAIN, format!("{loss:>4}")),
                (PLAIN, format!("{budget:>11}")),
                (PLAIN, format!("{delayed:>7}")),
                (PLAIN, relays),
            ]
        };
        let titles = [
            "STORE",
            "STATE",
            "REGION",
            "HOSTS",
            "ON LAN",
            "ROUND TRIP",
            "LOSS",
            "BUDGET",
            "DELAYED",
            "RELAYS",
        ];
        let client = self.listing.connection.client()?;
        let slowest = self.slow.then_some(SLOW_STORES);
        if self.listing.run(&client, "stores", slowest, summary, titles, row)? {
            let step =
                format!("Unheard stores are in no count. {}", display::about_unheard_stores());
            print(wrap("", step.split(' ')).into_iter().map(|line| paint(DIM, line)))?;
        }
        Ok(())
    }
}

impl Listing {
    /// Returns whether it printed a table in which some row's state is not `ok`. With `slowest`,
    /// it lists that many of those that have delayed an answer.
    fn run<T: DeserializeOwned, const N: usize>(
        &self,
        client: &Client,
        kind: &str,
        slowest: Option<usize>,
        summary: impl Fn(&[T]) -> String,
        titles: [&str; N],
        row: impl Fn(T) -> [(Style, String); N],
    ) -> Result<bool> {
        let mut reply: Value = client.get(&format!("/v1/{kind}"))?.success()?.json()?;
        let mut all: Vec<Value> = serde_json::from_value(reply[kind].take())?;
        let delayed = |item: &Value| item["flow"]["answers_delayed"].as_u64().unwrap_or(0);
        all.sort_by_key(|item| Reverse(delayed(item)));
        let is_listed = |name: &&String| all.iter().any(|item| item["name"] == **name);
        if let Some(name) = self.names.iter().find(|name| !is_listed(name)) {
            bail!("none of the {kind} is named {name:?}: --all lists them");
        }
        let chosen: Vec<_> = match slowest {
            Some(most) => all.iter().filter(|item| delayed(item) > 0).take(most).collect(),
            None => all.iter().filter(|item| self.wants(item)).collect(),
        };
        if self.json {
            print_json(json!({ kind: chosen }).to_string().as_bytes())?;
            return Ok(false);
        }
        let all: Vec<_> = all.iter().map(T::deserialize).collect::<Result<_, _>>()?;
        print([paint(BOLD, summary(&all))])?;
        let mut rows = vec![heading(titles)];
        for item in &chosen {
            rows.push(row(T::deserialize(*item)?));
        }
        print(table(&rows).into_iter().filter(|_| !chosen.is_empty()))?;
        Ok(chosen.iter().any(|item| item["state"] != "ok"))
    }

    fn wants(&self, item: &Value) -> bool {
        match &self.names[..] {
            [] => self.all || item["state"] != "ok",
            names => names.iter().any(|name| item["name"] == *name),
        }
    }
}

fn state(state: String) -> (Style, String) {
    match state.as_str() {
        "ok" => (GREEN, state),
        "quarantined" => (RED, state),
        _ => (YELLOW, state),
    }
}
