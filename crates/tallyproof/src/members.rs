//! An admin's commands for who is in the fleet.

use std::net::SocketAddr;

use anyhow::Result;
use clap::{Args, Subcommand};
use serde::Deserialize;
use serde_json::json;
use tallyproof_api::client::Reply;
use tallyproof_daemon::cli::Connection;

use crate::analyst::{Files, HostFacts, HostWhy, ShowHost};
use crate::arguments::{escaped, seconds};
use crate::clones::Clones;
use crate::host_list::HostList;
use crate::rollout::ShowRollout;

/// List, look into, revoke and expire hosts
#[derive(Args)]
#[command(after_help = "Examples:
  tallyproof host list --state unheard --store s0017
  tallyproof host show s0017-pos-04
  tallyproof host revoke s0017-pos-04
  tallyproof host expire --unseen-for 30d --dry-run")]
pub struct Host {
    #[command(subcommand)]
    action: HostAction,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Subcommand)]
enum HostAction {
    /// List hosts, with their state and when each was last heard
    List(HostList),
    Show(ShowHost),
    /// Ask a host which rule matched which file
    Files(Files),
    /// Have a host scan again, and list the files that match
    Scan(Files),
    Facts(HostFacts),
    Why(HostWhy),
    /// List the machines that run with another host's key, such as copies of one disk image
    Clones(Clones),
    Rollout(ShowRollout),
    /// Remove hosts from the fleet. Returns once their keys are refused
    Revoke {
        /// Each host's name, or its key
        #[arg(required = true)]
        hosts: Vec<String>,
    },
    /// Let hosts back in that are turned away, or that release 0.2.0 or before expired
    ///
    /// Each gets the fleet's secrets when it calls, so revoke any that may be stolen instead.
    Readmit {
        /// Each host's name, or its key
        #[arg(required_unless_present = "all_expired")]
        hosts: Vec<String>,
        /// Every host that `host list --state expired` lists, 10,000 at a time
        #[arg(long, conflicts_with = "hosts")]
        all_expired: bool,
    },
    /// Make the hosts that have stopped checking in dormant, and print their names
    ///
    /// A dormant host keeps its key, and is back at its next check-in. Until then it is inside every
    /// interval, and makes no answer suspect. Revoke a host that is gone for good.
    Expire {
        /// How long a host must have gone without checking in, such as 30d
        #[arg(long, value_parser = seconds, value_name = "TIME")]
        unseen_for: u32,
        /// Print the hosts' names without expiring them
        #[arg(long)]
        dry_run: bool,
    },
}

/// Take a relay out of the fleet, and move its paths to others
#[derive(Args)]
pub struct RemoveRelay {
    relay: String,
    #[command(flatten)]
    connection: Connection,
}

/// Tell the relays that a querier has a new UDP address
#[derive(Args)]
pub struct MoveQuerier {
    querier: String,
    address: SocketAddr,
    #[command(flatten)]
    connection: Connection,
}

/// Let a quarantined relay back in
#[derive(Args)]
pub struct Lift {
    #[arg(required_unless_present = "all")]
    relay: Option<String>,
    /// Lift the quarantine of every relay
    #[arg(long, conflicts_with = "relay")]
    all: bool,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Deserialize)]
struct Names {
    #[serde(alias = "lifted", alias = "hosts")]
    names: Vec<String>,
}

#[derive(Deserialize)]
struct Expired {
    hosts: Vec<String>,
    #[serde(default)]
    more: u64,
}

impl Expired {
    fn summary(&self, dry_run: bool) -> String {
        match (self.hosts.len(), self.more, dry_run) {
            (hosts, 0, true) => format!("{hosts} would expire"),
            (hosts, 0, false) => format!("{hosts} expired"),
            (hosts, more, true) => format!("{hosts} would expire, and {more} more in later runs"),
            (hosts, more, false) => {
                format!("{hosts} expired, and {more} more are due: run this again")
            }
        }
    }
}

impl Host {
    pub fn run(self) -> Result<()> {
        let client = self.connection.client()?;
        let path = |host: &str| format!("/v1/hosts/{}", escaped(host));
        match self.action {
            HostAction::List(list) => list.run(&client)?,
            HostAction::Clones(clones) => clones.run(&client)?,
            HostAction::Rollout(rollout) => rollout.run(&client)?,
            HostAction::Show(show) => show.run(&client)?,
            HostAction::Files(files) => files.run(&client, "/findings")?,
            HostAction::Scan(scan) => scan.run(&client, "/scans")?,
            HostAction::Facts(facts) => facts.run(&client)?,
            HostAction::Why(why) => why.run(&client)?,
            HostAction::Revoke { hosts } => {
                // Submit all before waiting for any, so that they share one registry version.
                let changes = Vec::from_iter(hosts.iter().map(|it| (it, client.for_one_change())));
                for (host, change) in &changes {
                    change.delete(&path(host))?;
                }
                for (host, change) in &changes {
                    report(
                        change.until_done(|it| it.delete(&path(host)))?,
                        &format!("revoked {host}"),
                    )?;
                }
            }
            HostAction::Readmit { hosts, all_expired } => {
                let body = json!({ "hosts": hosts, "all_expired": all_expired });
                let Names { names } = client.post("/v1/readmissions", &body)?.success()?.json()?;
                names.iter().for_each(|host| println!("{}", host.escape_debug()));
                eprintln!("{} will be in the next version of the registry", names.len());
            }
            HostAction::Expire { unseen_for, dry_run } => {
                let expiry = json!({ "unseen_for_s": unseen_for, "dry_run": dry_run });
                let expired: Expired = client.post("/v1/expiries", &expiry)?.success()?.json()?;
                expired.hosts.iter().for_each(|host| println!("{}", host.escape_debug()));
                eprintln!("{}", expired.summary(dry_run));
            }
        }
        Ok(())
    }
}

impl RemoveRelay {
    pub fn run(self) -> Result<()> {
        let path = format!("/v1/relays/{}", escaped(&self.relay));
        let reply = self.connection.client()?.until_done(|client| client.delete(&path))?;
        report(reply, &format!("removed {}", self.relay))
    }
}

/// Prints `done`, or the querier's note if it had no such node.
fn report(reply: Reply, done: &str) -> Result<()> {
    #[derive(Deserialize)]
    struct Forgotten {
        note: String,
    }
    match reply.status {
        200 => println!("{}", reply.json::<Forgotten>()?.note.escape_debug()),
        _ => println!("{done}"),
    }
    Ok(())
}

impl MoveQuerier {
    pub fn run(self) -> Result<()> {
        let path = format!("/v1/queriers/{}/address", escaped(&self.querier));
        let body = json!({ "address": self.address });
        self.connection.client()?.until_done(|client| client.put(&path, &body))?;
        println!("moved {} to {}", self.querier, self.address);
        Ok(())
    }
}

impl Lift {
    pub fn run(self) -> Result<()> {
        let only = self.relay.map(|relay| format!("/{}", escaped(&relay))).unwrap_or_default();
        let reply = self.connection.client()?.delete(&format!("/v1/quarantine{only}"))?;
        let Names { names } = reply.success()?.json()?;
        names
            .iter()
            .for_each(|relay| println!("lifted the quarantine of {}", relay.escape_debug()));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_expiry_that_was_cut_short_says_how_many_hosts_are_left() {
        let expired: Expired = serde_json::from_str(r#"{"hosts": ["h0"], "more": 7}"#).unwrap();
        assert!([true, false].iter().all(|&dry_run| expired.summary(dry_run).contains("7 more")));
    }
}
