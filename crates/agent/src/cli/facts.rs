//! `tallyproof facts`: what an agent on this host would know. It needs no fleet.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, anyhow};
use clap::Args;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tallyproof_api::period::seconds;
use tallyproof_daemon::cli::default_config;
use tallyproof_daemon::logging;
use tallyproof_facts::{LIBRARY_SCAN, Libraries};
use tallyproof_files as files;
use tallyproof_files::config;
use tallyproof_question::{Host, LIBRARIES, Question, lint};
use tempfile::TempDir;

const MAX_SUMMARY_BYTES: usize = 90;

type Facts = serde_json::Map<String, Value>;

/// Show this host's facts, or try a question on them
#[derive(Args)]
#[command(after_help = r#"Examples:
  tallyproof-agent facts --json
  tallyproof-agent facts --test '"curl" in packages && version(packages.curl) < "8.4"'"#)]
pub struct ShowFacts {
    /// Print the facts in full, as one JSON object
    #[arg(long)]
    json: bool,
    /// Also scan for libraries, which reads every disk. A question about them does that anyway
    #[arg(long)]
    libraries: bool,
    /// Print `true` or `false`. If the question fails on this host, say why and exit with 1
    #[arg(long, value_name = "EXPR", allow_hyphen_values = true)]
    test: Option<String>,
    /// How far back `seen` goes, such as 12h or 7d
    #[arg(long, value_name = "TIME", value_parser = seconds, requires = "test")]
    since: Option<u32>,
    /// An agent's config, or a file with just its `[facts]` table [default: the agent's, if any]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

/// The part of an agent's config that determines its facts and labels.
#[derive(Default, Deserialize, Serialize)]
#[serde(default)]
pub struct Settings {
    credentials_file: Option<PathBuf>,
    pub facts: tallyproof_facts::Config,
}

#[derive(Default, Deserialize)]
struct Labels {
    host: String,
    store: String,
    region: String,
}

impl ShowFacts {
    pub fn run(self) -> Result<()> {
        logging::init(false);
        for warning in self.test.iter().flat_map(|expression| lint(expression).warnings) {
            eprintln!("warning: {warning}");
        }
        let question = self.test.as_deref().map(compile).transpose()?;
        let settings = Settings::discover(self.config.as_deref())?;
        let mut facts = tallyproof_facts::collect(&settings.facts);
        let mut read = question.iter().flat_map(Question::facts);
        let wants_scan = self.libraries || read.any(|it| it == LIBRARIES || it == LIBRARY_SCAN);
        let scratch = wants_scan.then(tempfile::tempdir).transpose()?;
        let scan =
            |it: &TempDir| Arc::new(Libraries::scanned_now(&settings.facts, it.path().into()));
        let libraries = scratch.as_ref().map(scan);
        if let Some(libraries) = &libraries {
            libraries.problem().inspect(|it| tracing::warn!("no libraries: {it}"));
            facts.remove(LIBRARIES);
            facts.insert(LIBRARY_SCAN.into(), libraries.scan());
            let all = question.is_none().then(|| libraries.to_json()).flatten();
            facts.extend(all.map(|it| (LIBRARIES.into(), it)));
        }
        let record = tallyproof_facts::record(&settings.facts, libraries);
        if let Some(Value::Array(processes)) = facts.get_mut("processes").filter(|_| self.json) {
            record.add_deleted_libraries(processes);
        }
        let text = match &question {
            Some(question) => {
                let host = settings.host(facts).with_record(record);
                let verdict = question.explain(&question.during(&host, self.since));
                verdict.map_err(|cause| anyhow!("{cause}"))?.to_string()
            }
            None if self.json => serde_json::to_string_pretty(&facts)?,
            None => summary(&facts),
        };
        Ok(writeln!(io::stdout(), "{text}")?)
    }
}

impl Settings {
    pub fn discover(given: Option<&Path>) -> Result<Self> {
        let usual = Some(default_config("agent")).filter(|path| path.exists());
        Ok(given.or(usual.as_deref()).map(Self::load).transpose()?.unwrap_or_default())
    }

    fn load(path: &Path) -> Result<Self> {
        let mut settings: Self = config::load(path, "TALLYPROOF_AGENT_")?;
        config::resolve(path, settings.facts.paths_mut().chain(&mut settings.credentials_file));
        Ok(settings)
    }

    /// Without credentials to read, `host` is the host's name and the other labels are empty.
    fn host(&self, facts: Facts) -> Host {
        let enrolled = self.credentials_file.as_ref().and_then(|path| {
            let json =
                files::read(path).inspect_err(|error| tracing::warn!("no labels: {error:#}"));
            serde_json::from_slice(&json.ok()?).ok()
        });
        let Labels { host, store, region } = enrolled.unwrap_or_else(|| {
            let hostname = facts.get("hostname").and_then(Value::as_str);
            Labels { host: hostname.unwrap_or_default().into(), ..Labels::default() }
        });
        Host::new(&host, &store, &region, facts)
    }
}

fn compile(expression: &str) -> Result<Question> {
    tallyproof_question::refuse_slips(expression)
        .and_then(|()| Question::compile(expression))
        .map_err(|error| anyhow!("{error}\n{}", error.caret(expression)))
}

/// One line for each fact.
fn summary(facts: &Facts) -> String {
    let width = facts.keys().map(String::len).max().unwrap_or(0).min(MAX_SUMMARY_BYTES);
    let line = |(name, fact): (&String, &Value)| {
        let json = fact.to_string();
        let shown = match fact {
            _ if json.len() <= MAX_SUMMARY_BYTES => json,
            Value::Array(items) => format!("a list of {} (see --json)", items.len()),
            Value::Object(entries) => format!("a map of {} (see --json)", entries.len()),
            _ => format!("{}…", &json[..json.floor_char_boundary(MAX_SUMMARY_BYTES)]),
        };
        format!("{name:width$}  {shown}").replace(char::is_control, " ")
    };
    facts.iter().map(line).collect::<Vec<_>>().join("\n")
}
