//! Packages in rows under a heading, or one to a line as a package manager writes them.

use anyhow::Result;

use super::super::table::{Row, delimiter_of};
use super::columns::Column;
use super::line::Line;
use super::{Advisory, versions};

/// A title and notes may come before the heading.
const MAX_LINES_ABOVE: usize = 30;

struct Table<'a> {
    above: &'a str,
    columns: Vec<Column>,
    delimiter: u8,
    /// From the end of the heading's line.
    rest: &'a str,
    heading_line: usize,
}

impl<'a> Table<'a> {
    fn of(text: &'a str) -> Option<Self> {
        let mut start = 0;
        for line in text.split_inclusive('\n').take(MAX_LINES_ABOVE) {
            let delimiter = delimiter_of(line);
            let row = Row::first_in(&text[start..], delimiter);
            if let Some(columns) = Column::all_under(&row.cells) {
                let (to_here, rest) = text.split_at(start + row.written.len());
                let (above, heading_line) = (&text[..start], to_here.lines().count());
                return Some(Self { above, columns, delimiter, rest, heading_line });
            }
            start += line.len();
        }
        None
    }

    /// Each with its line's number.
    fn rows(&self) -> impl Iterator<Item = (usize, Result<Line>)> {
        let (mut rest, mut number) = (self.rest, self.heading_line);
        let rows = std::iter::from_fn(move || {
            let next = rest.strip_prefix('\n')?;
            let (row, own) = (Row::first_in(next, self.delimiter), number + 1);
            (rest, number) = (&next[row.written.len()..], own + row.written.matches('\n').count());
            Some((own, row))
        });
        let says_something = |(_, Row { cells, written }): &(usize, Row<'_>)| {
            written.contains(char::is_alphanumeric)
                && !is_comment(written)
                && Column::all_under(cells).is_none_or(|it| it != self.columns)
        };
        rows.filter(says_something).map(|(at, it)| (at, Line::of_row(&self.columns, &it.cells)))
    }

    /// A title may look like a package, so only a line with no spaces between its words is taken.
    fn read_above(&self, advisory: &mut Advisory) -> Result<()> {
        for (number, text) in lines(self.above) {
            let row = Row::first_in(text, self.delimiter);
            let readings = [Line::of_row(&self.columns, &row.cells), Line::alone(text)];
            let is_one = |it: &Line| {
                !it.name.contains(' ') && versions::are_in(&it.versions)
                    || it.name == text && text.contains(['-', '/']) && text == text.to_lowercase()
            };
            match readings.into_iter().flatten().find(is_one) {
                Some(line) if !line.versions.is_empty() && !text.contains(' ') => {
                    advisory.take_line(number, Ok(line))?;
                }
                Some(_) => advisory.leave_out("they are above the table's heading", text),
                None => {}
            }
        }
        Ok(())
    }
}

/// A table of indicators counts only if a row is of a package.
pub fn has_packages(text: &str) -> bool {
    Table::of(text).is_some_and(|table| {
        !Column::are_of_indicators(&table.columns)
            || table.rows().any(|it| !it.1.is_ok_and(|it| it.is_no_package))
    })
}

pub fn read(text: &str, advisory: &mut Advisory) -> Result<()> {
    let Some(table) = Table::of(text) else {
        return lines(text).try_for_each(|(at, it)| advisory.take_line(at, Line::alone(it)));
    };
    table.read_above(advisory)?;
    table.rows().try_for_each(|(number, line)| advisory.take_line(number, line))
}

/// Without comments and bullets.
fn lines(text: &str) -> impl Iterator<Item = (usize, &str)> {
    let lines = text.lines().map(|it| it.split(" #").next().unwrap_or(it).trim());
    let lines = (1..).zip(lines).filter(|it| !it.1.is_empty() && !is_comment(it.1));
    lines.map(|(number, it)| (number, it.trim_start_matches("- ")))
}

/// `#1,` starts a numbered row.
fn is_comment(line: &str) -> bool {
    let Some(rest) = line.strip_prefix('#') else { return false };
    let after = rest.trim_start_matches(|it: char| it.is_ascii_digit());
    after.len() == rest.len() || !after.starts_with([',', ';', '\t', '|'])
}
