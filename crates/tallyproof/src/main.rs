//! The command line, which can run every role.

mod access;
mod analyst;
mod arguments;
mod clones;
mod follow;
mod help;
mod holidays;
mod host_list;
mod keys;
mod ledger;
mod manual;
mod members;
mod outages;
mod restore;
mod rollout;
mod sensitive;
mod services;
mod settings;
mod setup;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use tallyproof_agent::cli::ShowFacts;
use tallyproof_daemon::cli::{Service, exit_code};

/// Ask a question of a whole fleet, and get a count that no relay can fake.
#[derive(Parser)]
#[command(name = "tallyproof", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Analyst(analyst::Command),
    Follow(follow::Follow),
    Facts(ShowFacts),
    Ledger(ledger::Ledger),
    Restore(restore::Restore),
    Init(setup::Init),
    Enrol(setup::Enrol),
    Host(members::Host),
    Store(settings::Store),
    Settings(settings::Settings),
    Keys(keys::Keys),
    Token(access::Token),
    Session(access::Session),
    Sensitive(sensitive::Sensitive),
    Audit(access::Audit),
    Querier(services::Querier),
    /// Run an agent, as `tallyproof-agent` does
    Agent(Service),
    Relay(services::Relay),
    /// Print the API's OpenAPI document
    Openapi,
    Completions(manual::Completions),
    ManPages(manual::ManPages),

    // Earlier spellings, which scripts still use.
    #[command(hide = true)]
    Certify(setup::Certify),
    #[command(hide = true)]
    RemoveRelay(members::RemoveRelay),
    #[command(hide = true)]
    MoveQuerier(members::MoveQuerier),
    #[command(hide = true)]
    Lift(members::Lift),
}

fn main() -> ExitCode {
    tallyproof_indicators::scanner::run_if_called();
    let cli = Cli::from_arg_matches(&help::grouped(Cli::command()).get_matches());
    exit_code(|| run(cli.unwrap_or_else(|error| error.exit()).command))
}

fn run(command: Command) -> Result<ExitCode> {
    if matches!(command, Command::Agent(_) | Command::Facts(_)) {
        tallyproof_indicators::overrule_preloads()?;
    }
    match command {
        Command::Analyst(command) => return command.run(),
        Command::Follow(follow) => follow.run()?,
        Command::Ledger(ledger) => ledger.run()?,
        Command::Restore(restore) => restore.run()?,
        Command::Init(init) => init.run()?,
        Command::Certify(certify) => certify.run()?,
        Command::Enrol(enrol) => enrol.run()?,
        Command::Host(host) => host.run()?,
        Command::Store(store) => return store.run(),
        Command::Settings(settings) => settings.run()?,
        Command::Keys(keys) => keys.run()?,
        Command::RemoveRelay(remove) => remove.run()?,
        Command::MoveQuerier(querier) => querier.run()?,
        Command::Lift(lift) => lift.run()?,
        Command::Token(token) => token.run()?,
        Command::Session(session) => session.run()?,
        Command::Sensitive(sensitive) => sensitive.run()?,
        Command::Audit(audit) => audit.run()?,
        Command::Querier(querier) => querier.run()?,
        Command::Agent(service) => tallyproof_agent::run(&service.start("agent"))?,
        Command::Relay(relay) => return relay.run(),
        Command::Openapi => println!("{}", tallyproof_querier::openapi().to_pretty_json()?),
        Command::Facts(facts) => facts.run()?,
        Command::Completions(completions) => completions.run(Cli::command())?,
        Command::ManPages(pages) => pages.run(Cli::command())?,
    }
    Ok(ExitCode::SUCCESS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn help_lists_each_command_under_one_heading() {
        let program = Cli::command();
        let shown = program.get_subcommands().filter(|it| !it.is_hide_set());
        let mut shown: Vec<_> = shown.map(|it| it.get_name()).collect();
        let mut listed = help::GROUPS.map(|(_, names)| names).concat();
        shown.sort_unstable();
        listed.sort_unstable();
        assert_eq!(listed, shown);
    }

    #[test]
    fn earlier_spellings_take_the_same_arguments_as_their_verbs() {
        for (old, new, arguments) in [
            ("history", "answer list", "CVE --by ann"),
            ("show", "answer show", "ID --all"),
            ("evidence", "answer evidence", "ID --fleet fleet.json"),
            ("relays", "relay list", "--all --config client.toml"),
            ("stores", "store list", "--slow --config client.toml"),
            ("remove-relay", "relay remove", "r1"),
            ("lift", "relay lift", "--all"),
            ("move-querier", "querier move", "q1 192.0.2.1:7441"),
            ("certify", "querier certify", "fleet q1 q1.example"),
            ("relay", "relay run", "--config relay.toml --log-json"),
            ("querier", "querier run", "--config querier.toml"),
        ] {
            for command in [old, new] {
                let line = format!("tallyproof {command} {arguments}");
                Cli::try_parse_from(line.split(' ')).unwrap_or_else(|error| panic!("{error}"));
            }
        }
    }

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
