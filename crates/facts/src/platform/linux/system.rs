//! The operating system and the kernel.

use std::fs;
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
    let release = read("etc/os-release").or_else(|_| read("usr/lib/os-release"));
    let booted_at_s = read("proc/stat")?
        .lines()
        .find_map(|line| line.strip_prefix("btime ")?.parse().ok())
        .context("/proc/stat gives no boot time")?;
    Ok(Description {
        os: operating_system(&release.unwrap_or_default()),
        kernel: read("proc/sys/kernel/osrelease")?.trim().into(),
        hostname: read("proc/sys/kernel/hostname")?.trim().into(),
        booted_at_s,
    })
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
    fn os_release_is_read_with_or_without_quotes() {
        let release = "ID_LIKE=\"rhel\"\nID=rocky\nVERSION_ID='9.4'\nPRETTY_NAME=\"Rocky 9.4\"\n";
        let expected = json!({"id": "rocky", "version": "9.4", "name": "Rocky 9.4"});
        assert_eq!(operating_system(release), expected);
    }
}
