//! What is odd about an ELF program.

use super::{Bytes, Field, Mending, Trust};

const VERSION_AT: usize = 6;
const DYNAMIC_SEGMENT: u64 = 2;
const SYMBOL_TABLES: [u64; 2] = [2, 11];
const STRING_TABLE: u64 = 3;
/// A count from here on means that the real one is elsewhere, where YARA does not look.
const LEAST_RESERVED: u64 = 0xff00;

/// The two classes of ELF differ in the width of an address.
#[derive(Clone, Copy)]
struct Elf<'a> {
    file: Bytes<'a>,
    word: usize,
}

pub fn mending(file: &[u8]) -> Mending {
    let mut mending = Mending::default();
    if let [0x7f, b'E', b'L', b'F', class @ (1 | 2), order @ (1 | 2), ..] = *file {
        let file = Bytes { all: file, is_big_endian: order == 2 };
        let elf = Elf { file, word: 4 * usize::from(class) };
        mending.replace(file, (VERSION_AT, 1), 1, None);
        if [elf.mend_segments(&mut mending), elf.mend_sections(&mut mending)].contains(&None) {
            mending.doubt(Trust::DamagedElf);
        }
    }
    mending
}

/// Each gives `None` if some table cannot be mended.
impl Elf<'_> {
    /// The offset of the header's `number`th member of 16 bits, from `e_phentsize` on.
    fn half(self, number: usize) -> (usize, usize) {
        (30 + 3 * self.word + 2 * number, 2)
    }

    fn get(self, (at, width): (usize, usize)) -> Option<u64> {
        self.file.integer(at, width)
    }

    /// Where each entry of the table of segments (0) or sections (1) starts.
    fn table(self, which: usize, entry_bytes: usize, mending: &mut Mending) -> Option<Vec<usize>> {
        let start = self.get((24 + (1 + which) * self.word, self.word))?;
        let count = self.get(self.half(2 * which + 1))?;
        if count == 0 {
            return (start == 0 || which == 0).then(Vec::new);
        }
        let field = Field::Top(["ph_entry_size", "sh_entry_size"][which]);
        mending.replace(self.file, self.half(2 * which), entry_bytes as u64, Some(field));
        let fits = start != 0
            && count < LEAST_RESERVED
            && count * entry_bytes as u64 <= self.file.after(start);
        fits.then(|| {
            (0..count as usize).map(|index| start as usize + index * entry_bytes).collect()
        })
    }

    fn mend_segments(self, mending: &mut Mending) -> Option<()> {
        let (word, entry) = (self.word, 2 * self.word as u64);
        for (index, at) in self.table(0, 8 + 6 * word, mending)?.into_iter().enumerate() {
            if self.get((at, 4))? != DYNAMIC_SEGMENT {
                continue;
            }
            // YARA and the loader read on to the entry that ends it, whatever size it is given.
            let (start, size) = (self.get((at + word, word))?, (at + 4 * word, word));
            let is_last =
                |number: &u64| self.get(((start + number * entry) as usize, word)) == Some(0);
            let room = self.file.after(start) / entry;
            let needed = entry * (0..room).find(is_last).map_or(room, |last| last + 1);
            let stated = self.get(size)?;
            if stated < needed || stated % entry != 0 || stated > room * entry {
                mending.replace(
                    self.file,
                    size,
                    needed,
                    Some(Field::In("segments", index, "file_size")),
                );
            }
        }
        Some(())
    }

    fn mend_sections(self, mending: &mut Mending) -> Option<()> {
        let (word, symbol_bytes) = (self.word, 8 + 2 * self.word as u64);
        let table = self.table(1, 16 + 6 * word, mending)?;
        let (names, mut is_sound) = (self.get(self.half(4))? as usize, true);
        if !table.is_empty() && !(1..table.len()).contains(&names) {
            // Any section will do for the names, if none is reported.
            mending.replace(self.file, self.half(4), 1, None);
            let name = |index| (Field::In("sections", index, "name"), None);
            mending.originals.extend((0..table.len()).map(name));
            is_sound = false;
        }
        for (index, &at) in table.iter().enumerate() {
            let (kind, size) = (self.get((at + 4, 4))?, (at + 8 + 3 * word, word));
            let (stated, start) = (self.get(size)?, self.get((at + 8 + 2 * word, word))?);
            let (room, field) =
                (self.file.after(start), Some(Field::In("sections", index, "size")));
            if index == names {
                // YARA reads a name as far as the file goes.
                let furthest = table.iter().filter_map(|&at| self.get((at, 4))).max()?;
                let is_closed = stated > furthest
                    && stated <= room
                    && self.get(((start + stated - 1) as usize, 1)) == Some(0);
                mending.replace(self.file, size, if is_closed { stated } else { room }, field);
                is_sound &= kind == STRING_TABLE;
            } else if SYMBOL_TABLES.contains(&kind) {
                mending.replace(self.file, size, stated - stated % symbol_bytes, field);
                let strings = table.get(self.get((at + 8 + 4 * word, 4))? as usize);
                is_sound &= stated <= room && stated >= 2 * symbol_bytes || stated == symbol_bytes;
                is_sound &= strings.and_then(|&at| self.get((at + 4, 4))) == Some(STRING_TABLE);
            } else if kind == STRING_TABLE {
                let last = (1..=room).contains(&stated).then(|| (start + stated - 1) as usize);
                is_sound &= last.and_then(|at| self.get((at, 1))) == Some(0);
            }
        }
        is_sound.then_some(())
    }
}
