//! `tallyproof store holiday`.

use anyhow::Result;
use clap::{ArgGroup, Args, Subcommand};
use jiff::{SignedDuration, Timestamp};
use tallyproof_api::client::Client;
use tallyproof_api::holidays::{Holiday, Holidays};

use crate::arguments::{escaped, seconds};

/// Say when stores are closed although they are usually open
///
/// A store that does not open when it usually does counts as unheard, since a relay may be keeping it
/// from saying that it has.
#[derive(Args)]
#[command(after_help = "Examples:
  tallyproof store holiday set christmas --all --from 2027-12-25T00:00-05:00 --for 1d
  tallyproof store holiday set snow --stores s0017,s0018 --for 12h")]
pub struct HolidayCommand {
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// List the holidays, and the stores that should have opened by now
    List,
    /// Add or replace a holiday. Say only what you know by other means
    #[command(group(ArgGroup::new("places").required(true).multiple(true)))]
    Set {
        name: String,
        #[arg(long, group = "places", value_delimiter = ',')]
        stores: Vec<String>,
        #[arg(long, group = "places", value_delimiter = ',')]
        regions: Vec<String>,
        /// Every store
        #[arg(long, group = "places", conflicts_with_all = ["stores", "regions"])]
        all: bool,
        /// When it starts, with an offset from UTC, such as 2027-12-25T00:00-05:00 [default: now]
        #[arg(long, value_name = "TIME")]
        from: Option<Timestamp>,
        /// How long it lasts, such as 1d
        #[arg(long = "for", value_parser = seconds, value_name = "TIME")]
        length_s: u32,
    },
    /// Cancel a holiday
    Cancel { name: String },
}

impl HolidayCommand {
    pub fn run(self, client: &Client) -> Result<()> {
        let path = |name: &str| format!("/v1/holidays/{}", escaped(name));
        match self.action {
            Action::List => {}
            Action::Set { name, stores, regions, all: _, from, length_s } => {
                let from =
                    from.map_or_else(|| Timestamp::from_second(Timestamp::now().as_second()), Ok)?;
                let until = from.checked_add(SignedDuration::from_secs(length_s.into()))?;
                client.put(&path(&name), &Holiday { stores, regions, from, until })?.success()?;
            }
            Action::Cancel { name } => _ = client.delete(&path(&name))?.success()?,
        }
        let Holidays { holidays, overdue, .. } = client.get("/v1/holidays")?.success()?.json()?;
        if holidays.is_empty() {
            println!("There is no holiday.");
        }
        for (name, Holiday { stores, regions, from, until }) in holidays {
            let places = Some([regions, stores].concat().join(" ")).filter(|it| !it.is_empty());
            let places = places.as_deref().unwrap_or("every store");
            println!(
                "{:<16} {from} to {until}  {}",
                name.escape_debug().to_string(),
                places.escape_debug()
            );
        }
        if !overdue.is_empty() {
            println!(
                "\nThese should have opened, and are unheard: {}",
                overdue.join(" ").escape_debug()
            );
        }
        Ok(())
    }
}
