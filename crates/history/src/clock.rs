//! Time, counted from the machine's start so that setting its clock moves no period.

use std::time::{SystemTime, UNIX_EPOCH};
use std::{fs, io};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    /// Differs each time that the machine starts.
    pub boot: u128,
    /// When it started, by its clock as that is set at this moment.
    pub booted_at: i64,
    /// Includes time for which it was suspended.
    pub since_boot_ms: i64,
}

impl Moment {
    /// Fails on any system but Linux.
    pub fn now() -> io::Result<Self> {
        let id = fs::read_to_string("/proc/sys/kernel/random/boot_id")?.trim().replace('-', "");
        let boot = u128::from_str_radix(&id, 16).map_err(io::Error::other)?;
        let wall = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
        loop {
            let (before, uptime) = (wall(), fs::read_to_string("/proc/uptime")?);
            let seconds = uptime.split(' ').next().unwrap_or_default().parse::<f64>();
            let since_boot_ms = (seconds.map_err(io::Error::other)? * 1000.0) as i64;
            // A pause between the two readings would look as if the clock had been set.
            if wall().abs_diff(before) < 100 {
                return Ok(Self { boot, booted_at: before as i64 - since_boot_ms, since_boot_ms });
            }
        }
    }

    pub fn time(self) -> i64 {
        self.booted_at + self.since_boot_ms
    }
}
