//! The command line.

mod access;
mod analyst;
mod clones;
mod facts;
mod host_list;
mod keys;
mod ledger;
mod manual;
mod members;
mod outages;
mod sensitive;
mod settings;
mod setup;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Parser, Subcommand};

use crate::client::Client;
use crate::config::{AgentConfig, ClientConfig, QuerierConfig, RelayConfig};
use crate::{agent, logging, querier, relay};

/// Ask a question of a whole fleet, and get a count that no relay can fake.
#[derive(Parser)]
#[command(name = "tallyproof", version)]
pub struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Analyst(analyst::Command),
    Facts(facts::ShowFacts),
    Ledger(ledger::Ledger),
    Init(setup::Init),
    Certify(setup::Certify),
    Enrol(setup::Enrol),
    Host(members::Host),
    Store(settings::Store),
    Settings(settings::Settings),
    Keys(keys::Keys),
    RemoveRelay(members::RemoveRelay),
    MoveQuerier(members::MoveQuerier),
    Lift(members::Lift),
    Token(access::Token),
    Session(access::Session),
    Sensitive(sensitive::Sensitive),
    Audit(access::Audit),
    /// Run a querier
    Querier(Service),
    /// Run an agent
    Agent(Service),
    /// Run a relay
    Relay(Service),
    /// Print the API's OpenAPI document
    Openapi,
    Completions(manual::Completions),
    ManPages(manual::ManPages),
}

/// How a command finds the queriers.
#[derive(Args)]
struct Connection {
    /// A client.toml [default: ~/.config/tallyproof/client.toml]. TALLYPROOF_URL, TALLYPROOF_TOKEN
    /// and TALLYPROOF_CA_CERT override it
    #[arg(long, global = true, value_name = "FILE", env = "TALLYPROOF_CONFIG")]
    config: Option<PathBuf>,
}

#[derive(Args)]
struct Service {
    /// The service's config file [default: /etc/tallyproof/ROLE/ROLE.toml]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Log one JSON object a line. TALLYPROOF_LOG sets the level
    #[arg(long, env = "TALLYPROOF_LOG_JSON", value_parser = clap::builder::BoolishValueParser::new())]
    log_json: bool,
}

pub fn main() -> ExitCode {
    run(Cli::parse().command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}

fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Analyst(command) => return command.run(),
        Command::Ledger(ledger) => ledger.run()?,
        Command::Init(init) => init.run()?,
        Command::Certify(certify) => certify.run()?,
        Command::Enrol(enrol) => enrol.run()?,
        Command::Host(host) => host.run()?,
        Command::Store(store) => store.run()?,
        Command::Settings(settings) => settings.run()?,
        Command::Keys(keys) => keys.run()?,
        Command::RemoveRelay(remove) => remove.run()?,
        Command::MoveQuerier(querier) => querier.run()?,
        Command::Lift(lift) => lift.run()?,
        Command::Token(token) => token.run()?,
        Command::Session(session) => session.run()?,
        Command::Sensitive(sensitive) => sensitive.run()?,
        Command::Audit(audit) => audit.run()?,
        Command::Querier(service) => {
            let config = QuerierConfig::load(&service.start("querier"))?;
            querier::run(config, |link| link, |ledger| ledger)?;
        }
        Command::Agent(service) => agent::run(AgentConfig::load(&service.start("agent"))?)?,
        Command::Relay(service) => {
            let config = RelayConfig::load(&service.start("relay"))?;
            relay::run(config, |link| link, |relay, _, _| relay)?;
        }
        Command::Openapi => println!("{}", querier::openapi().to_pretty_json()?),
        Command::Facts(facts) => facts.run()?,
        Command::Completions(completions) => completions.run(),
        Command::ManPages(pages) => pages.run()?,
    }
    Ok(ExitCode::SUCCESS)
}

impl Connection {
    fn client(&self) -> Result<Client> {
        Client::new(&ClientConfig::discover(self.config.as_deref())?)
    }
}

impl Service {
    /// Starts logging, and returns the path of the config.
    fn start(self, role: &str) -> PathBuf {
        logging::init(self.log_json);
        self.config.unwrap_or_else(|| format!("/etc/tallyproof/{role}/{role}.toml").into())
    }
}

/// Parses a length of time such as `90m`, `12h` or `30d`.
fn seconds(text: &str) -> Result<u32, String> {
    let duration = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    u32::try_from(duration.as_secs()).map_err(|_| "that is too long".into())
}

/// Makes a name safe to put in a URL.
fn escaped(name: &str) -> impl std::fmt::Display {
    percent_encoding::utf8_percent_encode(name, percent_encoding::NON_ALPHANUMERIC)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn switched_off_may_have_a_hyphen_or_an_underscore() {
        for command in [["show", "ID", "--hosts"], ["host", "list", "--state"]] {
            for state in ["switched-off", "switched_off"] {
                let words = [&["tallyproof"][..], &command, &[state]].concat();
                Cli::try_parse_from(words).unwrap_or_else(|error| panic!("{error}"));
            }
        }
    }
}
