//! The IP sockets that processes hold outside their own network namespaces.
//!
//! `/proc` shows a namespace's sockets only through a thread that is in it. For one that has none,
//! only the recorder can list them. It keeps that list beside the record, and the agent adds it to its own.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

/// The number is that of its format.
const NAME: &str = "sockets-1";
const MAX_AGE: Duration = Duration::from_secs(30);

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Strays {
    /// See [`Moment::boot`](crate::Moment::boot).
    pub boot: u128,
    pub sockets: BTreeSet<Stray>,
    pub are_all: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stray {
    /// The number that it was opened with, or `None` for a raw socket.
    pub protocol: Option<u16>,
    /// The kernel's.
    pub state: u8,
    /// The local one comes first.
    pub ends: [SocketAddr; 2],
    pub inode: u32,
}

impl Strays {
    /// If the file already holds the same, only its time is renewed.
    pub fn save(&self, directory: &Path, last_saved: Option<Self>) -> io::Result<()> {
        let path = directory.join(NAME);
        if last_saved.as_ref() == Some(self) {
            return File::open(path)?.set_modified(SystemTime::now());
        }
        let partial = path.with_added_extension("partial");
        fs::write(&partial, postcard::to_stdvec(self).map_err(io::Error::other)?)?;
        fs::rename(partial, path)
    }

    /// `None` unless a recorder has listed them in this `boot`. A list that it has stopped renewing
    /// gives no sockets, and if it had any, says that there may be more.
    pub fn load(directory: &Path, boot: u128) -> io::Result<Option<Self>> {
        let path = directory.join(NAME);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            bytes => bytes?,
        };
        // Only a power cut leaves a part of one, and that was in an earlier boot.
        let saved = postcard::from_bytes(&bytes).ok().filter(|it: &Self| it.boot == boot);
        let age = fs::metadata(path)?.modified()?.elapsed().unwrap_or_else(|it| it.duration());
        Ok(saved.map(|it| match age > MAX_AGE {
            true => Self { boot, are_all: it.sockets.is_empty(), sockets: BTreeSet::new() },
            false => it,
        }))
    }
}
