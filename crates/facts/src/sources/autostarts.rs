//! What the host starts by itself: at boot, on a schedule, or when somebody signs in.

use serde::Serialize;
use serde_json::json;
use tallyproof_question::Fact;

use super::gaps;
use crate::Facts;

pub const NAMES: &[&str] = &["autostarts"];
const MAX_ENTRIES: usize = 5000;
const MAX_BYTES: usize = 1 << 20;
const TOO_MANY: &str = "it has more that starts by itself than the agent keeps";

/// One command. Every member is there for every kind, or a search of it would fail on most hosts.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Autostart<'a> {
    pub kind: &'a str,
    pub name: &'a str,
    /// The file or the registry key that it is written in.
    pub source: &'a str,
    pub command: &'a str,
    pub user: &'a str,
    pub schedule: &'a str,
    pub enabled: bool,
}

#[derive(Default)]
pub struct Found {
    entries: Vec<Fact>,
    bytes: usize,
    /// Why there may be more.
    pub gap: Option<&'static str>,
}

impl Found {
    pub fn add(&mut self, entry: impl Serialize) {
        let entry = json!(entry);
        let members = entry.as_object().into_iter().flatten();
        let bytes =
            self.bytes + members.filter_map(|it| it.1.as_str()).map(str::len).sum::<usize>();
        if self.entries.len() == MAX_ENTRIES || bytes > MAX_BYTES {
            self.gap = Some(TOO_MANY);
        } else {
            self.entries.push(entry.into());
            self.bytes = bytes;
        }
    }

    pub fn into_facts(self) -> Facts {
        let Self { entries, gap, .. } = self;
        let list = (NAMES[0].to_owned(), entries.iter().collect());
        let gaps = gaps(gap.map(|why| (list.0.clone(), why)));
        [list].into_iter().chain(gaps).collect()
    }
}
