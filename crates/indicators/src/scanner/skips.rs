//! Every reason for which a scan does not read something, and whether the host can still be `clean`.
//!
//! Whatever decides about a name, a mount or a process returns either the thing to read or a [`Skip`].
//! So a new reason does not compile until [`Skip::gap`] has judged it, and an error that nobody has
//! judged is a gap.

use std::io::{self, ErrorKind};

use super::Outcome;

/// What reading a process's files gives once it has ended.
const NO_SUCH_PROCESS: i32 = 3;

#[must_use]
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Skip {
    /// The host's `exclude` covers it.
    Excluded,
    /// It is no longer at the name by which the scan came to it.
    Gone,
    /// A link, a device, a pipe, an empty mask, a thread of the kernel, or a file that the kernel makes up.
    NoContents,
    /// This scan comes to the same files by another way.
    ReadElsewhere,
    /// It is on a server or in the cloud, and under no path that the host's config names.
    NotLocal,
    /// Windows keeps it locked on every host, and it is under no path that the host's config names.
    LockedByTheSystem,
    /// The agent's own index or container, another way into what its sandbox hides, or a first process
    /// that the kernel hides. That started the agent, and could make it say anything.
    AgentsOwn,
    /// The host's `exclude` covers it by one reading of a pattern, and not by another.
    MayBeExcluded,
    Unreadable,
    /// The scan has found its matches, or has run out of time.
    Stopped,
}

impl Skip {
    /// `None` if a host is `clean` without it, as `docs/indicators.md` must then say.
    pub fn gap(self) -> Option<fn(String) -> Outcome> {
        match self {
            Self::Excluded
            | Self::Gone
            | Self::NoContents
            | Self::ReadElsewhere
            | Self::NotLocal
            | Self::LockedByTheSystem
            | Self::AgentsOwn => None,
            Self::MayBeExcluded => Some(Outcome::OutsideLimits),
            Self::Unreadable => Some(Outcome::Unreadable),
            Self::Stopped => Some(|_| Outcome::OutOfTime),
        }
    }
}

impl From<io::Error> for Skip {
    fn from(error: io::Error) -> Self {
        if has_ended(&error) { Self::Gone } else { Self::Unreadable }
    }
}

pub fn is_gone(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}

/// The same, for a path in `/proc`.
pub fn has_ended(error: &io::Error) -> bool {
    is_gone(error) || (cfg!(unix) && error.raw_os_error() == Some(NO_SUCH_PROCESS))
}
