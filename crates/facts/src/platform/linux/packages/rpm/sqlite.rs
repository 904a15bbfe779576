//! As much of [SQLite's format](https://www.sqlite.org/fileformat.html) as it takes to go through one
//! table. SQLite itself would take locks in a container's files, and run the views that are in them.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};

use super::untrusted::{DAMAGED, MAX_HEADER_BYTES, Untrusted, Visit, big, part};

const FILE_HEAD_BYTES: usize = 100;
const LOG_HEAD_BYTES: usize = 32;
const FRAME_HEAD_BYTES: usize = 24;
/// The first page starts the table of tables.
const SCHEMA: usize = 1;
const INNER_PAGE: u8 = 5;
const LEAF_PAGE: u8 = 13;
const MAX_DEPTH: usize = 20;
const COLUMNS_READ: usize = 4;

struct Database {
    file: Untrusted,
    /// The log of changes, and where it has the latest of each page.
    log: Option<(Untrusted, BTreeMap<usize, usize>)>,
    page_bytes: usize,
    usable_bytes: usize,
}

pub fn visit_packages(file: Untrusted, log: Option<Untrusted>, visit: Visit) -> Result<()> {
    let head = file.read(0, FILE_HEAD_BYTES)?;
    let page_bytes = Some(big(&head, 16, 2)?).filter(|it| *it != 1).unwrap_or(1 << 16);
    ensure!(head.starts_with(b"SQLite format 3\0") && page_bytes >= 512, DAMAGED);
    let log = log.map(|it| committed(&it, page_bytes).map(|pages| (it, pages))).transpose()?;
    let database =
        Database { file, log, page_bytes, usable_bytes: page_bytes - usize::from(head[20]) };
    let mut top = None;
    database.visit(SCHEMA, 0, &mut |row| {
        if let [b"table", b"Packages", _, page] = columns(row)?[..] {
            top = Some(big(page, 0, page.len().min(4))?);
        }
        Ok(())
    })?;
    database
        .visit(top.context(DAMAGED)?, 0, &mut |row| visit(columns(row)?.get(1).context(DAMAGED)?))
}

/// A frame counts if it has the log's present salt, and a commit follows it.
fn committed(log: &Untrusted, page_bytes: usize) -> Result<BTreeMap<usize, usize>> {
    let (head, frame_bytes) = (log.read(0, LOG_HEAD_BYTES)?, FRAME_HEAD_BYTES + page_bytes);
    let (mut pages, mut open) = (BTreeMap::new(), Vec::new());
    for number in 0..(log.length as usize - LOG_HEAD_BYTES) / frame_bytes {
        let at = LOG_HEAD_BYTES + number * frame_bytes;
        let frame = log.read(at, FRAME_HEAD_BYTES)?;
        if frame[8..16] != head[16..24] {
            break;
        }
        open.push((big(&frame, 0, 4)?, at + FRAME_HEAD_BYTES));
        if big(&frame, 4, 4)? != 0 {
            pages.extend(open.drain(..));
        }
    }
    Ok(pages)
}

impl Database {
    fn page(&self, number: usize) -> Result<Vec<u8>> {
        match self.log.as_ref().and_then(|(log, pages)| Some((log, *pages.get(&number)?))) {
            Some((log, at)) => log.read(at, self.usable_bytes),
            None => self
                .file
                .read(number.checked_sub(1).context(DAMAGED)? * self.page_bytes, self.usable_bytes),
        }
    }

    /// Gives each row under this page of a table.
    fn visit(&self, number: usize, depth: usize, visit: Visit) -> Result<()> {
        let page = self.page(number)?;
        let head = &page[if number == SCHEMA { FILE_HEAD_BYTES } else { 0 }..];
        let head_bytes = match head[0] {
            INNER_PAGE if depth < MAX_DEPTH => 12,
            LEAF_PAGE => 8,
            _ => bail!(DAMAGED),
        };
        for at in part(head, head_bytes, 2 * big(head, 3, 2)?)?.chunks(2) {
            let cell = page.get(big(at, 0, 2)?..).context(DAMAGED)?;
            match head[0] {
                LEAF_PAGE => visit(&self.row(cell)?)?,
                _ => self.visit(big(cell, 0, 4)?, depth + 1, visit)?,
            }
        }
        if head[0] == INNER_PAGE { self.visit(big(head, 8, 4)?, depth + 1, visit) } else { Ok(()) }
    }

    /// A long row goes on in a chain of pages.
    fn row(&self, mut cell: &[u8]) -> Result<Vec<u8>> {
        let (length, _id) = (varying(&mut cell)?, varying(&mut cell)?);
        ensure!(length <= MAX_HEADER_BYTES, DAMAGED);
        let (most, least) = (self.usable_bytes - 35, (self.usable_bytes - 12) * 32 / 255 - 23);
        if length <= most {
            return Ok(part(cell, 0, length)?.into());
        }
        let here =
            Some(least + (length - least) % (self.usable_bytes - 4)).filter(|it| *it <= most);
        let mut row = part(cell, 0, here.unwrap_or(least))?.to_vec();
        let mut next = big(cell, row.len(), 4)?;
        while row.len() < length {
            let page = self.page(next)?;
            next = big(&page, 0, 4)?;
            row.extend(&page[4..]);
        }
        row.truncate(length);
        Ok(row)
    }
}

/// The bytes of a row's first columns.
fn columns(row: &[u8]) -> Result<Vec<&[u8]>> {
    let (mut types, mut all) = (row, Vec::new());
    let mut at = varying(&mut types)?;
    types = row.get(row.len() - types.len()..at).context(DAMAGED)?;
    while !types.is_empty() && all.len() < COLUMNS_READ {
        let length = match varying(&mut types)? {
            kind @ 12.. => (kind - 12) / 2,
            kind => [0, 1, 2, 3, 4, 6, 8, 8, 0, 0, 0, 0][kind],
        };
        all.push(part(row, at, length)?);
        at += length;
    }
    Ok(all)
}

/// A number in seven bits a byte.
fn varying(bytes: &mut &[u8]) -> Result<usize> {
    let last = bytes.iter().take(8).position(|it| *it < 0x80).context(DAMAGED)?;
    let own = bytes.split_off(..=last).context(DAMAGED)?;
    Ok(own.iter().fold(0, |high, byte| high << 7 | usize::from(byte & 0x7f)))
}
