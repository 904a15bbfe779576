//! `tallyproof store import`, `store export` and `host rollout`.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use tallyproof_api::client::Client;
use tallyproof_api::rollout::{BuildCount, Imported, Rollout, StoreImport, StoreStage};

const STORES_SHOWN: usize = 20;

/// Replace the list of stores and subnets, from which a host's store is worked out
#[derive(Args)]
#[command(after_help = "The file has a line for each store. `region` and `hosts` are optional:
  store,region,subnets,hosts
  s0017,west,10.0.17.0/24 192.0.2.17,190")]
pub struct Import {
    /// A CSV file, with commas, semicolons or tabs
    file: PathBuf,
    /// Check the list, and change nothing
    #[arg(long)]
    dry_run: bool,
}

/// Show how far enrolment has come, and the agents' versions and platforms
#[derive(Args)]
pub struct ShowRollout {
    /// List every store, and not just the first that lack hosts
    #[arg(long)]
    all: bool,
    #[arg(long)]
    json: bool,
}

impl Import {
    pub fn run(self, client: &Client) -> Result<()> {
        let (Self { file, dry_run }, name) = (&self, self.file.display());
        let csv = tallyproof_files::read_text(file)?;
        let reply = client.put("/v1/store-list", &StoreImport { csv, dry_run: *dry_run })?;
        let imported: Imported = reply.success().with_context(|| name.to_string())?.json()?;
        println!("{imported}{}", if *dry_run { " (not imported)" } else { "" });
        Ok(())
    }
}

pub fn export(client: &Client) -> Result<()> {
    print(&client.get("/v1/store-list")?.success()?.body)
}

impl ShowRollout {
    pub fn run(self, client: &Client) -> Result<()> {
        let rollout: Rollout = client.get("/v1/rollout")?.success()?.json()?;
        let text = if self.json { serde_json::to_string(&rollout)? } else { self.table(rollout) };
        print((text + "\n").as_bytes())
    }

    fn table(&self, Rollout { summary, builds, mut stores, .. }: Rollout) -> String {
        let mut lines = vec![summary, format!("\n{:>8}  {:<12} PLATFORM", "HOSTS", "VERSION")];
        for BuildCount { version, platform, hosts } in builds {
            let version = version.as_deref().unwrap_or("not reported");
            lines.push(format!("{hosts:>8}  {version:<12} {}", platform.unwrap_or_default()));
        }
        let has_list = stores.iter().any(|it| it.state != StoreStage::Unlisted);
        stores.retain(|it| self.all || (has_list && it.state != StoreStage::Complete));
        if !stores.is_empty() {
            lines.push(format!("\n{:>8}  {:<12} STORE", "ENROLLED", "EXPECTED"));
        }
        let shown = if self.all { stores.len() } else { STORES_SHOWN };
        for store in stores.iter().take(shown) {
            let expected = match store.state {
                StoreStage::Unlisted => "not listed".into(),
                _ => store.expected.map_or("some".into(), |it| it.to_string()),
            };
            lines.push(format!("{:>8}  {expected:<12} {}", store.enrolled, store.name));
        }
        if stores.len() > shown {
            lines.push(format!("and {} more, which --all lists", stores.len() - shown));
        }
        lines.join("\n")
    }
}

fn print(text: &[u8]) -> Result<()> {
    Ok(io::stdout().write_all(text)?)
}
