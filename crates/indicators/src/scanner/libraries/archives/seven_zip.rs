//! 7z archives. Their members' names are packed too, so one that cannot be read may hold anything.

use std::io::{self, Read, Seek};

use sevenz_rust2::{ArchiveReader, EntryDecision, Error, Password};

use super::{Jar, Opener, Place, Resting, Stop, Unread, is_a_link, is_of_interest};

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        match error {
            Error::MaxMemLimited { .. } => Self::Gap(Unread::TooLarge),
            _ => Self::Gap(Unread::Sealed),
        }
    }
}

impl Opener<'_> {
    pub(super) fn seven_zip(&mut self, bytes: impl Read + Seek, place: Place) -> Result<(), Stop> {
        self.with_a_window(|opener, window| {
            let window_kib = (window >> 10) as usize;
            let mut archive =
                ArchiveReader::new_with_memory_limit(bytes, Password::empty(), window_kib)?;
            let (mut jar, may_go_on, files) =
                (Jar::default(), opener.may_go_on, &archive.archive().files);
            files.iter().for_each(|it| jar.note(&it.name));
            let (mut left, mut read) =
                (files.iter().filter(|it| is_of_interest(&it.name, it.size)).count(), Ok(()));
            let mut each = |entry: &sevenz_rust2::ArchiveEntry, bytes: &mut dyn Read| {
                let (mut bytes, member) = (Resting(bytes, may_go_on), (&*entry.name, entry.size));
                left -= usize::from(is_of_interest(&entry.name, entry.size));
                if !is_a_link((entry.windows_attributes >> 16).into(), entry.size) {
                    read = opener.member(place, member, &mut jar, || Ok(&mut bytes));
                }
                if left == 0 || read.is_err() {
                    return Ok(EntryDecision::Stop);
                }
                io::copy(&mut bytes, &mut io::sink())?;
                Ok(EntryDecision::Continue)
            };
            let is_needed = files.iter().any(|it| is_of_interest(&it.name, it.size));
            let listed =
                if is_needed { archive.for_each_entries_with_decision(&mut each) } else { Ok(()) };
            opener.finish(jar, place)?;
            read.and(listed.map_err(Stop::from))
        })
    }
}
