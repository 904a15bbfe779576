//! Disk faults, classified by how they are repaired.

use std::error::Error;
use std::io;

use super::Serial;
use crate::{Newer, Unavailable};

#[derive(Clone, Debug, thiserror::Error)]
pub enum Fault {
    /// Cured by fetching that answer from a peer.
    #[error("saved answer number {serial} is damaged ({detail})")]
    Answer { serial: Serial, detail: String },
    /// Cured by fetching everything from a peer.
    #[error("a file is damaged ({0})")]
    Damaged(String),
    /// Cured by an operator, or by time: the disk is full, or refuses to write.
    #[error("the disk failed ({0})")]
    Disk(String),
    /// The cause is `Disk`, or else a bad sector, which is as good as `Damaged`.
    #[error("the disk failed ({0})")]
    Medium(String),
    /// `fjall` does not say why a flush or compaction failed, so the cause is either `Damaged` or
    /// `Disk`.
    #[error("a background write failed")]
    Background,
    #[error("another process has it open")]
    Locked,
    /// Never repaired, since the store is not damaged.
    #[error(transparent)]
    Newer(#[from] Newer),
}

impl From<fjall::Error> for Fault {
    fn from(error: fjall::Error) -> Fault {
        let mut causes = std::iter::successors(error.source(), |&cause| cause.source());
        match (&error, causes.find_map(|cause| cause.downcast_ref::<io::Error>())) {
            (fjall::Error::Locked, _) => Fault::Locked,
            (fjall::Error::Poisoned, _) => Fault::Background,
            (_, Some(cause)) if is_from_the_medium(cause) => Fault::Medium(cause.to_string()),
            (_, Some(cause)) if is_disk_failure(cause) => Fault::Disk(cause.to_string()),
            _ => Fault::Damaged(format!("{error:?}")),
        }
    }
}

/// Whether the error is a failure of the disk. A missing file, a short file, or a seek to an
/// invalid offset counts as damaged data instead.
fn is_disk_failure(error: &io::Error) -> bool {
    use io::ErrorKind::{AlreadyExists, InvalidInput, NotFound};
    error.raw_os_error().is_some()
        && !matches!(error.kind(), NotFound | InvalidInput | AlreadyExists)
}

/// Linux's `EIO`, or the `EBADMSG` or `EUCLEAN` of a file system whose own checksum has failed.
pub(super) fn is_from_the_medium(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(5 | 74 | 117))
}

impl From<Fault> for io::Error {
    fn from(fault: Fault) -> io::Error {
        io::Error::other(fault)
    }
}

impl From<Fault> for Unavailable {
    fn from(fault: Fault) -> Unavailable {
        Unavailable::new(fault)
    }
}
