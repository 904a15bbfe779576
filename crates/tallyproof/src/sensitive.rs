//! `sensitive`: the facts whose values only some may see.

use anyhow::Result;
use clap::{Args, Subcommand};
use serde::Deserialize;
use serde_json::json;
use tallyproof_daemon::cli::Connection;

use crate::arguments::escaped;

const PATH: &str = "/v1/sensitive-facts";

/// List and mark the facts whose values only some may see
///
/// It takes a token made with --sensitive to group by one, or to read such groups.
#[derive(Args)]
#[command(after_help = "Examples:
  tallyproof sensitive list
  tallyproof sensitive mark till.pin
  tallyproof sensitive mark 'osquery.*.password'")]
pub struct Sensitive {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Subcommand)]
enum Action {
    /// List the sensitive facts
    List {
        #[arg(long)]
        json: bool,
    },
    /// Mark a fact as sensitive, also in the answers that are already saved
    Mark {
        /// A fact's name and then any members, with dots between. * is any one member
        fact: String,
    },
    /// Let every reader see a fact's groups, also in the answers that are already saved
    Unmark { fact: String },
}

#[derive(Deserialize)]
struct Listed {
    facts: Vec<String>,
}

impl Sensitive {
    pub fn run(self) -> Result<()> {
        let client = self.connection.client()?;
        match self.action {
            Action::List { json } => {
                let Listed { facts } = client.get(PATH)?.success()?.json()?;
                match json {
                    true => println!("{}", json!({ "facts": facts })),
                    false => facts.iter().for_each(|fact| println!("{fact}")),
                }
            }
            Action::Mark { fact } => {
                client.put(&format!("{PATH}/{}", escaped(&fact)), &json!({}))?.success()?;
                println!("{fact} is sensitive");
            }
            Action::Unmark { fact } => {
                client.delete(&format!("{PATH}/{}", escaped(&fact)))?.success()?;
                println!("{fact} is no longer marked");
            }
        }
        Ok(())
    }
}
