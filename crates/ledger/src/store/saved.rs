//! Which answers are known to be on three disks, where a commit shows only two.

use super::{Fault, Serial, View};
use crate::{Change, Revision, Table};

const TABLE: Table = Table::named("ledger.copies");
/// In decimal. Every answer before this serial has been on three disks.
const SAVED_END: &str = "saved_end";

#[derive(Clone, Copy)]
pub struct SavedMark {
    pub end: Serial,
    revision: Revision,
}

impl View {
    /// `None` until this release first saves an answer. All earlier ones then count as saved.
    pub fn saved_mark(&self) -> Result<Option<SavedMark>, Fault> {
        Ok(self.row(TABLE, SAVED_END)?.and_then(|row| {
            let end = str::from_utf8(&row.value).ok()?.parse().ok()?;
            Some(SavedMark { end, revision: row.revision })
        }))
    }

    /// Hides the answers past the mark.
    pub fn up_to_mark(mut self) -> Result<View, Fault> {
        if let Some(mark) = self.saved_mark()? {
            self.head.serials.end = mark.end.clamp(self.head.serials.start, self.head.serials.end);
        }
        Ok(self)
    }

    /// A change that says that every answer in this view is saved.
    pub fn mark_all_saved(&self) -> Result<Change, Fault> {
        let change =
            Change::new().expect(TABLE, SAVED_END, self.saved_mark()?.map(|it| it.revision));
        Ok(change.put(TABLE, SAVED_END, self.head.serials.end.to_string()))
    }
}
