//! `tallyproof keys`: showing and rotating the fleet's keys.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use clap::{Args, Subcommand};
use serde_json::json;
use tallyproof_api::client::Client;
use tallyproof_api::keys::{KeyState, KeyStatus, RotationBegun};
use tallyproof_daemon::cli::Connection;
use tallyproof_registry::{Bytes, PublicKey, SecretKey};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// How long to wait for the queriers to come back, or for an earlier rotation to finish.
const TIMEOUT: Duration = Duration::from_secs(90);

/// Show or rotate the fleet key and the question secret
#[derive(Args)]
#[command(after_help = "Examples:
  tallyproof keys
  tallyproof host revoke s0017-pos-04 && tallyproof keys rotate")]
pub struct Keys {
    #[command(subcommand)]
    action: Option<Action>,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Subcommand)]
enum Action {
    /// Replace the fleet key and the question secret, while questions continue. Returns once the
    /// old keys are refused
    Rotate {
        /// Return at once. The queriers finish the rotation either way
        #[arg(long)]
        no_wait: bool,
        /// Switch when the time for fetching the new keys is up, even if some hosts still lack them
        #[arg(long)]
        force: bool,
    },
    /// Print a new key for the queriers' `querier_key_file`
    Generate,
}

impl Keys {
    pub fn run(self) -> Result<()> {
        if let Some(Action::Generate) = self.action {
            println!("{}", Bytes(SecretKey::generate().seed()));
            return Ok(());
        }
        let client = self.connection.client()?;
        if let Some(Action::Rotate { no_wait, force }) = self.action {
            let key = begin(&client, force)?;
            if !no_wait {
                follow(&client, key)?;
            }
        }
        let status = fetch(&client)?;
        match self.json {
            true => println!("{}", serde_json::to_string_pretty(&status)?),
            false => print(&status),
        }
        Ok(())
    }
}

fn begin(client: &Client, force: bool) -> Result<PublicKey> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let reply = client.post("/v1/keys/rotations", &json!({ "force": force }))?;
        if reply.status != 409 || Instant::now() > deadline {
            return Ok(reply.success()?.json::<RotationBegun>()?.staged_key);
        }
        sleep(LOOK_EVERY);
    }
}

fn follow(client: &Client, key: PublicKey) -> Result<()> {
    let (mut said, mut seen_at) = (String::new(), Instant::now());
    loop {
        // A querier that lags may not know of the key yet.
        match fetch(client) {
            Ok(status) if status.fleet_key == key && status.state != KeyState::Switching => {
                return Ok(());
            }
            Ok(status) if status.fleet_key == key || status.staged_key == Some(key) => {
                seen_at = Instant::now();
                let activity = activity(&status);
                if activity != said {
                    eprintln!("{activity}");
                    said = activity;
                }
            }
            _ if seen_at.elapsed() < TIMEOUT => {}
            Ok(_) => bail!("another rotation has taken this one's place: see `tallyproof keys`"),
            Err(error) => return Err(error.context("the rotation goes on once the queriers can")),
        }
        sleep(LOOK_EVERY);
    }
}

fn fetch(client: &Client) -> Result<KeyStatus> {
    client.get("/v1/keys")?.success()?.json()
}

fn print(status: &KeyStatus) {
    println!("Fleet key {}", status.fleet_key.0);
    match status.since {
        Some(since) => println!("In force since {since}, as rotation {}.", status.rotations),
        None => println!("It has never been rotated."),
    }
    if status.state != KeyState::Settled {
        println!("{}", activity(status));
    }
    match status.revoked_with_secret {
        0 if status.rotation_due.is_some() => {
            println!("A barred host may be able to read questions.")
        }
        0 => println!("No revoked host can read questions."),
        hosts => println!("Revoked hosts that can read questions until the next rotation: {hosts}"),
    }
    if let Some(due) = status.rotation_due {
        println!(
            "The queriers will begin a rotation about a minute after {due}. To begin now, run \
             `tallyproof keys rotate`."
        );
    }
    if !status.turned_away.is_empty() {
        println!(
            "These hosts ask to come back, and the registry lacks them: {}. They are not asked. Run \
             `tallyproof host readmit` for each that is yours, and revoke the rest.",
            status.turned_away.join(", ")
        );
    }
}

fn activity(status: &KeyStatus) -> String {
    let Some(progress) = &status.progress else {
        return match status.state {
            KeyState::Distributing => "Handing out the new keys.".into(),
            _ => "Switching to the new keys, and retiring the old ones.".into(),
        };
    };
    let (ready, heard) = (progress.ready, progress.ready + progress.lacking);
    let mut line = format!("{ready} of {heard} running hosts have the new keys.");
    if progress.overdue && progress.lacking > 0 {
        let hosts = progress.lacking_hosts.join(" ");
        line += &format!(
            " The rest are overdue, among them: {}. See that they can reach the queriers, or \
             revoke them, or rotate again with --force.",
            hosts.escape_debug()
        );
    }
    line
}
