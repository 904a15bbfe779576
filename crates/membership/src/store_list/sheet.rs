//! The cells of a table, from text as a spreadsheet saves it.

/// A spreadsheet picks one by its user's language, or by the kind of file.
const SEPARATORS: [u8; 4] = *b",;\t|";

/// A row that is not blank.
pub struct Row {
    /// Counts from 1.
    pub line: u64,
    pub cells: csv::StringRecord,
}

/// The rows from the heading on. Lines of one cell above it are titles, and are left out.
///
/// The separator is the one with which the first row of several cells `is_heading`, or else the
/// first that splits anything.
pub fn rows(text: &str, is_heading: impl Fn(&Row) -> bool) -> Result<Vec<Row>, String> {
    let table = |separator| {
        let is_title = |row: &Row| row.cells.iter().filter(|it| !it.is_empty()).count() == 1;
        split(text, separator).skip_while(move |row| row.as_ref().is_ok_and(is_title))
    };
    let rank = |separator: &u8| match table(*separator).next() {
        Some(Ok(first)) => (!is_heading(&first), first.line),
        _ => (true, u64::MAX),
    };
    table(SEPARATORS.into_iter().min_by_key(rank).unwrap_or(b',')).collect()
}

/// Reads `1900`, `1900.0`, `1.9E+03` or `1,900`, with any usual mark between thousands. `None` for
/// `1.000`, which is a whole number in two ways.
pub fn whole_number(cell: &str) -> Option<u32> {
    let decimal = cell.replace(',', ".").parse::<f64>().ok();
    let decimal = decimal.and_then(|it| it.to_string().parse().ok());
    let groups = Vec::from_iter(cell.split([',', '.', '\'', ' ', '\u{a0}', '\u{202f}']));
    let is_grouped = groups[0].len() <= 3 && groups[1..].iter().all(|it| it.len() == 3);
    match (decimal, groups.concat().parse().ok().filter(|_| is_grouped)) {
        (Some(one), Some(other)) if one != other => None,
        (one, other) => one.or(other),
    }
}

fn split(text: &str, separator: u8) -> impl Iterator<Item = Result<Row, String>> {
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(separator).has_headers(false).flexible(true).trim(csv::Trim::All);
    builder.from_reader(text.as_bytes()).into_records().filter_map(|record| match record {
        Ok(cells) if cells.iter().all(str::is_empty) => None,
        Ok(cells) => {
            Some(Ok(Row { line: cells.position().map_or(0, |it| line_of(text, it)), cells }))
        }
        Err(error) => Some(Err(error.to_string())),
    })
}

/// The reader's position is before any line endings that it has yet to skip, as with `\r\n`.
fn line_of(text: &str, position: &csv::Position) -> u64 {
    let skipped = text.as_bytes()[position.byte() as usize..].iter();
    let skipped = skipped.take_while(|byte| b"\r\n".contains(byte));
    position.line() + skipped.filter(|&&byte| byte == b'\n').count() as u64
}
