//! The operating system and the kernel.

use std::path::PathBuf;

use anyhow::Result;
use jiff::Timestamp;
use serde_json::Value;

use super::{Reader, facts};
use crate::{Facts, platform};

pub const NAMES: &[&str] =
    &["os", "kernel", "kernel_upstream", "kernel_revision", "arch", "hostname", "booted_at"];

/// Holds the root of the host's file system.
pub struct System(pub PathBuf);

/// What each platform reports of itself.
pub struct Description {
    /// Has `id`, `version` and `name`.
    pub os: Value,
    pub kernel: String,
    /// The release that the kernel was built from, as its authors number it.
    pub kernel_upstream: String,
    /// That of its package, where only the description of its build gives one.
    pub kernel_revision: String,
    pub hostname: String,
    pub booted_at_s: i64,
}

impl Reader for System {
    fn read(&mut self) -> Result<Facts> {
        let Description { os, kernel, kernel_upstream, kernel_revision, hostname, booted_at_s } =
            platform::describe_system(&self.0)?;
        Ok(facts([
            ("os", os),
            ("kernel", kernel.into()),
            ("kernel_upstream", kernel_upstream.into()),
            ("kernel_revision", kernel_revision.into()),
            ("arch", std::env::consts::ARCH.into()),
            ("hostname", hostname.into()),
            ("booted_at", Timestamp::from_second(booted_at_s)?.to_string().into()),
        ]))
    }
}
