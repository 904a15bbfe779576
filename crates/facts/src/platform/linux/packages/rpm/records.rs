//! Reads rpm's database without `rpm`. Each of its formats keeps one header for each package.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};

use super::untrusted::{DAMAGED, MAX_HEADER_BYTES, Untrusted, Visit, big, little, part};
use super::{DATABASES, RECENT_CHANGES, sqlite};

const MAX_LISTING_BYTES: usize = 4 << 20;
/// A header's tags.
const NAME: usize = 1000;
const VERSION: usize = 1001;
const RELEASE: usize = 1002;
const EPOCH: usize = 1003;
const SOURCE: usize = 1044;

/// The lines that `rpm` would give.
pub fn list(database: &[PathBuf]) -> Result<String> {
    let mut listing = String::new();
    let visit = &mut |header: &[u8]| {
        listing += &line(header)?;
        ensure!(listing.len() <= MAX_LISTING_BYTES, "it is too large");
        Ok(())
    };
    match database {
        [file] if file.ends_with(DATABASES[1]) => ndb(&Untrusted::open(file)?, visit)?,
        [file] if file.ends_with(DATABASES[2]) => berkeley(&Untrusted::open(file)?, visit)?,
        [file, log @ ..] if log.iter().all(|it| it.ends_with(RECENT_CHANGES)) => {
            let log = log.first().map(|it| Untrusted::open(it)).transpose()?;
            sqlite::visit_packages(Untrusted::open(file)?, log, visit)?;
        }
        _ => bail!("it is there in several formats"),
    }
    Ok(listing)
}

/// A header has the count of its entries, the length of its data, the entries and the data.
fn line(header: &[u8]) -> Result<String> {
    let entries = part(header, 8, 16 * big(header, 0, 4)?)?;
    let value = |tag| {
        let entry = entries.chunks(16).find(|it| big(it, 0, 4).is_ok_and(|it| it == tag))?;
        header.get(8 + entries.len() + big(entry, 8, 4).ok()?..)
    };
    let word = |tag| {
        let word = str::from_utf8(value(tag)?.split(|it| *it == 0).next()?).ok()?;
        (!word.contains([' ', '\n'])).then_some(word)
    };
    let [Some(name), Some(version), Some(release)] = [NAME, VERSION, RELEASE].map(word) else {
        bail!(DAMAGED)
    };
    let epoch = value(EPOCH).map(|it| big(it, 0, 4)).transpose()?;
    let epoch = epoch.map(|it| format!("{it}:")).unwrap_or_default();
    Ok(format!("{name} {epoch}{version}-{release} {}\n", word(SOURCE).unwrap_or("(none)")))
}

/// SUSE's. Pages of slots come first, and each slot that is in use says where its header is.
fn ndb(file: &Untrusted, visit: Visit) -> Result<()> {
    const PAGE_BYTES: usize = 4096;
    const BLOCK_BYTES: usize = 16;
    let start = file.read(0, 2 * BLOCK_BYTES)?;
    ensure!(start.starts_with(b"RpmP\0\0\0\0"), DAMAGED);
    for slot in file.read(0, little(&start, 12, 4)? * PAGE_BYTES)?.chunks(BLOCK_BYTES).skip(2) {
        ensure!(slot.starts_with(b"Slot"), DAMAGED);
        if let at @ 1.. = little(slot, 8, 4)? * BLOCK_BYTES {
            let head = file.read(at, BLOCK_BYTES)?;
            ensure!(head.starts_with(b"BlbS"), DAMAGED);
            visit(&file.read(at + BLOCK_BYTES, little(&head, 12, 4)?)?)?;
        }
    }
    Ok(())
}

/// A hash table of Berkeley DB, as up to RHEL 8. A page's items are keys and values by turns, from its
/// end down. A long value is a chain of pages of its own.
fn berkeley(file: &Untrusted, visit: Visit) -> Result<()> {
    const MARK: usize = 0x06_1561;
    const HEAD_BYTES: usize = 26;
    const PAGES_OF_ITEMS: [u8; 2] = [2, 13];
    const IN_PLACE: u8 = 1;
    const IN_A_CHAIN: u8 = 3;
    let start = file.read(0, 36)?;
    let page_bytes = little(&start, 20, 4)?;
    // The other two say that pages are encrypted, or have checksums.
    ensure!(little(&start, 12, 4)? == MARK && [start[24], start[26] & 1] == [0; 2], DAMAGED);
    ensure!(page_bytes >= 512, DAMAGED);
    for number in 1..=little(&start, 32, 4)? {
        if !PAGES_OF_ITEMS.contains(&file.read(number * page_bytes, HEAD_BYTES)?[25]) {
            continue;
        }
        let page = file.read(number * page_bytes, page_bytes)?;
        for pair in part(&page, HEAD_BYTES, 2 * little(&page, 20, 2)?)?.chunks(4) {
            match page.get(little(pair, 2, 2)?..little(pair, 0, 2)?).context(DAMAGED)? {
                // It counts the packages.
                [IN_PLACE, _, _, _, _] => {}
                [IN_PLACE, header @ ..] => visit(header)?,
                item @ [IN_A_CHAIN, ..] => {
                    let (mut next, mut header) = (little(item, 4, 4)?, Vec::new());
                    while next != 0 && header.len() < MAX_HEADER_BYTES {
                        let page = file.read(next * page_bytes, page_bytes)?;
                        header.extend(part(&page, HEAD_BYTES, little(&page, 22, 2)?)?);
                        next = little(&page, 16, 4)?;
                    }
                    ensure!(header.len() == little(item, 8, 4)?, DAMAGED);
                    visit(&header)?;
                }
                _ => bail!(DAMAGED),
            }
        }
    }
    Ok(())
}
