//! One column of a table, chosen by its heading.

use anyhow::{Context, Result};

use super::room::Room;
use super::rows::{name, withdrawn_lines};
use super::table::{Row, delimiter_of};
use super::text::{from_line, lines};
use super::{Entry, Kind};

pub struct Column {
    /// Those that are not empty, with their lines.
    pub cells: Vec<(usize, String)>,
    /// The lines that may have had a cell in it, and gave none or perhaps a wrong one.
    pub doubtful: Vec<Entry>,
}

struct Heading {
    line: usize,
    delimiter: u8,
    /// For each column, whether it has the wanted name.
    are_wanted: Vec<bool>,
}

impl Column {
    pub fn of(text: &str, wanted: &str) -> Result<Self> {
        let Heading { line: heading, delimiter, are_wanted } =
            Heading::find(text, wanted).with_context(|| missing(wanted))?;
        let fits = |line: &str| Row::first_in(line, delimiter).cells.len() == are_wanted.len();
        let (mut cells, mut doubtful, mut lines) = (Vec::new(), Vec::new(), lines(text));
        let mut doubt = |kind, (number, line): (usize, &str)| {
            doubtful.push(Entry { line: Some(number), ..Entry::new(kind, line.trim()) });
        };
        let withdrawn = withdrawn_lines(text)?;
        let (room, mut rows) = (Room::of(text), 0);
        let heading = lines.nth(heading - 1).unwrap_or_default().1;
        while let Some((number, line)) = lines.next() {
            if line == heading || is_blank(line) {
                continue;
            }
            rows += 1;
            room.check(rows.max(cells.len()))?;
            if line.starts_with('#') {
                fits(line).then(|| doubt(Kind::Withdrawn, (number, line)));
                continue;
            }
            if withdrawn.contains(&number) {
                doubt(Kind::Withdrawn, (number, line));
                continue;
            }
            let mut row = Row::first_in(from_line(text, line), delimiter);
            if row.cells.len() != are_wanted.len() {
                row = Row::first_in(line, delimiter);
            }
            let is_short = are_wanted.iter().skip(row.cells.len()).any(|it| *it);
            if is_short || row.cells.iter().skip(are_wanted.len()).any(|it| !it.trim().is_empty()) {
                doubt(Kind::Misfit, (number, line));
            }
            // Two stray quotes make one cell of all the rows between them.
            let within = lines.by_ref().take(row.written.matches('\n').count());
            within.filter(|it| fits(it.1)).for_each(|it| doubt(Kind::Misfit, it));
            let own = row.cells.iter().zip(&are_wanted).filter(|it| *it.1).map(|it| it.0.trim());
            cells.extend(own.filter(|it| !it.is_empty()).map(|it| (number, it.into())));
        }
        Ok(Self { cells, doubtful })
    }
}

pub fn missing(wanted: &str) -> String {
    format!("no column or key is named {wanted:?}; to read the whole file, give `--column ''`")
}

/// Or it is a rule, as under a heading in Markdown.
fn is_blank(line: &str) -> bool {
    line.chars().all(|it| it.is_whitespace() || "|-:+=,;`".contains(it))
}

impl Heading {
    /// A title or a comment above the heading may have the name too, but fewer cells.
    fn find(text: &str, wanted: &str) -> Option<Self> {
        let (wanted, mut found) = (wanted.trim().to_lowercase(), None::<Self>);
        for (line, written) in lines(text).filter(|it| !is_blank(it.1)) {
            let delimiter = delimiter_of(written);
            let cells = Row::first_in(written.trim_start_matches('#'), delimiter).cells;
            let are_wanted =
                Vec::from_iter(cells.iter().map(|it| name(it).to_lowercase() == wanted));
            let is_wider = found.as_ref().is_none_or(|it| it.are_wanted.len() < cells.len());
            if are_wanted.contains(&true) && is_wider {
                found = Some(Self { line, delimiter, are_wanted });
            } else if found.is_some() && !written.starts_with('#') {
                break;
            }
        }
        found
    }
}
