//! Whether `boreal` reads all of a Mach-O program. It stops at a damaged command, where YARA reads on.

use std::ops::RangeInclusive;

use object::macho::{FatArch32, FatArch64, MachHeader32, MachHeader64};
use object::read::macho::{FatArch, MachHeader, MachOFatFile, Segment};
use object::{Endianness, FileKind};

use super::Bytes;

/// A Java class starts as a fat program does, with one of these in place of the number of parts.
const JAVA_VERSIONS: RangeInclusive<u64> = 45..=127;

pub fn is_damaged(file: &[u8]) -> bool {
    match FileKind::parse(file) {
        Ok(FileKind::MachO32 | FileKind::MachO64) => !is_whole(file),
        Ok(FileKind::MachOFat32) => !has_whole_parts::<FatArch32>(file) && !is_java(file),
        Ok(FileKind::MachOFat64) => !has_whole_parts::<FatArch64>(file),
        _ => false,
    }
}

fn has_whole_parts<Part: FatArch>(file: &[u8]) -> bool {
    let fat = MachOFatFile::<Part>::parse(file);
    fat.is_ok_and(|fat| fat.arches().iter().all(|it| it.data(file).is_ok_and(is_whole)))
}

fn is_java(all: &[u8]) -> bool {
    let file = Bytes { all, is_big_endian: true };
    let first_part = file.integer(16, 4).and_then(|it| all.get(it as usize..));
    file.integer(4, 4).is_some_and(|it| JAVA_VERSIONS.contains(&it))
        && !first_part.is_some_and(is_whole)
}

fn is_whole(program: &[u8]) -> bool {
    read::<MachHeader32<Endianness>>(program).is_ok()
        || read::<MachHeader64<Endianness>>(program).is_ok()
}

fn read<Header: MachHeader>(program: &[u8]) -> object::Result<()> {
    let header = Header::parse(program, 0)?;
    let endian = header.endian()?;
    let mut commands = header.load_commands(endian, program, 0)?;
    while let Some(command) = commands.next()? {
        command.entry_point()?;
        if let Some((segment, sections)) = Header::Segment::from_command(command)? {
            segment.sections(endian, sections)?;
        }
    }
    Ok(())
}
