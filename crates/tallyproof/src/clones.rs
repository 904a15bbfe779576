//! `tallyproof host clones`.

use anyhow::Result;
use clap::Args;
use jiff::Timestamp;
use tallyproof_api::client::Client;
use tallyproof_api::clones::{CloneList, Dismissed, ListedClone, Sign};

use crate::arguments::escaped;

#[derive(Args)]
pub struct Clones {
    /// First forget this host's open runs, and its clones that were unplugged. Any that runs will be back
    #[arg(long, value_name = "HOST")]
    dismiss: Option<String>,
    /// First forget every open run that is listed now, as after virtual machines have lost power
    #[arg(long, conflicts_with = "dismiss")]
    dismiss_open: bool,
    /// Dismiss only the open runs in this store
    #[arg(long, requires = "dismiss_open")]
    store: Option<String>,
    /// Dismiss only the open runs that were listed at this time or later, such as 2027-01-31T03:00:00Z
    #[arg(long, value_name = "TIME", requires = "dismiss_open")]
    since: Option<Timestamp>,
    /// One JSON object a line
    #[arg(long)]
    json: bool,
}

impl Clones {
    pub fn run(self, client: &Client) -> Result<()> {
        if let Some(host) = &self.dismiss {
            client.delete(&format!("/v1/clones/{}", escaped(host)))?.success()?;
        }
        if self.dismiss_open {
            let listed = list(client)?.clones.into_iter().filter(|it| it.sign == Sign::OpenRun);
            let until = listed.map(|it| it.since).max().unwrap_or_default();
            let mut path = format!("/v1/clones?until={until}");
            path.extend(self.since.map(|it| format!("&since={it}")));
            path.extend(self.store.as_ref().map(|it| format!("&store={}", escaped(it))));
            let Dismissed { hosts } = client.delete(&path)?.success()?.json()?;
            eprintln!("Hosts whose open runs were dismissed: {hosts}.");
        }
        let CloneList { clones, advice } = list(client)?;
        for clone in &clones {
            let ListedClone { host, store, machine, address, reason, since, .. } = clone;
            match self.json {
                true => println!("{}", serde_json::to_string(clone)?),
                false if clone.sign == Sign::OpenRun => println!(
                    "{host} in {store} started on {machine}, at {address}, at {since}: {reason}"
                ),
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

fn list(client: &Client) -> Result<CloneList> {
    client.get("/v1/clones")?.success()?.json()
}
