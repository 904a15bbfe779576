//! Real scans for libraries, through `tallyproof facts`.

use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;

use serde_json::{Value, json};

use super::Host;
use super::containers::ENGINE;

const POM: &str = "META-INF/maven/org.apache.logging.log4j/log4j-core/pom.properties";
pub const LOG4J: &str = "Maven org.apache.logging.log4j:log4j-core";

pub fn zip(files: &[(&str, &[u8])]) -> Vec<u8> {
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

pub fn log4j() -> Vec<u8> {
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
pub fn scan(host: &Host) -> (Vec<String>, String) {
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

/// `None` if the host fails the question.
pub fn verdict(host: &Host, question: &str) -> Option<bool> {
    host.plant("agent.toml", format!("[facts]\nroot = '.'\n[facts.indicators]\n{}", host.limits));
    let mut command = host.command(env!("CARGO_BIN_EXE_tallyproof"));
    command.args(["facts", "--test", question, "--config"]).arg(host.path("agent.toml"));
    let output = command.output().unwrap();
    let (said, complaint) =
        (String::from_utf8(output.stdout).unwrap(), String::from_utf8(output.stderr).unwrap());
    let has_failed = complaint.contains("cannot tell") || complaint.contains("`version`");
    assert!(output.status.success() || has_failed, "{question}: {complaint}");
    said.trim().parse().ok()
}

/// Each case is a name, the first version that is mended, and whether the host is affected.
fn assert_affected(host: &Host, cases: &[(&str, &str, Option<bool>)]) {
    for (name, fixed, expected) in cases {
        let question = format!("libraries.exists(l, l.name == '{name}' && l.version < '{fixed}')");
        assert_eq!(verdict(host, &question), *expected, "{question}");
    }
}

/// As Ant and Gradle build one.
fn plain_jar(package: &str, manifest: &str) -> Vec<u8> {
    zip(&[("META-INF/MANIFEST.MF", manifest.as_bytes()), (&format!("{package}/A.class"), b"a")])
}

#[test]
fn a_jar_is_found_by_every_reading_of_its_name_and_only_in_a_group_that_it_shows() {
    let host = Host::new("");
    host.plant(
        "engine.jar",
        plain_jar("org/shop/engine", "Bundle-Name: port-engine\nBundle-Version: 9.0.4"),
    );
    host.plant("org.shop.db.tilldb-4.2.1.jar", plain_jar("org/shop/db", ""));
    host.plant("org.shop_scales-2.0.0.jar", plain_jar("org/shop/scales", ""));
    host.plant("org.shop.doors_3.1.0.v2024.jar", plain_jar("org/shop/doors", ""));
    host.plant(
        "tasks.jar",
        plain_jar(
            "org/shop/tasks",
            "Implementation-Title: Shop Port\nImplementation-Version: 9.0.4",
        ),
    );
    host.plant("driver.jar", plain_jar("org/ledger", "Implementation-Version: 1.2.0"));
    host.plant("cipher-160.jar", plain_jar("org/shop/cipher", "Implementation-Version: 1.60.0"));
    assert_affected(
        &host,
        &[
            ("org.shop.port:port-engine", "9.0.9", Some(true)),
            ("org.shop.port:port-engine", "9.0.4", Some(false)),
            ("com.other:port-engine", "9.0.9", None),
            ("com.other:port-engine", "9.0.4", Some(false)),
            ("org.shop.port:port-tasks", "9.0.9", Some(true)),
            ("org.shop.db:tilldb", "4.2.5", Some(true)),
            ("tilldb", "4.2.5", Some(true)),
            ("org.shop:scales", "2.0.1", Some(true)),
            ("org.shop:doors", "3.2.0", Some(true)),
            ("org.ledger:ledger", "1.3.0", Some(true)),
            ("org.shop:cipher", "1.67.0", None),
            ("org.shop:cipher", "1.59.0", Some(false)),
        ],
    );
}

#[test]
fn an_archive_is_opened_whatever_its_name_and_whatever_comes_before_it() {
    let launched = [go_program(""), log4j()].concat();
    let tree = format!(r#"{{"files":{{"a.jar":{{"size":{},"offset":"0"}}}}}}"#, log4j().len());
    let lengths =
        [4, tree.len() + 8, tree.len() + 4, tree.len()].map(|it| (it as u32).to_le_bytes());
    let host = Host::new("");
    host.plant("a/launcher", &launched);
    host.plant("b/3f9a", log4j());
    host.plant("c/app.zip", zip(&[("bin/app", &[&b"#!/bin/sh\n"[..], &log4j()].concat())]));
    host.plant("d/lib/a.jar", log4j());
    let mut tar = host.command("tar");
    tar.args(["czf", "app.tar.gz", "--remove-files", "lib"]).current_dir(host.path("d"));
    assert!(tar.status().unwrap().success());
    host.plant("e/app.asar", [lengths.as_flattened(), tree.as_bytes(), &log4j()].concat());
    let (libraries, gap) = scan(&host);
    let paths = libraries.iter().filter_map(|it| it.strip_prefix(LOG4J)?.strip_prefix(" 2.14.1 "));
    let expected = [
        "/a/launcher",
        "/b/3f9a",
        "/c/app.zip!/bin/app",
        "/d/app.tar.gz!/lib/a.jar",
        "/e/app.asar!/a.jar",
    ];
    assert_eq!((Vec::from_iter(paths), &*gap), (expected.into(), ""));
}

pub fn in_shell(host: &Host, script: &str) {
    let mut shell = host.command("sh");
    assert!(shell.args(["-ec", script]).current_dir(host.path("")).status().unwrap().success());
}

#[test]
fn every_form_of_tar_is_read_to_its_end_and_each_program_in_it_speaks_for_itself() {
    let host = Host::new("");
    host.plant("in/a.jar", log4j());
    host.plant("in/note", "a");
    host.plant(
        &format!("in/new/{POM}"),
        "groupId=org.apache.logging.log4j\nartifactId=log4j-core\nversion=2.17.1",
    );
    for program in ["new", "old"] {
        host.plant(&format!("in/{program}/log4j/core/lookup/JndiLookup.class"), "a");
    }
    host.plant("f.war", zip(&[("org.so.a.jar", &log4j())]));
    in_shell(
        &host,
        "cd in; tar --format=v7 -czf ../a.tgz a.jar; tar -V monday -czf ../b.tgz a.jar
        (tar -cf - note; tar -cf - a.jar) | gzip >../c.tgz
        tar -cf ../d.tar new; tar -cf ../e.tar new old; cd ..; rm -r in",
    );
    let (libraries, gap) = scan(&host);
    let expected = [
        " 2.14.1 /a.tgz!/a.jar",
        " 2.14.1 /b.tgz!/a.jar",
        " 2.14.1 /c.tgz!/a.jar",
        " 2.17.1 /d.tar",
        " ? /e.tar",
        " 2.17.1 /e.tar",
        " 2.14.1 /f.war!/org.so.a.jar",
    ];
    let found = Vec::from_iter(libraries.iter().filter_map(|it| it.strip_prefix(LOG4J)));
    assert_eq!((found, &*gap), (expected.into(), ""));
}

#[test]
fn an_archive_of_endless_names_does_not_end_the_scan() {
    let asar = |children: String| {
        let tree = format!(r#"{{"files":{{{children}}}}}"#);
        let lengths =
            [4, tree.len() + 8, tree.len() + 4, tree.len()].map(|it| (it as u32).to_le_bytes());
        [lengths.as_flattened(), tree.as_bytes()].concat()
    };
    let many =
        |count, node| Vec::from_iter((0..count).map(|it| format!(r#""{it}":{node}"#))).join(",");
    // It says that the next 256 MiB are a member's name.
    let mut header = [0; 512];
    for (at, text) in [(124, "02000000000"), (148, "        L"), (257, "ustar  ")] {
        header[at..][..text.len()].copy_from_slice(text.as_bytes());
    }
    let sum = format!("{:06o}\0", header.iter().map(|it| u32::from(*it)).sum::<u32>());
    header[148..155].copy_from_slice(sum.as_bytes());
    for (archive, then) in [
        (asar(format!(r#""{}":{{"files":{{{}}}}}"#, "a".repeat(100_000), many(10_000, "{}"))), ":"),
        (asar(many(700_000, r#"{"files":{"a":{}}}"#)), ":"),
        (header.into(), "truncate -s +256M bad; tar -cf - good.jar >>bad"),
    ] {
        let host = Host::new("");
        host.plant("bad", archive);
        host.plant("good.jar", log4j());
        in_shell(&host, then);
        assert_eq!(scan(&host).0, [format!("{LOG4J} 2.14.1 /good.jar")]);
    }
}

#[test]
fn an_unpacked_jar_is_known_by_its_classes_unless_it_says_what_it_is() {
    let host = Host::new("");
    host.plant("a/org/apache/logging/log4j/core/lookup/JndiLookup.class", "a");
    host.plant("b/org/springframework/beans/CachedIntrospectionResults.class", "a");
    host.plant(
        "b/META-INF/MANIFEST.MF",
        "Implementation-Title: spring-beans\nImplementation-Version: 5.3.18",
    );
    let cases = [
        ("log4j-core", "2.15.0", None),
        ("spring-beans", "5.3.18", Some(false)),
        ("spring-beans", "5.3.19", Some(true)),
    ];
    assert_affected(&host, &cases);
}

#[test]
fn a_package_that_another_has_copied_in_is_listed_and_an_entry_point_is_not() {
    let host = Host::new("");
    for (folder, name) in [
        ("dist/socket", "socket"),
        ("dist/view", "view-builtin"),
        ("esm", "frame"),
        ("maps", "frame/maps"),
    ] {
        host.plant(
            &format!("node_modules/frame/{folder}/package.json"),
            format!(r#"{{"name": "{name}"}}"#),
        );
    }
    let names = scan(&host).0.into_iter().map(|it| it.split(" /").next().unwrap().to_owned());
    assert_eq!(Vec::from_iter(names), ["npm socket ?", "npm view ?", "npm view-builtin ?"]);

    // Its own manifest may say which releases it was built with.
    for (folder, name) in
        [("@s/a", "@s/a"), ("loose", "loose"), ("old1", "old"), ("other", "socket")]
    {
        host.plant(
            &format!("node_modules/frame/dist/{folder}/package.json"),
            format!(r#"{{"name": "{name}"}}"#),
        );
    }
    let pins = json!({"socket": "8.2.3", "@s/a": "1.0.0-rc.1", "loose": "^1.0.0", "old1": "npm:old@1.4.3"});
    host.plant("node_modules/frame/package.json", json!({"devDependencies": pins}).to_string());
    let names =
        scan(&host).0.into_iter().map(|it| it.split(" /").next().unwrap().replace("npm ", ""));
    assert_eq!(
        Vec::from_iter(names).join(", "),
        "@s/a 1.0.0-rc.1, loose ?, old 1.4.3, socket ?, socket 8.2.3, view ?, view-builtin ?, frame ?"
    );
}

#[test]
fn a_go_program_is_not_denied_by_a_placeholder_or_by_the_name_of_a_package() {
    let host = Host::new("");
    host.plant("go", go_program("path\tcmd/go\n"));
    let modules = "mod\tx.io/dash\tv0.0.0-20250301101500-0123456789ab\t\n\
        dep\tx.io/api\tv0.0.0\n=>\t./api\t(devel)\t\ndep\tx.io/net\tv0.1.0\ndep\tx.io/net/quic\tv0.9.0\n";
    host.plant("dash", go_program(modules));
    assert_affected(
        &host,
        &[
            ("toolchain", "1.21.1", Some(true)),
            ("x.io/dash", "11.2.1", None),
            ("x.io/api", "1.2.0", None),
            ("x.io/net/http2", "0.2.0", None),
            ("x.io/net/http2", "0.1.0", Some(false)),
            ("x.io/net/quic", "0.2.0", Some(false)),
            ("x.io/net/v2", "2.1.0", Some(false)),
            ("net/http", "1.21.1", None),
        ],
    );
}

#[test]
fn a_damaged_archive_spoils_only_the_questions_that_it_can_bear_on() {
    let host = Host::new("");
    host.plant("notes.zip", &zip(&[("notes.txt", &[b'a'; 200])])[..100]);
    assert_eq!(verdict(&host, "size(libraries) > 0"), Some(false));
    host.plant("cut.jar", &log4j()[..100]);
    assert_affected(
        &host,
        &[("a:b", "1.0.0", None), ("b", "1.0.0", None), ("@a/b", "1.0.0", Some(false))],
    );
    for (question, expected) in [
        ("libraries.exists(l, l.ecosystem == 'npm' && l.name == 'b')", Some(false)),
        ("libraries.filter(l, l.ecosystem in ['npm', 'Go']).exists(l, l.name == 'b')", Some(false)),
        ("libraries.all(l, l.ecosystem != 'Go')", Some(true)),
        ("libraries.all(l, l.ecosystem == 'Go')", None),
        ("libraries.exists(l, l.ecosystem == 'npm' || has(l.version))", None),
        ("size(libraries) > 0", None),
    ] {
        assert_eq!(verdict(&host, question), expected, "{question}");
    }
}

#[test]
fn a_replaced_jar_that_is_still_open_is_listed_however_large_and_even_if_it_is_written() {
    let host = Host::new("");
    host.plant_sparse("large.jar", 70 << 20, &[]);
    host.plant("small.jar", log4j());
    let script = "mkdir -p proc; mount --rbind /proc proc
        test $0 = true && exit 0
        cat small.jar >>large.jar; exec 4<large.jar 5<>small.jar; rm large.jar small.jar";
    let Some(host) = host.after(script) else { return };
    let (libraries, _) = scan(&host);
    for end in ["/large.jar (deleted)", "/small.jar (deleted)"] {
        assert!(
            libraries.iter().any(|it| it.starts_with(LOG4J) && it.ends_with(end)),
            "{libraries:?}"
        );
    }
}

#[test]
fn a_containers_packages_are_listed_or_are_a_gap_in_its_release() {
    let host = Host::new("");
    let status =
        |name| format!("Package: {name}\nStatus: install ok installed\nVersion: 1.0-1\n\n");
    for (root, id, database, text) in [
        ("", "debian", "var/lib/dpkg/status", status("base")),
        ("box/", "ubuntu", "var/lib/dpkg/status", status("curl")),
        ("bare/", "debian", "var/lib/dpkg/status.d/tz", "Package: tz\nVersion: 1\n".into()),
        ("bare/", "debian", "var/lib/dpkg/status.d/tz.md5sums", "00  usr/share/tz\n".into()),
        ("hat/", "rocky", "var/lib/rpm/rpmdb.sqlite", "a".into()),
    ] {
        host.plant(&format!("{root}etc/os-release"), format!("ID={id}\nVERSION_ID=9"));
        host.plant(&format!("{root}{database}"), text);
    }
    let Some(host) =
        host.after(format!("{ENGINE}; contain box :; contain bare :; contain hat :").leak())
    else {
        return;
    };
    for (release, expected) in
        [("ubuntu:9", Some(true)), ("debian:9", Some(false)), ("rocky:9", None)]
    {
        let question =
            format!("system_packages.exists(p, p.ecosystem == '{release}' && p.name == 'curl')");
        assert_eq!(verdict(&host, &question), expected, "{release}");
    }
    for (condition, expected) in [
        ("p.name == 'tz'", Some(true)),
        ("p.path == '/' && p.name == 'tz'", Some(false)),
        ("p.path != '/' && p.name == 'base'", None),
    ] {
        let question = format!("system_packages.exists(p, {condition})");
        assert_eq!(verdict(&host, &question), expected, "{condition}");
    }
    host.plant(
        "hat/var/lib/rpm/rpmdb.sqlite",
        include_bytes!("../../../facts/tests/rpm/sqlite/rpmdb.sqlite"),
    );
    for (name, expected) in [("till-libs", true), ("base", false)] {
        let question = format!("system_packages.exists(p, p.path != '/' && p.name == '{name}')");
        assert_eq!(verdict(&host, &question), Some(expected), "{name}");
    }
}
