//! Whether `boreal` has read all of a .NET or DEX program. It stops at a table or a size that is odd,
//! where YARA and the runtime read on. What it should have come to last is then missing.

use std::collections::HashMap;
use std::sync::LazyLock;

use boreal::Scanner;
use boreal::module::Value;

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
    and (defined dotnet.assembly.name or for any it in dotnet.streams : (
        it.name == "#~" and for any n in (1..5) : (uint32(it.offset + 24 + 4 * n) > 15000)))
}"##;

/// What the file would be if it were not read whole. `None` for any other kind of file.
pub fn doubt(file: &[u8]) -> Option<Trust> {
    let dex = file.starts_with(b"dex\n").then_some(Trust::DamagedDex);
    dex.or_else(|| pe::is_dotnet(file).then_some(Trust::DamagedDotnet))
}

pub fn is_read_whole(file: &[u8]) -> bool {
    static SCANNER: LazyLock<Scanner> = LazyLock::new(|| {
        let mut compiler = compiler();
        compiler.add_rules_str(WHOLE).expect("the rules are valid");
        compiler.finalize()
    });
    SCANNER.scan_mem(file).is_ok_and(|it| !it.rules.is_empty())
}

/// It is in the first table. `boreal` reads no table of a large program, where YARA reads that one.
pub fn add_module_name(file: &[u8], values: &mut HashMap<&'static str, Value>) -> Option<()> {
    let (None, Some(Value::Array(streams))) = (values.get("module_name"), values.get("streams"))
    else {
        return None;
    };
    let offset_of = |wanted: &[u8]| {
        streams.iter().find_map(|stream| {
            let Value::Object(stream) = stream else { return None };
            match (stream.get("name")?, stream.get("offset")?) {
                (Value::Bytes(name), Value::Integer(at)) if name == wanted => Some(*at as usize),
                _ => None,
            }
        })
    };
    let (bytes, tables) = (Bytes { all: file, is_big_endian: false }, offset_of(b"#~")?);
    let (flags, present) = (bytes.integer(tables + 6, 1)?, bytes.integer(tables + 8, 8)?);
    let counts = present.count_ones() as usize + usize::from(flags & 0x40 != 0);
    let index = bytes.integer(tables + 24 + 4 * counts + 2, if flags & 1 == 0 { 2 } else { 4 })?;
    let name = file.get(offset_of(b"#Strings")? + index as usize..)?.split(|it| *it == 0).next()?;
    values.insert("module_name", Value::bytes(name));
    Some(())
}
