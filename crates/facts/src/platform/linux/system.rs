//! The operating system and the kernel.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result};
use serde_json::{Value, json};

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
    Ok(Description {
        os: read_release(root),
        kernel: read("proc/sys/kernel/osrelease")?.trim().into(),
        hostname: read("proc/sys/kernel/hostname")?.trim().into(),
        booted_at_s,
    })
}

/// Has no members if the file is there and cannot be read, since the defaults would deny its system.
fn read_release(root: &Path) -> Value {
    for path in ["etc/os-release", "usr/lib/os-release"] {
        match fs::read(root.join(path)) {
            Ok(bytes) => return operating_system(&String::from_utf8_lossy(&bytes)),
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
