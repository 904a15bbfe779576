//! Feeds, rules and paths as reports and editors give them, and programs as malware leaves them.

use super::{HASH, Host};

#[test]
fn a_feed_is_read_as_it_is_published() {
    let host = Host::new("");
    host.plant("opt/dropper", "abc");
    host.plant(
        "feed.csv",
        format!("\u{feff}seen;md5s\r\nMonday;\"{} {HASH}\"\r\n", "0".repeat(32)),
    );
    let feed = host.path("feed.csv");
    assert_eq!(host.scan(&["--hashes", feed.to_str().unwrap()]), "found /opt/dropper");
}

#[test]
fn a_path_is_found_as_a_report_prints_it() {
    let host = Host::new("");
    host.plant("etc/passwd", "www:x:33:33::/var/www:/bin/sh\n");
    for (written, path) in [
        ("~/.shell.php", "var/www/.shell.php"),
        ("/home/<username>/.a\r\n", "home/ann/.a"),
        ("/dev/shm/[kswapd0]", "dev/shm/[kswapd0]"),
        ("/home/<user>/{*}/a.so", "home/ann/{3f2504e0-4f89-11d3-9a0c-0305e82c3301}/a.so"),
    ] {
        assert_eq!(host.scan(&["--path", written]), "clean");
        host.plant(path, "");
        assert_eq!(host.scan(&["--path", written]), format!("found /{path}"));
    }
    assert!(host.scan(&["--path", "/tmp/<pid>.so"]).contains("placeholder <pid>"));
}

#[test]
fn rules_are_read_as_they_are_saved() {
    let host = Host::new("");
    host.plant("opt/note", b"caf\xe9 not_a");
    let plain = "rule R { strings: $a = \"caf\" condition: $a }";
    let wide =
        [0xfeff].into_iter().chain(plain.encode_utf16()).flat_map(u16::to_le_bytes).collect();
    for rules in [
        b"rule R { strings: $a = \"caf\xe9\" condition: $a } // \xa9 them".to_vec(),
        format!("\u{feff}{plain}").into(),
        wide,
        format!("rule No {{ condition: false }} // old\r{plain}").into(),
        br#"import "pe" rule in_note { meta: strings_seen = "\"" strings: $not_a = /not_a|\// $b = "not_a"
            condition: $not_a and #b == 1 and not defined pe.import_details[0].library_name }"#.to_vec(),
        b"private rule all_ok { condition: filesize == 10 } private rule of_x { condition: true } \
          rule R { condition: all of (all_*) and of_x }".to_vec(),
    ] {
        host.plant("rule.yar", &rules);
        let said = host.scan(&["--yara", host.path("rule.yar").to_str().unwrap()]);
        assert_eq!(said, "found /opt/note", "{}", rules.escape_ascii());
    }
    let said =
        host.scan_with("rule not_a { condition: true }\nrule B { condition: not_a and not_b }");
    assert!(said.contains("line 2, column 31") && said.contains("not_b"), "{said}");
}

/// Offsets, and the bytes to put there.
type Damage = &'static [(usize, &'static [u8])];

/// A 32-bit program with one section.
fn pe(damage: Damage) -> Vec<u8> {
    let sound: Damage = &[
        (0, b"MZ"),
        (60, b"\x40\0\0\0PE\0\0\x4c\x01\x01"),
        (84, b"\xe0\0\x02\x01\x0b\x01"),
        (104, b"\x10\x10"),
        (120, b"\0\x10\0\0\0\x02"),
        (180, b"\x10"),
        (312, b".text\0\0\0\0\x02\0\0\0\x10\0\0\0\x02\0\0\0\x02"),
    ];
    patched([sound, damage])
}

/// A 64-bit program with one segment, and a section that names the sections.
fn elf(damage: Damage) -> Vec<u8> {
    let sound: Damage = &[
        (0, b"\x7fELF\x02\x01\x01"),
        (16, b"\x02\0\x3e\0\x01\0\0\0\x10\x10"),
        (32, b"\x40\0\0\0\0\0\0\0\0\x01"),
        (52, b"\x40\0\x38\0\x01\0\x40\0\x02\0\x01\0\x01"),
        (80, b"\0\x10"),
        (96, b"\0\x04\0\0\0\0\0\0\0\x04"),
        (320, b"\x01\0\0\0\x03"),
        (344, b"\0\x02\0\0\0\0\0\0\x08"),
        (512, b"\0.names"),
    ];
    patched([sound, damage])
}

fn patched(patches: [Damage; 2]) -> Vec<u8> {
    let mut file = vec![0; 1024];
    for (at, bytes) in patches.concat() {
        file[at..at + bytes.len()].copy_from_slice(bytes);
    }
    file
}

/// YARA 4.2.3 matches each of those that are to be found.
#[test]
fn a_program_with_an_odd_header_is_found_as_by_yara_or_else_is_not_clean() {
    let (host, found, undecided) = (Host::new(""), "found /opt/program", "damaged header");
    for (program, condition, verdict) in [
        (pe(&[]), "pe.entry_point == 0x210", found),
        (
            pe(&[(180, b"\xff\xff\xff\x7f")]),
            "pe.number_of_rva_and_sizes == 0x7fffffff and pe.entry_point == 0x210",
            found,
        ),
        (pe(&[(180, b"\x20")]), "pe.machine == 1", "clean"),
        (pe(&[(180, b"\x20")]), "pe.rva_to_offset(0x1010) == 0x210", undecided),
        (pe(&[(88, b"\0\0")]), "pe.opthdr_magic == 0 and pe.is_pe", found),
        (
            pe(&[(84, b"\x04")]),
            "pe.size_of_optional_header == 4 and pe.entry_point_raw == 0x1010",
            found,
        ),
        (pe(&[(70, b"\xff\xff")]), "pe.sections[0].name == \".text\"", found),
        (pe(&[(328, b"\0\0\0\x7f")]), "pe.sections[0].raw_data_size == 0x7f000000", found),
        (pe(&[(70, b"\xff\xff")]), "pe.imphash() == \"0\"", undecided),
        (
            pe(&[(70, b"\xff\xff")]),
            "pe.imphash() == \"0\" and filesize > 1MB or elf.type == 2",
            "clean",
        ),
        (elf(&[]), "elf.sections[1].name == \".names\" and elf.entry_point == 16", found),
        (elf(&[(6, b"\x07")]), "elf.type == elf.ET_EXEC and uint8(6) == 7", found),
        (elf(&[(6, b"\x07")]), "elf.type == elf.ET_DYN", "clean"),
        (elf(&[(6, b"\x07")]), "entrypoint == 16", undecided),
        (
            elf(&[(54, b"\0")]),
            "elf.ph_entry_size == 0 and elf.segments[0].type == elf.PT_LOAD",
            found,
        ),
        (elf(&[(58, b"\xff\xff")]), "elf.sections[1].name == \".names\"", found),
        (
            elf(&[(354, b"\xff")]),
            "elf.sections[1].name == \".names\" and elf.sections[1].size == 0xff0008",
            found,
        ),
        (elf(&[(62, b"\0")]), "elf.sections[1].type == elf.SHT_STRTAB", found),
        (elf(&[(62, b"\0")]), "elf.sections[1].name == \"ELF\"", undecided),
    ] {
        host.plant("opt/program", program);
        let said = host.scan_with(&format!(
            "import \"pe\" import \"elf\" rule R {{ condition: {condition} }}"
        ));
        assert!(said.contains(verdict), "{condition}: {said}");
    }
}

fn dotnet(damage: Damage) -> Vec<u8> {
    let sound: Damage = &[
        (296, b"\0\x10\0\0\x48"),
        (512, b"\x48\0\0\0\x02\0\x05\0\x48\x10\0\0\x80\x01"),
        (584, b"BSJB\x01\0\x01\0\0\0\0\0\x04\0\0\0v4\0\0\0\0\x03"),
        (608, b"\x60\0\0\0\x80\0\0\0#~\0\0\xe0\0\0\0\x10\0\0\0#Strings"),
        (640, b"\xf0\0\0\0\x10\0\0\0#GUID"),
        // One module, no methods, and one assembly.
        (688, b"\x41\0\0\0\x01"),
        (704, b"\x01\0\0\0\0\0\0\0\x01\0\0\0\0\0\x01"),
        (744, b"\x01"),
        (808, b"\0skim"),
    ];
    pe([sound, damage].concat().leak())
}

#[test]
fn a_dotnet_program_that_claims_too_many_resources_is_not_clean_of_its_first() {
    let host = Host::new("");
    for count in [b"\x01", b"\xff"] {
        let table: Damage = &[(536, b"\xc0\x11"), (693, b"\x01"), (718, b"\0\0\0\0\x01")];
        let rows = [(716, &count[..]), (748, b"\x01"), (760, b"\x01")];
        host.plant("opt/program", dotnet([table, &rows].concat().leak()));
        let rule = r#"import "dotnet" rule R { condition: dotnet.resources[0].name == "skim" }"#;
        assert_ne!(host.scan_with(rule), "clean", "{} resources", count[0]);
    }
}

#[test]
fn a_dotnet_program_whose_typelib_cannot_be_read_is_not_clean_of_a_guid_that_is_in_it() {
    let host = Host::new("");
    host.plant("opt/program", dotnet(&[(900, b"3f2504e0-4f89-11d3-9a0c-0305e82c3301")]));
    for (start, verdict) in [("3f2504e0", "damaged header"), ("00000000", "clean")] {
        let test = format!(r#"dotnet.typelib == "{start}-4f89-11d3-9a0c-0305e82c3301""#);
        let said = host.scan_with(&format!(r#"import "dotnet" rule R {{ condition: {test} }}"#));
        assert!(said.contains(verdict), "{said}");
    }
}

#[test]
fn a_dotnet_program_that_is_large_or_has_an_odd_size_is_not_clean() {
    let (host, large, odd): (_, Damage, Damage) =
        (Host::new(""), &[(709, b"\x40")], &[(301, b"\xff")]);
    for (damage, name, verdict) in [
        (Damage::default(), "skim", "found /opt/program"),
        (Damage::default(), "till", "clean"),
        (large, "skim", "found /opt/program"),
        (large, "till", "clean"),
        (odd, "skim", "damaged header"),
    ] {
        host.plant("opt/program", dotnet(damage));
        let rule =
            format!("import \"dotnet\" rule R {{ condition: dotnet.module_name == \"{name}\" }}");
        let said = host.scan_with(&rule);
        assert!(said.contains(verdict), "{name}, {damage:?}: {said}");
    }
}

#[test]
fn a_dex_program_with_a_damaged_method_is_not_clean_of_its_class() {
    let host = Host::new("");
    for (first, name, verdict) in
        [(b"\x78\0", "b", "found"), (b"\x78\0", "c", "clean"), (b"\x78\xff", "b", "damaged header")]
    {
        let sound: Damage = &[
            (0, b"dex\n035"),
            (56, b"\x02\0\0\0\x70\0\0\0\x01\0\0\0\x88"),
            (88, b"\x01\0\0\0\x80"),
            (136, b"\x01"),
            (116, b"\x7b\0\0\0\x01a\0\x01b"),
        ];
        host.plant("opt/program", patched([sound, vec![(112, &first[..])].leak()]));
        let test = format!("dex.has_class(\"{name}\")");
        let said = host.scan_with(&format!("import \"dex\" rule R {{ condition: {test} }}"));
        assert!(said.contains(verdict), "{said}");
    }
}

#[test]
fn a_mach_o_program_with_a_damaged_command_is_not_clean() {
    let host = Host::new("");
    for (bytes_of_commands, entry_point, verdict) in
        [(24, 56, "found /opt/program"), (24, 57, "clean"), (0, 56, "damaged header")]
    {
        let header = [0xfeed_facf, 0x0100_0007, 3, 2, 1, bytes_of_commands, 0, 0];
        let words = header.into_iter().chain([0x8000_0028, 24, entry_point, 0, 0, 0, 0]);
        host.plant("opt/program", Vec::from_iter(words.flat_map(u32::to_le_bytes)));
        host.plant("opt/A.class", b"\xca\xfe\xba\xbe\0\0\0\x34 and the rest of a class");
        let said = host.scan_with("import \"macho\" rule R { condition: macho.entry_point == 56 }");
        assert!(said.contains(verdict), "{said}");
    }
}
