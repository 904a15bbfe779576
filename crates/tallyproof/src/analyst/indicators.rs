//! `tallyproof indicator`: publish something for every host to scan for, and follow the scans.

use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anstyle::Style;
use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use serde::Deserialize;
use serde_json::json;
use tallyproof_agent::cli::Settings;
use tallyproof_api::client::Client;
use tallyproof_api::explain::{self, Split};
use tallyproof_api::figures::{number, plural};
use tallyproof_api::indicators::Published;
use tallyproof_daemon::cli::Connection;
use tallyproof_files as files;
use tallyproof_indicators::feed::Feed;
use tallyproof_indicators::scanner::{self, Outcome, Scan};
use tallyproof_indicators::{Definition, Match};
use tallyproof_sketch::Answer;

use super::display;
use super::terminal::{harmless, heading, print, print_json, table};
use crate::arguments::{escaped, seconds};

const ASK_EVERY: Duration = Duration::from_secs(3);

/// Have every host scan for YARA rules, file hashes or paths
#[derive(Args)]
#[command(after_help = r#"Examples:
  tallyproof indicator try --yara skimmer.yar
  tallyproof indicator publish skimmer --yara skimmer.yar --wait 2m
  tallyproof indicator publish dropper --hashes feed.txt --path '/tmp/.X*-lock/kworker'
  tallyproof ask 'indicators["skimmer"] && role == "pos"'"#)]
pub struct Indicator {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Subcommand)]
enum Action {
    /// Scan this host as its agent would, and publish nothing. It needs no fleet
    Try {
        #[command(flatten)]
        wanted: Wanted,
        /// An agent's config, or a file with just its `[facts]` table [default: the agent's, if any]
        #[arg(long, value_name = "FILE")]
        agent_config: Option<PathBuf>,
    },
    /// Publish an indicator. A host matches if it has a file that matches any rule, hash or path
    Publish(Publish),
    /// Ask which hosts match an indicator, which are clean, and how many are not scanned yet
    Progress {
        name: String,
        #[command(flatten)]
        following: Following,
    },
    /// List all indicators, including withdrawn ones, newest first
    List {
        #[arg(long)]
        json: bool,
    },
    /// Print an indicator's rules, hashes and paths
    Show {
        name: String,
        #[arg(long)]
        json: bool,
    },
    /// Have hosts stop scanning for an indicator
    Withdraw { name: String },
}

#[derive(Args)]
struct Publish {
    /// The indicator's name in questions. A name cannot be reused
    name: String,
    #[command(flatten)]
    wanted: Wanted,
    #[arg(long, value_name = "TEXT", default_value = "")]
    description: String,
    #[command(flatten)]
    following: Following,
}

#[derive(Args)]
struct Following {
    /// Keep asking until every host that is heard has been scanned. Exit with 1 after this long
    #[arg(long, value_parser = seconds, value_name = "TIME")]
    wait: Option<u32>,
    /// List every host in the last answer
    #[arg(long)]
    all: bool,
    /// Print one JSON object a line
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
struct Wanted {
    /// A file of YARA rules
    #[arg(long, value_name = "FILE")]
    yara: Option<PathBuf>,
    /// A file's SHA-256, SHA-1 or MD5. May be repeated
    #[arg(long, value_name = "HEX")]
    hash: Vec<String>,
    /// A feed of hashes: text, CSV, STIX 2 or MISP. May be repeated
    #[arg(long, value_name = "FILE")]
    hashes: Vec<PathBuf>,
    /// A path that should not exist. `*`, `?` and `[a-z]` match within one name. May be repeated
    #[arg(long)]
    path: Vec<String>,
}

#[derive(Deserialize)]
struct Listing {
    indicators: Vec<Published>,
}

#[derive(Deserialize)]
struct InFull {
    #[serde(flatten)]
    published: Published,
    definition: Definition,
}

impl Indicator {
    pub fn run(self) -> Result<()> {
        let client = || self.connection.client();
        match self.action {
            Action::Try { wanted, agent_config } => try_here(wanted, agent_config.as_deref())?,
            Action::Publish(publish) => publish.run(&client()?)?,
            Action::Progress { name, following } => {
                let client = client()?;
                let published = client.get(&route(&name))?.success()?.json()?;
                following.run(&client, &published)?;
            }
            Action::List { json } => match client()?.get("/v1/indicators")?.success()? {
                reply if json => print_json(&reply.body)?,
                reply => print(listing(&reply.json::<Listing>()?.indicators))?,
            },
            Action::Show { name, json } => match client()?.get(&route(&name))?.success()? {
                reply if json => print_json(&reply.body)?,
                reply => print(in_full(reply.json()?))?,
            },
            Action::Withdraw { name } => {
                client()?.delete(&route(&name))?.success()?;
                print([format!("withdrew {name}")])?;
            }
        }
        Ok(())
    }
}

impl Wanted {
    fn read(self) -> Result<Definition> {
        let yara = self.yara.as_deref().map(files::read).transpose()?.unwrap_or_default();
        let (yara, mut hashes) = (scanner::decode_rules(&yara), Vec::new());
        let mut take = |source: &str, bytes: &[u8]| {
            let taken =
                Feed::read(bytes).and_then(Feed::hashes).with_context(|| format!("in {source}"))?;
            taken
                .left_out
                .iter()
                .for_each(|it| eprintln!("{}", harmless(&format!("{source}: {it}"))));
            hashes.extend(taken.values);
            anyhow::Ok(())
        };
        for hash in &self.hash {
            take("--hash", hash.as_bytes())?;
        }
        for path in &self.hashes {
            take(&path.to_string_lossy(), &files::read(path)?)?;
        }
        let definition = Definition { yara, hashes, paths: self.path };
        definition.check().map(|()| definition)
    }
}

impl Publish {
    fn run(self, client: &Client) -> Result<()> {
        let mut body = json!(self.wanted.read()?);
        body["description"] = self.description.into();
        let reply = client.put(&route(&self.name), &body)?.success()?;
        let published: Published = reply.json()?;
        let Published { name, expression, .. } = &published;
        if self.following.json {
            print_json(&reply.body)?;
        } else {
            print([format!("published {name} ({}): ask '{expression}'", contents(&published))])?;
        }
        self.following.wait.map_or(Ok(()), |_| self.following.run(client, &published))
    }
}

fn try_here(wanted: Wanted, agent_config: Option<&Path>) -> Result<()> {
    let facts = Settings::discover(agent_config)?.facts;
    facts.check()?;
    let (definition, limits, root) = (wanted.read()?, facts.indicators, facts.root);
    let covers = limits.covers(&definition);
    let scan = Scan { definition, limits, root, memory: None };
    let verdict = match scanner::scan(scan, &|| true)?.outcome {
        Outcome::Found(Match { path, rule }) => {
            eprintln!("matched {}", harmless(&rule));
            format!("found {}", harmless(&path))
        }
        Outcome::Clean => {
            eprintln!("looked for {}", harmless(&covers));
            "clean".into()
        }
        Outcome::Unreadable(path) => bail!("not scanned: cannot read {}", harmless(&path)),
        Outcome::OutsideLimits(path) => {
            bail!("not scanned: `facts.indicators` does not allow {}", harmless(&path))
        }
        Outcome::TooLarge(path) => {
            bail!(
                "not scanned: {} is too large: raise `max_file_bytes` for rules, or \
                 `time_limit_s` for hashes",
                harmless(&path)
            )
        }
        Outcome::Undecided(path) => {
            bail!(
                "not scanned: whether {} matches depends on the version of YARA, or on how its \
                 damaged header is read",
                harmless(&path)
            )
        }
        Outcome::OutOfTime => bail!("not scanned: it ran out of time"),
    };
    Ok(print([verdict])?)
}

fn route(name: &str) -> String {
    format!("/v1/indicators/{}", escaped(name))
}

impl Following {
    fn run(&self, client: &Client, published: &Published) -> Result<()> {
        let started = Instant::now();
        loop {
            let is_last = started.elapsed().as_secs() >= self.wait.unwrap_or(0).into();
            let reply = client.ask(&published.expression)?;
            if is_last || !matches!(reply.status, 429 | 503) {
                let reply = reply.success()?;
                let answer: Answer = reply.json()?;
                let is_done = answer.count.is_some() && explain::split(&answer).failed == 0;
                if self.json {
                    print_json(&reply.body)?;
                } else {
                    print([progress(&answer, started.elapsed())])?;
                }
                if is_last || is_done {
                    if !self.json {
                        print([String::new()])?;
                        display::answer(&answer, Some(client), self.all)?;
                    }
                    ensure!(is_done || self.wait.is_none(), "not every host was scanned in time");
                    return Ok(());
                }
            }
            thread::sleep(ASK_EVERY);
        }
    }
}

fn progress(answer: &Answer, elapsed: Duration) -> String {
    let Split { matched, not_matched, failed, unheard, switched_off } = explain::split(answer);
    let [found, clean, waiting, absent] =
        [matched, not_matched, failed, unheard + switched_off].map(number);
    format!(
        "{:>4} s  {found} found, {clean} clean, {waiting} not scanned yet, {absent} unheard or off",
        elapsed.as_secs()
    )
}

fn listing(indicators: &[Published]) -> Vec<String> {
    if indicators.is_empty() {
        return vec!["No indicator has been published.".into()];
    }
    let row = |it: &Published| {
        let (state, act) =
            it.withdrawn.as_ref().map_or(("published", &it.published), |it| ("withdrawn", it));
        let state = format!("{state} {} by {}", act.at, act.by);
        [it.name.clone(), contents(it), state, it.description.clone()]
            .map(|text| (Style::new(), harmless(&text)))
    };
    let titles = heading(["Name", "Looks for", "State", "Description"]);
    table(&[titles].into_iter().chain(indicators.iter().map(row)).collect::<Vec<_>>())
}

fn in_full(InFull { published, definition }: InFull) -> Vec<String> {
    let yara = definition.yara.replace('\t', "    ");
    let listed = definition.hashes.iter().chain(&definition.paths).map(String::as_str);
    let lines = [""].into_iter().chain(yara.lines()).chain(listed).map(harmless);
    let covers = published.covers();
    listing(&[published]).into_iter().chain([covers]).chain(lines).collect()
}

fn contents(it: &Published) -> String {
    let hashes = format!(
        "{} hash{}",
        number(it.hash_count as u64),
        if it.hash_count == 1 { "" } else { "es" }
    );
    let parts = [
        (it.rules.len(), plural(it.rules.len() as u64, "rule")),
        (it.hash_count, hashes),
        (it.path_count, plural(it.path_count as u64, "path")),
    ];
    parts.into_iter().filter(|(count, _)| *count > 0).map(|it| it.1).collect::<Vec<_>>().join(", ")
}
