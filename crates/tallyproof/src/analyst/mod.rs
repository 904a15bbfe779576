//! The analyst's commands. Results go to stdout, and progress and refusals to stderr.

mod advisory;
mod ask;
mod display;
mod export;
mod fleet;
mod groups;
mod hits;
mod host;
mod hunt;
mod indicators;
mod known_matches;
mod late;
mod lists;
mod monitor;
mod relay_paths;
mod report;
mod saved;
mod terminal;
mod trust;
mod values;
mod verify;
mod watch;
mod webhook;
mod why;

use std::process::ExitCode;

use anyhow::Result;
use clap::Subcommand;

pub use self::fleet::{Relays, Stores};
pub use self::host::{Files, ShowHost};
pub use self::hunt::HostFacts;
pub use self::relay_paths::{ListPaths, SetZone};
pub use self::why::HostWhy;

#[derive(Subcommand)]
pub enum Command {
    Ask(ask::Ask),
    Watch(watch::Watch),
    Hunt(hunt::Hunt),
    Stack(hunt::Stack),
    Monitor(monitor::Monitor),
    /// List and show saved answers, and download their evidence
    #[command(subcommand)]
    Answer(AnswerAction),
    Report(report::Report),
    Verify(verify::Verify),
    Indicator(indicators::Indicator),
    List(lists::List),
    Advisory(advisory::Advisory),

    // Earlier spellings, which scripts still use.
    #[command(hide = true)]
    History(saved::History),
    #[command(hide = true)]
    Show(saved::Show),
    #[command(hide = true)]
    Evidence(saved::Evidence),
    #[command(hide = true)]
    Relays(Relays),
    #[command(hide = true)]
    Stores(Stores),
}

#[derive(Subcommand)]
pub enum AnswerAction {
    List(saved::History),
    Show(saved::Show),
    Groups(groups::ListGroups),
    Evidence(saved::Evidence),
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        let succeeded = |()| ExitCode::SUCCESS;
        match self {
            Self::Ask(ask) => ask.run(),
            Self::Watch(watch) => watch.run(),
            Self::Hunt(hunt) => hunt.run().map(succeeded),
            Self::Stack(stack) => stack.run(),
            Self::Monitor(monitor) => monitor.run().map(succeeded),
            Self::Answer(AnswerAction::List(history)) | Self::History(history) => {
                history.run().map(succeeded)
            }
            Self::Answer(AnswerAction::Show(show)) | Self::Show(show) => show.run().map(succeeded),
            Self::Answer(AnswerAction::Evidence(evidence)) | Self::Evidence(evidence) => {
                evidence.run().map(succeeded)
            }
            Self::Answer(AnswerAction::Groups(groups)) => groups.run().map(succeeded),
            Self::Report(report) => report.run().map(succeeded),
            Self::Verify(verify) => verify.run(),
            Self::Indicator(indicator) => indicator.run().map(succeeded),
            Self::List(list) => list.run(),
            Self::Advisory(advisory) => advisory.run(),
            Self::Relays(relays) => relays.run().map(succeeded),
            Self::Stores(stores) => stores.run().map(succeeded),
        }
    }
}
