//! The release of Windows, from the registry.

use std::path::Path;

use anyhow::{Context, Result};
use serde_json::json;
use sysinfo::System;
use winreg::HKLM;

use crate::sources::system::Description;

const RELEASE: &str = r"SOFTWARE\Microsoft\Windows NT\CurrentVersion";
/// From this build on it is Windows 11, though the registry still names it Windows 10.
const FIRST_BUILD_OF_11: u32 = 22_000;

pub fn describe_system(_root: &Path) -> Result<Description> {
    let release = HKLM.open_subkey(RELEASE).with_context(|| format!("cannot read {RELEASE}"))?;
    let number = |name| release.get_value::<u32, _>(name);
    let build: u32 = release.get_value::<String, _>("CurrentBuildNumber")?.parse()?;
    let (major, minor) =
        (number("CurrentMajorVersionNumber")?, number("CurrentMinorVersionNumber")?);
    let version = format!("{major}.{minor}.{build}");
    let mut name: String = release.get_value("ProductName")?;
    if build >= FIRST_BUILD_OF_11 {
        name = name.replace("Windows 10", "Windows 11");
    }
    Ok(Description {
        // Each cumulative update raises the update build revision.
        kernel: format!("{version}.{}", number("UBR").unwrap_or(0)),
        kernel_upstream: version.clone(),
        kernel_revision: String::new(),
        os: json!({"id": "windows", "version": version, "name": name}),
        hostname: System::host_name().context("Windows gives no host name")?,
        booted_at_s: System::boot_time()?.try_into()?,
    })
}
