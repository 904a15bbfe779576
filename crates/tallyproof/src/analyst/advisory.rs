//! `tallyproof advisory`: from an advisory about packages to the hosts that have them.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use tallyproof_api::client::Client;
use tallyproof_api::lists::{NamedList, NewFamily, NewList, Publication};
use tallyproof_daemon::cli::Connection;
use tallyproof_indicators::feed::{Claims, FeedLists, origin_named};
use tallyproof_question::list::{ListKind, Origin};

use super::ask;
use super::lists::{self, Asking};
use super::terminal::{harmless, print};

/// A question names its list up to four times.
const MAX_STEM_BYTES: usize = 40;
const MAX_DESCRIPTION_BYTES: usize = 200;

/// Find the hosts that have a library or a package that an advisory names
#[derive(Args)]
#[command(after_help = "Examples:
  tallyproof advisory check GHSA-jfh8-c2jp-5v3q.json
  tallyproof advisory check DSA-5724-1.json USN-6859-1.json --name regresshion
  tallyproof advisory check packages.csv --ecosystem npm")]
pub struct Advisory {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Subcommand)]
enum Action {
    /// Publish the files as one list, and ask which hosts are affected. It exits as `ask` does, but with 4
    /// in place of 0 if a part of the files could not be checked
    Check(Check),
}

#[derive(Args)]
struct Check {
    /// OSV records in JSON or YAML, or tables of names and versions. `-` is standard input
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// The list's name [default: advisory_ and the first file's name]
    #[arg(long)]
    name: Option<String>,
    /// Whose packages they are, where a table does not say: Maven, npm, PyPI, Go, or a release such
    /// as Debian:12 [default: anyone's]
    #[arg(long, value_parser = origin_named)]
    ecosystem: Option<Origin>,
    /// Leave out an entry that cannot be read, in place of refusing the file
    #[arg(long)]
    skip_damaged: bool,
    /// Print the entries, and publish nothing. It needs no fleet
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    asking: Asking,
}

impl Advisory {
    pub fn run(self) -> Result<ExitCode> {
        let Action::Check(check) = self.action;
        let (entries, is_whole) = check.read()?;
        if check.dry_run {
            print(entries.iter().map(|it| harmless(it)))?;
            return Ok(lists::code_if_whole(is_whole));
        }
        let (client, name) = (self.connection.client()?, check.name());
        let published = match check.publish(&client, &name, entries) {
            Ok(published) => published,
            Err(error) => return ask::refuse(&error, check.asking.json),
        };
        let code = check.asking.check(&client, &name, None, &published)?;
        Ok(if code == ExitCode::SUCCESS { lists::code_if_whole(is_whole) } else { code })
    }
}

impl Check {
    /// The entries, and whether nothing was left out.
    fn read(&self) -> Result<(Vec<String>, bool)> {
        let read =
            |it: &[u8]| FeedLists::of_packages(it, self.ecosystem.clone(), self.skip_damaged);
        let (mut all, mut is_whole) = (Claims::default(), true);
        for file in &self.files {
            let feed = lists::read_feed(file, read)?;
            is_whole &= !feed.lacks_part;
            all.extend(feed.claims);
        }
        let all = BTreeSet::from_iter(all.entries());
        ensure!(!all.is_empty(), "there is no package that hosts can look for");
        Ok((all.into_iter().collect(), is_whole))
    }

    fn name(&self) -> String {
        self.name.clone().unwrap_or_else(|| {
            let stem =
                self.files[0].file_stem().unwrap_or_default().to_string_lossy().to_lowercase();
            let plain = |it: char| if it.is_ascii_alphanumeric() { it } else { '_' };
            let others =
                Some(self.files.len() - 1).filter(|it| *it > 0).map(|it| format!("_and_{it}"));
            let stem = String::from_iter(stem.chars().take(MAX_STEM_BYTES).map(plain));
            format!("advisory_{stem}{}", others.unwrap_or_default())
        })
    }

    fn publish(
        &self,
        client: &Client,
        name: &str,
        entries: Vec<String>,
    ) -> Result<Vec<Publication>> {
        let files = self.files.iter().filter_map(|it| it.file_name()?.to_str());
        let mut description = format!("From {}", Vec::from_iter(files).join(", "));
        description.truncate(description.floor_char_boundary(MAX_DESCRIPTION_BYTES));
        let (kind, description) = (ListKind::Packages, Some(description));
        let list = NewList { kind, entries, description, owner: None, reading: None };
        let earlier = lists::family(client, name)?;
        let kept = earlier.iter().find(|it| it.list.kind == kind).map(|it| it.list.name.clone());
        let own = kept.unwrap_or_else(|| lists::new_name(name, kind, earlier.is_empty()));
        let new = NewFamily { lists: vec![NamedList { name: own, list }], adopt: false };
        let published = lists::publish(client, name, &new)?;
        published.iter().for_each(|it| eprintln!("{}", lists::published(it)));
        Ok(published)
    }
}
