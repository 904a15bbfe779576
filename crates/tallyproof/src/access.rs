//! An admin's commands for tokens, sessions and the audit log.

use anyhow::Result;
use clap::{Args, Subcommand};
use serde_json::{Value, json};
use tallyproof_api::client::Client;
use tallyproof_api::token::{self, Limits, Role};
use tallyproof_daemon::cli::Connection;

use crate::arguments::{escaped, seconds};

/// Create, list, rotate and revoke tokens
#[derive(Args)]
#[command(after_help = "Examples:
  tallyproof token create ann --role analyst
  tallyproof token create rollout --role agent --expires-in 7d
  tallyproof token create pilot --role agent --stores s0017,s0018 --max-uses 400
  tallyproof token rotate ann --overlap 1h")]
pub struct Token {
    #[command(subcommand)]
    action: TokenAction,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Subcommand)]
enum TokenAction {
    /// Print a new token. It cannot be shown again
    Create {
        /// The token's name, as shown in answers and the audit log
        name: String,
        #[arg(long)]
        role: Role,
        /// Let it search and group by sensitive facts, and read such groups. An admin always may
        #[arg(long)]
        sensitive: bool,
        /// How long the token is valid, such as 12h or 90d [default: forever]
        #[arg(long, value_parser = seconds, value_name = "TIME")]
        expires_in: Option<u32>,
        #[command(flatten)]
        limits: Limits,
    },
    /// List all tokens, including revoked and expired ones
    List {
        #[arg(long)]
        json: bool,
    },
    /// Print a new secret for a token. Its name and role stay
    Rotate {
        name: String,
        /// How long the old secret still works [default: not at all, or 5m if it is your own]
        #[arg(long, value_parser = seconds, value_name = "TIME")]
        overlap: Option<u32>,
        /// How long the token is valid from now, such as 12h or 90d [default: unchanged]
        #[arg(long, value_parser = seconds, value_name = "TIME")]
        expires_in: Option<u32>,
    },
    /// Stop a token from working
    Revoke {
        name: String,
        #[command(flatten)]
        choice: Choice,
    },
}

#[derive(Args)]
struct Choice {
    /// What becomes of the tokens and webhooks that this admin made. Needed if any still works
    #[arg(long)]
    made: Option<token::Made>,
}

impl Choice {
    fn query(&self) -> &'static str {
        match self.made {
            Some(token::Made::Keep) => "?made=keep",
            Some(token::Made::End) => "?made=end",
            None => "",
        }
    }
}

/// List and end the sessions of people who have signed on
#[derive(Args)]
#[command(after_help = "Examples:
  tallyproof session list
  tallyproof session end ann@example.com")]
pub struct Session {
    #[command(subcommand)]
    action: SessionAction,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Subcommand)]
enum SessionAction {
    /// List active sessions, newest first
    List {
        #[arg(long)]
        json: bool,
    },
    /// Sign a person out everywhere
    End {
        name: String,
        #[command(flatten)]
        choice: Choice,
    },
}

/// Print the audit log, newest first
#[derive(Args)]
pub struct Audit {
    #[arg(long, default_value_t = 100)]
    limit: usize,
    /// Print one JSON object a line
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Token {
    pub fn run(self) -> Result<()> {
        let client = self.connection.client()?;
        match self.action {
            TokenAction::Create { name, role, sensitive, expires_in, limits } => {
                let new = json!({
                    "name": name, "role": role, "sensitive": sensitive, "expires_in_s": expires_in,
                    "limits": limits,
                });
                let created: Value = client.post("/v1/tokens", &new)?.success()?.json()?;
                println!("{}", text(&created["token"]));
            }
            TokenAction::List { json } => list(&client, "tokens", json)?,
            TokenAction::Rotate { name, overlap, expires_in } => {
                let path = format!("/v1/tokens/{}/rotate", escaped(&name));
                let body = json!({ "overlap_s": overlap.unwrap_or(0), "expires_in_s": expires_in });
                let rotated: Value = client.post(&path, &body)?.success()?.json()?;
                println!("{}", text(&rotated["token"]));
                eprintln!("the old secret works until {}", text(&rotated["old_expires_at"]));
            }
            TokenAction::Revoke { name, choice } => {
                let path = format!("/v1/tokens/{}{}", escaped(&name), choice.query());
                client.delete(&path)?.success()?;
                println!("revoked {name}");
            }
        }
        Ok(())
    }
}

impl Session {
    pub fn run(self) -> Result<()> {
        let client = self.connection.client()?;
        match self.action {
            SessionAction::List { json } => list(&client, "sessions", json)?,
            SessionAction::End { name, choice } => {
                let path = format!("/v1/sessions/{}{}", escaped(&name), choice.query());
                client.delete(&path)?.success()?;
                println!("signed out {name}");
            }
        }
        Ok(())
    }
}

impl Audit {
    pub fn run(self) -> Result<()> {
        let client = self.connection.client()?;
        let (mut left, mut before) = (self.limit, String::new());
        while left > 0 {
            let page = client.get(&format!("/v1/audit?limit={left}{before}"))?;
            let page: Value = page.success()?.json()?;
            for entry in page["entries"].as_array().into_iter().flatten().take(left) {
                left -= 1;
                let [at, by, action, subject] =
                    ["at", "by", "action", "subject"].map(|field| text(&entry[field]));
                if self.json {
                    println!("{entry}");
                } else {
                    println!("{at}  {by:<16} {action:<18} {subject}");
                }
            }
            let Some(next) = page["next"].as_str() else { break };
            before = format!("&before={}", escaped(next));
        }
        Ok(())
    }
}

/// `kind` is "tokens" or "sessions".
fn list(client: &Client, kind: &str, json: bool) -> Result<()> {
    let mut listed: Value = client.get(&format!("/v1/{kind}"))?.success()?.json()?;
    if json {
        println!("{listed}");
    } else {
        let tokens: Vec<_> = serde_json::from_value(listed[kind].take())?;
        tokens.iter().for_each(print_token);
    }
    Ok(())
}

fn print_token(token: &token::Token) {
    let state = match (token.revoked_at, token.expires_at) {
        (Some(at), _) => format!("revoked {at}"),
        (None, Some(at)) if token.has_expired() => format!("expired {at}"),
        (None, Some(at)) => format!("expires {at}"),
        (None, None) => "active".into(),
    };
    let rotated = token.rotated_at.map(|at| format!(", rotated {at}")).unwrap_or_default();
    let uses = token.uses.map(|uses| format!(", uses {uses}")).unwrap_or_default();
    println!("{:<24} {:<18} {state}{rotated}{uses}", token.name, token.rights());
}

fn text(value: &Value) -> String {
    value.as_str().unwrap_or_default().escape_debug().to_string()
}
