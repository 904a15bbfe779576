//! `tallyproof host clones`.

use anyhow::Result;
use clap::Args;
use tallyproof_api::client::Client;
use tallyproof_api::clones::{CloneList, ListedClone};

use crate::arguments::escaped;

#[derive(Args)]
pub struct Clones {
    /// First forget this host's clones, which have been unplugged. Any that runs will be back
    #[arg(long, value_name = "HOST")]
    dismiss: Option<String>,
    /// One JSON object a line
    #[arg(long)]
    json: bool,
}

impl Clones {
    pub fn run(self, client: &Client) -> Result<()> {
        if let Some(host) = &self.dismiss {
            client.delete(&format!("/v1/clones/{}", escaped(host)))?.success()?;
        }
        let CloneList { clones, advice } = client.get("/v1/clones")?.success()?.json()?;
        for clone in &clones {
            let ListedClone { host, store, machine, address, reason, since, .. } = clone;
            match self.json {
                true => println!("{}", serde_json::to_string(clone)?),
                false => println!(
                    "{host} in {store} has a clone on {machine}, at {address}, since {since}: {reason}"
                ),
            }
        }
        if !self.json {
            eprintln!("{}", if clones.is_empty() { "No clones are running." } else { &advice });
        }
        Ok(())
    }
}
