//! The lists that a feed gives: one for each kind of entry in it.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::{BTreeSet, HashSet};
use std::sync::LazyLock;

use anyhow::{Context, Result, anyhow, bail, ensure};
use regex::Regex;
use tallyproof_indicator_types::Reading;
use tallyproof_question::list::{ListKind, MAX_ENTRIES, Origin, written_name};
use tallyproof_question::spelling::{Addresses, host_in};

use super::column::Column;
use super::doubts;
use super::given::{FeedList, FeedLists};
use super::labels::Place;
use super::lazy::Json;
use super::network::Habit;
use super::packages::Advisory;
use super::room::Room;
use super::{
    Entry, Feed, Kind, account, as_text, json, messages, packages, ranges, rows, signs, sites, text,
};

static NAMES_VERSIONS: LazyLock<Regex> = LazyLock::new(|| crate::regex("(?i)version|package"));
/// As TAXII says it.
static MORE_PAGES: LazyLock<Regex> = LazyLock::new(|| crate::regex(r#""more"\s*:\s*true"#));

/// STIX takes several hundred bytes for each entry.
pub const MAX_FILE_BYTES: usize = 128 << 20;
/// Of the entries that match more than the feed may have meant.
const WIDE_NAMED: usize = 10;

/// What to take from a feed.
#[derive(Clone, Debug, Default)]
pub struct Wanted {
    /// Only this kind. Without it: addresses, domains, hashes and packages.
    pub kind: Option<ListKind>,
    pub reading: Reading,
    /// Leave out an entry that is damaged, with a remark, in place of refusing the feed.
    pub skip_damaged: bool,
}

impl FeedLists {
    /// It fails if a wanted entry is damaged, since what was meant would pass for clean.
    pub fn read(bytes: &[u8], wanted: &Wanted) -> Result<Self> {
        let text = as_text(bytes, MAX_FILE_BYTES)?;
        let is_left_open = wanted.kind.is_none() && wanted.reading.column.is_none();
        let packages =
            || Advisory::read(&text, None, wanted.skip_damaged).map(Advisory::into_lists);
        let read = if wanted.kind == Some(ListKind::Packages) {
            messages::refuse(&text, false)?;
            packages()?
        } else if is_left_open && packages::is_record(&text) {
            packages()?
        } else if is_left_open && packages::is_table(&text) {
            Self::of_table(&text, wanted)?
        } else {
            Self::of_indicators(text, wanted, &HashSet::new())?
        };
        let what = wanted.kind.map_or("addresses, domains, hashes or packages", ListKind::name);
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

    /// For one of several files of an advisory, so it may give no list. `origin` is whose a package
    /// is, where its row does not say.
    pub fn of_packages(bytes: &[u8], origin: Option<Origin>, skip_damaged: bool) -> Result<Self> {
        let text = as_text(bytes, MAX_FILE_BYTES)?;
        messages::refuse(&text, false)?;
        Ok(Advisory::read(&text, origin, skip_damaged)?.into_lists())
    }

    /// A table of packages gives those, and any indicators that it has beside them.
    fn of_table(text: &str, wanted: &Wanted) -> Result<Self> {
        let advisory = Advisory::read(text, None, true).unwrap_or_default();
        let mut all = Self::of_indicators(text.into(), wanted, &advisory.lines)?;
        let packages = advisory.beside_indicators().into_lists();
        // A name may look like a domain, and a version like an address.
        let words = packages.words_alone_in(text);
        let mut versions = Vec::new();
        for FeedList { kind, entries } in &mut all.lists {
            let taken = Vec::from_iter(entries.extract_if(.., |it| words.contains(it)));
            versions.extend(taken.into_iter().filter(|_| *kind == ListKind::Addresses));
        }
        all.lists.retain(|it| !it.entries.is_empty());
        // A heading of `Range` alone may be over either.
        let remark = versions.first().filter(|_| !NAMES_VERSIONS.is_match(text)).map(|it| {
            format!("Some cells are taken for versions, and not for addresses: {it} is one.")
        });
        if all.lists.is_empty() {
            let mut alone = Advisory::read(text, None, wanted.skip_damaged)?.into_lists();
            alone.remarks.extend(remark);
            return Ok(alone);
        }
        all.remarks.extend(remark);
        all.lists.extend(packages.lists);
        all.remarks.extend(packages.remarks);
        all.left_out.extend(packages.left_out);
        Ok(Self { lacks_part: packages.lacks_part, ..all })
    }

    /// The words of these packages' names and versions that `text` does not also give apart from them.
    fn words_alone_in(&self, text: &str) -> HashSet<String> {
        let entries = self.lists.iter().flat_map(|it| &it.entries);
        let wholes = entries.flat_map(|it| it.split([' ', '<', '>', '=', ':']));
        let wholes = HashSet::<_>::from_iter(wholes.map(str::to_lowercase));
        let mut words =
            HashSet::from_iter(wholes.iter().flat_map(|it| it.split('/')).map(Into::into));
        let text = signs::tidy(text).to_lowercase();
        for cell in text.split(|it: char| it.is_whitespace() || ",;|\"'`".contains(it)) {
            if cell.contains("[.]") {
                cell.replace("[.]", ".").split(['/', ':']).for_each(|it| _ = words.remove(it));
                continue;
            }
            let place = cell.split_once("://").map_or(cell, |it| it.1);
            let ends = place.match_indices(['/', '@', ':']).map(|it| it.0).chain([place.len()]);
            if !ends.map(|end| &place[..end]).any(|it| wholes.contains(it)) {
                words.remove(host_in(cell).trim_start_matches("*.").trim_end_matches('.'));
            }
        }
        words
    }

    /// The lines `of_packages` are another reader's to account for.
    fn of_indicators(
        mut text: Cow<'_, str>,
        wanted: &Wanted,
        of_packages: &HashSet<usize>,
    ) -> Result<Self> {
        ensure!(!json::is_advisory_in_yaml(&text), json::ADVISORY);
        let is_of_text = wanted.kind == Some(ListKind::Text);
        messages::refuse(&text, is_of_text)?;
        // JSON is the way to give a text just as it is.
        if is_of_text && !json::is_json(&text) {
            // Within a name, such a mark may be what makes it a look-alike.
            let lines =
                text.lines().flat_map(|it| [it.trim_matches(['\u{feff}', '\u{200b}']), "\n"]);
            text = String::from_iter(lines).into();
        }
        let (heading, is_json) = (wanted.reading.column.as_deref(), json::is_json(&text));
        let column = heading.filter(|_| is_of_text || !is_json);
        let column = column.map(|it| Column::of(&text, it)).transpose()?;
        let mut read = if is_of_text {
            Self::of_texts(&text, column)?
        } else {
            let place = heading.and_then(Place::under).filter(|it| it.is_labelled());
            let place =
                place.or((wanted.kind == Some(ListKind::Domains)).then_some(Place::Labelled));
            let mut entries = match column {
                Some(column) => in_column(column, place, Room::of(&text))?,
                None if is_json => json::entries(&text, heading)?,
                None => in_lines(&text, place)?,
            };
            let is_prose = |it: &Entry| it.kind == Kind::Text && !rows::is_a_heading(&it.value);
            let is_a_report = heading.is_none()
                && !is_json
                && (Habit::of(&text) == Habit::Defangs || entries.iter().any(is_prose));
            doubts::settle(&mut entries, is_a_report, wanted.kind, wanted.reading.doubtful)?;
            let unread = account::unread(&text, &entries)?;
            let lines = HashSet::<_>::from_iter(unread.iter().map(|it| it.line));
            entries.retain(|it| it.kind != Kind::Text || !lines.contains(&it.line));
            entries.extend(unread);
            entries.retain(|it| {
                it.kind != Kind::Text || it.line.is_none_or(|it| !of_packages.contains(&it))
            });
            Self::of_entries(entries, wanted)?
        };
        let count = read.lists.iter().map(|it| it.entries.len()).sum();
        let is_like_a_message = match is_of_text {
            true => messages::could_be_one_among_sentences(&text, count),
            false => messages::could_be_one(&text, count),
        };
        if is_json && MORE_PAGES.is_match(&text) {
            read.remarks.push("This is one page of a longer feed: join its pages first.".into());
            read.lacks_part = true;
        }
        Ok(Self { is_like_a_message, reading: wanted.reading.clone(), ..read })
    }

    /// For one that [`Self::is_like_a_message`], and would replace the `old` entries of the list `name`.
    /// A server's message may be in any words, and may name a few addresses or links. But it has
    /// fewer entries than the feed had, and none of the same.
    pub fn refuse_a_message(&self, name: &str, old: &[String]) -> Result<()> {
        let new = HashSet::<_>::from_iter(self.lists.iter().flat_map(|it| &it.entries));
        ensure!(
            old.len() <= new.len() || old.iter().any(|it| new.contains(it)),
            "this reads like a server's message, and has none of the {} entries of {}, which stays \
             as it was. If it is the next version, give its entries alone, one to a line, or texts \
             as a JSON list of strings",
            old.len(),
            written_name(name)
        );
        Ok(())
    }

    fn of_texts(text: &str, column: Option<Column>) -> Result<Self> {
        let (cells, doubtful) = column.map(|it| (it.cells, it.doubtful)).unzip();
        let (unit, texts) = match cells {
            Some(cells) => ("line", cells),
            None if json::is_json(text) => {
                let (expected, mut texts) = ("text in JSON must be a list of strings", Vec::new());
                let list = serde_json::from_str::<Json>(text).context(expected)?;
                ensure!(list.is_array(), expected);
                list.each(|_, it| {
                    texts.push((texts.len() + 1, it.text().context(expected)?.into_owned()));
                    Room::of(text).check(texts.len())
                })?;
                ("entry", texts)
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
        let lists = FeedList::of(ListKind::Text, entries).into_iter().collect();
        Ok(Self::new(lists, Vec::new(), Feed { entries: doubtful.unwrap_or_default() }))
    }

    fn new(lists: Vec<FeedList>, mut remarks: Vec<String>, rest: Feed) -> Self {
        let named = rest.entries.iter().filter(|it| it.kind != Kind::Text);
        let left_out = named.map(Entry::quoted).collect();
        remarks.extend(rest.left_out());
        let (reading, lacks_part, is_like_a_message, claims) = Default::default();
        Self { lists, remarks, reading, left_out, lacks_part, is_like_a_message, claims }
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
        remarks.extend(about_ranges(&feed.entries).filter(|_| is_wanted(ListKind::Addresses)));
        remarks.extend(about_sites(&feed.entries).filter(|_| is_wanted(ListKind::Domains)));
        let mut take = |kind| {
            let taken = feed.entries.extract_if(.., |it| it.kind.list() == Some(kind));
            FeedList::of(kind, taken.map(|it| it.value).collect())
        };
        let lists: Vec<_> =
            ListKind::ALL.into_iter().filter(|&it| is_wanted(it)).filter_map(&mut take).collect();
        let taken = HashSet::<_>::from_iter(lists.iter().flat_map(|it| &it.entries));
        feed.entries.retain(|it| it.kind != Kind::Mentioned || !taken.contains(&it.value));
        Ok(Self::new(lists, remarks, feed))
    }
}

impl FeedList {
    pub(super) fn of(kind: ListKind, entries: Vec<String>) -> Option<Self> {
        (!entries.is_empty()).then(|| Self { kind, entries: super::each_once(entries) })
    }
}

impl Kind {
    /// For a link that is meant, and is not defanged.
    pub(super) fn of_link(has_path: bool) -> Self {
        if has_path { Self::HostOfLink { is_defanged: false } } else { Self::Domain }
    }

    pub(super) fn list(&self) -> Option<ListKind> {
        match self {
            Self::Address => Some(ListKind::Addresses),
            Self::Domain | Self::HostOfLink { .. } | Self::BareLink { .. } => {
                Some(ListKind::Domains)
            }
            Self::Hash => Some(ListKind::Hashes),
            _ => None,
        }
    }
}

fn in_lines(text: &str, alone: Option<Place>) -> Result<Vec<Entry>> {
    let mut entries = rows::entries(text, alone)?;
    let withdrawn =
        HashSet::<_>::from_iter(entries.extract_if(.., |it| it.value.is_empty()).map(|it| it.line));
    let has_read = |line| entries.binary_search_by_key(&Some(line), |it| it.line).is_ok();
    for entry in text::entries(text, has_read)? {
        let kind = if withdrawn.contains(&entry.line) { Kind::Withdrawn } else { entry.kind };
        entries.push(Entry { kind, ..entry });
    }
    Ok(entries)
}

fn in_column(
    Column { cells, doubtful }: Column,
    alone: Option<Place>,
    room: Room,
) -> Result<Vec<Entry>> {
    let mut entries = Vec::new();
    for (line, cell) in cells {
        entries
            .extend(in_lines(&cell, alone)?.into_iter().map(|it| Entry { line: Some(line), ..it }));
        room.check(entries.len())?;
    }
    entries.extend(doubtful);
    Ok(entries)
}

/// Names the domains that are listed only for the sake of one of their pages. A report's sources are
/// among those that it does not defang, so those come first.
fn about_links(entries: &[Entry]) -> Option<String> {
    let of = |kind| {
        BTreeSet::from_iter(entries.iter().filter(|it| it.kind == kind).map(|it| it.value.as_str()))
    };
    let [whole, defanged] = [false, true].map(|is_defanged| of(Kind::HostOfLink { is_defanged }));
    let (hosts, listed) = (whole.difference(&defanged).chain(&defanged), of(Kind::Domain));
    let hosts = Vec::from_iter(hosts.copied().filter(|it| !listed.contains(it)));
    took("the domains of links", "any visit to them", &hosts)
}

/// Names the domains that clean hosts visit too.
fn about_sites(entries: &[Entry]) -> Option<String> {
    let domains = entries.iter().filter(|it| it.kind == Kind::Domain).map(|it| &*it.value);
    let sites = BTreeSet::from_iter(domains.filter(|it| sites::is_well_known(it)));
    took("sites that everyone uses", "any visit to them", &Vec::from_iter(sites))
}

/// Names the ranges, widest first, since a slip in one matches many hosts.
fn about_ranges(entries: &[Entry]) -> Option<String> {
    let addresses = entries.iter().filter(|it| it.kind == Kind::Address).map(|it| &*it.value);
    let by_width = |it| Some((Reverse(ranges::span(&Addresses::parse(it)?)), it));
    let ranges =
        BTreeSet::from_iter(addresses.filter(|it| it.contains(['/', '-'])).filter_map(by_width));
    let mut ranges = Vec::from_iter(ranges.into_iter().map(|it| it.1));
    // Any range of IPv6 has more addresses than the widest of IPv4.
    ranges.sort_by_key(|it| it.contains(':'));
    took("ranges", "any address in them", &ranges)
}

fn took(what: &str, matching: &str, all: &[&str]) -> Option<String> {
    let more = if all.len() > WIDE_NAMED { " and others" } else { "" };
    let (count, named) = (all.len(), all[..all.len().min(WIDE_NAMED)].join(", "));
    (count > 0)
        .then(|| format!("Took {what}, {count} in all, so {matching} matches: {named}{more}."))
}
