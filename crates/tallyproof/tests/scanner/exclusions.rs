//! `exclude` keeps every kind of indicator out, however it and the scan name a place.

use std::os::unix::fs::{lchown, symlink};

use super::{HASH, Host};

const ANY_ABC: &str = r#"rule Abc { strings: $a = "abc" condition: $a }"#;

fn finds(host: &Host, path: &str) -> [bool; 3] {
    [host.scan_with(ANY_ABC), host.scan(&["--hash", HASH]), host.scan(&["--path", path])]
        .map(|it| it.starts_with("found"))
}

fn host_that_excludes(pattern: &str) -> Host {
    Host::new(&format!("cpu_percent = 100\nexclude = ['{pattern}']"))
}

#[test]
fn a_directory_is_excluded_however_its_pattern_is_written() {
    for (pattern, is_found) in [
        ("/usr/local/bin/key", true),
        ("/usr/local/bin/keys/", false),
        ("/usr//local/./sbin/../bin/keys", false),
        ("/usr/*/bin/k?ys/", false),
        ("/usr/local", false),
        ("/usr", false),
        ("keys", false),
        ("*.pem", false),
        ("~/keys", false),
    ] {
        let host = host_that_excludes(pattern);
        host.plant("usr/local/bin/keys/a.pem", "abc");
        host.plant("etc/passwd", "deploy:x:1000:1000::/usr/local/bin:/bin/sh");
        assert_eq!(finds(&host, "/usr/local/bin/keys/a.pem"), [is_found; 3], "{pattern}");
    }
}

#[test]
fn a_directory_with_two_names_is_excluded_by_either() {
    for pattern in ["/tmp/keys", "/data/tmp/keys", "/data", "/t*/keys", "/tmp/**/a", "/other"] {
        let host = host_that_excludes(pattern);
        host.plant("data/tmp/keys/a", "abc");
        symlink("data/tmp", host.path("tmp")).unwrap();
        for path in ["/tmp/keys/a", "/data/tmp/keys/a"] {
            assert_eq!(finds(&host, path), [pattern == "/other"; 3], "{pattern}, {path}");
        }
    }
    for (pattern, set_up) in [
        ("/tmp/keys", "mkdir -p tmp; mount --bind data/tmp tmp"),
        ("/data/tmp/keys", "mkdir -p tmp; mount --bind data/tmp tmp"),
        ("/data", "mkdir -p tmp; mount --bind data/tmp tmp"),
        ("dat*", "mkdir -p tmp; mount --bind data/tmp tmp"),
        ("/data/tmp/keys", "mkdir -p tmp/keys; mount --bind data/tmp/keys tmp/keys"),
    ] {
        let host = host_that_excludes(pattern);
        host.plant("data/tmp/keys/a", "abc");
        let Some(host) = host.after(set_up) else { return };
        assert_eq!(finds(&host, "/tmp/keys/a"), [false; 3], "{pattern} after {set_up}");
    }
}

#[test]
fn a_users_link_in_an_excluded_place_excludes_nothing_else() {
    let host = host_that_excludes("/home/*/.cache");
    host.plant("home/eve/notes", "");
    host.plant("tmp/skimmer", "abc");
    symlink("../../tmp", host.path("home/eve/.cache")).unwrap();
    if lchown(host.path("home/eve/.cache"), Some(4321), None).is_err() {
        return eprintln!("skipped: only root can give a link away");
    }
    assert_eq!(finds(&host, "/tmp/skimmer"), [true; 3]);
}

#[test]
fn homes_are_those_of_people_and_of_root() {
    for (pattern, path, is_found) in [
        ("~", "/opt/clerk/a", false),
        ("~clerk", "/opt/clerk/a", false),
        ("~/", "/dev/shm/a", true),
        ("~sys", "/dev/shm/a", false),
    ] {
        let host = host_that_excludes(pattern);
        host.plant(
            "etc/passwd",
            "sys:x:3:3::/dev:/bin/false\nclerk:x:1000:1000::/opt/clerk:/bin/sh",
        );
        host.plant(&path[1..], "abc");
        assert_eq!(finds(&host, path), [is_found; 3], "{pattern}");
    }
}

fn finds_behind_a_link(pattern: &str) -> [bool; 3] {
    let host = host_that_excludes(pattern);
    host.plant("opt/vault/a", "abc");
    symlink("../vault", host.path("opt/till/keys")).unwrap();
    finds(&host, "/opt/vault/a")
}

#[test]
fn a_link_is_followed_if_a_wildcard_names_it_and_not_if_it_is_among_all_contents() {
    assert_eq!(["/opt/till/key*", "/opt/till/*"].map(finds_behind_a_link), [[false; 3], [true; 3]]);
}

#[test]
fn a_link_that_is_excluded_at_any_depth_excludes_its_target() {
    for pattern in ["keys", "k*s", "till/keys", "/opt/**/keys", "**/keys/a"] {
        assert_eq!(finds_behind_a_link(pattern), [false; 3], "{pattern}");
    }
    assert_eq!(finds_behind_a_link("locks"), [true; 3]);
}

#[test]
fn the_target_of_a_deep_link_that_is_excluded_at_any_depth_is_neither_read_nor_clean() {
    let host = host_that_excludes("keys");
    host.plant("opt/vault/a", "abc");
    host.plant("srv/a/b/c/notes", "");
    symlink("/opt/vault", host.path("srv/a/b/c/keys")).unwrap();
    assert_eq!(finds(&host, "/opt/vault/a"), [false; 3], "its target is read");
    assert!(host.scan_with(ANY_ABC).contains("does not allow /opt/vault"));
    let host = Host { limits: "exclude = ['keys', '/opt/vault']".into(), ..host };
    assert_eq!(host.scan_with(ANY_ABC), "clean");
}

#[test]
fn a_mount_is_excluded_with_its_later_copies_in_a_container_too() {
    let twice =
        "mount -t tmpfs x mnt; mkdir mnt/keys; printf abc >mnt/keys/a; mount --bind mnt media";
    let contained = format!(
        "rm -f ready; mkfifo ready; unshare -m sh -ec '(cd /; {twice}); echo >ready; exec sleep 600' & \
        timeout 60 cat ready >&2"
    );
    for mounts in [twice, &contained] {
        let set_up: &str =
            format!("mkdir -p proc mnt media; mount --rbind /proc proc; {mounts}").leak();
        for pattern in ["/mnt", "/mnt/keys", "/media/keys", "/media"] {
            let Some(host) = host_that_excludes(pattern).after(set_up) else { return };
            let said = host.scan(&["--hash", HASH]);
            let expected = if pattern == "/media" { "/mnt/keys/a" } else { "clean" };
            assert!(said.ends_with(expected), "{pattern} after {mounts}: {said}");
        }
    }
}

#[test]
fn all_that_is_in_a_copy_or_behind_a_way_to_the_root_can_be_excluded_alone() {
    for set_up in [
        "mount --bind opt jail/opt",
        "mount -t tmpfs x opt; mkdir opt/till; printf abc >opt/till/a; mount --bind opt jail/opt",
    ] {
        for pattern in ["/jail/opt/*", "/jail/opt/**", "/jail/*/*", "/jail/**/*", "/jail/root"] {
            let host = host_that_excludes(pattern);
            host.plant("opt/till/a", "abc");
            host.plant("jail/opt/notes", "");
            symlink("/", host.path("jail/root")).unwrap();
            let Some(host) = host.after(set_up) else { return };
            assert_eq!(finds(&host, "/opt/till/a"), [true; 3], "{pattern} after {set_up}");
        }
    }
}

#[test]
fn the_kernels_links_exclude_nothing() {
    for pattern in ["/proc/*/root", "/proc/*/root/*", "/proc/*/cwd", "/proc/**/root", "cwd"] {
        let host = host_that_excludes(pattern);
        host.plant("opt/till/a", "abc");
        let Some(host) = host.after("mkdir -p proc; mount --rbind /proc proc") else { return };
        assert_eq!(finds(&host, "/opt/till/a"), [true; 3], "{pattern}");
    }
}

/// The excluded `/srv/disk` is a file system, whose `part` is also mounted on `/opt`.
fn finds_in_a_mount_of(part: &str) -> Option<[bool; 3]> {
    let set_up = format!(
        "mkdir -p srv/disk; mount -t tmpfs x srv/disk; mkdir -p srv/disk/{part}; \
        printf abc >srv/disk/{part}/a; mount --bind srv/disk/{part} opt"
    );
    Some(finds(&host_that_excludes("/srv/disk").after(set_up.leak())?, "/opt/a"))
}

#[test]
fn a_part_of_an_excluded_mount_is_excluded_wherever_it_is_mounted() {
    assert_eq!(finds_in_a_mount_of("keys").unwrap_or_default(), [false; 3]);
}

#[test]
fn a_copy_of_an_excluded_mount_is_not_read_though_it_is_nearer_the_root() {
    assert_eq!(finds_in_a_mount_of(".").unwrap_or_default(), [false; 3], "the copy is read");
}

#[test]
fn a_mount_that_may_be_the_original_or_a_copy_is_a_gap_until_the_pattern_says_which() {
    let set_up = "mkdir -p a b; mount -t tmpfs x a; mount -t tmpfs x b; mkdir a/copy b/disk
        mount -t tmpfs x b/disk; printf abc >b/disk/x; mount --bind b/disk a/copy
        exec unshare -m \"$0\" \"$@\"";
    for (pattern, said) in [
        ("/b/disk", "does not allow /a/copy"),
        ("/a/copy", "does not allow /b/disk"),
        ("/b/disk', '/a/copy", "clean"),
        ("/a/copy/*", "found /b/disk/x"),
    ] {
        let Some(host) = host_that_excludes(pattern).after(set_up) else { return };
        let scanned = host.scan(&["--hash", HASH]);
        assert!(scanned.contains(said), "{pattern}: {scanned}");
    }
}

#[test]
fn an_exclusion_elsewhere_hides_no_overlay_with_relative_layers() {
    let host = host_that_excludes("/keys");
    host.plant("usr/bin/x", "abc");
    let set_up = "mkdir -p all; mount -t overlay x -o lowerdir=opt:usr all; mount -t tmpfs x usr";
    let said = host.after(set_up).map(|it| it.scan(&["--hash", HASH]));
    assert!(said.is_none_or(|it| it.contains("does not allow /all")), "the overlay is passed over");
}
