//! Where each address and domain stands in a feed of lines: in a comment, a column or a sentence.

use std::collections::HashSet;
use std::sync::LazyLock;

use anyhow::{Result, bail};
use regex::Regex;

use super::doubts::{self, Field};
use super::labels::{Place, could_be_label, is_of_sources, may_hold_anything, words_of};
use super::network::{Habit, found_in};
use super::room::Room;
use super::table::{Row, delimiter_of};
use super::text::{from_line, is_comment, lines};
use super::{Doubt, Entry, Kind, ranges, regex};

static VALUE_LABEL: LazyLock<Regex> =
    LazyLock::new(|| regex(r"(?i)indicator|ioc|value|data|md5|sha|hash|start\W+end"));
static TYPE_LABEL: LazyLock<Regex> = LazyLock::new(|| regex("(?:^| )(?:type|kind|ecosystem)$"));
static TO_IDS: LazyLock<Regex> = LazyLock::new(|| regex("(?i)to.?ids"));

struct Heading {
    delimiter: u8,
    names: Vec<String>,
    places: Vec<Option<Place>>,
    /// The column of values, and the one that says what kind each is.
    typed: Option<(usize, usize)>,
    /// MISP's column for whether a row is for detection.
    to_ids: Option<usize>,
}

/// `alone` is the place of a word that has its line to itself. An entry with no value withdraws
/// its line.
pub fn entries(text: &str, alone: Option<Place>) -> Result<Vec<Entry>> {
    let room = Room::of(text);
    let (mut entries, mut heading, habit) = (Vec::new(), None::<Heading>, Habit::of(text));
    let (mut follows_a_row, mut is_among_sources, mut lines) = (false, false, lines(text));
    let mut across_lines = ranges::AcrossLines::default();
    while let Some((number, line)) = lines.next() {
        let is_comment = is_comment(line, heading.as_ref().map(|it| it.delimiter));
        let rest = if is_comment { line } else { from_line(text, line) };
        let row = heading.as_ref().and_then(|it| Some((it, it.row(rest, line)?)));
        let more_lines = row.as_ref().map_or(0, |it| it.1.written.matches('\n').count());
        let last = lines.by_ref().take(more_lines).last().map_or(number, |it| it.0);
        let is_row = row.is_some();
        if line.contains(char::is_alphanumeric) {
            let label = line.split_once(':').map_or(line, |it| it.0);
            let is_link = line.contains("http://") || line.contains("https://");
            let is_heading = || !line[label.len()..].contains(char::is_alphanumeric);
            is_among_sources =
                is_among_sources && is_link && !Place::under(label).is_some_and(Place::is_labelled)
                    || is_of_sources(label)
                        && !is_comment_of_feed(line, habit)
                        && (is_link || is_heading());
        }
        let found = match row {
            _ if is_comment => withdrawn(found_in(line, None, habit)),
            Some((heading, row)) if heading.withdraws(&row) => {
                let mark = |line| Entry { line: Some(line), ..Entry::new(Kind::Withdrawn, "") };
                entries.extend((number..=last).map(mark));
                withdrawn(heading.in_row(&row, habit))
            }
            Some((heading, row)) => heading.in_row(&row, habit),
            None if is_among_sources => found_in(line, Some(Place::Aside), habit),
            None => in_line(line, alone, habit),
        };
        // A source that is named on its label's line is the only one.
        is_among_sources &= found.is_empty() || !line.split(':').next().is_some_and(is_of_sources);
        if found.is_empty()
            && !(is_row && follows_a_row)
            && let Some(new) = Heading::of(line)
        {
            (heading, follows_a_row) = (Some(new), !is_comment);
        } else if line.contains(char::is_alphanumeric) {
            follows_a_row = is_row && !is_comment;
        }
        entries.extend(found.into_iter().map(|it| Entry { line: Some(number), ..it }));
        if !is_row && !is_comment {
            across_lines.note(number, line, &mut entries);
        }
        room.check(entries.len())?;
    }
    Ok(entries)
}

/// The lines of the rows that a table marks as not for detection.
pub fn withdrawn_lines(text: &str) -> Result<HashSet<usize>> {
    let rows =
        TO_IDS.is_match(text).then(|| entries(text, None)).transpose()?.into_iter().flatten();
    Ok(rows.filter(|it| it.value.is_empty()).filter_map(|it| it.line).collect())
}

/// Whether a line that gives no entry is a part of a list or a table all the same.
pub fn is_a_heading(line: &str) -> bool {
    Heading::of(line).is_some()
        || could_be_label(line)
            && (Place::under(line).is_some_and(Place::is_labelled) || VALUE_LABEL.is_match(line))
}

/// A plain feed's entries follow its comments, whatever those say. In a report, `#` starts a heading.
fn is_comment_of_feed(line: &str, habit: Habit) -> bool {
    habit == Habit::Plain
        && is_comment(line, None)
        && !line.starts_with("## ")
        && !line.starts_with("### ")
}

fn in_line(line: &str, alone: Option<Place>, habit: Habit) -> Vec<Entry> {
    // `#1` is a number.
    let starts_remark = |(at, _): &(usize, &str)| {
        line[..*at].ends_with([' ', '\t']) && !line[at + 1..].starts_with(char::is_numeric)
    };
    let (line, remark) =
        line.split_at(line.match_indices('#').find(starts_remark).map_or(line.len(), |it| it.0));
    let is_alone = !line.trim().contains([' ', '\t', ',', ';', '|']);
    let mut found = found_in(line, alone.filter(|_| is_alone), habit);
    if found.len() > 1 {
        let addresses = found.iter().filter(|it| it.kind == Kind::Address);
        let fields = Vec::from_iter(addresses.filter_map(|it| Field::new(None, &it.value, 0)));
        doubts::about_networks(&mut found, &fields, 0);
        ranges::join(&mut found, &[], true);
    }
    found.extend(found_in(remark, Some(Place::Aside), habit));
    found
}

fn withdrawn(found: Vec<Entry>) -> Vec<Entry> {
    found.into_iter().map(|it| Entry { kind: Kind::Withdrawn, ..it }).collect()
}

/// Of a column, from its cell in the heading.
pub fn name(cell: &str) -> &str {
    cell.trim_matches(|it: char| it.is_whitespace() || "#\"".contains(it))
}

impl Heading {
    fn of(line: &str) -> Option<Self> {
        let delimiter = delimiter_of(line);
        let cells = Row::first_in(line, delimiter).cells;
        let names = Vec::from_iter(cells.iter().map(|it| name(it).to_owned()));
        (names.iter().filter(|it| !it.is_empty()).count() > 1
            && names.iter().all(|it| could_be_label(it)))
        .then_some(())?;
        let places = Vec::from_iter(names.iter().map(|it| Place::under(it)));
        let column = |all: &[&str]| names.iter().position(|it| all.contains(&&*words_of(it)));
        let values = column(&["value", "indicator", "ioc", "ioc value", "indicator value", "data"]);
        let is_of_types = |it: &String| TYPE_LABEL.is_match(&words_of(it));
        let types = column(&["type", "indicator type", "ioc type"]);
        let types = types.or_else(|| names.iter().position(is_of_types));
        let typed = values.or_else(|| column(&["name", "artifact"])).zip(types);
        let to_ids = column(&["to ids"]);
        let is_one = places.iter().flatten().any(|it| it.is_labelled())
            || VALUE_LABEL.is_match(line)
            || typed.is_some()
            || ranges::are_ends(&names);
        is_one.then_some(Self { delimiter, names, places, typed, to_ids })
    }

    /// The row that starts with `line`, if it fits. It runs on into the `rest` of the feed only if
    /// none of its further lines is a row by itself, as they are between two stray quotes.
    fn row<'a>(&self, rest: &'a str, line: &'a str) -> Option<Row<'a>> {
        let fitting = |text| {
            Some(Row::first_in(text, self.delimiter))
                .filter(|it| it.cells.len() == self.names.len())
        };
        let is_one = |row: &Row<'a>| row.written.lines().skip(1).all(|it| fitting(it).is_none());
        fitting(rest).filter(is_one).or_else(|| fitting(line))
    }

    fn withdraws(&self, row: &Row) -> bool {
        self.to_ids
            .is_some_and(|at| ["0", "false"].contains(&&*name(&row.cells[at]).to_lowercase()))
    }

    fn in_row(&self, Row { cells, .. }: &Row, habit: Habit) -> Vec<Entry> {
        let by_row = |at: usize| match self.typed {
            Some((values, types)) if at == values => Place::of_type(&cells[types]),
            _ => Place::after_cell(name(&cells[at.checked_sub(1)?])),
        };
        let in_cell = |at: usize| {
            let mut found = found_in(&cells[at], self.places[at].or_else(|| by_row(at)), habit);
            // With no scheme and no label, `registry.example/maker/tool` may name an image or a module.
            let is_a_name = || {
                !cells[at].contains("://")
                    && (self.typed.is_some() || !may_hold_anything(&self.names[at]))
            };
            for link in found
                .iter_mut()
                .filter(|it| matches!(it.kind, Kind::BareLink { .. }) && is_a_name())
            {
                link.kind = Kind::Doubtful(Doubt::Link);
            }
            found
        };
        let mut found = Vec::from_iter((0..cells.len()).flat_map(in_cell));
        if found.iter().any(|it| it.kind == Kind::Address) {
            let row =
                Vec::from_iter(self.names.iter().map(String::as_str).zip(cells.iter().cloned()));
            let fields = row.iter().filter_map(|(label, cell)| Field::new(Some(label), cell, 0));
            doubts::about_networks(&mut found, &Vec::from_iter(fields), 0);
            ranges::join(&mut found, &row, true);
        }
        found
    }
}

/// Each line that is not blank or a comment.
pub fn plain_lines(text: &str) -> Result<Vec<(usize, String)>> {
    let is_entry = |it: &(usize, &str)| !it.1.trim().is_empty() && !it.1.starts_with('#');
    Room::of(text).check(lines(text).filter(is_entry).count())?;
    let all = Vec::from_iter(lines(text).filter(is_entry));
    let unquoted = |&(number, line): &(usize, &str)| match &Row::first_in(line, b',').cells[..] {
        [cell] if line.trim_end() == format!("\"{}\"", cell.trim_end().replace('"', "\"\"")) => {
            Some((number, cell.trim().to_owned()))
        }
        _ => None,
    };
    // A table of one column.
    if let Some(mut cells) = all.iter().map(unquoted).collect::<Option<Vec<_>>>() {
        cells.retain(|it| !it.1.is_empty());
        return Ok(cells);
    }
    let delimiter = char::from(all.last().map_or(b',', |it| delimiter_of(it.1)));
    let rows = all.iter().filter(|it| it.1.trim().contains(delimiter)).count();
    if rows > 1 && 2 * rows > all.len() {
        bail!(
            "this is a table: name the column to take, or give whole lines as a JSON list of strings"
        );
    }
    Ok(all.into_iter().map(|(number, line)| (number, line.trim().into())).collect())
}
