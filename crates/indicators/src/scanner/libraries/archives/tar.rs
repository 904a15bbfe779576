//! Tar archives, plain or in gzip, which are read once from start to end.

use std::io::Read;

use flate2::read::MultiGzDecoder;

use super::{Jar, Kind, MAX_UNPACKED_BYTES, Opener, Place, Stop, Unread, start_of};

impl Opener<'_> {
    pub(super) fn tar(
        &mut self,
        bytes: &mut dyn Read,
        kind: Kind,
        place: Place,
    ) -> Result<(), Stop> {
        if kind == Kind::Gzip {
            let mut plain = MultiGzDecoder::new(bytes);
            return match start_of(&mut plain).map_err(Stop::from) {
                Ok(start) if Kind::of(&start) == Some(Kind::Tar) => {
                    self.tar(&mut (&start[..]).chain(plain), Kind::Tar, place)
                }
                Ok(_) | Err(Stop::Gap(_)) => self.note_damage(&[][..], place),
                Err(stop) => Err(stop),
            };
        }
        let most = MAX_UNPACKED_BYTES.saturating_sub(self.unpacked);
        let (mut archive, mut jar) = (tar::Archive::new(bytes.take(most)), Jar::default());
        let read = archive.entries()?.try_for_each(|entry| {
            let entry = entry?;
            let kind = entry.header().entry_type();
            if !(kind.is_file() || kind.is_gnu_sparse()) {
                return Ok(());
            }
            let inner = String::from_utf8_lossy(&entry.path_bytes()).into_owned();
            let member = (inner.trim_start_matches("./"), entry.size());
            self.member(place, member, &mut jar, || Ok(entry))
        });
        self.finish(jar, place)?;
        let mut rest = archive.into_inner();
        match read {
            Err(Stop::Gap(_)) => self.note_damage(&mut rest, place)?,
            read => read?,
        }
        self.unpacked += most - rest.limit();
        if rest.limit() == 0 { Err(Stop::Gap(Unread::TooLarge)) } else { Ok(()) }
    }
}
