//! A page for an auditor, which carries the evidence for all that it shows.
//!
//! The page is a function of its [`bundle`] alone. So it is verified by checking the bundle, drawing
//! the page again and comparing the two.

mod bundle;
mod checked;
mod gather;
mod page;
#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use clap::Args;
use tallyproof_api::explain;
use tallyproof_daemon::cli::Connection;
use tallyproof_files as files;
use tallyproof_registry::Bytes;

use self::bundle::Bundle;
use self::checked::Checked;
use self::gather::Choice;
use super::display;
use super::terminal::{BOLD, DIM, PLAIN, harmless, print, table, with_progress, wrap};

/// Write saved answers and hunts as one page, with their evidence
///
/// The page needs no network and no knowledge of Tallyproof, and can be printed. `tallyproof verify`
/// checks it offline.
#[derive(Args)]
#[command(after_help = "Examples:
  tallyproof report ID ID --hunt aa27 --output report.html
  tallyproof report --search CVE-2026 --latest --output report.html
  tallyproof verify report.html --fleet-key HEX")]
pub struct Report {
    #[command(flatten)]
    choice: Choice,
    /// The HTML file to write
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    connection: Connection,
}

impl Report {
    pub fn run(self) -> Result<()> {
        let client = self.connection.client()?;
        let bundle = with_progress("Downloading", || self.choice.gather(&client))?;
        let checked = with_progress("Checking", || Checked::new(bundle, None))?;
        write(&self.output, &checked)?;
        let hunts = checked.hunts.iter().filter(|it| it.statement.findings.is_none());
        let hunts = hunts.map(|it| format!("the values of {}", it.statement.hunt.summary.name));
        for what in checked.bundle.left_out.iter().map(|id| format!("answer {id}")).chain(hunts) {
            eprintln!("Left out as sensitive: {}. See --sensitive.", harmless(&what));
        }
        Ok(print([
            format!("Wrote {}: {}.", self.output.display(), checked.contents()),
            format!("Give its reader the fleet key by another way: {}", checked.first_key),
        ])?)
    }
}

/// Only its owner may read the file, as it names the fleet's weak hosts.
pub fn write(file: &Path, checked: &Checked) -> Result<()> {
    files::write_secret(file, page::draw(checked)?.as_bytes())
}

/// Says nothing about what the page shows.
pub fn check_evidence(page: &str, fleet_key: Option<Bytes<32>>) -> Result<Checked> {
    Checked::new(Bundle::in_page(page)?, fleet_key)
}

pub fn check_page(page: &str, fleet_key: Option<Bytes<32>>) -> Result<Checked> {
    let checked = check_evidence(page, fleet_key)?;
    let drawn = page::draw(&checked)?;
    // Line by line, since mail and version control change line endings.
    let [given, drawn] = [page, &drawn].map(|it| it.trim_ascii_end().lines());
    if given.clone().ne(drawn.clone()) {
        let line = given.zip(drawn).take_while(|(given, drawn)| given == drawn).count() + 1;
        bail!(
            "line {line} is not what the evidence gives. The page was edited, saved again by a \
             browser, or made by a release other than {}. `--redraw FILE` writes the page that its \
             evidence supports",
            page::RELEASE
        );
    }
    Ok(checked)
}

/// What a report says, for a terminal.
pub fn lines(checked: &Checked) -> Vec<String> {
    let answers = checked.answers.iter().map(|it| {
        let status = (display::tone(&it.answer), explain::listed_status(&it.answer));
        [status, (BOLD, page::finding(it)), (DIM, explain::question(&it.answer))]
    });
    let hunts = checked.hunts.iter().map(|it| &it.statement.hunt).map(|it| {
        let name = format!("hunt {}", it.summary.name);
        [(PLAIN, name), (BOLD, it.headline.clone()), (DIM, it.summary.expression.clone())]
    });
    let rows = table(&Vec::from_iter(answers.chain(hunts)));
    [wrap("", page::UNSIGNED.split(' ')), vec![String::new()], rows].concat()
}
