//! How old each fact can be. The bounds are the same for the whole fleet: an agent drops a fact that
//! has reached its bound, so a querier can state them without hearing any agent's clock.
//!
//! Queriers report the bounds that agents enforce. So in an upgrade, lower a bound in agents first,
//! and raise it in queriers first.

use std::time::Duration;

/// The bound for facts from JSON files in the drop directory. It limits the age of the agent's copy
/// of the file, and not of the file's contents.
pub const DROPPED_S: u32 = 10;
pub const SIGNATURES_S: u32 = 3600;
pub const INDICATORS_S: u32 = 3600;
pub const LIBRARIES_S: u32 = 3600;
pub const OSQUERY_S: u32 = 2 * 3600 + 60;

/// A reading may use a list of processes that another began this much earlier. It is part of [`MARGIN`].
/// Unit tests run side by side, and must not see each other's.
#[cfg(target_os = "linux")]
pub const SHARED_FOR: Duration = Duration::from_millis(if cfg!(test) { 0 } else { 30 });

/// Facts expire this much before their bound. The margin covers the time from that check to the end
/// of an evaluation, and the scheduler tick by which a process's CPU clock may lag.
pub const MARGIN: Duration = Duration::from_millis(130);

/// The greatest age that any of these facts can have when an agent uses it, or 0 for none.
pub fn max_age_s<'a>(facts: impl IntoIterator<Item = &'a str>) -> u32 {
    facts.into_iter().map(bound_s).max().unwrap_or(0)
}

/// Every fact that a source owns needs a line here. One without is taken for a dropped file's, and
/// since a source expires at the least bound of its facts, it would cut short all the others.
pub fn bound_s(fact: &str) -> u32 {
    match fact {
        "processes" | "ports" | "listeners" => 5,
        "packages" | "newer_packages" | "package_manager" | "other_packages" => 60,
        "source_packages" | "newer_source_packages" => 60,
        "connections" | "sockets" | "local_sockets" => 60,
        "local_users" | "autostarts" => 120,
        "ssh_keys" | "sudoers" | "preloads" | "kernel_modules" => 120,
        "seen" => tallyproof_history::MAX_AGE_S,
        "os" | "kernel" | "kernel_upstream" | "kernel_revision" => 120,
        "arch" | "hostname" | "booted_at" => 120,
        "signatures" | "signature_files" | "signature_sources" => SIGNATURES_S,
        "indicators" | "indicator_scans" => INDICATORS_S,
        "libraries" | "library_scan" => LIBRARIES_S,
        "system_packages" => 120,
        "osquery" | "fact_gaps" => OSQUERY_S,
        _ => DROPPED_S,
    }
}
