//! An admin's commands for how a running fleet, or one of its stores, is set up.

use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Subcommand, ValueEnum};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tallyproof_api::client::Client;
use tallyproof_daemon::cli::Connection;

use crate::arguments::escaped;
use crate::{analyst, holidays, outages, rollout};

/// Show the fleet's settings as JSON, after changing any that are given
#[derive(Args)]
#[command(after_help = "Examples:
  tallyproof settings --tolerated-offline 0.05 --tolerated-absent 0.7
  tallyproof settings --lan off")]
pub struct Settings {
    /// The share of hosts that may be silent before an answer is suspect, at most 0.12
    #[arg(long, value_name = "SHARE", value_parser = share)]
    tolerated_offline: Option<f64>,
    /// The share of hosts that may be either switched off or silent before an answer is suspect
    #[arg(long, value_name = "SHARE", value_parser = share)]
    tolerated_absent: Option<f64>,
    /// Whether agents may talk to each other on their stores' LANs. Off overrides every store
    #[arg(long)]
    lan: Option<Switch>,
    /// How often every agent checks in over HTTPS. A host that misses two periods is away
    #[arg(long, value_name = "SECONDS")]
    check_in_s: Option<u32>,
    #[command(flatten)]
    connection: Connection,
}

/// Import and list stores, list outages, set holidays, move a store, or turn its LAN off or on
#[derive(Args)]
#[command(after_help = "Examples:
  tallyproof store import stores.csv
  tallyproof store outages
  tallyproof store confirm-outage s0017
  tallyproof store move s0017
  tallyproof store move s0017 --to r0042,r0977,r2310
  tallyproof store lan s0017 off")]
pub struct Store {
    #[command(subcommand)]
    action: StoreAction,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Subcommand)]
enum StoreAction {
    List(analyst::Stores),
    Import(rollout::Import),
    /// Print the imported list of stores and subnets, as CSV
    Export,
    /// List the stores that are silent, or have hosts cut off
    Outages {
        #[arg(long)]
        json: bool,
    },
    /// Say that stores really are down, so that their unheard hosts count as away
    ///
    /// Confirm only what you know by other means: a relay can silence a store by flooding its uplink.
    ConfirmOutage {
        #[arg(required_unless_present = "region")]
        stores: Vec<String>,
        /// Every store of this region that is silent now
        #[arg(long)]
        region: Option<String>,
    },
    Holiday(holidays::HolidayCommand),
    /// Give a store other relays. Its agents follow by themselves
    Move {
        store: String,
        /// The new relays, as many as the store has now [default: other relays that are not
        /// quarantined]
        #[arg(long, value_delimiter = ',', value_name = "RELAYS")]
        to: Vec<String>,
    },
    /// Say whether a store's agents may talk to each other
    Lan {
        store: String,
        state: Switch,
    },
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Switch {
    On,
    Off,
}

#[derive(Serialize, Deserialize)]
struct Relays {
    relays: Vec<String>,
}

impl Settings {
    pub fn run(self) -> Result<()> {
        let Self { tolerated_offline, tolerated_absent, lan, check_in_s, connection } = self;
        let client = connection.client()?;
        if tolerated_offline.or(tolerated_absent).is_some() || lan.is_some() || check_in_s.is_some()
        {
            let change = json!({
                "tolerated_offline": tolerated_offline,
                "tolerated_absent": tolerated_absent,
                "lan": lan.map(|lan| lan == Switch::On),
                "check_in_s": check_in_s,
            });
            client.until_done(|client| client.put("/v1/settings", &change))?;
        }
        println!("{}", serde_json::to_string_pretty(&fetch(&client)?)?);
        Ok(())
    }
}

impl Store {
    pub fn run(self) -> Result<ExitCode> {
        let client = self.connection.client()?;
        let path = |store: &str, part: &str| format!("/v1/stores/{}/{part}", escaped(store));
        match self.action {
            StoreAction::List(list) => return analyst::Command::Stores(list).run(),
            StoreAction::Import(import) => import.run(&client)?,
            StoreAction::Export => rollout::export(&client)?,
            StoreAction::Outages { json } => outages::list(&client, json)?,
            StoreAction::Holiday(holiday) => holiday.run(&client)?,
            StoreAction::ConfirmOutage { stores, region } => {
                outages::confirm(&client, stores, region)?
            }
            StoreAction::Move { store, to } => {
                let to = match to.is_empty() {
                    true => client.get(&path(&store, "spare-relays"))?.success()?.json()?,
                    false => Relays { relays: to },
                };
                client.until_done(|client| client.put(&path(&store, "relays"), &to))?;
                println!("moved {store} to {}", to.relays.join(" "));
            }
            StoreAction::Lan { store, state } => {
                let lan = state == Switch::On;
                client.until_done(|client| {
                    client.put(&path(&store, "lan"), &json!({ "lan": lan }))
                })?;
                println!("turned the LAN of {store} {}", if lan { "on" } else { "off" });
                if lan && !fetch(&client)?.lan {
                    println!("It stays unused until `tallyproof settings --lan on`.");
                }
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

fn fetch(client: &Client) -> Result<tallyproof_registry::Settings> {
    client.get("/v1/settings")?.success()?.json()
}

/// Rejects NaN, which JSON would send as null, meaning "no change".
fn share(text: &str) -> Result<f64, String> {
    let share = text.parse().ok().filter(|share| (0.0..=1.0).contains(share));
    share.ok_or_else(|| "give a share from 0 to 1, such as 0.05".into())
}
