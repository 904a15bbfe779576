//! The command line, which can run every role.

mod access;
mod analyst;
mod clones;
mod host_list;
mod keys;
mod ledger;
mod manual;
mod members;
mod outages;
mod sensitive;
mod settings;
mod setup;

use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};
use tallyproof_agent::AgentConfig;
use tallyproof_agent::cli::ShowFacts;
use tallyproof_daemon::cli::{Service, exit_code};
use tallyproof_querier::config::QuerierConfig;
use tallyproof_relay::RelayConfig;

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
    Facts(ShowFacts),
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

fn main() -> ExitCode {
    tallyproof_indicators::scanner::run_if_called();
    exit_code(run(Cli::parse().command))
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
            tallyproof_querier::run(config, |link| link, |ledger| ledger)?;
        }
        Command::Agent(service) => {
            tallyproof_agent::run(AgentConfig::load(&service.start("agent"))?)?
        }
        Command::Relay(service) => {
            let config = RelayConfig::load(&service.start("relay"))?;
            tallyproof_relay::run(config, |link| link, |relay, _, _| relay)?;
        }
        Command::Openapi => println!("{}", tallyproof_querier::openapi().to_pretty_json()?),
        Command::Facts(facts) => facts.run()?,
        Command::Completions(completions) => completions.run(),
        Command::ManPages(pages) => pages.run()?,
    }
    Ok(ExitCode::SUCCESS)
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
