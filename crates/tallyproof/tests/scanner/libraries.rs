//! Real scans for libraries, through `tallyproof facts`.

use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;

use serde_json::Value;

use super::Host;
use super::containers::ENGINE;

const POM: &str = "META-INF/maven/org.apache.logging.log4j/log4j-core/pom.properties";
const LOG4J: &str = "Maven org.apache.logging.log4j:log4j-core";

fn zip(files: &[(&str, &[u8])]) -> Vec<u8> {
    let mut archive = rawzip::ZipArchiveWriter::new(Vec::new());
    for (name, bytes) in files {
        let (mut entry, config) = archive.new_file(name).start().unwrap();
        let mut writer = config.wrap(&mut entry);
        writer.write_all(bytes).unwrap();
        let (_, descriptor) = writer.finish().unwrap();
        entry.finish(descriptor).unwrap();
    }
    archive.finish().unwrap()
}

fn log4j() -> Vec<u8> {
    zip(&[(POM, b"#Made by Maven\ngroupId=org.apache.logging.log4j\nartifactId=log4j-core\nversion=2.14.1\n")])
}

/// An ELF file with no sections, whose one segment has what Go's linker writes.
fn go_program(modules: &str) -> Vec<u8> {
    let framed = format!("{0}{modules}{0}", "#".repeat(16));
    let mut data = b"\xff Go buildinf:\x08\x02".to_vec();
    data.resize(32, 0);
    for text in ["go1.21rc2", &framed] {
        data.extend([text.len() as u8 | 0x80, (text.len() >> 7) as u8]);
        data.extend(text.bytes());
    }
    let mut file = b"\x7fELF\x02\x01\x01".to_vec();
    file.resize(128, 0);
    // The header's fields, and then the segment's.
    for (at, number) in [
        (16, 2),
        (18, 62),
        (20, 1),
        (32, 64),
        (52, 64),
        (54, 56),
        (56, 1),
        (64, 1),
        (68, 6),
        (72, 128),
        (96, data.len()),
    ] {
        file[at..at + 2].copy_from_slice(&(number as u16).to_le_bytes());
    }
    [file, data].concat()
}

/// Each library on a line, and the reason for any gap.
fn scan(host: &Host) -> (Vec<String>, String) {
    host.plant("agent.toml", format!("[facts]\nroot = '.'\n[facts.indicators]\n{}", host.limits));
    let mut command = host.command(env!("CARGO_BIN_EXE_tallyproof"));
    command.args(["facts", "--json", "--libraries", "--config"]).arg(host.path("agent.toml"));
    let facts: Value = serde_json::from_slice(&command.output().unwrap().stdout).unwrap();
    let line = |it: &Value| {
        ["ecosystem", "name", "version", "path"]
            .map(|key| it[key].as_str().unwrap_or("?"))
            .join(" ")
    };
    let libraries =
        facts["libraries"].as_array().unwrap_or_else(|| panic!("{}", facts["library_scan"]));
    (libraries.iter().map(line).collect(), facts["library_scan"]["reason"].as_str().unwrap().into())
}

#[test]
fn libraries_of_every_ecosystem_are_listed_on_the_disk_and_in_nested_archives() {
    let host = Host::new("exclude = ['/private']");
    let spring = zip(&[(
        "META-INF/MANIFEST.MF",
        b"Implementation-Title: spring-be\r\n ans\r\nImplementation-Version: 5.3.15\r\n",
    )]);
    let war = zip(&[("WEB-INF/lib/a.jar", &log4j()), ("WEB-INF/lib/b.jar", &spring)]);
    host.plant("a/shop.ear", zip(&[("shop.war", &war)]));
    host.plant("b/app-1.0-all.jar", zip(&[("x/log4j/core/lookup/JndiLookup.class", b"")]));
    host.plant("c/start", [b"#!/bin/sh\nexec java -jar $0\n".to_vec(), log4j()].concat());
    host.plant("d/node_modules/@s/a/package.json", r#"{"name": "@s/a", "version": "1.0.1"}"#);
    host.plant("d/node_modules/cut/package.json", r#"{"name": "#);
    host.plant("e/PyYAML-6.0.dist-info/METADATA", "Name: PyYAML\nVersion: 6.0\n\nVersion: 1");
    host.plant(
        "f/tool",
        go_program("mod\tx.io/tool\t(devel)\t\ndep\tx.io/net\tv0.1.0\n=>\tx.io/net\tv0.2.0\th\n"),
    );
    host.plant("private/a.jar", log4j());
    host.plant("g/notes.zip", "no archive");
    for program in ["c/start", "f/tool"] {
        fs::set_permissions(host.path(program), fs::Permissions::from_mode(0o755)).unwrap();
    }
    let expected = [
        &format!("{LOG4J} 2.14.1 /a/shop.ear!/shop.war!/WEB-INF/lib/a.jar"),
        "Maven b 5.3.15 /a/shop.ear!/shop.war!/WEB-INF/lib/b.jar",
        "Maven spring-beans 5.3.15 /a/shop.ear!/shop.war!/WEB-INF/lib/b.jar",
        "Maven app 1.0 /b/app-1.0-all.jar",
        &format!("{LOG4J} ? /b/app-1.0-all.jar"),
        &format!("{LOG4J} 2.14.1 /c/start"),
        "npm @s/a 1.0.1 /d/node_modules/@s/a/package.json",
        "npm cut ? /d/node_modules/cut/package.json",
        "PyPI pyyaml 6.0 /e/PyYAML-6.0.dist-info/METADATA",
        "Go stdlib 1.21.0-rc.2 /f/tool",
        "Go x.io/net 0.2.0 /f/tool",
        "Go x.io/tool ? /f/tool",
    ];
    assert_eq!(scan(&host), (expected.map(String::from).into(), String::new()));
}

#[test]
fn an_archive_that_is_too_deep_too_large_or_damaged_is_a_gap_and_the_rest_is_listed() {
    let outer = zip(&[("first.jar", &zip(&[("a", b"")])), ("second.jar", &log4j())]);
    let mut flipped = log4j();
    let version_at = flipped.windows(6).position(|it| it == b"2.14.1").unwrap();
    flipped[version_at] = b'3';
    for (archive, why) in [
        ((0..8).fold(log4j(), |inner, _| zip(&[("a.jar", &inner)])), "nested too deep"),
        (zip(&[("node_modules/a/package.json", &vec![b' '; 5 << 20])]), "too large"),
        (log4j()[..100].to_vec(), "damaged"),
        // It now ends in the directory of the first jar.
        (outer[..outer.len() / 3].to_vec(), "damaged"),
        (flipped, "damaged"),
        (b"<html>Not found".to_vec(), "damaged"),
    ] {
        let host = Host::new("");
        host.plant("srv/bad.war", archive);
        host.plant("srv/good.jar", log4j());
        let (libraries, gap) = scan(&host);
        assert_eq!(libraries, [format!("{LOG4J} 2.14.1 /srv/good.jar")]);
        assert!(gap.contains(&format!("is {why}: /srv/bad.war")), "{why}: {gap}");
    }
}

#[test]
fn a_library_that_only_a_container_or_a_running_program_still_has_is_listed() {
    let script = format!(
        "{ENGINE}; cp jar old.jar; exec 4<old.jar; rm old.jar
        contain box 'mkdir -p app; mount -t tmpfs x app; cp ../jar app/in.jar'"
    );
    let host = Host::new("exclude = ['/usr', '/old']");
    host.plant("jar", log4j());
    let Some(host) = host.after(script.leak()) else { return };
    let (libraries, _) = scan(&host);
    for end in ["/root/app/in.jar", "/old.jar (deleted)"] {
        assert!(
            libraries.iter().any(|it| it.starts_with(LOG4J) && it.ends_with(end)),
            "{end}: {libraries:?}"
        );
    }
}
