//! When a host's answer is its last word, and when it is asked again.

use serde::{Deserialize, Serialize};

/// What starts with a machine has normally started by then.
pub const USUAL_SETTLE_S: u32 = 600;
/// A host is asked again after a quarter of the time that it has been followed, within these bounds.
const PAUSES_S: (i64, i64) = (3, 300);
/// The pause also grows so that no more hosts than this are asked again in a second.
const ASKED_AGAIN_PER_S: u64 = 500;

/// Which answers a hunt checks again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Patience {
    pub settle: Settle,
    /// Each host that matches or fails is asked until it says no.
    pub until_no: bool,
}

/// What a hunt makes of a no from a host that has only just started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Settle {
    /// It is final, as in a stack, which is about one moment.
    #[default]
    Never,
    /// It counts as unsure, and the hunt stays open until the host has run for [`USUAL_SETTLE_S`].
    WhileOpen,
    /// The same for so many seconds. But if the host has returned since
    /// the hunt began, its no does not count before that.
    After(u32),
}

/// What the queriers know of a host as it answers. Times are in Unix seconds.
#[derive(Clone, Copy, Default)]
pub struct Standing {
    /// When it was asked, which may be long before its answer is read.
    pub now_s: i64,
    pub on_since_s: i64,
    /// When this querier started. A restore or a rollback may have lost what the host said before that.
    pub watched_since_s: i64,
    /// Another machine may be the host, so its no proves nothing.
    pub is_doubted: bool,
}

impl Settle {
    pub const USUAL: Self = Self::After(USUAL_SETTLE_S);

    /// `None` once it has.
    pub(crate) fn settles_at_s(self, host: Standing) -> Option<i64> {
        Some(host.on_since_s + self.seconds()?).filter(|&it| host.now_s < it)
    }

    pub(crate) fn seconds(self) -> Option<i64> {
        match self {
            Self::Never => None,
            Self::WhileOpen => Some(USUAL_SETTLE_S.into()),
            Self::After(seconds) => Some(seconds.into()),
        }
    }

    pub(crate) fn is_awaited(self) -> bool {
        matches!(self, Self::After(_))
    }
}

/// For one of so many hosts that are followed.
pub(crate) fn pause_s(followed_for_s: i64, followed: u64) -> i64 {
    (followed_for_s / 4).clamp(PAUSES_S.0, PAUSES_S.1).max((followed / ASKED_AGAIN_PER_S) as i64)
}
