//! Reading what was saved: the verbs of `answer`.

use std::collections::HashSet;
use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, ValueEnum};
use jiff::civil::{self, Date, Time};
use jiff::{Timestamp, tz::TimeZone};
use serde::Deserialize;
use serde_json::value::RawValue;
use tallyproof_api::client::Client;
use tallyproof_api::explain;
use tallyproof_api::explain::options_in;
use tallyproof_api::figures::percent;
use tallyproof_daemon::cli::Connection;
use tallyproof_files as files;
use tallyproof_sketch::{Answer, HostState};

use super::export::Export;
use super::terminal::{
    BOLD, DIM, PLAIN, harmless, heading, local_time, paint, print, print_json, table, with_progress,
};
use super::{display, late};
use crate::arguments::escaped;

/// Search saved answers, newest first
#[derive(Args)]
#[command(after_help = "Examples:
  tallyproof answer list
  tallyproof answer list CVE-2026 --by ann --status suspect")]
pub struct History {
    /// Words to find in the expression, ignoring case, or the start of an ID, or a day such
    /// as 2027-01-31
    text: Option<String>,
    #[command(flatten)]
    filter: Filter,
    /// How many to list at most
    #[arg(long, short = 'n', value_name = "N", default_value_t = 20)]
    limit: usize,
    /// Print each answer as it was saved, one to a line
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Args)]
pub struct Filter {
    /// Only the latest answer to each question, period and grouping
    #[arg(long)]
    latest: bool,
    /// Only questions asked with the token of this name
    #[arg(long, value_name = "NAME")]
    by: Option<String>,
    /// Only answers with this status
    #[arg(long, value_parser = ["verified", "suspect", "incomplete"])]
    status: Option<String>,
}

/// Show a saved answer
#[derive(Args)]
#[command(after_help = "Examples:
  tallyproof answer show ID --all
  tallyproof answer show ID --hosts unheard > to-chase.txt
  tallyproof answer show ID --export hosts.csv")]
pub struct Show {
    /// The answer's ID, from `ask` or `answer list`
    id: String,
    /// List every host, store and relay that the answer names
    #[arg(long)]
    all: bool,
    /// Print only the names of all hosts in this state, one to a line
    #[arg(long, value_name = "STATE", conflicts_with = "all")]
    hosts: Option<Hosts>,
    /// Write the hosts chosen by --hosts, or else all of the answer's hosts, to a .csv or .jsonl
    /// file
    #[arg(long, value_name = "FILE", value_parser = Export::parse, conflicts_with_all = ["all", "json"])]
    export: Option<Export>,
    /// Also print the hosts that answered late, which may take 15 s if the answer is new. With
    /// --json, their record is a second line
    #[arg(long, conflicts_with_all = ["hosts", "export"])]
    settle: bool,
    /// Print the answer as it was saved, or the list of hosts as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Clone, Copy, ValueEnum)]
enum Hosts {
    /// They match
    Matched,
    /// The question failed on them
    Failed,
    /// They had given notice that they were off
    #[value(alias = "switched_off")]
    SwitchedOff,
    /// They had expired, and were not heard
    Dormant,
    /// They were asked, were not heard, and gave no notice
    Unheard,
    /// They are unheard, and have for long been neither heard nor checked in
    Away,
    /// They are unheard, and have checked in since they fell silent
    #[value(alias = "cut_off")]
    CutOff,
    /// Their receipt says that they match, and their witness never arrived
    Withheld,
}

/// Download a saved answer's evidence, as JSON
#[derive(Args)]
#[command(after_help = "Example:
  tallyproof answer evidence ID --output evidence.json --extract fleet.json
  tallyproof verify evidence.json --fleet fleet.json")]
pub struct Evidence {
    /// The answer's ID, from `ask` or `answer list`
    id: String,
    /// Write the evidence to this file instead of printing it
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Also download the part of the signed registry that `verify` needs for this answer, to this file
    #[arg(long, value_name = "FILE")]
    extract: Option<PathBuf>,
    /// Also download the whole signed registry, which checks earlier answers too, to this file
    #[arg(long, value_name = "FILE")]
    fleet: Option<PathBuf>,
    /// Also download the signed record of the hosts that answered late, to this file
    #[arg(long, value_name = "FILE")]
    late: Option<PathBuf>,
    /// Changes nothing, since evidence is always JSON
    #[arg(long, hide = true)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

impl History {
    pub fn run(self) -> Result<()> {
        let client = self.connection.client()?;
        let search = || self.filter.search(&client, self.text.as_deref(), self.limit);
        let found = with_progress("Searching", search)?;
        if self.json {
            return Ok(found.iter().try_for_each(|answer| print_json(answer.get().as_bytes()))?);
        }
        if found.is_empty() {
            eprintln!("No saved answer fits.");
            return Ok(());
        }
        let titles =
            ["ID", "ASKED", "BY", "STATUS", "MATCHED", "UNHEARD", "OFF", "FAILED", "QUESTION"];
        let mut rows = vec![heading(titles)];
        for answer in found {
            let answer: Answer = serde_json::from_str(answer.get())?;
            rows.push([
                (DIM, answer.id.to_string()),
                (PLAIN, local_time(&answer.asked_at, "%F %R")),
                (PLAIN, answer.asked_by.clone().unwrap_or_default()),
                (display::tone(&answer), explain::listed_status(&answer)),
                (BOLD, format!("{:>7}", explain::figure(&answer))),
                (PLAIN, format!("{:>7}", percent(answer.silent_share))),
                (PLAIN, format!("{:>6}", percent(explain::switched_off_share(&answer)))),
                (PLAIN, format!("{:>6}", percent(answer.error_share))),
                (PLAIN, explain::question(&answer)),
            ]);
        }
        Ok(print(table(&rows))?)
    }
}

impl Filter {
    /// Saved answers, newest first.
    pub fn search(
        &self,
        client: &Client,
        text: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Box<RawValue>>> {
        #[derive(Deserialize)]
        struct Page {
            answers: Vec<Box<RawValue>>,
            next: Option<u64>,
        }

        #[derive(Deserialize)]
        struct Asked {
            #[serde(rename = "where")]
            expression: String,
        }

        let mut questions = HashSet::new();
        let offset_min = utc_offset_min(text.unwrap_or_default(), TimeZone::system());
        let [text, by, status] = [text, self.by.as_deref(), self.status.as_deref()]
            .map(|filter| escaped(filter.unwrap_or_default()));
        let search = format!("/v1/queries?text={text}&asked_by={by}&status={status}");
        let search = format!("{search}&utc_offset_min={offset_min}");
        let search = if self.latest { search + "&per_question=1&by_options=true" } else { search };
        let (mut found, mut next) = (Vec::new(), Some(u64::MAX));
        while let Some(before) = next.filter(|_| found.len() < limit) {
            let path = format!("{search}&before={before}&limit={}", limit - found.len());
            let page: Page = client.get(&path)?.success()?.json()?;
            for answer in page.answers {
                let Asked { expression } = serde_json::from_str(answer.get())?;
                let question = (expression, options_in(answer.get().as_bytes()));
                found.extend((questions.insert(question) || !self.latest).then_some(answer));
            }
            next = page.next;
        }
        Ok(found)
    }
}

/// The offset at the day and time that a search names, since the clocks may have changed since.
fn utc_offset_min(text: &str, zone: TimeZone) -> i32 {
    let words = || text.split_whitespace();
    let time = words().filter(|it| it.contains(':')).find_map(|it| it.parse::<Time>().ok());
    let named = words().find_map(|it| it.parse::<Date>().ok()).and_then(|day| {
        zone.to_timestamp(day.to_datetime(time.unwrap_or(civil::time(12, 0, 0, 0)))).ok()
    });
    zone.to_offset(named.unwrap_or_else(Timestamp::now)).seconds() / 60
}

impl Show {
    pub fn run(self) -> Result<()> {
        let client = self.connection.client()?;
        let state = self.hosts.map(HostState::from);
        if let Some(export) = &self.export {
            return export.write(&client, &self.id, state);
        }
        if let Some(state) = state {
            return self.list(&client, state);
        }
        let reply = client.get(&format!("/v1/queries/{}", escaped(&self.id)))?.success()?;
        if self.json {
            print_json(&reply.body)?;
        } else {
            let answer: Answer = reply.json()?;
            print(provenance(&answer))?;
            display::answer(&answer, Some(&client), self.all)?;
        }
        if self.settle {
            late::settle_and_print(&client, &reply.json()?, self.json, self.all)?;
        }
        Ok(())
    }

    fn list(&self, client: &Client, state: HostState) -> Result<()> {
        let list = client.answer_hosts(&self.id, state)?;
        if self.json {
            return Ok(print_json(&serde_json::to_vec(&list)?)?);
        }
        if list.sampled {
            eprintln!("The answer knows only of a sample of these hosts. There may be more.");
        }
        Ok(print(list.hosts.iter().map(|host| harmless(host)))?)
    }
}

impl From<Hosts> for HostState {
    fn from(hosts: Hosts) -> Self {
        match hosts {
            Hosts::Matched => Self::Matched,
            Hosts::Failed => Self::Failed,
            Hosts::SwitchedOff => Self::SwitchedOff,
            Hosts::Dormant => Self::Dormant,
            Hosts::Unheard => Self::Unheard,
            Hosts::Away => Self::Away,
            Hosts::CutOff => Self::CutOff,
            Hosts::Withheld => Self::Withheld,
        }
    }
}

impl Evidence {
    pub fn run(self) -> Result<()> {
        let client = self.connection.client()?;
        let download = |path: &str| with_progress("Downloading", || client.get(path))?.success();
        let evidence = download(&format!("/v1/queries/{}/evidence", escaped(&self.id)))?;
        // Before the registry, which then has the key that signed it.
        if let Some(file) = &self.late {
            files::write(file, &late::settle(&client, &self.id)?.body)?;
        }
        for (file, part) in [(&self.extract, "&extract=true"), (&self.fleet, "")] {
            if let Some(file) = file {
                let path = format!("/v1/fleet?answer={}{part}", escaped(&self.id));
                files::write(file, &download(&path)?.body)?;
            }
        }
        match &self.output {
            Some(file) => files::write(file, &evidence.body),
            None => Ok(print_json(&evidence.body)?),
        }
    }
}

/// What was asked, when and by whom, for a reader who was not there.
pub fn provenance(answer: &Answer) -> [String; 3] {
    let by = answer.asked_by.as_ref().map(|name| format!(" by {}", harmless(name)));
    let at = local_time(&answer.asked_at, "%F %T %Z");
    let asked = paint(DIM, format!("asked {at}{}", by.unwrap_or_default()));
    [harmless(&explain::question(answer)), asked, String::new()]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_goes_by_the_clocks_of_the_time_that_it_names() {
        let zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
        let searches =
            ["patch 2027-01-31", "2027-07-31", "2027-03-28 01:30", "03:30:05 2027-03-28"];
        assert_eq!(searches.map(|it| utc_offset_min(it, zone.clone())), [60, 120, 60, 120]);
    }
}
