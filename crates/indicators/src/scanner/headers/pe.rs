//! What is odd about a Windows program.

use super::{Bytes, Field, Mending, Trust};

const MAGIC_32: u64 = 0x10b;
const MAGIC_64: u64 = 0x20b;
const DIRECTORIES: u64 = 16;
const RESOURCES: usize = 2;
const DOTNET: usize = 14;
const SECTION_BYTES: usize = 40;
/// YARA reads no more.
const MAX_SECTIONS: u64 = 96;

struct Section {
    address: u64,
    /// In memory, and at least what it has in the file.
    bytes: u64,
    bytes_in_file: u64,
}

pub fn mending(file: &[u8]) -> Mending {
    let (file, mut mending) = (Bytes { all: file, is_big_endian: false }, Mending::default());
    if let Some(start) = start(file)
        && mend(file, start, &mut mending).is_none()
    {
        mending.doubt(Trust::DamagedPe);
    }
    mending
}

pub fn is_dotnet(all: &[u8]) -> bool {
    let file = Bytes { all, is_big_endian: false };
    let header = start(file).and_then(|start| {
        let directories = start + 24 + form(file, start + 24)?.1;
        (file.integer(directories - 4, 4)? > DOTNET as u64).then_some(())?;
        file.integer(directories + 8 * DOTNET, 4)
    });
    header.is_some_and(|it| it != 0)
}

fn start(file: Bytes) -> Option<usize> {
    let start = file.integer(60, 4).filter(|_| file.all.starts_with(b"MZ"))? as usize;
    file.all.get(start..)?.starts_with(b"PE\0\0").then_some(start)
}

/// The magic number that the optional header is read by, and its length before the directories.
fn form(file: Bytes, optional: usize) -> Option<(u64, usize)> {
    Some(if file.integer(optional, 2)? == MAGIC_64 { (MAGIC_64, 112) } else { (MAGIC_32, 96) })
}

/// `None` if the file ends within its headers.
fn mend(file: Bytes, start: usize, mending: &mut Mending) -> Option<()> {
    let optional = start + 24;
    let (magic, fixed_bytes) = form(file, optional)?;
    mending.replace(file, (optional, 2), magic, Some(Field::Top("opthdr_magic")));
    let directories = optional + fixed_bytes;
    let count = file.integer(directories - 4, 4)?.min(DIRECTORIES);
    mending.replace(file, (directories - 4, 4), count, Some(Field::Top("number_of_rva_and_sizes")));

    let (stated, needed) = (file.integer(start + 20, 2)?, fixed_bytes as u64 + 8 * count);
    let (table, listed) = (optional + stated as usize, file.integer(start + 6, 2)?);
    let present = listed.min(MAX_SECTIONS).min(file.after(table as u64) / SECTION_BYTES as u64);
    mending.replace(file, (start + 6, 2), present, Some(Field::Top("number_of_sections")));
    let is_usual = (needed..=fixed_bytes as u64 + 8 * DIRECTORIES).contains(&stated);
    if !is_usual || present != listed || present == 0 {
        mending.doubt(Trust::DamagedPe);
    }
    if stated < needed {
        // The sections lie over the directories, and `boreal` needs them to come after.
        let entries = file.all.get(table..table + present as usize * SECTION_BYTES)?;
        mending.patches.push((optional + needed as usize, entries.into()));
        mending.replace(file, (start + 20, 2), needed, Some(Field::Top("size_of_optional_header")));
        return Some(());
    }

    let sections = (0..present as usize).map(|index| section(file, table, index, mending));
    let sections = sections.collect::<Option<Vec<_>>>()?;
    if sections.windows(2).any(|it| it[0].address + it[0].bytes > it[1].address) {
        mending.doubt(Trust::DamagedPe);
    }
    // YARA follows the tree of resources whatever size it is given.
    let at = directories + 8 * RESOURCES;
    let address = file.integer(at, 4)?;
    let holder =
        sections.iter().find(|it| (it.address..it.address + it.bytes_in_file).contains(&address));
    if let Some(holder) = holder.filter(|_| count > RESOURCES as u64) {
        let room = holder.address + holder.bytes_in_file - address;
        let trust = mending.trust;
        mending.replace(
            file,
            (at + 4, 4),
            room,
            Some(Field::In("data_directories", RESOURCES, "size")),
        );
        // What does not see the copy does not depend on it.
        mending.trust = trust;
    }
    Some(())
}

fn section(file: Bytes, table: usize, index: usize, mending: &mut Mending) -> Option<Section> {
    let at = table + index * SECTION_BYTES;
    let [bytes, address, stated, offset] =
        [8, 12, 16, 20].map(|member| file.integer(at + member, 4));
    let bytes_in_file = stated?.min(file.after(offset?));
    let field = Field::In("sections", index, "raw_data_size");
    mending.replace(file, (at + 16, 4), bytes_in_file, Some(field));
    // YARA ends a name at its first zero in some functions, and not in others.
    if file.all[at..at + 8].iter().skip_while(|it| **it != 0).any(|it| *it != 0) {
        mending.doubt(Trust::DamagedPe);
    }
    Some(Section { address: address?, bytes: bytes?.max(bytes_in_file), bytes_in_file })
}
