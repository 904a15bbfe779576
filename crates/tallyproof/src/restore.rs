//! `tallyproof restore`: finishing a restore that the queriers could not finish by themselves.

use anyhow::Result;
use clap::{Args, Subcommand};
use tallyproof_api::restore::{AWAITS_A_KEEPER, RestoreStatus, Stage, TurnedAway, Unfinished};
use tallyproof_daemon::cli::Connection;

const PATH: &str = "/v1/restore";

/// See or confirm that the fleet is whole, after `ledger restore`
#[derive(Args)]
pub struct Restore {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Subcommand)]
enum Action {
    /// Say whether the ledger may still lack what was done since the backup
    Status,
    /// Give your word that it does not. First revoke again what was revoked since the backup
    Confirm,
}

impl Restore {
    pub fn run(self) -> Result<()> {
        let client = self.connection.client()?;
        if let Action::Confirm = self.action {
            client.until_done(|client| client.delete(PATH))?;
        }
        let RestoreStatus { unfinished, awaits_a_keeper, turned_away } =
            client.until_done(|client| client.get(PATH))?.json()?;
        let otherwise = if awaits_a_keeper { AWAITS_A_KEEPER } else { "No restore is unfinished." };
        println!("{}", unfinished.map_or(otherwise.into(), describe));
        if !turned_away.is_empty() {
            println!("\nThese hosts have called, and are not in the registry:");
            for TurnedAway { host, key } in turned_away {
                println!("  {}  {}", key.escape_debug(), host.escape_debug());
            }
        }
        Ok(())
    }
}

fn describe(
    Unfinished { since, stage, keepers, returned, tokens_known, may_be_stale, lost }: Unfinished,
) -> String {
    let lacking = match may_be_stale {
        true => {
            "They have all restarted, or lost touch before the ledger was lost, so they may lack its \
             last changes. Only the first admin token works."
        }
        false => "That is too few, so only the first admin token works.",
    };
    let mut next = match stage {
        Stage::Unconfirmed if tokens_known => "The tokens are as they were.".into(),
        Stage::Unconfirmed => format!(
            "{lacking}\nStart any relays that are down. Failing that, revoke again whatever was \
             revoked since the backup, mark again the facts that were made sensitive, check `ledger retention`, and run \
             `tallyproof restore confirm`. A host that enrolled \
             since the backup is then outside every answer until it calls."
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
