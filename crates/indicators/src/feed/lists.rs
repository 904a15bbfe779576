//! The lists that a feed gives: one for each kind of entry in it.

use std::collections::{BTreeSet, HashSet};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Serialize;
use tallyproof_question::list::{ListKind, MAX_ENTRIES};
use utoipa::ToSchema;

use super::network::{Habit, Place, found_in};
use super::{Entry, Feed, Kind, as_text, json, rows, text};

/// STIX takes several hundred bytes for each entry.
pub const MAX_FILE_BYTES: usize = 128 << 20;
const HOSTS_NAMED: usize = 10;

/// What to take from a feed.
#[derive(Clone, Debug, Default)]
pub struct Wanted {
    /// Only this kind. Without it: addresses, domains and hashes.
    pub kind: Option<ListKind>,
    /// Only the column of a table that has this heading.
    pub column: Option<String>,
    /// Leave out an entry that is damaged, with a remark, in place of refusing the feed.
    pub skip_damaged: bool,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct FeedLists {
    /// One for each kind that the feed has.
    pub lists: Vec<FeedList>,
    /// Sentences about what was left out, or taken only in part.
    pub remarks: Vec<String>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct FeedList {
    pub kind: ListKind,
    /// In their usual spellings and the feed's order, each once.
    pub entries: Vec<String>,
}

impl FeedLists {
    /// It fails if a wanted entry is damaged, since what was meant would pass for clean.
    pub fn read(bytes: &[u8], wanted: &Wanted) -> Result<Self> {
        let text = as_text(bytes, MAX_FILE_BYTES)?;
        let cells = wanted.column.as_deref().map(|it| rows::column(&text, it)).transpose()?;
        let place = (wanted.kind == Some(ListKind::Domains)).then_some(Place::Labelled);
        let read = match cells {
            _ if wanted.kind == Some(ListKind::Text) => Self::of_texts(&text, cells)?,
            Some(cells) => {
                let in_cell = |(line, cell): (usize, String)| {
                    in_lines(&cell, place)
                        .into_iter()
                        .map(move |it| Entry { line: Some(line), ..it })
                };
                Self::of_entries(cells.into_iter().flat_map(in_cell).collect(), wanted)?
            }
            None if json::is_json(&text) => Self::of_entries(in_json(&text)?, wanted)?,
            None => Self::of_entries(in_lines(&text, place), wanted)?,
        };
        let what = wanted.kind.map_or("addresses, domains or hashes", ListKind::name);
        ensure!(!read.lists.is_empty(), "it has no {what}. {}", read.remarks.join(" "));
        for FeedList { kind, entries } in &read.lists {
            let (count, kind) = (entries.len(), kind.name());
            ensure!(
                count <= MAX_ENTRIES,
                "it has {count} entries of {kind}, and a list may have {MAX_ENTRIES}: split it"
            );
        }
        Ok(read)
    }

    fn of_texts(text: &str, cells: Option<Vec<(usize, String)>>) -> Result<Self> {
        let (unit, texts) = match cells {
            Some(cells) => ("line", cells),
            None if json::is_json(text) => {
                let texts: Vec<String> =
                    serde_json::from_str(text).context("text in JSON must be a list of strings")?;
                ("entry", (1..).zip(texts).collect())
            }
            None => ("line", rows::plain_lines(text)?),
        };
        let usual = |(at, text): (usize, String)| {
            ensure!(
                !text.contains(char::REPLACEMENT_CHARACTER),
                "{unit} {at} is not UTF-8: save the file as that"
            );
            ListKind::Text.usual(&text).map_err(|expected| anyhow!("{unit} {at} is not {expected}"))
        };
        let entries = texts.into_iter().map(usual).collect::<Result<_>>()?;
        Ok(Self {
            lists: FeedList::of(ListKind::Text, entries).into_iter().collect(),
            remarks: Vec::new(),
        })
    }

    fn of_entries(entries: Vec<Entry>, wanted: &Wanted) -> Result<Self> {
        let (mut feed, is_wanted) =
            (Feed { entries }, |kind| wanted.kind.is_none_or(|it| it == kind));
        for entry in feed.entries.iter().filter(|_| !wanted.skip_damaged) {
            let problem = match entry.kind {
                Kind::DamagedHash if is_wanted(ListKind::Hashes) => {
                    "a hash of 64, 40 or 32 hex digits"
                }
                Kind::DamagedAddress if is_wanted(ListKind::Addresses) => "an address or a prefix",
                Kind::DamagedDomain if is_wanted(ListKind::Domains) => "a domain in UTF-8",
                _ => continue,
            };
            bail!(
                "{} is not {problem}: mend it, or skip damaged entries (`--skip-damaged`)",
                entry.quoted()
            );
        }
        let mut remarks =
            Vec::from_iter(about_links(&feed.entries).filter(|_| is_wanted(ListKind::Domains)));
        let mut take = |kind| {
            let taken = feed.entries.extract_if(.., |it| it.kind.list() == Some(kind));
            FeedList::of(kind, taken.map(|it| it.value).collect())
        };
        let lists: Vec<_> =
            ListKind::ALL.into_iter().filter(|&it| is_wanted(it)).filter_map(&mut take).collect();
        let taken = HashSet::<_>::from_iter(lists.iter().flat_map(|it| &it.entries));
        feed.entries.retain(|it| it.kind != Kind::Mentioned || !taken.contains(&it.value));
        remarks.extend(feed.left_out());
        Ok(Self { lists, remarks })
    }
}

impl FeedList {
    fn of(kind: ListKind, entries: Vec<String>) -> Option<Self> {
        (!entries.is_empty()).then(|| Self { kind, entries: super::each_once(entries) })
    }
}

impl Kind {
    fn list(&self) -> Option<ListKind> {
        match self {
            Self::Address => Some(ListKind::Addresses),
            Self::Domain | Self::HostOfLink => Some(ListKind::Domains),
            Self::Hash => Some(ListKind::Hashes),
            _ => None,
        }
    }
}

fn in_lines(text: &str, alone: Option<Place>) -> Vec<Entry> {
    let mut entries = rows::entries(text, alone);
    let withdrawn =
        HashSet::<_>::from_iter(entries.extract_if(.., |it| it.value.is_empty()).map(|it| it.line));
    let read = HashSet::<_>::from_iter(entries.iter().map(|it| it.line));
    for entry in text::entries(text)
        .into_iter()
        .filter(|it| it.kind != Kind::Text || !read.contains(&it.line))
    {
        let kind = if withdrawn.contains(&entry.line) { Kind::Withdrawn } else { entry.kind };
        entries.push(Entry { kind, ..entry });
    }
    entries
}

fn in_json(text: &str) -> Result<Vec<Entry>> {
    let of_entry = |entry: Entry| {
        let Kind::Labelled(label) = &entry.kind else { return vec![entry] };
        // STIX's other operators follow the label, and some of them deny the value.
        let is_compared =
            label.contains(':') && label.contains(' ') && !label.ends_with("value ISSUBSET");
        let place = match Place::under(label) {
            Some(Place::Labelled) if !is_compared => Some(Place::Labelled),
            None if json::may_hold_anything(label) => None,
            _ => return vec![entry],
        };
        let found = found_in(&entry.value, place, Habit::Plain);
        if found.is_empty() { vec![entry] } else { found }
    };
    Ok(json::entries(text)?.into_iter().flat_map(of_entry).collect())
}

/// Names the domains that are listed only for the sake of one of their pages.
fn about_links(entries: &[Entry]) -> Option<String> {
    let of = |kind| {
        BTreeSet::from_iter(entries.iter().filter(|it| it.kind == kind).map(|it| it.value.as_str()))
    };
    let hosts = Vec::from_iter(&of(Kind::HostOfLink) - &of(Kind::Domain));
    let more = if hosts.len() > HOSTS_NAMED { " and others" } else { "" };
    (!hosts.is_empty()).then(|| {
        format!(
            "Took the domains of links, {} in all, so any visit to them matches: {}{more}.",
            hosts.len(),
            hosts[..hosts.len().min(HOSTS_NAMED)].join(", ")
        )
    })
}
