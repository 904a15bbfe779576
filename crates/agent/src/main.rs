use std::process::ExitCode;

use clap::Parser;
use tallyproof_agent::cli::Cli;
use tallyproof_daemon::cli::exit_code;

fn main() -> ExitCode {
    tallyproof_indicators::scanner::run_if_called();
    exit_code(|| {
        tallyproof_indicators::overrule_preloads()?;
        Cli::parse().run().map(|()| ExitCode::SUCCESS)
    })
}
