//! Each kind of archive is read, at any size, or else is a gap. The usual tools made the samples, and
//! each holds the same jar.

use std::fs;
use std::path::Path;

use super::Host;
use super::libraries::{LOG4J, in_shell, log4j, scan, verdict, zip};

/// It leaves 16 MiB for the archives that are open.
const LITTLE_MEMORY: &str = "max_memory_bytes = 67108864\nmax_file_bytes = 1000000";
const TOO_LARGE: usize = 17 << 20;

fn samples(folder: &str) -> Vec<(String, Vec<u8>)> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/scanner/samples").join(folder);
    let files = fs::read_dir(folder).unwrap().map(Result::unwrap);
    files.map(|it| (it.file_name().into_string().unwrap(), fs::read(it.path()).unwrap())).collect()
}

/// The files in which the jar is found, and the gap.
fn places(host: &Host) -> (Vec<String>, String) {
    let (libraries, gap) = scan(host);
    let start = format!("{LOG4J} 2.14.1 /");
    (libraries.iter().filter_map(|it| Some(it.strip_prefix(&start)?.into())).collect(), gap)
}

#[test]
fn a_library_is_found_in_each_kind_of_archive_whatever_that_is_called_and_within_another() {
    let (host, samples) = (Host::new(""), samples("open"));
    assert_eq!(samples.len(), 17);
    for (at, (name, bytes)) in samples.iter().enumerate() {
        host.plant(&format!("{at}/{name}"), bytes);
        host.plant(&format!("{at}/backup"), bytes);
        host.plant(&format!("{at}/all.zip"), zip(&[(name, bytes)]));
    }
    let (places, gap) = places(&host);
    for (at, (name, _)) in samples.iter().enumerate() {
        let own = places.iter().filter(|it| it.starts_with(&format!("{at}/")));
        assert_eq!(own.count(), 3, "{name}: {places:?}");
    }
    assert_eq!(gap, "");
}

#[test]
fn no_damage_to_an_archive_ends_the_scan() {
    let host = Host::new("cpu_percent = 100");
    for (name, bytes) in samples("open") {
        let mut damaged = Vec::new();
        for at in (0..bytes.len()).step_by(bytes.len() / 50) {
            damaged.push([&bytes[..at], &[!bytes[at]], &bytes[at + 1..]].concat());
            damaged.push(bytes[..at].into());
        }
        damaged.iter().enumerate().for_each(|(at, it)| host.plant(&format!("bad/{at}{name}"), it));
    }
    host.plant("good.jar", log4j());
    assert!(places(&host).0.contains(&"good.jar".into()));
}

#[test]
fn an_archive_that_cannot_be_opened_is_a_gap() {
    let rar = ("a.rar".into(), b"Rar!\x1a\x07\x01\x00 and so on".into());
    for (name, bytes) in samples("closed").into_iter().chain([rar]) {
        for file in [zip(&[("backup", &bytes)]), bytes] {
            let host = Host::new("");
            host.plant("backup", file);
            assert_eq!(
                verdict(&host, "libraries.exists(l, l.name == 'log4j-core')"),
                None,
                "{name}"
            );
        }
    }
}

#[test]
fn a_link_within_an_archive_and_a_table_that_starts_as_lzma_does_are_no_gap() {
    let table = [93u32, 200, 5, 0].map(u32::to_le_bytes).concat().repeat(10);
    // Each has the jar, and a link to it that is called `log4j.jar`.
    for (name, bytes) in samples("linked") {
        let host = Host::new("");
        host.plant(&name, bytes);
        host.plant("table.idx", &table);
        assert_eq!(places(&host), (vec![format!("{name}!/a.jar")], String::new()));
    }
}

#[test]
fn a_large_backup_is_read_to_its_end_and_spoils_no_answer() {
    let host = Host::new(LITTLE_MEMORY);
    host.plant("in/a.jar", log4j());
    // Its members' lengths come only after them, and so do those within the second.
    let photos = zip(&[
        ("a.jpg", &vec![0; TOO_LARGE]),
        ("b.heic", &vec![1; TOO_LARGE]),
        ("a.jar", &log4j()),
    ]);
    host.plant("in/photos.zip", photos);
    in_shell(
        &host,
        r#"cd in; python3 -c "
import tarfile, zipfile
with zipfile.ZipFile('sized.zip', 'w') as it:
    it.write('photos.zip'); it.write('a.jar', compress_type=zipfile.ZIP_DEFLATED)
dump = tarfile.TarInfo('dump.sql'); dump.size = 500 << 30
with open('../dump.tar', 'wb') as it:
    it.write(dump.tobuf()); it.seek(dump.size, 1)
    with tarfile.open(fileobj=it, mode='w|') as rest: rest.add('a.jar')"
        tar -cf - sized.zip | gzip -1 >../backup.tgz; cd ..; rm -r in"#,
    );
    let expected = [
        "backup.tgz!/sized.zip!/a.jar",
        "backup.tgz!/sized.zip!/photos.zip!/a.jar",
        "dump.tar!/a.jar",
    ];
    assert_eq!(places(&host), (expected.map(String::from).into(), String::new()));
}

#[test]
// Known bug (wrong answer): journal/bugs/r4-jar-without-its-name.md
#[should_panic(expected = "denied a renamed jar")]
fn a_renamed_jar_that_has_its_name_nowhere_in_it_is_not_denied() {
    let has_guava = |name| {
        let host = Host::new("");
        host.plant(name, zip(&[("com/google/common/base/Joiner.class", b"")]));
        verdict(&host, "libraries.exists(l, l.name == 'guava')")
    };
    assert_eq!(has_guava("guava-31.1.jar"), Some(true));
    assert_ne!(has_guava("lib.jar"), Some(false), "denied a renamed jar");
}

#[test]
fn a_library_in_the_image_of_a_disk_is_not_denied() {
    let host = Host::new("");
    // An ISO image has its mark after 32 KiB, and its files whole.
    let image = [&[0; 32 << 10][..], b"\x01CD001\x01", &[0; 4089], &log4j(), &[0; 300 << 10]];
    host.plant("tools.iso", image.concat());
    let verdict = verdict(&host, "libraries.exists(l, l.name == 'log4j-core')");
    assert_ne!(verdict, Some(false), "denied what is in an image");
}

#[test]
fn an_iso_image_is_a_gap_only_in_the_ecosystems_that_it_hints_at() {
    let image = |file: &[u8]| [&[0; 32 << 10][..], b"\x01CD001\x01", &[0; 4089], file].concat();
    let host = Host::new("");
    host.plant("seed.iso", image(b"#cloud-config"));
    assert_eq!(places(&host).1, "");
    host.plant("all.zip", zip(&[("tools.iso", &image(&log4j()))]));
    assert_eq!(verdict(&host, "libraries.exists(l, l.name == 'log4j-core')"), None);
    assert_eq!(verdict(&host, "libraries.exists(l, l.ecosystem == 'PyPI')"), Some(false));
}

#[test]
fn a_library_is_found_in_a_7z_archive_that_unpacks_itself() {
    let archive = samples("open").into_iter().find(|it| it.0 == "a.7z").unwrap().1;
    let (host, program) = (Host::new(""), [&b"MZ"[..], &archive[..6], &[0; 200_000]].concat());
    host.plant("7z.exe", &program);
    host.plant("setup.exe", [program, archive].concat());
    let (places, gap) = places(&host);
    assert!(places.len() == 1 && places[0].starts_with("setup.exe!/"), "{places:?}");
    assert_eq!(gap, "");
}

#[test]
fn a_file_that_is_no_archive_is_no_gap_though_it_is_named_like_a_first_piece() {
    let host = Host::new("");
    host.plant("table.001", [&[0x5d, 0, 0, 0x80, 0][..], &[0xff; 4000]].concat());
    in_shell(&host, "seq 9999 | gzip | tee access.log.2027-01-01.gz app-00.gz >3f9c0baa");
    assert_eq!(verdict(&host, "libraries.exists(l, l.name == 'log4j-core')"), Some(false));
}

#[test]
fn a_first_piece_is_known_by_any_prefix_and_any_longer_count() {
    for split in ["-d - b.tar.gz", "-d -a5 - b.", "-d - b.chunk", "--additional-suffix=.part - b."]
    {
        let host = Host::new("");
        host.plant("a.jar", log4j());
        let pack = format!("tar -cz filler a.jar | split -b 20000 {split}");
        in_shell(&host, &format!("seq 30000 >filler; {pack}; rm filler a.jar"));
        assert_eq!(verdict(&host, "libraries.exists(l, l.name == 'log4j-core')"), None, "{split}");
    }
}

#[test]
fn a_library_in_a_later_piece_of_a_split_archive_is_not_denied() {
    for (flags, name) in
        [("", "b.tar.aa"), ("-z", "b.tgz.part-aa"), ("-z", "xaa"), ("", "b.tar.00")]
    {
        let host = Host::new("");
        host.plant("a.jar", log4j());
        let (prefix, count) = name.split_at(name.len() - 2);
        let digits = if count == "00" { "-d" } else { "" };
        let pack = format!("tar -c {flags} filler a.jar | split {digits} -b 20000 - {prefix}");
        in_shell(&host, &format!("seq 30000 >filler; {pack}; rm filler a.jar"));
        assert_eq!(verdict(&host, "libraries.exists(l, l.name == 'log4j-core')"), None, "{name}");
    }
}

#[test]
// Known bug (wrong answer): journal/bugs/r4-library-in-a-disk-image.md
#[should_panic(expected = "denied what is in an image")]
fn a_library_in_a_squashfs_image_is_not_denied() {
    let host = Host::new("");
    host.plant("tools.snap", [&b"hsqs"[..], &[0; 92], &log4j(), &[0; 300 << 10]].concat());
    let verdict = verdict(&host, "libraries.exists(l, l.name == 'log4j-core')");
    assert_ne!(verdict, Some(false), "denied what is in an image");
}
