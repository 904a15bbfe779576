//! `tallyproof restore`: finishing a restore that the queriers could not finish by themselves.

use std::path::PathBuf;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use tallyproof_api::client::{Client, ClientConfig};
use tallyproof_api::restore::{AWAITS_A_KEEPER, RestoreStatus, Stage, TurnedAway, Unfinished};
use tallyproof_daemon::cli::Connection;
use tallyproof_ledger::Operator;
use tallyproof_querier::config::QuerierConfig;

const PATH: &str = "/v1/restore";
const INSTALLED_QUERIER: &str = "/etc/tallyproof/querier/querier.toml";
/// How long `confirm` waits for the keepsakes to make its token work, before it unlocks that.
const AWAIT_KEEPSAKES_S: u32 = 60;

/// See or confirm that the fleet is whole, after `ledger restore`
#[derive(Args)]
pub struct Restore {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    connection: Connection,
    /// Any querier's config, which is needed while no token works [default: one beside the client's
    /// ca.pem, as `init` leaves them, or /etc/tallyproof/querier/querier.toml]
    #[arg(long, global = true, value_name = "FILE")]
    querier_config: Option<PathBuf>,
}

#[derive(Subcommand)]
enum Action {
    /// Say whether the ledger may still lack what was done since the backup
    Status,
    /// Let your token, and no other, work meanwhile. Needs a querier's config and key
    Unlock,
    /// Give your word that it does not. First revoke again what was revoked since the backup
    Confirm,
}

impl Restore {
    pub fn run(self) -> Result<()> {
        let client = self.connection.client()?;
        match self.action {
            Action::Status => {}
            Action::Unlock => self.unlock(&client)?,
            Action::Confirm => {
                if stays_locked(&client)? {
                    self.unlock(&client)?;
                }
                client.until_done(|client| client.delete(PATH))?;
            }
        }
        let RestoreStatus { unfinished, awaits_a_keeper, is_locked, turned_away } =
            status(&client)?;
        let otherwise = if awaits_a_keeper { AWAITS_A_KEEPER } else { "No restore is unfinished." };
        println!("{}", unfinished.map_or(otherwise.into(), describe));
        if is_locked {
            println!(
                "\nYour token does not work meanwhile. To let it, and to see what is lost, run \
                 `tallyproof restore unlock` on a querier."
            );
        }
        if !turned_away.is_empty() {
            println!("\nThese hosts have called, and are not in the registry:");
            for TurnedAway { host, key } in turned_away {
                println!("  {}  {}", key.escape_debug(), host.escape_debug());
            }
        }
        Ok(())
    }

    fn unlock(&self, client: &Client) -> Result<()> {
        // It waits for the queriers, and fails for a token that the ledger would refuse anyway.
        status(client)?;
        let fleet = self.connection.fleet()?;
        let path = self.querier_config.clone().or_else(|| querier_beside(&fleet));
        let settings = QuerierConfig::load(&path.unwrap_or(INSTALLED_QUERIER.into()))
            .and_then(|config| tallyproof_querier::ledger_config(&config))
            .context(
                "no token works until somebody vouches with the queriers' key: run this on a \
                 querier, or give --querier-config",
            )?;
        let operator = Operator::new(settings.peers, settings.tls);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        Ok(runtime.block_on(operator.change(tallyproof_querier::unlocking(&fleet.token)))?)
    }
}

fn status(client: &Client) -> Result<RestoreStatus> {
    client.until_done(|client| client.get(PATH))?.json()
}

/// Whether the token is still locked out once the queriers have done what they can.
fn stays_locked(client: &Client) -> Result<bool> {
    for _ in 0..AWAIT_KEEPSAKES_S {
        let RestoreStatus { is_locked, unfinished, .. } = status(client)?;
        if !is_locked || unfinished.is_none_or(|it| it.stage == Stage::Unconfirmed) {
            return Ok(is_locked);
        }
        thread::sleep(Duration::from_secs(1));
    }
    Ok(true)
}

fn querier_beside(fleet: &ClientConfig) -> Option<PathBuf> {
    let beside = fs::read_dir(fleet.ca_cert.as_ref()?.with_file_name(".")).ok()?;
    beside.flatten().map(|it| it.path().join("querier.toml")).filter(|it| it.is_file()).min()
}

fn describe(
    Unfinished { since, stage, keepers, returned, tokens_known, may_be_stale, lost }: Unfinished,
) -> String {
    let lacking = match may_be_stale {
        true => {
            "They have all restarted, or lost touch before the ledger was lost, so they may lack its \
             last changes."
        }
        false if keepers == 0 => "Only relays keep such a record.",
        false => "That is too few.",
    };
    let mut next = match stage {
        Stage::Unconfirmed if tokens_known => "The tokens are as they were.".into(),
        Stage::Unconfirmed => format!(
            "{lacking} Only a token that you unlock works.\nStart any relays that are down. Failing \
             that, revoke again whatever was revoked since the backup, mark again the facts that \
             were made sensitive, check `ledger retention`, and run `tallyproof restore confirm`. A \
             host that enrolled since the backup is then outside every answer until it calls."
        ),
        _ => "The queriers are still at work on those. Look again in a minute.".into(),
    };
    if !lost.is_empty() {
        let lines = String::from_iter(lost.iter().map(|it| format!("  {}\n", it.escape_debug())));
        next += &format!(
            "\nThese cannot come back by themselves:\n{lines}Restore a backup that has them, or make \
             each change again. To go on without them, run `tallyproof restore confirm`."
        );
    }
    format!(
        "The restore of {since} is unfinished, so no answer is verified.\n\
         {returned} of {keepers} relays have returned their record of what the backup lacks. {next}"
    )
}
