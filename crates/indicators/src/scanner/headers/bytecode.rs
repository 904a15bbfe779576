//! Whether `boreal` has read all of a .NET or DEX program. It stops at a table or a size that is odd,
//! where YARA and the runtime read on. What it should have come to last is then missing.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::LazyLock;

use boreal::Scanner;
use boreal::module::Value;
use boreal::scanner::EvaluatedModule;
use regex::bytes::Regex;

use super::{Bytes, Trust, compiler, pe};

/// The first six tables of a .NET program have its types and their members. No YARA reads on after one
/// with over 15,000 rows.
const WHOLE: &str = r##"
import "dex"
import "dotnet"
rule Dex { condition:
    for all n in (0..dex.header.string_ids_size - 1) : (defined dex.string_ids[n].value)
    and not for any it in dex.method_ids : (it.name_idx >= dex.header.string_ids_size)
}
rule Dotnet { condition:
    defined dotnet.module_name and dotnet.number_of_guids > 0
    and defined dotnet.streams[dotnet.number_of_streams - 1].name
    and for all it in dotnet.streams : (
        it.offset + it.size <= filesize and (it.name != "#US" or defined dotnet.number_of_user_strings))
    and not for any it in dotnet.resources : (not defined it.length or it.offset + it.length > filesize)
    and (not defined dotnet.typelib or dotnet.typelib matches /^\{?[-0-9a-f]{32,36}\}?$/i)
    and (defined dotnet.assembly.name or for any it in dotnet.streams : (
        it.name == "#~" and for any n in (1..5) : (uint32(it.offset + 24 + 4 * n) > 15000)))
}"##;

/// The tables that come after the assembly's, by their numbers in ECMA-335 II.22.
const LISTS: [(u32, &str); 2] = [(0x23, "assembly_refs"), (0x28, "resources")];

type Values = HashMap<&'static str, Value>;

/// What the file would be if it were not read whole. `None` for any other kind of file.
pub fn doubt(file: &[u8]) -> Option<Trust> {
    let dex = file.starts_with(b"dex\n").then_some(Trust::DamagedDex);
    dex.or_else(|| pe::is_dotnet(file).then_some(Trust::DamagedDotnet))
}

/// As far as the `rules` could tell.
pub fn is_read_whole<'a>(file: &[u8], rules: impl Iterator<Item = &'a str> + Clone) -> bool {
    static SCANNER: LazyLock<Scanner> = LazyLock::new(|| {
        let mut compiler = compiler();
        compiler.add_rules_str(WHOLE).expect("the rules are valid");
        compiler.finalize()
    });
    SCANNER.scan_mem(file).is_ok_and(|it| {
        let has_all = |module: &EvaluatedModule| match &module.dynamic_values {
            Value::Object(values) => {
                has_every_row(file, values) != Some(false)
                    && has_sound_heaps(file, values)
                    && !may_have_typelib(file, values, rules.clone())
            }
            _ => true,
        };
        !it.rules.is_empty() && it.modules.iter().all(has_all)
    })
}

/// Whether the module gives as many rows of each table as the program says that it has. `boreal` drops a
/// whole table for one bad row. `None` if there are no tables, or too many rows for YARA too.
fn has_every_row(file: &[u8], values: &Values) -> Option<bool> {
    let (bytes, tables) = (
        Bytes { all: file, is_big_endian: false },
        stream(values, b"#~").or(stream(values, b"#-"))?.start,
    );
    let present = bytes.integer(tables + 8, 8)?;
    let rows = |table: u32| {
        let before = (present & ((1 << table) - 1)).count_ones() as usize;
        bytes
            .integer(tables + 24 + 4 * before, 4)
            .filter(|_| present >> table & 1 == 1)
            .unwrap_or(0)
    };
    values.contains_key("assembly").then_some(())?;
    Some(LISTS.iter().all(|&(table, name)| match values.get(name) {
        Some(Value::Array(all)) => all.len() as u64 == rows(table) && all.iter().all(has_a_name),
        _ => rows(table) == 0,
    }))
}

/// YARA reads past the end of a heap, and `boreal` does not. In a sound one, items follow each other to
/// just that end. See ECMA-335 II.24.2.4.
fn has_sound_heaps(file: &[u8], values: &Values) -> bool {
    let is_sound = |heap: Range<usize>| {
        let mut rest = file.get(heap).filter(|it| it.len() % 4 == 0 && !it.is_empty())?;
        while let Some(first) = rest.first() {
            let (width, bits) = *[(1, 7), (2, 14), (4, 29)].get(first.leading_ones() as usize)?;
            let length = Bytes { all: rest, is_big_endian: true }.integer(0, width)? % (1 << bits);
            rest = rest.get(width + length as usize..)?;
        }
        Some(())
    };
    stream(values, b"#Blob").map_or(!has_blobs(values), |it| is_sound(it).is_some())
        && stream(values, b"#US").is_none_or(|it| is_sound(it).is_some())
}

/// Every attribute has one, and so does a reference to another assembly.
fn has_blobs(values: &Values) -> bool {
    values.contains_key("typelib") || values.contains_key("assembly_refs")
}

/// A damaged attribute looks like none. But YARA takes a `typelib` from the file, so it can equal only a
/// GUID that is in there.
fn may_have_typelib<'a>(
    file: &[u8],
    values: &Values,
    rules: impl Iterator<Item = &'a str>,
) -> bool {
    static GUID: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new("(?i-u)[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")
            .expect("the pattern is a constant")
    });
    let guids = |text| GUID.find_iter(text).map(|it| it.as_bytes().to_ascii_lowercase());
    let rules = rules.filter(|it| it.contains("typelib")).flat_map(|it| guids(it.as_bytes()));
    let lacks_one =
        values.contains_key("streams") && !matches!(values.get("typelib"), Some(Value::Bytes(_)));
    let sought = HashSet::<_>::from_iter(rules.take_while(|_| lacks_one));
    !sought.is_empty()
        && GUID.find_iter(file).any(|it| sought.contains(&it.as_bytes().to_ascii_lowercase()))
}

fn has_a_name(row: &Value) -> bool {
    matches!(row, Value::Object(members) if matches!(members.get("name"), Some(Value::Bytes(_))))
}

fn stream(values: &Values, wanted: &[u8]) -> Option<Range<usize>> {
    let Value::Array(streams) = values.get("streams")? else { return None };
    streams.iter().find_map(|stream| {
        let Value::Object(stream) = stream else { return None };
        match (stream.get("name")?, stream.get("offset")?, stream.get("size")?) {
            (Value::Bytes(name), Value::Integer(at), Value::Integer(size)) if name == wanted => {
                Some(*at as usize..(at + size) as usize)
            }
            _ => None,
        }
    })
}

/// It is in the first table. `boreal` reads no table of a large program, where YARA reads that one.
pub fn add_module_name(file: &[u8], values: &mut Values) -> Option<()> {
    values.get("module_name").is_none().then_some(())?;
    let offset_of = |name| Some(stream(values, name)?.start);
    let (bytes, tables) = (Bytes { all: file, is_big_endian: false }, offset_of(b"#~")?);
    let (flags, present) = (bytes.integer(tables + 6, 1)?, bytes.integer(tables + 8, 8)?);
    let counts = present.count_ones() as usize + usize::from(flags & 0x40 != 0);
    let index = bytes.integer(tables + 24 + 4 * counts + 2, if flags & 1 == 0 { 2 } else { 4 })?;
    let name = file.get(offset_of(b"#Strings")? + index as usize..)?.split(|it| *it == 0).next()?;
    values.insert("module_name", Value::bytes(name));
    Some(())
}
