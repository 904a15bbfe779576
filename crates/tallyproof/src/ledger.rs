//! `tallyproof ledger`: looking after the saved answers.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use tallyproof_api::restore::NOT_KEPT;
use tallyproof_ledger::{Operator, Status};
use tallyproof_querier::config::QuerierConfig;
use tallyproof_querier::{OPERATOR, audited, backed_up};

const DAY_S: u64 = 24 * 3600;

/// Back up, restore and manage the saved answers
///
/// Needs a querier's config and key, not a token.
#[derive(Args)]
pub struct Ledger {
    #[command(subcommand)]
    action: Action,
    /// Any querier's config. For `restore`, the config of the querier to restore
    #[arg(
        long,
        global = true,
        value_name = "FILE",
        default_value = "/etc/tallyproof/querier/querier.toml"
    )]
    config: PathBuf,
}

#[derive(Subcommand)]
enum Action {
    /// Show the state of each querier's ledger. Fails unless all are ready
    Status,
    /// Write everything saved so far to a new file, while the queriers keep running
    Backup { file: PathBuf },
    /// Restore a backup into a stopped querier's empty data_dir. The other queriers then copy from
    /// that one
    Restore { file: PathBuf },
    /// Replace a querier with a new machine, and lock the old machine out. No querier needs to be
    /// ready
    Replace {
        querier: String,
        /// HOST:PORT of the new machine's listen_ledger, exactly as its own config will list it
        address: String,
    },
    /// Show or set how long answers are kept
    Retention {
        /// Such as 90d or 12h, or `forever` (the default). Older answers are deleted at once
        #[arg(value_parser = parse_period)]
        period: Option<Period>,
    },
}

/// `None` is forever.
#[derive(Clone, Debug, PartialEq)]
struct Period(Option<Duration>);

impl Ledger {
    #[tokio::main(flavor = "current_thread")]
    pub async fn run(self) -> Result<()> {
        let config = QuerierConfig::load(&self.config)?;
        let settings = tallyproof_querier::ledger_config(&config)?;

        let operator = Operator::new(settings.peers.clone(), settings.tls);
        match self.action {
            Action::Status => print_status(&config, &operator).await?,
            Action::Backup { file } => {
                let began = jiff::Timestamp::now();
                let answers = operator.backup(&file).await?;
                println!("wrote {answers} answers to {}", file.display());
                if let Err(error) = operator.change(backed_up(began)).await {
                    eprintln!("warning: the backup is whole, but metrics may not show it: {error}");
                }
            }
            Action::Restore { file } => {
                let answers = tallyproof_ledger::restore(&file, &config.data_dir, &settings.peers)?;
                println!(
                    "restored {answers} answers to {}; now start the queriers",
                    config.data_dir.display()
                );
            }
            Action::Replace { querier, address } => {
                let (id, _) = (settings.peers.into_keys().zip(&config.peers))
                    .find(|(_, peer)| peer.name == querier)
                    .with_context(|| {
                        format!("{} lists no querier named {querier:?}", self.config.display())
                    })?;
                let port = address.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok());
                ensure!(port.is_some(), "{address:?} is not HOST:PORT");
                let entry = audited(OPERATOR, "ledger.replace", &format!("{querier} at {address}"));
                operator.recording(entry).replace(id, &address).await?;
                println!(
                    "{querier} is now at {address}, and the old machine is shut out.\n\
                     Start the new one on an empty data_dir, with ledger = {address:?} in its own entry under [[peers]]."
                );
            }
            Action::Retention { period } => {
                let period = match period {
                    Some(Period(period)) => {
                        let entry = audited(OPERATOR, "ledger.retention", &kept(period));
                        let operator = operator.recording(entry);
                        if !operator.is_kept(operator.set_retention(period).await?).await {
                            eprintln!("warning: {NOT_KEPT}");
                        }
                        period
                    }
                    None => operator.retention().await?,
                };
                println!("{}", kept(period));
            }
        }
        Ok(())
    }
}

fn kept(period: Option<Duration>) -> String {
    match period.map(|period| period.as_secs()) {
        None => "answers are kept forever".into(),
        Some(s) if s.is_multiple_of(DAY_S) => format!("answers are kept for {}d", s / DAY_S),
        Some(s) => format!("answers are kept for {}h", s / 3600),
    }
}

async fn print_status(config: &QuerierConfig, operator: &Operator) -> Result<()> {
    let statuses = operator.statuses().await;
    println!("{:<10} {:>10} {:>10}  state", "querier", "answers", "disk");
    for (peer, (id, status)) in config.peers.iter().zip(&statuses) {
        match status {
            Ok(Status { answers, disk_bytes, reason, leader, .. }) => {
                let role = if *leader == Some(*id) { "ready, leading" } else { "ready" };
                let (state, disk_mb) = (reason.as_deref().unwrap_or(role), disk_bytes / 1_000_000);
                println!("{:<10} {answers:>10} {disk_mb:>7} MB  {state}", peer.name);
            }
            Err(reason) => println!("{:<10} {:>10} {:>10}  {reason}", peer.name, "-", "-"),
        }
    }
    let ready = statuses.values().flatten().filter(|status| status.ready).count();
    ensure!(ready == statuses.len(), "{ready} of {} queriers are ready", statuses.len());
    Ok(())
}

/// Minutes are not accepted, because someone who meant `6m` as six months would delete nearly
/// everything.
fn parse_period(text: &str) -> Result<Period> {
    if text == "forever" {
        return Ok(Period(None));
    }
    let count_of = |unit| text.strip_suffix(unit)?.parse::<u32>().ok().map(u64::from);
    let seconds =
        count_of('d').map(|days| days * DAY_S).or(count_of('h').map(|hours| hours * 3600));
    let seconds = seconds.filter(|seconds| *seconds > 0);
    Ok(Period(Some(Duration::from_secs(
        seconds.context("give days (90d), hours (12h) or `forever`")?,
    ))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_period_that_could_delete_everything_by_mistake_is_refused() {
        assert_eq!(parse_period("2d").unwrap(), Period(Some(Duration::from_secs(2 * DAY_S))));
        assert_eq!(parse_period("forever").unwrap(), Period(None));
        for text in ["0d", "6m", "90", "-1h", ""] {
            assert!(parse_period(text).is_err(), "{text}");
        }
    }
}
