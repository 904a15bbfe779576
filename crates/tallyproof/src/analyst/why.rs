//! `tallyproof host why`: the cause of a question's failure on one host.

use anyhow::{Result, anyhow};
use clap::Args;
use tallyproof_api::client::Client;
use tallyproof_api::why::{AskWhy, Why};
use tallyproof_question::Question;

use super::terminal::{harmless, print, print_json, with_progress, wrap};
use crate::arguments::{escaped, seconds};

/// Ask a host why a question fails on it
#[derive(Args)]
#[command(after_help = r#"Example:
  tallyproof host why s7-pos-04 'osquery.users.exists(row, row.name == "root")'"#)]
pub struct HostWhy {
    host: String,
    #[arg(value_name = "QUESTION", allow_hyphen_values = true)]
    expression: String,
    /// How far back `seen` goes, such as 12h or 7d
    #[arg(long, value_name = "TIME", value_parser = seconds)]
    since: Option<u32>,
    #[arg(long)]
    json: bool,
}

impl HostWhy {
    pub fn run(self, client: &Client) -> Result<()> {
        let Self { host, expression, since: since_s, json } = self;
        Question::compile(&expression).map_err(|it| anyhow!("{it}\n{}", it.caret(&expression)))?;
        let route = format!("/v1/hosts/{}/why", escaped(&host));
        let ask = || client.post(&route, &AskWhy { expression, since_s })?.success();
        let reply = with_progress("Asking the host", ask)?;
        if json {
            return Ok(print_json(&reply.body)?);
        }
        Ok(print(wrap("", harmless(&reply.json::<Why>()?.sentence).split(' ')))?)
    }
}
