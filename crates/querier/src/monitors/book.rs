//! Hands the monitors' questions to every host as pages of content, and knows which pages have arrived.
//!
//! Nothing depends on it but the number of checks in a sweep. A question goes as text while it is on no
//! page, or while hosts lack its page.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tallyproof_ledger::{Change, Ledger};
use tallyproof_protocol::content::{ContentId, id_of};
use tallyproof_protocol::wire::{Line, Page};

use super::stored::{DEFINITIONS, Definition};
use crate::blocking::run_blocking;
use crate::deadlines::ledger_deadline;
use crate::refusal::Refusal;
use crate::{content, tables};

/// One row, with the IDs of the pages in force.
const PAGES: (&str, &str) = ("monitor-pages", "all");

/// The questions of fewer monitors than this are not worth handing out, and nor is less text.
const LEAST_MONITORS: usize = 100;
const LEAST_BYTES: usize = 2 << 10;
const MAX_PAGES: usize = 64;

/// One check tries a page this often, until hosts have it.
const TRY_EVERY: Duration = Duration::from_secs(5);
/// Relays can withhold a page from chosen hosts, until those turn to the queriers. So for this long, no
/// host that is heard may lack it.
const NEW_FOR: Duration = Duration::from_secs(300);
/// After that, hosts lack it only just after they have enrolled or come back, and one in this many may.
const HEARD_PER_LACKING: u64 = 1000;

#[derive(Default)]
pub struct Book(Mutex<Contents>);

#[derive(Default)]
struct Contents {
    lines: HashMap<String, Line>,
    pages: HashMap<ContentId, Spread>,
}

struct Spread {
    known_since: Instant,
    /// `None` while hosts have the page.
    try_at: Option<Instant>,
}

impl Book {
    /// The line to send in place of this question, if any.
    pub fn line(&self, expression: &str, now: Instant) -> Option<Line> {
        let mut contents = self.contents();
        let line = *contents.lines.get(expression)?;
        match &mut contents.pages.get_mut(&line.page)?.try_at {
            Some(at) if now < *at => return None,
            Some(at) => *at = now + TRY_EVERY,
            None => {}
        }
        Some(line)
    }

    /// Learns how many of the hosts that a check heard lack its page. Returns whether its answer stands.
    pub fn judge(&self, line: Line, (lacking, heard): (u64, u64), now: Instant) -> bool {
        let mut contents = self.contents();
        let Some(spread) = contents.pages.get_mut(&line.page) else { return lacking == 0 };
        let is_new = now < spread.known_since + NEW_FOR;
        let has_spread = lacking <= if is_new { 0 } else { heard / HEARD_PER_LACKING };
        spread.try_at = (!has_spread).then_some(now + TRY_EVERY);
        has_spread
    }

    /// Brings the pages in the ledger into step with the monitors, and reads them.
    pub async fn revise(self: Arc<Self>, ledger: &Ledger) -> Result<(), Refusal> {
        loop {
            let (book, shared) = (self.clone(), ledger.clone());
            let Some(change) = run_blocking(move || book.next_change(&shared)).await? else {
                return Ok(());
            };
            ledger.change(change, ledger_deadline()).await?;
            ledger.sync(ledger_deadline()).await?;
        }
    }

    /// Withdraws the pages that are mostly out of use, or else adds one.
    fn next_change(&self, ledger: &Ledger) -> Result<Option<Change>, Refusal> {
        let row = ledger.get(PAGES.0, PAGES.1)?;
        let mut ids: Vec<ContentId> =
            row.as_ref().map(tables::decode).transpose()?.unwrap_or_default();
        let read = |id| Page::from_bytes(&content::read(ledger, id).ok()?);
        let pages = Vec::from_iter(ids.iter().map(|&id| (id, read(id).unwrap_or_default())));
        self.take(&pages, Instant::now());

        let mut all: Vec<Definition> = tables::all(ledger, DEFINITIONS)?;
        // The order in which they fall due, so that a sweep names few pages.
        all.sort_by(|a, b| (a.every_s, &a.expression).cmp(&(b.every_s, &b.expression)));
        let asked = all.iter().map(|it| &it.expression).filter(|it| suits_a_page(it));
        let mut unwritten = HashSet::<_>::from_iter(asked.clone());
        let mut change = Change::new().expect(PAGES.0, PAGES.1, row.map(|it| it.revision));
        for (id, Page(lines)) in &pages {
            if 2 * lines.iter().filter(|it| unwritten.remove(it)).count() <= lines.len() {
                change = content::remove(change, *id);
                ids.retain(|it| it != id);
            }
        }
        if ids.len() == pages.len() {
            let bytes: usize = unwritten.iter().map(|it| it.len()).sum();
            if all.len() < LEAST_MONITORS || bytes < LEAST_BYTES || ids.len() >= MAX_PAGES {
                return Ok(None);
            }
            let bytes = Page::fill(asked.filter(|it| unwritten.remove(it)).cloned())[0].to_bytes();
            // Lists may have taken all the room on hosts.
            let Ok(with_page) = content::replace(ledger, change, None, &bytes) else {
                return Ok(None);
            };
            change = with_page;
            ids.push(id_of(&bytes));
        }
        Ok(Some(change.put(PAGES.0, PAGES.1, tables::encode(&ids))))
    }

    fn take(&self, pages: &[(ContentId, Page)], now: Instant) {
        let mut contents = self.contents();
        let mut old = std::mem::take(&mut *contents).pages;
        for &(page, Page(ref lines)) in pages {
            let spread =
                old.remove(&page).unwrap_or(Spread { known_since: now, try_at: Some(now) });
            contents.pages.insert(page, spread);
            let numbers = (0..).map(|number| Line { page, number });
            contents.lines.extend(lines.iter().cloned().zip(numbers));
        }
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().expect("nothing panics while holding the book")
    }
}

/// A sweep must tag the text of a question about indicators. And a host that lacks a list says the
/// same as one that lacks a page.
fn suits_a_page(expression: &str) -> bool {
    !expression.contains("indicator") && !expression.contains("lists")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_page_is_used_only_once_no_heard_host_lacks_it() {
        let (book, start) = (Book::default(), Instant::now());
        book.take(&[(id_of(b"page"), Page(vec!["a".into(), "b".into()]))], start);
        let numbers = |now| ["b", "a", "c"].map(|it| Some(book.line(it, now)?.number));
        assert_eq!(numbers(start), [Some(1), None, None], "one check tries it");
        let line = Line { page: id_of(b"page"), number: 1 };
        for (age_s, lacking, stands) in
            [(1, 1, false), (9, 0, true), (300, 400, true), (301, 401, false)]
        {
            let now = start + Duration::from_secs(age_s);
            assert_eq!(book.judge(line, (lacking, 400_000), now), stands);
            assert_eq!(numbers(now), [Some(1), Some(0), None].map(|it| it.filter(|_| stands)));
        }
    }
}
