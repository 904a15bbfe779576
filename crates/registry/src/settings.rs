//! The choices that hold for a whole fleet.

use serde::{Deserialize, Serialize};

/// With more tolerance than this, relays could hide a fifth of the fleet without being noticed.
pub const MAX_TOLERATED_OFFLINE: f64 = 0.12;

/// The share of the registered hosts that may be away, on top of those that may be unheard.
const TOLERATED_AWAY: f64 = 0.08;

/// Under an eighth, which is suspect whatever the settings.
const MAX_TOLERATED_SILENT: f64 = 0.1249;

/// The `tolerated_absent` of a registry that does not give one. It was once the default, and signed
/// registries omit it, so it can never change.
pub(crate) const fn unstated_ceiling() -> f64 {
    0.6
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Settings {
    /// How many relays each store, and each relay, reports to.
    pub paths: u8,
    /// If the top relays would each have more children than this, a middle layer is added.
    pub max_children: u16,
    /// The share of hosts that may be silent before an answer is suspect. Judge answers by
    /// [`Self::tolerance`], since a registry from the first release may hold any share here.
    pub tolerated_offline: f64,
    /// How often an agent refreshes its links. Keep it below the stores' NAT timeout, which
    /// RFC 4787 says is at least two minutes.
    pub keepalive_s: u16,
    /// The share of hosts that may be switched off or silent, together, before an answer is suspect.
    #[serde(default = "unstated_ceiling")]
    pub tolerated_absent: f64,
    /// When false, no store uses its LAN. See [`Registry::uses_lan`](crate::Registry::uses_lan).
    pub lan: bool,
    /// Every running agent checks in at least this often. A host that misses two periods is away.
    pub check_in_s: u32,
}

/// Signed registries omit `lan` and `check_in_s` at their defaults, so those can never change.
impl Default for Settings {
    fn default() -> Self {
        Self {
            paths: 3,
            max_children: 512,
            tolerated_offline: 0.02,
            keepalive_s: 100,
            tolerated_absent: 0.9,
            lan: true,
            check_in_s: 900,
        }
    }
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum SettingsError {
    #[error(
        "the tolerance for silent hosts is a share from 0 to {MAX_TOLERATED_OFFLINE}, not {0}: \
         with more, relays could hide a fifth of the fleet unnoticed"
    )]
    Tolerance(f64),
    #[error(
        "the ceiling on absent hosts includes the silent ones, so it is a share from {least} \
         to 1, not {given}"
    )]
    Ceiling { given: f64, least: f64 },
    #[error("the check-in period is from 10 to 86400 seconds, not {0}")]
    CheckIn(u32),
}

impl Settings {
    /// `tolerated_offline`, but never more than [`MAX_TOLERATED_OFFLINE`].
    pub fn tolerance(&self) -> f64 {
        self.tolerated_offline.min(MAX_TOLERATED_OFFLINE)
    }

    /// The share of the registered hosts that may be unheard or away, together.
    pub fn tolerated_silent(&self) -> f64 {
        (self.tolerance() + TOLERATED_AWAY).min(MAX_TOLERATED_SILENT)
    }

    /// Validates settings that come from an operator.
    pub fn check(&self) -> Result<(), SettingsError> {
        let (least, given) = (self.tolerated_offline, self.tolerated_absent);
        if !(0.0..=MAX_TOLERATED_OFFLINE).contains(&least) {
            return Err(SettingsError::Tolerance(least));
        }
        if !(least..=1.0).contains(&given) {
            return Err(SettingsError::Ceiling { given, least });
        }
        if !(10..=86_400).contains(&self.check_in_s) {
            return Err(SettingsError::CheckIn(self.check_in_s));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tolerance_over_twelve_percent_or_a_ceiling_below_the_tolerance_is_refused() {
        let check = |tolerated_offline, tolerated_absent| {
            Settings { tolerated_offline, tolerated_absent, ..Settings::default() }.check()
        };
        assert_eq!(check(0.12, 0.12).and(check(0.0, 1.0)), Ok(()));
        for tolerance in [0.1201, -0.01, f64::NAN] {
            assert!(matches!(check(tolerance, 0.6), Err(SettingsError::Tolerance(_))));
        }
        for ceiling in [0.09, 1.01, f64::NAN] {
            assert!(matches!(check(0.1, ceiling), Err(SettingsError::Ceiling { .. })));
        }
    }
}
