//! `monitor apply`: a file of monitors.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow};
use clap::Args;
use serde::Deserialize;
use tallyproof_api::client::Client;
use tallyproof_api::figures::number;
use tallyproof_api::monitor::{AppliedMonitors, Format, MonitorSet, NewMonitor};
use tallyproof_files::config;

use super::display;
use super::terminal::{print, print_json};
use crate::arguments::seconds;

pub const EXAMPLE: &str = r#"The file has a table for each monitor, with the options of `monitor set`:
  [defaults]
  every = "1m"
  webhook = "https://hooks.example.com/tallyproof"

  [monitors.skimmer]
  where = '"till-skimmer" in signatures'
  above = 10"#;

#[derive(Args)]
pub struct Apply {
    file: PathBuf,
    /// Also delete the monitors whose names start with this, and that the file lacks
    #[arg(long, value_name = "PREFIX")]
    prune: Option<String>,
    /// Only check the file, and say what would change
    #[arg(long)]
    dry_run: bool,
    /// Sign the calls with this whsec_ secret, where the file has none [default: the current
    /// secrets, or one new one]
    #[arg(long, env = "TALLYPROOF_WEBHOOK_SECRET", hide_env_values = true)]
    secret: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(default)]
    defaults: Settings,
    monitors: BTreeMap<String, Settings>,
}

#[derive(Clone, Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Settings {
    #[serde(rename = "where")]
    expression: Option<String>,
    every: Option<String>,
    since: Option<String>,
    above: Option<u32>,
    /// Empty for none, whatever the default is.
    webhook: Option<String>,
    format: Option<Format>,
    secret: Option<String>,
    headers: Option<BTreeMap<String, String>>,
    owner: Option<String>,
}

impl Apply {
    pub fn run(self, client: &Client, json: bool) -> Result<()> {
        let File { mut defaults, monitors } = config::parse(&self.file)?;
        defaults.secret = defaults.secret.or(self.secret);
        let mut set = MonitorSet { prune: self.prune, dry_run: self.dry_run, ..<_>::default() };
        for (name, settings) in monitors {
            let new = settings.or(defaults.clone()).with_context(|| format!("monitor {name}"))?;
            set.monitors.insert(name, new);
        }
        let reply = client.post("/v1/monitors", &set)?.success()?;
        let AppliedMonitors { created, replaced, deleted, unchanged, secret, warnings } =
            reply.json()?;
        for (name, warnings) in warnings {
            let warnings = Vec::from_iter(warnings.iter().map(|it| format!("{name}: {it}")));
            display::warnings(&warnings).iter().for_each(|line| anstream::eprintln!("{line}"));
        }
        if json {
            return Ok(print_json(&reply.body)?);
        }
        let changes = [("created", created), ("replaced", replaced), ("deleted", deleted)];
        let (mut lines, mut sums) = (Vec::new(), Vec::new());
        for (verb, names) in changes {
            let verb = if self.dry_run { format!("to be {verb}") } else { verb.into() };
            lines.extend(names.iter().map(|name| format!("{verb}: {name}")));
            sums.push(format!("{} {verb}", number(names.len() as u64)));
        }
        lines.push(format!("{}, {} unchanged", sums.join(", "), number(unchanged as u64)));
        let secret = secret.filter(|_| !self.dry_run);
        lines.extend(secret.map(|it| format!("The new webhooks' calls are signed with {it}")));
        Ok(print(lines)?)
    }
}

impl Settings {
    fn or(self, defaults: Self) -> Result<NewMonitor> {
        let time = |key: &str, text: Option<String>| {
            text.map(|it| seconds(&it).map_err(|error| anyhow!("`{key}`: {error}"))).transpose()
        };
        // The default headers may hold a password that is meant for the default webhook alone.
        let headers = self.headers.or(defaults.headers.filter(|_| self.webhook.is_none()));
        let webhook = self.webhook.or(defaults.webhook).filter(|it| !it.is_empty());
        Ok(NewMonitor {
            expression: self.expression.or(defaults.expression).context("it has no `where`")?,
            every_s: time("every", self.every.or(defaults.every))?.unwrap_or(60),
            since_s: time("since", self.since.or(defaults.since))?,
            above: self.above.or(defaults.above).unwrap_or(0),
            format: self.format.or(defaults.format).unwrap_or_default(),
            secret: self.secret.or(defaults.secret),
            owner: self.owner.or(defaults.owner),
            headers,
            webhook,
        })
    }
}
