use std::io::Write;

use serde_json::json;
use tallyproof_question::{Host, Question};

use super::{Library, Opener};

const MEMORY: usize = 1 << 20;
const JAR: &str = "guava-31.1.jar";

fn zip_of(name: &str, bytes: &[u8]) -> Vec<u8> {
    let mut archive = rawzip::ZipArchiveWriter::new(Vec::new());
    let (mut entry, config) = archive.new_file(name).start().unwrap();
    let mut writer = config.wrap(&mut entry);
    writer.write_all(bytes).unwrap();
    let (_, descriptor) = writer.finish().unwrap();
    entry.finish(descriptor).unwrap();
    archive.finish().unwrap()
}

fn tar_of(name: &str, bytes: &[u8]) -> Vec<u8> {
    let (mut archive, mut header) = (tar::Builder::new(Vec::new()), tar::Header::new_gnu());
    header.set_size(bytes.len() as u64);
    archive.append_data(&mut header, name, bytes).unwrap();
    archive.into_inner().unwrap()
}

fn guava() -> Vec<u8> {
    zip_of("com/google/common/base/Joiner.class", b"")
}

/// What a host with only this file says. `None` if it fails.
fn has_guava(name: &str, file: Vec<u8>) -> Option<bool> {
    let opened = Opener::new(MEMORY as u64, &|| true).open(&file, file.len() as u64, name, false);
    let contents = opened.unwrap().unwrap();
    let row = |it: Library| {
        let name = Vec::from_iter([it.name].into_iter().chain(it.clues)).join("\0");
        json!({"ecosystem": "Maven", "name": name, "path": it.path})
    };
    let facts = json!({"libraries": Vec::from_iter(contents.libraries.into_iter().map(row))});
    let host = Host::new("h", "s", "r", serde_json::from_value(facts).unwrap());
    let question = Question::compile("libraries.exists(l, l.name == 'guava')").unwrap();
    let verdict = question.evaluate(&question.during(&host, None)).ok();
    verdict.filter(|&is_found| is_found || contents.gaps.is_empty())
}

#[test]
// Known bug (wrong answer): journal/bugs/r4-tar-in-xz.md
#[should_panic(expected = "denied what is in xz")]
fn a_library_in_a_tar_in_xz_is_not_denied() {
    assert_eq!(has_guava("app.tar", tar_of(JAR, &guava())), Some(true));
    // A tar with the same jar.
    let packed = include_bytes!("guava.tar.xz").to_vec();
    assert_ne!(has_guava("app.tar.xz", packed), Some(false), "denied what is in xz");
}

#[test]
// Known bug (wrong answer): journal/bugs/r4-jar-without-its-name.md
#[should_panic(expected = "denied a renamed jar")]
fn a_renamed_jar_that_has_its_name_nowhere_in_it_is_not_denied() {
    assert_eq!(has_guava(JAR, guava()), Some(true));
    assert_ne!(has_guava("lib.jar", guava()), Some(false), "denied a renamed jar");
}

#[test]
// Known bug (degraded): journal/bugs/r4-large-backup-spoils-every-no.md
#[should_panic(expected = "failed over a backup with no library")]
fn a_large_zip_of_photos_within_a_backup_spoils_no_answer() {
    let backup = |bytes| tar_of("photos.zip", &zip_of("a.jpg", &vec![0; bytes]));
    assert_eq!(has_guava("backup.tar", backup(MEMORY / 2)), Some(false));
    assert_eq!(
        has_guava("backup.tar", backup(MEMORY * 2)),
        Some(false),
        "failed over a backup with no library"
    );
}
