//! Where each address and domain stands in a feed of lines: in a comment, a column or a sentence.

use std::sync::LazyLock;

use anyhow::{Context, Result, bail};
use regex::Regex;

use super::network::{Habit, Place, found_in};
use super::text::{cells, delimiter_of, is_comment, lines};
use super::{Entry, Kind};

/// No column's name is longer, nor is a cell that says what the next one is.
const LABEL_BYTES: usize = 32;

static VALUE_LABEL: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)indicator|ioc|value|data|md5|sha|hash").expect("it is a constant")
});

struct Heading {
    delimiter: u8,
    places: Vec<Option<Place>>,
    /// MISP's column for whether a row is for detection.
    to_ids: Option<usize>,
}

/// `alone` is the place of a word that has its line to itself. An entry with no value withdraws
/// its line.
pub fn entries(text: &str, alone: Option<Place>) -> Vec<Entry> {
    let (mut entries, mut heading, habit) = (Vec::new(), None::<Heading>, Habit::of(text));
    let mut follows_a_row = false;
    for (number, line) in lines(text) {
        let row = heading.as_ref().and_then(|it| Some((it, it.cells(line)?)));
        let (is_row, is_comment) =
            (row.is_some(), is_comment(line, heading.as_ref().map(|it| it.delimiter)));
        let found = match row {
            _ if is_comment => withdrawn(found_in(line, None, habit)),
            Some((heading, cells)) => heading.in_row(&cells, habit),
            None => in_line(line, alone, habit),
        };
        if found.is_empty()
            && !(is_row && follows_a_row)
            && let Some(new) = Heading::of(line)
        {
            (heading, follows_a_row) = (Some(new), !is_comment);
        } else if line.contains(char::is_alphanumeric) {
            follows_a_row = is_row && !is_comment;
        }
        entries.extend(found.into_iter().map(|it| Entry { line: Some(number), ..it }));
    }
    entries
}

fn in_line(line: &str, alone: Option<Place>, habit: Habit) -> Vec<Entry> {
    let (line, remark) = line.split_once(" #").or(line.split_once("\t#")).unwrap_or((line, ""));
    let is_alone = !line.trim().contains([' ', '\t', ',', ';', '|']);
    let mut found = found_in(line, alone.filter(|_| is_alone), habit);
    found.extend(found_in(remark, Some(Place::Aside), habit));
    found
}

fn withdrawn(found: Vec<Entry>) -> Vec<Entry> {
    found.into_iter().map(|it| Entry { kind: Kind::Withdrawn, ..it }).collect()
}

fn could_be_label(cell: &str) -> bool {
    cell.len() < LABEL_BYTES
        && !cell.contains(['.', '\\'])
        && !cell.starts_with(|it: char| it.is_ascii_digit())
}

fn name(cell: &str) -> &str {
    cell.trim_matches(|it: char| it.is_whitespace() || "#\"".contains(it))
}

impl Heading {
    fn of(line: &str) -> Option<Self> {
        let delimiter = delimiter_of(line);
        let cells = cells(line, delimiter);
        let names = Vec::from_iter(cells.iter().map(name));
        (names.iter().filter(|it| !it.is_empty()).count() > 1
            && names.iter().all(|it| could_be_label(it)))
        .then_some(())?;
        let places = Vec::from_iter(names.iter().map(|it| Place::under(it)));
        let is_one = places.contains(&Some(Place::Labelled)) || VALUE_LABEL.is_match(line);
        is_one.then(|| Self {
            delimiter,
            places,
            to_ids: names.iter().position(|it| *it == "to_ids"),
        })
    }

    fn cells(&self, line: &str) -> Option<csv::StringRecord> {
        Some(cells(line, self.delimiter)).filter(|it| it.len() == self.places.len())
    }

    fn in_row(&self, cells: &csv::StringRecord, habit: Habit) -> Vec<Entry> {
        let in_cell = |(at, cell): (usize, &str)| {
            let label =
                || at.checked_sub(1).map(|it| name(&cells[it])).filter(|it| could_be_label(it));
            found_in(cell, self.places[at].or_else(|| Place::under(label()?)), habit)
        };
        let mut found = Vec::from_iter(cells.iter().enumerate().flat_map(in_cell));
        if self.to_ids.is_some_and(|at| ["0", "false"].contains(&&*name(&cells[at]).to_lowercase()))
        {
            found.push(Entry::new(Kind::Withdrawn, ""));
            return withdrawn(found);
        }
        found
    }
}

/// The cells under the heading `wanted`, with their lines.
pub fn column(text: &str, wanted: &str) -> Result<Vec<(usize, String)>> {
    let place = |(number, line): (usize, &str)| {
        let delimiter = delimiter_of(line);
        let cells = cells(line, delimiter);
        Some((
            number,
            delimiter,
            cells.iter().position(|it| name(it).to_lowercase() == wanted.to_lowercase())?,
        ))
    };
    let (heading, delimiter, at) =
        lines(text).find_map(place).with_context(|| format!("no column is named {wanted:?}"))?;
    let rest = Vec::from_iter(lines(text).skip(heading).map(|it| it.1)).join("\n");
    let mut reader = csv::ReaderBuilder::new();
    reader.delimiter(delimiter).has_headers(false).flexible(true).comment(Some(b'#'));
    let mut found = Vec::new();
    for row in reader.from_reader(rest.as_bytes()).into_records() {
        let row = row?;
        let line = heading + row.position().map_or(0, csv::Position::line) as usize;
        found.extend(
            row.get(at).map(str::trim).filter(|it| !it.is_empty()).map(|it| (line, it.into())),
        );
    }
    Ok(found)
}

/// Each line that is not blank or a comment.
pub fn plain_lines(text: &str) -> Result<Vec<(usize, String)>> {
    let is_entry = |it: &(usize, &str)| !it.1.trim().is_empty() && !it.1.starts_with('#');
    let all = Vec::from_iter(lines(text).filter(is_entry));
    let delimiter = char::from(all.last().map_or(b',', |it| delimiter_of(it.1)));
    let rows = all.iter().filter(|it| it.1.trim().contains(delimiter)).count();
    if rows > 1 && 2 * rows > all.len() {
        bail!(
            "this is a table: name the column to take, or give whole lines as a JSON list of strings"
        );
    }
    Ok(all.into_iter().map(|(number, line)| (number, line.trim().into())).collect())
}
