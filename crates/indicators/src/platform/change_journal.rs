//! NTFS numbers every change of a file, and its owner cannot set that number back as it can the times.

use std::cell::RefCell;
use std::collections::HashMap;
use std::path::{Component, Path, Prefix};

use usn_journal_rs::journal::UsnJournal;
use usn_journal_rs::volume::Volume;

use crate::scanner::walk::FileId;

/// Each drive is asked once, so a change after that shows in the next scan.
#[derive(Default)]
pub struct Changes(RefCell<HashMap<u8, Option<Drive>>>);

struct Drive {
    /// A journal that is deleted and made again numbers its changes afresh.
    journal: u64,
    /// By each file's index.
    last_changes: HashMap<u64, i64>,
}

impl Changes {
    /// `None` if the drive keeps no journal, or the file is newer than the asking.
    pub fn last(&self, path: &Path, id: Option<FileId>) -> Option<[u64; 2]> {
        let Component::Prefix(prefix) = path.components().next()? else { return None };
        let (Prefix::Disk(letter) | Prefix::VerbatimDisk(letter)) = prefix.kind() else {
            return None;
        };
        let mut drives = self.0.borrow_mut();
        let drive = drives.entry(letter).or_insert_with(|| Drive::read(letter)).as_ref()?;
        Some([drive.journal, *drive.last_changes.get(&id?.1)? as u64])
    }
}

impl Drive {
    fn read(letter: u8) -> Option<Self> {
        let volume = Volume::from_drive_letter(letter.into()).ok()?;
        let journal = UsnJournal::new(&volume).query().ok()?.journal_id;
        let files = volume.mft().iter().map_while(Result::ok);
        let last_changes = files
            .filter_map(|it| Some((it.fid.as_u128().try_into().ok()?, it.usn.get())))
            .collect();
        Some(Self { journal, last_changes })
    }
}
