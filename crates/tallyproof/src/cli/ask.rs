use std::io::{Write, stdout};
use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use serde_json::json;
use tallyproof_sketch::{Answer, Status};

use super::Connection;
use crate::client::Reply;

const HOSTS_SHOWN: usize = 10;

/// Ask the fleet a question
///
/// Exits with 0 if the answer is verified and saved, 3 if it is suspect, 4 if it is incomplete, 5
/// if the question was refused or no querier replied, and 6 if it is verified but not saved.
#[derive(Args)]
#[command(after_help = r#"Example:
  tallyproof ask 'patch == "7.2" && "CVE-2026-31337" in signatures'"#)]
pub struct Ask {
    /// A CEL expression over one host's facts and labels
    expression: String,
    /// Print the answer as the API gave it
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Ask {
    pub fn run(self) -> Result<ExitCode> {
        let reply = self.connection.client()?.ask(&self.expression).unwrap_or_else(|error| {
            let refusal = json!({ "status": "refused", "reason": format!("{error:#}") });
            Reply { status: 503, body: refusal.to_string().into() }
        });
        if self.json {
            stdout().write_all(&[&reply.body[..], b"\n"].concat())?;
        }
        let answer: Answer = match reply.success() {
            Ok(reply) => reply.json()?,
            Err(reason) => {
                eprintln!("refused: {reason}");
                return Ok(ExitCode::from(5));
            }
        };
        if !self.json {
            print(&answer);
            println!("{} {}", if answer.saved { "saved as" } else { "NOT SAVED:" }, answer.id);
        }
        Ok(ExitCode::from(match answer.status {
            Status::Verified if answer.saved => 0,
            Status::Verified => 6,
            Status::Suspect => 3,
            Status::Incomplete => 4,
            Status::Refused => 5,
        }))
    }
}

pub fn print(answer: &Answer) {
    let status = format!("{:?}", answer.status).to_lowercase();
    let registered = answer.registered;
    match (answer.count, answer.interval) {
        (Some(count), Some([low, high])) if !answer.exact => {
            println!("{status}: about {count} of {registered} hosts match ({low} to {high})");
        }
        (Some(count), _) => println!("{status}: {count} of {registered} hosts match"),
        (None, _) => println!("{status}: no count"),
    }
    answer.reason.iter().for_each(|reason| println!("{reason}"));
    answer.hosts.iter().take(HOSTS_SHOWN).for_each(|host| println!("  {}", host.escape_debug()));
    for named in &answer.named_relays {
        let proven = if named.proven { "proven" } else { "unproven" };
        println!("relay {}: {:?}, {proven}", named.relay.escape_debug(), named.offence);
    }
}
