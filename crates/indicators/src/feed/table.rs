//! The cells of a table's rows, for every reader of tables.

use std::borrow::Cow;
use std::cell::RefCell;

use csv_core::{ReadFieldResult, Reader, ReaderBuilder};

const DELIMITERS: [u8; 4] = [b',', b';', b'\t', b'|'];
/// As many as a spreadsheet has. The rest of a longer line is one more.
const MAX_CELLS: usize = 16_384;

thread_local! {
    /// One for each delimiter. Making a reader takes longer than all else that is done to a line.
    static READERS: RefCell<[Reader; 4]> =
        RefCell::new(DELIMITERS.map(|it| ReaderBuilder::new().delimiter(it).build()));
}

pub struct Row<'a> {
    pub cells: Vec<Cow<'a, str>>,
    /// Several lines, if a quoted cell has them.
    pub written: &'a str,
}

pub fn delimiter_of(line: &str) -> u8 {
    let unquoted = || line.split('"').step_by(2).flat_map(str::bytes);
    let count = |delimiter: &u8| unquoted().filter(|it| it == delimiter).count();
    DELIMITERS.into_iter().max_by_key(count).unwrap_or(b',')
}

impl<'a> Row<'a> {
    /// The row that `text` starts with. Spaces may come before a quote, and a quote that is not closed
    /// at the end of a cell is an ordinary character.
    pub fn first_in(text: &'a str, delimiter: u8) -> Self {
        let (mut cells, mut rest, ends) = (Vec::new(), text, [char::from(delimiter), '\n']);
        loop {
            rest = rest.trim_start_matches(' ');
            let whole = (cells.len() < MAX_CELLS).then(|| quoted(rest, delimiter)).flatten();
            let (cell, bytes) = whole.unwrap_or_else(|| {
                let ends = if cells.len() < MAX_CELLS { &ends[..] } else { &ends[1..] };
                let bytes = rest.find(ends).unwrap_or(rest.len());
                (rest[..bytes].into(), bytes)
            });
            cells.push(cell);
            match rest[bytes..].strip_prefix(ends[0]) {
                Some(next) => rest = next,
                None => return Self { cells, written: &text[..text.len() - rest.len() + bytes] },
            }
        }
    }
}

/// The quoted cell that `text` starts with, and the bytes that it takes there.
fn quoted(text: &str, delimiter: u8) -> Option<(Cow<'_, str>, usize)> {
    text.starts_with('"').then_some(())?;
    let reader = DELIMITERS.iter().position(|it| *it == delimiter)?;
    let (mut cell, mut bytes, mut piece) = (Vec::new(), 0, [0; 256]);
    READERS.with_borrow_mut(|readers| {
        readers[reader].reset();
        loop {
            let (result, read, made) =
                readers[reader].read_field(&text.as_bytes()[bytes..], &mut piece);
            cell.extend(&piece[..made]);
            if !matches!(result, ReadFieldResult::InputEmpty | ReadFieldResult::OutputFull) {
                // The last byte that was read is the one after the cell.
                return bytes += read.saturating_sub(1);
            }
            bytes += read;
        }
    });
    let inside = text.get(1..bytes)?.trim_end().strip_suffix('"')?;
    let is_whole = !inside.contains('\n') || !inside.replace(r#""""#, "").contains('"');
    is_whole.then_some((String::from_utf8(cell).ok()?.into(), bytes))
}
