//! Where facts come from, and what their readers share.

pub mod autostarts;
mod connections;
mod directory;
mod listeners;
mod local_users;
mod osquery;
pub mod packages;
pub mod processes;
mod schedule;
pub mod sockets;
mod suricata;
pub mod system;
pub mod yara;

use std::path::Path;

use anyhow::Result;
use serde_json::Value;
use tallyproof_question::{FACT_GAPS, Fact};

pub use self::schedule::{Source, configured};
use crate::Facts;

/// A time that is further ahead than this was written while the clock was wrong.
const CLOCK_SLACK_S: i64 = 60;

pub trait Reader: Send {
    /// The facts as they are now.
    fn read(&mut self) -> Result<Facts>;

    /// Like [`Self::read`], but it may take longer, since it can leave nothing to a later reading.
    fn read_once(&mut self) -> Result<Facts> {
        self.read()
    }
}

pub fn facts<const N: usize>(named: [(&str, Value); N]) -> Facts {
    named.into_iter().map(|(name, fact)| (name.into(), fact.into())).collect()
}

/// The fact that names a source's incomplete lists and says why they are, if it has any.
pub fn gaps(lists: impl IntoIterator<Item = (String, &'static str)>) -> Option<(String, Fact)> {
    let lists = serde_json::Map::from_iter(lists.into_iter().map(|(name, why)| (name, why.into())));
    (!lists.is_empty()).then(|| (FACT_GAPS.into(), Value::Object(lists).into()))
}

pub fn cannot_read(path: &Path) -> impl FnOnce() -> String {
    move || format!("cannot read {}", path.display())
}
