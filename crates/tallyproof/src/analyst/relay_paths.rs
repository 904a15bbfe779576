//! `relay paths` and `relay zone`.

use anyhow::Result;
use clap::Args;
use tallyproof_api::figures::number;
use tallyproof_api::relay_paths::{ExtraPath, ExtraPaths, RelayZone};
use tallyproof_daemon::cli::Connection;

use super::terminal::{BOLD, PLAIN, heading, paint, print, print_json, table};
use crate::arguments::escaped;

/// List the extra paths that the queriers have added round relays that are down
///
/// Each ends by itself once those relays are back, or are removed.
#[derive(Args)]
pub struct ListPaths {
    /// Print the list as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

/// Put relays in a zone, such as their data centre. Paths and top relays are spread over zones
#[derive(Args)]
#[command(after_help = "Examples:
  tallyproof relay zone r0001 r0002 r0003 --to frankfurt
  tallyproof relay zone r0001 --none")]
pub struct SetZone {
    #[arg(required = true)]
    relays: Vec<String>,
    /// The zone's name
    #[arg(long, value_name = "ZONE", required_unless_present = "none")]
    to: Option<String>,
    /// Take them out of any zone
    #[arg(long, conflicts_with = "to")]
    none: bool,
    #[command(flatten)]
    connection: Connection,
}

impl ListPaths {
    pub fn run(self) -> Result<()> {
        let reply = self.connection.client()?.get("/v1/extra-paths")?.success()?;
        if self.json {
            return Ok(print_json(&reply.body)?);
        }
        let ExtraPaths { paths } = reply.json()?;
        print([paint(BOLD, format!("Extra paths: {}", number(paths.len() as u64)))])?;
        let row = |ExtraPath { kind, from, to, round }| {
            let to = to.unwrap_or_else(|| "queriers".into());
            [(PLAIN, kind.name().into()), (BOLD, from), (PLAIN, to), (PLAIN, round.join(" "))]
        };
        let titles = (!paths.is_empty()).then(|| heading(["KIND", "FROM", "TO", "ROUND"]));
        Ok(print(table(&Vec::from_iter(titles.into_iter().chain(paths.into_iter().map(row)))))?)
    }
}

impl SetZone {
    pub fn run(self) -> Result<()> {
        let (client, body) = (self.connection.client()?, RelayZone { zone: self.to });
        let set = |relay: &str| client.put(&format!("/v1/relays/{}/zone", escaped(relay)), &body);
        // Submit all before waiting for any, so that paths are laid out as few times as can be.
        for relay in &self.relays {
            set(relay)?;
        }
        for relay in &self.relays {
            client.until_done(|_| set(relay))?;
            println!("{relay} is in {}", body.zone.as_deref().unwrap_or("no zone"));
        }
        Ok(())
    }
}
