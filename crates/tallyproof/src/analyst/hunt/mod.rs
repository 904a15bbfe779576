//! `hunt`, and the commands that are short hunts: `stack` and `host facts`.

mod display;
pub mod rows;
mod stack;

use std::path::PathBuf;

use anyhow::{Result, anyhow};
use clap::{Args, Subcommand, ValueEnum};
use serde_json::json;
use tallyproof_api::client::{Client, Reply};
use tallyproof_api::hunts::{self, HuntHosts, HuntedState, NewHunt, Pending};
use tallyproof_api::monitor::Excuse;
use tallyproof_daemon::cli::Connection;
use tallyproof_hunts::ALL_FACTS;
use tallyproof_question::Question;

pub use self::stack::{HostFacts, Stack};
use super::terminal::{harmless, print, print_json};
use super::webhook::WebhookOptions;
use crate::arguments::{escaped, seconds};

/// Keep a question open until every host has answered it
#[derive(Args)]
#[command(after_help = r#"Examples:
  tallyproof hunt start aa27 'connections.exists(c, c.remote_address in lists.aa27)' --for 7d
  tallyproof hunt start log4j 'has(packages.log4j)' --for 30d --select packages.log4j
  tallyproof hunt start patch 'packages.pos == "7.2"' --for 30d --until-no
  tallyproof hunt show aa27
  tallyproof hunt show aa27 --hosts pending --why switched_off
  tallyproof hunt export aa27 --output aa27.jsonl --fleet fleet.json"#)]
pub struct Hunt {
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
    Start(Box<Start>),
    /// List the open hunts, and then the newest
    List {
        /// The most hunts to list
        #[arg(long, short = 'n', value_name = "N", default_value_t = 300)]
        limit: usize,
    },
    Show(Show),
    /// Write a row for each match, with its value. The first 512 are signed by their hosts
    Export {
        name: String,
        /// A file that ends in .jsonl or .csv [default: JSON Lines, on standard output]
        #[arg(long, short, value_name = "FILE")]
        output: Option<PathBuf>,
        /// Also save the signed registry, which `tallyproof verify` needs
        #[arg(long, value_name = "FILE")]
        fleet: Option<PathBuf>,
    },
    /// Let a hunt with --until-no close without a no from these matches, which then count as failed
    Excuse {
        name: String,
        #[arg(value_name = "HOST", required_unless_present = "stores")]
        hosts: Vec<String>,
        /// Every match in this store
        #[arg(long = "store", value_name = "STORE")]
        stores: Vec<String>,
    },
    /// Close a hunt. Its results stay
    Stop {
        name: String,
    },
}

/// Start a hunt. Each host answers now if it is running, or else when it returns
#[derive(Args)]
struct Start {
    name: String,
    /// A CEL expression, as for `ask`
    #[arg(allow_hyphen_values = true)]
    expression: String,
    /// How long to wait for hosts, such as 12h, up to 30d
    #[arg(long = "for", value_name = "TIME", value_parser = seconds, default_value = "7d")]
    open_for: u32,
    /// Have each match return the value of this expression, of up to 64 KiB
    #[arg(long, value_name = "EXPR", allow_hyphen_values = true)]
    select: Option<String>,
    /// How far back from now `seen` goes, such as 12h or 7d
    #[arg(long, value_name = "TIME", value_parser = seconds)]
    since: Option<u32>,
    /// Take a returning host's no only once it has run for this long, such as 10m
    #[arg(long, value_name = "TIME", value_parser = seconds)]
    settle: Option<u32>,
    /// Ask each host that matches or fails again until its no has lasted for --settle, so that the hunt
    /// lists the work that is left. That is then 10m, unless it is given
    #[arg(long)]
    until_no: bool,
    #[command(flatten)]
    calls: WebhookOptions,
}

/// Show who has matched, who is pending and why, and the values
#[derive(Args)]
struct Show {
    name: String,
    /// Print only the names of all the hosts in this state
    #[arg(long, value_name = "STATE")]
    hosts: Option<HuntedState>,
    /// Print only the names of the hosts that are pending for this reason
    #[arg(long, value_name = "REASON")]
    why: Option<Pending>,
    /// Print only the names of the hosts that have this value. It is text, or else JSON
    #[arg(long, conflicts_with = "why", allow_hyphen_values = true)]
    value: Option<String>,
    #[command(flatten)]
    values: WhichValues,
}

#[derive(Args)]
struct WhichValues {
    /// Show the N rarest values, up to 1000 [default: 50]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1000))]
    rarest: Option<u16>,
    /// Show the N commonest instead
    #[arg(long, value_name = "N", conflicts_with = "rarest", value_parser = clap::value_parser!(u16).range(1..=1000))]
    commonest: Option<u16>,
}

impl Hunt {
    pub fn run(self) -> Result<()> {
        let client = self.connection.client()?;
        match self.action {
            Action::Start(start) => start.run(&client, self.json),
            Action::List { limit } => {
                let reply = client.get(&format!("/v1/hunts?limit={limit}"))?.success()?;
                Ok(if self.json {
                    print_json(&reply.body)
                } else {
                    print(display::list(&reply.json()?))
                }?)
            }
            Action::Show(show) => show.run(&client, self.json),
            Action::Export { name, output, fleet } => {
                rows::export(&client, &path(&name), output.as_deref(), fleet.as_deref())
            }
            Action::Excuse { name, hosts, stores } => {
                let excuse = Excuse { hosts, stores };
                client.post(&format!("{}/excuse", path(&name)), &excuse)?.success()?;
                let reply = client.get(&path(&name))?.success()?;
                Ok(if self.json {
                    print_json(&reply.body)
                } else {
                    print([harmless(&reply.json::<hunts::Hunt>()?.headline)])
                }?)
            }
            Action::Stop { name } => {
                client.delete(&path(&name))?.success()?;
                let reply = client.get(&path(&name))?.success()?;
                let headline = harmless(&reply.json::<hunts::Hunt>()?.headline);
                Ok(if self.json {
                    print_json(&reply.body)
                } else {
                    print([format!("{name} is closed. {headline}")])
                }?)
            }
        }
    }
}

impl Start {
    fn run(self, client: &Client, json: bool) -> Result<()> {
        let new = NewHunt {
            expression: self.expression,
            for_s: self.open_for,
            select: self.select,
            since_s: self.since,
            wait_for: <_>::default(),
            settle_s: self.settle,
            until_no: self.until_no,
            headers: self.calls.headers()?.unwrap_or_default(),
            secret: self.calls.secret.filter(|_| self.calls.webhook.is_some()),
            webhook: self.calls.webhook,
            format: self.calls.format,
        };
        let reply = start(client, &self.name, &new)?;
        if json {
            return Ok(print_json(&reply.body)?);
        }
        Ok(print(display::started(&reply.json()?))?)
    }
}

impl Show {
    fn run(self, client: &Client, json: bool) -> Result<()> {
        let Self { name, hosts, why, value, values } = self;
        let implied =
            why.map(|_| HuntedState::Pending).or(value.as_ref().map(|_| HuntedState::Matched));
        let Some(state) = hosts.or(implied) else {
            let reply = client.get(&path(&name))?.success()?;
            return if json {
                Ok(print_json(&reply.body)?)
            } else {
                show(client, &reply.json()?, &values)
            };
        };
        let why = why.map(|it| format!("&why={}", word(it))).unwrap_or_default();
        let get = |value: Option<&str>| {
            let value = value.map(|it| format!("&value={}", escaped(it))).unwrap_or_default();
            client.get(&format!("{}/hosts?state={}{why}{value}", path(&name), word(state)))
        };
        // The table shows the text "1234" and the number 1234 alike.
        let mut reply =
            get(value.as_ref().map(|it| json!(it).to_string()).as_deref())?.success()?;
        if let Some(value) = value.filter(|it| it.parse::<serde_json::Value>().is_ok())
            && reply.json::<HuntHosts>()?.hosts.is_empty()
        {
            reply = get(Some(&value))?.success()?;
        }
        match json {
            true => Ok(print_json(&reply.body)?),
            false => Ok(print(reply.json::<HuntHosts>()?.hosts.iter().map(|it| harmless(it)))?),
        }
    }
}

impl WhichValues {
    fn order(&self) -> (&'static str, u16) {
        self.commonest.map_or(("rarest", self.rarest.unwrap_or(50)), |it| ("commonest", it))
    }

    fn get(&self, client: &Client, name: &str) -> Result<Reply> {
        let (order, limit) = self.order();
        client.get(&format!("{}/values?order={order}&limit={limit}", path(name)))
    }
}

fn show(client: &Client, hunt: &hunts::Hunt, which: &WhichValues) -> Result<()> {
    let name = &hunt.summary.name;
    print(display::hunt(hunt))?;
    if hunt.values > 0 {
        let values = which.get(client, name)?.success()?.json()?;
        print(display::values(&values, which.order().0))?;
    } else if hunt.summary.counts.matched > 0 {
        let matched = client.get(&format!("{}/hosts?state=matched", path(name)))?.success()?;
        print(display::matches(&matched.json::<HuntHosts>()?.hosts))?;
    }
    Ok(())
}

fn start(client: &Client, name: &str, new: &NewHunt) -> Result<Reply> {
    for text in [&new.expression].into_iter().chain(&new.select).filter(|&it| it != ALL_FACTS) {
        Question::compile(text).map_err(|it| anyhow!("{it}\n{}", it.caret(text)))?;
    }
    client.put(&path(name), new)?.success()
}

fn path(name: &str) -> String {
    format!("/v1/hunts/{}", escaped(name))
}

/// As in the API, and on the command line.
fn word(value: impl ValueEnum) -> String {
    value.to_possible_value().expect("no value is hidden").get_name().into()
}
