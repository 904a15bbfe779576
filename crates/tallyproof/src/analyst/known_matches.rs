//! `monitor export`.

use std::io::{self, Write};
use std::path::Path;

use anyhow::Result;
use tallyproof_api::client::Client;
use tallyproof_api::monitor::Monitor;
use tallyproof_files as files;

use super::display;
use super::terminal::{harmless, with_progress};

/// `route` is the monitor's. A list of matches cannot show what the monitor has missed, so this also
/// says how its last check went.
pub fn export(client: &Client, route: &str, output: Option<&Path>) -> Result<()> {
    let monitor: Monitor = client.get(route)?.success()?.json()?;
    let csv = with_progress("Downloading", || client.get(&format!("{route}/export")))?.success()?;
    match output {
        Some(file) => files::write(file, &csv.body)?,
        None => io::stdout().write_all(&csv.body)?,
    }
    match &monitor.headline {
        Some(headline) => eprintln!("Last check: {}", harmless(headline)),
        None => eprintln!("Its question has not been checked yet, so any host may match."),
    }
    display::warnings(&monitor.warnings).iter().for_each(|line| anstream::eprintln!("{line}"));
    Ok(())
}
