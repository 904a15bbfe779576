//! `relay` and `querier`. With no verb, each runs its service.

use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Subcommand};
use tallyproof_daemon::cli::Service;
use tallyproof_daemon::saver::Saver;
use tallyproof_querier::config::QuerierConfig;
use tallyproof_relay::RelayConfig;

use crate::{analyst, members, setup};

/// List and remove relays, lift a quarantine, or run a relay
#[derive(Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Relay {
    #[command(subcommand)]
    action: Option<RelayAction>,
    #[command(flatten)]
    service: Service,
}

#[derive(Subcommand)]
enum RelayAction {
    List(analyst::Relays),
    Paths(analyst::ListPaths),
    Zone(analyst::SetZone),
    Remove(members::RemoveRelay),
    Lift(members::Lift),
    /// Run a relay. This is the default
    Run(Service),
}

/// Move a querier, renew its certificate, or run one
#[derive(Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Querier {
    #[command(subcommand)]
    action: Option<QuerierAction>,
    #[command(flatten)]
    service: Service,
}

#[derive(Subcommand)]
enum QuerierAction {
    Move(members::MoveQuerier),
    Certify(setup::Certify),
    /// Run a querier. This is the default
    Run(Service),
}

impl Relay {
    pub fn run(self) -> Result<ExitCode> {
        match self.action.unwrap_or(RelayAction::Run(self.service)) {
            RelayAction::List(list) => return analyst::Command::Relays(list).run(),
            RelayAction::Paths(paths) => paths.run()?,
            RelayAction::Zone(zone) => zone.run()?,
            RelayAction::Remove(remove) => remove.run()?,
            RelayAction::Lift(lift) => lift.run()?,
            RelayAction::Run(service) => {
                let config = RelayConfig::load(&service.start("relay"))?;
                tallyproof_relay::run(
                    config,
                    Saver::lingering(),
                    |link| link,
                    |relay, _, _| relay,
                )?;
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

impl Querier {
    pub fn run(self) -> Result<()> {
        match self.action.unwrap_or(QuerierAction::Run(self.service)) {
            QuerierAction::Move(querier) => querier.run(),
            QuerierAction::Certify(certify) => certify.run(),
            QuerierAction::Run(service) => {
                let config = QuerierConfig::load(&service.start("querier"))?;
                tallyproof_querier::run(config, |link| link, |ledger| ledger)
            }
        }
    }
}
