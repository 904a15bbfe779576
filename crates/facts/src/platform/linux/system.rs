//! The operating system and the kernel.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result};
use serde_json::{Value, json};

use super::host_paths;
use crate::sources::cannot_read;
use crate::sources::system::Description;

pub fn describe_system(root: &Path) -> Result<Description> {
    let read = |path| {
        let path = root.join(path);
        fs::read_to_string(&path).with_context(cannot_read(&path))
    };
    let booted_at_s = read("proc/stat")?
        .lines()
        .find_map(|line| line.strip_prefix("btime ")?.parse().ok())
        .context("/proc/stat gives no boot time")?;
    let kernel = read("proc/sys/kernel/osrelease")?.trim().to_owned();
    let builds = ["proc/version_signature", "proc/sys/kernel/version"].map(read);
    let (release, revision) = upstream(&kernel, builds.iter().flatten());
    Ok(Description {
        kernel_upstream: release.into(),
        kernel_revision: revision.into(),
        os: read_release(root),
        kernel,
        hostname: read("proc/sys/kernel/hostname")?.trim().into(),
        booted_at_s,
    })
}

/// Debian and Ubuntu call every kernel of a series `6.1.0-N`, and name its real release in the
/// description of its build. Debian's has its package's revision there too.
fn upstream<'a>(kernel: &'a str, builds: impl Iterator<Item = &'a String>) -> (&'a str, &'a str) {
    let parts = |text: &'a str| {
        let text = text.split_once(':').map_or(text, |(_epoch, rest)| rest);
        let rest = text.trim_start_matches(|it: char| it.is_ascii_digit() || it == '.');
        (&text[..text.len() - rest.len()], rest.strip_prefix('-').unwrap_or_default())
    };
    let shown = parts(kernel).0;
    let series = shown.strip_suffix('0').filter(|it| it.ends_with('.'));
    let is_release =
        |it: &str| series.map_or(it == shown, |series| it.starts_with(series) && it != shown);
    let mut words = builds.flat_map(|it| it.split_whitespace()).map(parts);
    words.find(|it| is_release(it.0)).unwrap_or((shown, ""))
}

pub const RELEASE_FILES: [&str; 2] = ["etc/os-release", "usr/lib/os-release"];

/// Has no members if the file is there and cannot be read, since the defaults would deny its system.
pub fn read_release(root: &Path) -> Value {
    for path in RELEASE_FILES {
        match host_paths::read(root, path) {
            Ok(text) => return operating_system(&text),
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(_) => return json!({}),
        }
    }
    operating_system("")
}

/// See os-release(5), which also gives the defaults. A rolling release has no version.
fn operating_system(release: &str) -> Value {
    let field = |name: &str| {
        let value = release.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix('='));
        value.map(|value| value.trim().trim_matches(['"', '\'']))
    };
    json!({
        "id": field("ID").unwrap_or("linux"),
        "version": field("VERSION_ID").unwrap_or_default(),
        "name": field("PRETTY_NAME").unwrap_or("Linux"),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_upstream_release_is_found_where_each_distribution_keeps_it() {
        for (kernel, build, expected) in [
            (
                "6.1.0-18-amd64",
                "#1 SMP PREEMPT_DYNAMIC Debian 6.1.76-1 (2024-02-01)",
                ("6.1.76", "1"),
            ),
            ("6.1.0-rpi7-rpi-v8", "#1 SMP Debian 1:6.1.63-1+rpt1", ("6.1.63", "1+rpt1")),
            ("6.12.48+deb13-amd64", "#1 SMP Debian 6.12.48-2", ("6.12.48", "2")),
            ("5.15.0-91-generic", "Ubuntu 5.15.0-91.101-generic 5.15.131\n", ("5.15.131", "")),
            ("5.14.0-362.el9.x86_64", "#1 SMP Tue Nov 7 14:54:22 EST 2023", ("5.14.0", "")),
            ("6.6.10-0-lts", "#1-Alpine SMP", ("6.6.10", "")),
        ] {
            assert_eq!(upstream(kernel, [&build.to_owned()].into_iter()), expected);
        }
    }

    #[test]
    fn a_release_file_that_cannot_be_read_gives_no_default() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("etc/os-release");
        assert_eq!(read_release(root.path())["id"], "linux");
        fs::create_dir_all(&path).unwrap();
        assert_eq!(read_release(root.path()), json!({}));
        fs::remove_dir(&path).unwrap();
        fs::write(&path, b"PRETTY_NAME=\"Caf\xe9\"\nID=debian\n").unwrap();
        assert_eq!(read_release(root.path())["id"], "debian");
    }

    #[test]
    fn os_release_is_read_with_or_without_quotes() {
        let release = "ID_LIKE=\"rhel\"\nID=rocky\nVERSION_ID='9.4'\nPRETTY_NAME=\"Rocky 9.4\"\n";
        let expected = json!({"id": "rocky", "version": "9.4", "name": "Rocky 9.4"});
        assert_eq!(operating_system(release), expected);
    }
}
