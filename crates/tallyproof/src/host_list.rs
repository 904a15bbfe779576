//! `tallyproof host list`.

use std::io::{self, BufWriter, Write};

use anyhow::Result;
use clap::Args;
use tallyproof_api::client::Client;
use tallyproof_api::hosts::{HostPage, HostState, ListedHost};

use crate::arguments::escaped;

#[derive(Args)]
pub struct HostList {
    /// Only the hosts in this state
    #[arg(long)]
    state: Option<HostState>,
    /// Only this store's hosts
    #[arg(long)]
    store: Option<String>,
    /// Only the hosts whose agents have this version, or `unknown`
    #[arg(long = "version", value_name = "VERSION")]
    agent_version: Option<String>,
    /// Stop after this many [default: all]
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    /// One JSON object a line
    #[arg(long)]
    json: bool,
}

impl HostList {
    pub fn run(self, client: &Client) -> Result<()> {
        let mut out = BufWriter::new(io::stdout().lock());
        let state = self.state.map(|state| format!("&state={}", state.name()));
        let store = self.store.as_ref().map(|store| format!("&store={}", escaped(store)));
        let version = self.agent_version.as_ref().map(|it| format!("&version={}", escaped(it)));
        let filter: String = state.into_iter().chain(store).chain(version).collect();
        let (limit, mut listed) = (self.limit.unwrap_or(usize::MAX), 0);
        let mut next = Some(0);
        while let Some(from) = next.filter(|_| listed < limit) {
            let path = format!("/v1/hosts?from={from}&limit={}{filter}", limit - listed);
            let page: HostPage = client.get(&path)?.success()?.json()?;
            for host in &page.hosts {
                if self.json {
                    writeln!(out, "{}", serde_json::to_string(host)?)?;
                } else {
                    if listed == 0 {
                        writeln!(
                            out,
                            "{}",
                            row(["HOST", "STORE", "STATE", "VERSION", "LAST HEARD", "OFF UNTIL"])
                        )?;
                    }
                    writeln!(out, "{}", describe(host))?;
                }
                listed += 1;
            }
            out.flush()?;
            next = page.next;
        }
        if !self.json {
            eprintln!("{listed} {}", if listed == 1 { "host" } else { "hosts" });
        }
        Ok(())
    }
}

fn describe(ListedHost { host, store, version, presence, .. }: &ListedHost) -> String {
    let heard = presence.last_heard_at.map_or("never".into(), |at| at.to_string());
    let until = presence.off_until.map_or_else(String::new, |at| at.to_string());
    let [host, store] = [host, store].map(|name| name.escape_debug().to_string());
    let version = version.as_deref().unwrap_or("unknown").escape_debug().to_string();
    row([&host, &store, &presence.state.name(), &version, &heard, &until])
}

fn row([host, store, state, version, heard, until]: [&str; 6]) -> String {
    format!("{host:<24} {store:<10} {state:<13} {version:<9} {heard:<21} {until}").trim_end().into()
}
