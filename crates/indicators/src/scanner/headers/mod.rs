//! Lets rules see a program whose header is odd, as malware's often is.
//!
//! `boreal` gives up on a table, or on the whole file, at a value that YARA and the system's loader
//! pass over. So its modules are shown a mended copy, and the values that were changed are then put
//! back in what they report. Strings and hashes still see the file itself.
//! Where a copy may not give all that YARA sees, [`Mending::trust`] says so.

pub mod bytecode;
mod elf;
mod macho;
mod pe;

use std::collections::HashMap;

use boreal::Compiler;
use boreal::compiler::CompilerBuilder;
use boreal::memory::Region;
use boreal::module::{
    Dotnet, Elf, Module, ModuleDataMap, Pe, ScanContext, StaticValue, Type, Value,
};

/// How far the modules' account of a file is YARA's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trust {
    #[default]
    Whole,
    /// All but `entrypoint` and `pe.rva_to_offset`, which do not see the copy.
    Mended,
    /// Any test of `pe` or `dotnet` may go the other way.
    DamagedPe,
    DamagedElf,
    DamagedMachO,
    DamagedDotnet,
    DamagedDex,
}

#[derive(Default)]
pub struct Mending {
    pub trust: Trust,
    /// New bytes, by their offset.
    patches: Vec<(usize, Vec<u8>)>,
    /// What the module must report after all. `None` is undefined.
    originals: Vec<(Field, Option<u64>)>,
}

#[derive(Clone, Copy)]
enum Field {
    Top(&'static str),
    /// An array, an index and a member.
    In(&'static str, usize, &'static str),
}

/// A file's integers.
#[derive(Clone, Copy)]
struct Bytes<'a> {
    all: &'a [u8],
    is_big_endian: bool,
}

struct Mended<M>(M, fn(&[u8]) -> Mending);

/// One whose modules mend what they are shown.
pub fn compiler() -> Compiler {
    let builder = CompilerBuilder::new().add_module(Mended(Elf, elf::mending));
    builder.add_module(Mended(Pe, pe::mending)).add_module(Mended(Dotnet, pe::mending)).build()
}

pub fn trust(file: &[u8]) -> Trust {
    if macho::is_damaged(file) {
        return Trust::DamagedMachO;
    }
    elf::mending(file).trust.max(pe::mending(file).trust)
}

impl Trust {
    /// The modules, functions and keywords whose tests could go the other way in YARA.
    pub fn unsure_names(self) -> &'static [&'static str] {
        match self {
            Self::Whole => &[],
            Self::Mended => &["entrypoint", "rva_to_offset"],
            Self::DamagedPe => &["entrypoint", "pe", "dotnet"],
            Self::DamagedElf => &["entrypoint", "elf"],
            Self::DamagedMachO => &["macho"],
            Self::DamagedDotnet => &["dotnet"],
            Self::DamagedDex => &["dex"],
        }
    }
}

impl Mending {
    /// Shows the modules `new` in place of the integer at `at`, and has them report `field` as it was.
    fn replace(
        &mut self,
        file: Bytes,
        (at, width): (usize, usize),
        new: u64,
        field: Option<Field>,
    ) {
        let Some(old) = file.integer(at, width).filter(|old| *old != new) else { return };
        let mut bytes = new.to_le_bytes()[..width].to_vec();
        if file.is_big_endian {
            bytes.reverse();
        }
        self.patches.push((at, bytes));
        self.originals.extend(field.map(|field| (field, Some(old))));
        self.doubt(Trust::Mended);
    }

    fn doubt(&mut self, trust: Trust) {
        self.trust = self.trust.max(trust);
    }

    fn copy_of(&self, file: &[u8]) -> Vec<u8> {
        let mut copy = file.to_vec();
        for (at, bytes) in &self.patches {
            copy.resize(copy.len().max(at + bytes.len()), 0);
            copy[*at..][..bytes.len()].copy_from_slice(bytes);
        }
        copy
    }

    fn restore(&self, values: &mut HashMap<&'static str, Value>) {
        for &(field, original) in &self.originals {
            let place = match (field, values.get_mut(field.name())) {
                (Field::Top(_), place) => place,
                (Field::In(_, index, member), Some(Value::Array(all))) => {
                    match all.get_mut(index) {
                        Some(Value::Object(members)) => members.get_mut(member),
                        _ => None,
                    }
                }
                _ => None,
            };
            if let Some(place) = place {
                *place = original.map_or(Value::Undefined, |it| Value::Integer(it as i64));
            }
        }
    }
}

impl Field {
    fn name(self) -> &'static str {
        let (Self::Top(name) | Self::In(name, ..)) = self;
        name
    }
}

impl Bytes<'_> {
    fn integer(self, at: usize, width: usize) -> Option<u64> {
        let bytes = self.all.get(at..at.checked_add(width)?)?.iter();
        let append = |number: u64, byte: &u8| number << 8 | u64::from(*byte);
        Some(if self.is_big_endian { bytes.fold(0, append) } else { bytes.rev().fold(0, append) })
    }

    /// How many there are from `offset` on.
    fn after(self, offset: u64) -> u64 {
        (self.all.len() as u64).saturating_sub(offset)
    }
}

impl<M: Module> Module for Mended<M> {
    fn get_name(&self) -> &'static str {
        self.0.get_name()
    }

    fn get_static_values(&self) -> HashMap<&'static str, StaticValue> {
        self.0.get_static_values()
    }

    fn get_dynamic_types(&self) -> HashMap<&'static str, Type> {
        self.0.get_dynamic_types()
    }

    fn setup_new_scan(&self, data: &mut ModuleDataMap) {
        self.0.setup_new_scan(data);
    }

    fn get_dynamic_values(
        &self,
        scan: &mut ScanContext,
        values: &mut HashMap<&'static str, Value>,
    ) {
        let mending = self.1(scan.region.mem);
        if mending.patches.is_empty() {
            self.0.get_dynamic_values(scan, values);
        } else {
            let region =
                &Region { start: scan.region.start, mem: &mending.copy_of(scan.region.mem) };
            let (module_data, process_memory) = (&mut *scan.module_data, scan.process_memory);
            self.0.get_dynamic_values(
                &mut ScanContext { region, module_data, process_memory },
                values,
            );
            mending.restore(values);
        }
        bytecode::add_module_name(scan.region.mem, values);
    }
}
